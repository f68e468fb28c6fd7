package store

import (
	"context"
	"errors"
	"slices"

	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/store/serving"
	"github.com/zorvanne/cutover/kv"
)

// ForwardWrites implements replication.Relay.
func (n *Node) ForwardWrites(ctx context.Context, batch *replication.WriteBatch) (*replication.WriteResults, error) {
	if err := n.checkRecovered(); err != nil {
		return nil, err
	}
	if _, err := batch.Validate(); err != nil {
		return nil, err
	}
	// The writes take the same route, so the first stands for all.
	attempt := serving.Attempt{Request: batch.Writes[0], SenderEpoch: batch.Epoch}
	if err := serving.CheckForward(n.GetView(), &replication.ForwardRequest{Epoch: batch.Epoch,
		Request: attempt.Request, Keyspace: batch.Keyspace}); err != nil {
		return nil, err
	}
	permit, err := n.admitWrites(ctx, true, batch.Writes...)
	if err != nil {
		return nil, err
	}
	results, err := n.writeBatch(ctx, &attempt, batch.Writes)
	replySize := 0
	if results != nil {
		replySize = results.GetSize()
	}
	n.finishWrites(permit, replySize, err != nil && ctx.Err() != nil)
	return results, err
}

// writeBatch is write for a batch that the other cluster has forwarded.
func (n *Node) writeBatch(
	ctx context.Context, attempt *serving.Attempt, writes []*kv.Request,
) (*replication.WriteResults, error) {
	defer n.writes.remove(n.writes.add())
	for {
		v := n.current.Load()
		step := attempt.BeginWrite(v.View)
		if step.Action == serving.Propose {
			if results, err := n.writeBatchLocally(ctx, v, writes); !errors.Is(err, errRoleChanged) {
				return results, err
			}
			latest := n.current.Load()
			step = attempt.Continue(serving.Outcome{View: latest.View, HasRoleChanged: latest.role != v.role})
		}
		// Any other step of a forwarded write waits or fails.
		if _, err := n.runAttempt(ctx, v, attempt, step); !errors.Is(err, errRoleChanged) {
			return nil, err
		}
	}
}

func (n *Node) writeBatchLocally(
	ctx context.Context, v *view, writes []*kv.Request,
) (*replication.WriteResults, error) {
	if v.Control.GetFeatureVersion() < version.Version4 {
		// This cluster was restored to an earlier version. The sender learns that from its next confirmation.
		return nil, kv.NewError(kv.CodeRefused, "cluster %s is at feature version %d, which has no batches of writes",
			v.Name, v.Control.GetFeatureVersion())
	}
	for index, write := range writes {
		if refusal := v.CheckLeasedPut(write.Op.Put, kv.CodeOverloaded); refusal != nil {
			return n.writeBatchWithout(ctx, v, writes, index, refusal)
		}
	}
	command := n.newWriteCommand(v.View, nil)
	command.Writes = writes
	result, err := n.commitWrite(ctx, v, command)
	if err != nil {
		return nil, err
	}
	latest := n.current.Load()
	for index, write := range result.Writes.Results {
		if write.Response == nil {
			continue
		}
		if err := latest.checkReplyIsCertain(writes[index], write.Response); err != nil {
			result.Writes.Results[index] = replication.WriteResult{Error: kv.ConvertError(err)}
		}
	}
	return result.Writes, nil
}

// writeBatchWithout is writeBatchLocally with refusal as the result of the write at index, which stays out of the log.
func (n *Node) writeBatchWithout(
	ctx context.Context, v *view, writes []*kv.Request, index int, refusal *kv.Error,
) (reply *replication.WriteResults, err error) {
	reply = &replication.WriteResults{}
	if others := slices.Concat(writes[:index], writes[index+1:]); len(others) > 0 {
		if reply, err = n.writeBatchLocally(ctx, v, others); err != nil {
			return nil, err
		}
	}
	reply.Results = slices.Insert(reply.Results, index, replication.WriteResult{Error: refusal})
	return reply, nil
}
