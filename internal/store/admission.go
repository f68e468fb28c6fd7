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
	isWrite := request.IsWrite()
	// Stock etcd clients name no group, and have one share whether they use this node or a gateway.
	arrivedAt := time.Now()
	permit, err := n.admission.Acquire(ctx, cmp.Or(request.Group, kv.GatewayGroup),
		getClass(request, senderEpoch != serving.LocalOrigin), request.GetSize())
	if err != nil {
		return nil, err
	}
	if isWrite {
		response, err = n.write(ctx, request, senderEpoch)
	} else {
		response, err = n.read(ctx, request, senderEpoch)
	}
	replySize := 0
	if response != nil {
		replySize = response.Result.GetSize()
	}
	n.admission.Release(permit, replySize)
	if delay := n.load.Load().ReadDelay; delay > 0 && !isWrite && senderEpoch == serving.LocalOrigin {
		wakeup.Sleep(ctx, delay-time.Since(arrivedAt))
	}
	return response, err
}

func getClass(request *kv.Request, isForwarded bool) admission.Class {
	switch isWrite := request.IsWrite(); {
	case isWrite && isForwarded:
		return admission.ForwardedWrite
	case isWrite:
		return admission.Write
	case isForwarded:
		return admission.ForwardedRead
	case request.Monotonic:
		return admission.MonotonicRead
	case request.IsDeferred:
		return admission.DeferredRead
	}
	return admission.Read
}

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
