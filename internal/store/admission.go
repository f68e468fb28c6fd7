package store

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/flow/admission"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/store/serving"
	"github.com/zorvanne/cutover/kv"
)

// dispatch executes request once it is admitted. A renewal does not wait for that.
func (n *Node) dispatch(
	ctx context.Context, request *kv.Request, senderEpoch replication.Epoch,
) (response *kv.Response, err error) {
	if err := request.Validate(); err != nil {
		return nil, err
	}
	if request.Timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, request.Timeout)
		defer cancel()
	}
	if request.Timeout != 0 {
		// Neither the log nor a batch may hold it. A forwarded copy is cancelled with ctx.
		request = new(*request)
		request.Timeout = 0
	}
	switch {
	case request.Renew != nil && senderEpoch == serving.LocalOrigin:
		return n.renew(ctx, request)
	case request.Renew != nil:
		return n.write(ctx, request, senderEpoch)
	}
	isForwarded := senderEpoch != serving.LocalOrigin
	if request.IsWrite() {
		permit, err := n.admitWrites(ctx, isForwarded, request)
		if err != nil {
			return nil, err
		}
		response, err = n.write(ctx, request, senderEpoch)
		n.finishWrites(permit, getReplySize(response), err != nil && ctx.Err() != nil)
		return response, err
	}
	arrivedAt := time.Now()
	permit, err := n.admission.Acquire(ctx, getAdmissionGroup(request.Group),
		admission.GetReadClass(request, isForwarded), request.GetSize())
	if err != nil {
		return nil, err
	}
	response, err = n.read(ctx, request, senderEpoch)
	n.admission.Release(permit, getReplySize(response))
	if delay := n.load.Load().ReadDelay; delay > 0 && !isForwarded {
		wakeup.Sleep(ctx, delay-time.Since(arrivedAt))
	}
	return response, err
}

func getReplySize(response *kv.Response) int {
	if response == nil {
		return 0
	}
	return response.Result.GetSize()
}

// getAdmissionGroup gives stock etcd clients, which name no group, one share whether they use this node or a gateway.
func getAdmissionGroup(group string) string { return cmp.Or(group, kv.GatewayGroup) }

// fillGroups sets the sessions and the load of each group that has either.
func (n *Node) fillGroups(status *replication.Status) {
	groups := n.sessions.getCounts()
	var loads map[string]admission.GroupLoad
	loads, status.QueueDelay = n.admission.ListLoads()
	for name, load := range loads {
		if load.ShedCount == 0 && load.QueueDelay == 0 {
			continue
		}
		index, found := slices.BinarySearchFunc(groups, name, func(group replication.GroupClients, name string) int {
			return strings.Compare(group.Group, name)
		})
		if !found {
			groups = slices.Insert(groups, index, replication.GroupClients{Group: name})
		}
		groups[index].ShedCount, groups[index].QueueDelay = load.ShedCount, load.QueueDelay
	}
	status.Groups = groups
}
