package concurrency

import (
	"bytes"
	"context"
	"errors"
	"iter"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/kv"
)

// ErrNoLeader means that an election has no candidate.
var ErrNoLeader = errors.New("election has no leader")

// Election is one candidate in a leader election. It is a lock whose holder publishes a value.
// Each leadership, even a lost one, needs a Resign before the same Election can win again.
// A Campaign that starts after Proclaim has returned ErrNotHeld performs that Resign itself.
// Proclaim and Resign act on the latest Campaign that has won, so goroutines that campaign independently use Acquire.
type Election struct {
	*claim
}

// NewElection returns a candidate for the election called name.
func NewElection(lease *client.Lease, name string) *Election {
	// The value is the application's, so only the key can have the tag.
	return &Election{newClaim(lease, name, formatStockKey(lease, name)+"-"+getTag(lease))}
}

// Campaign waits until this candidate is the leader, with value, and returns its fencing token.
func (e *Election) Campaign(ctx context.Context, value []byte) (kv.Revision, error) {
	// The write can outlive this call, so it needs its own copy.
	return e.acquireHold(ctx, bytes.Clone(value))
}

// Proclaim replaces the leader's value. It returns ErrNotHeld if this candidate is not the leader.
func (e *Election) Proclaim(ctx context.Context, value []byte) (kv.Revision, error) {
	return e.replaceValue(ctx, value)
}

func (c *claim) replaceValue(ctx context.Context, value []byte) (kv.Revision, error) {
	guard := c.GetGuard()
	result, revision, err := c.client.Txn(ctx, &kv.TxnRequest{
		If:   []kv.Compare{guard},
		Then: []kv.Op{{Put: &kv.PutRequest{Key: guard.Keys.Key, Value: value, Lease: c.lease.GetID()}}},
	})
	if err == nil && !result.Succeeded {
		c.recordReportedLoss(guard)
		err = ErrNotHeld
	}
	return revision, err
}

// Resign ends this candidate's leadership, as Lock.Unlock does.
func (e *Election) Resign(ctx context.Context) (kv.Revision, error) { return e.releaseHold(ctx) }

// GetLeader returns the leader's key and value, or ErrNoLeader, and the revision of
// the read. The key's CreateRevision is the leader's fencing token.
func GetLeader(ctx context.Context, observer *client.Client, name string) (kv.KeyValue, kv.Revision, error) {
	response, err := observer.Do(ctx, &kv.Request{Op: kv.Op{Range: &kv.RangeRequest{
		Keys: kv.Prefix(name + "/"), SortBy: kv.FieldCreateRevision, Limit: 1, SkipCount: true,
	}}})
	if err != nil {
		return kv.KeyValue{}, 0, err
	}
	if len(response.Result.Range.KVs) == 0 {
		return kv.KeyValue{}, response.Revision, ErrNoLeader
	}
	return response.Result.Range.KVs[0], response.Revision, nil
}

// ObserveLeaders yields the current leader, and then each new leader or value, in order.
// It may skip one that was replaced before it was read. An error is the last element.
func ObserveLeaders(ctx context.Context, observer *client.Client, name string) iter.Seq2[kv.KeyValue, error] {
	return func(yield func(kv.KeyValue, error) bool) {
		var yieldedRevision kv.Revision
		for {
			leader, revision, err := GetLeader(ctx, observer, name)
			watched := kv.KeyRange{Key: leader.Key}
			if errors.Is(err, ErrNoLeader) {
				watched, err = kv.Prefix(name+"/"), nil
			} else if err == nil && leader.ModRevision != yieldedRevision {
				yieldedRevision = leader.ModRevision
				if !yield(leader, nil) {
					return
				}
			}
			if err == nil {
				err = waitForEvent(ctx, observer, watched, client.WatchOptions{StartRevision: revision + 1})
			}
			if err != nil {
				yield(kv.KeyValue{}, err)
				return
			}
		}
	}
}
