package etcd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/wire/etcdapi"
	"github.com/zorvanne/cutover/kv"
)

// v2Transport sends replays to a v2 cluster as batches of writes. Each batch is one command of its log, and is applied
// in order. It needs a bridge's identity, and is not safe for concurrent use.
type v2Transport struct {
	nodes *Client
	// lastID is that of the last transaction. Its guard makes a copy harmless.
	lastID kv.RequestID
	// retried is the cursor of the last replay that found its lease absent, and attemptIndex is that of its next
	// grants.
	retried      protocol.Cursor
	attemptIndex uint64
}

const (
	// maxGrantAttemptCount bounds the writers of a link, whose ids differ in the bits from attemptShift on.
	maxGrantAttemptCount = 100
	attemptShift         = 56
)

// getV2Term returns the protocol.State.Term of a v2 cluster. It is above protocol.UnfencedTerm, and changes only with
// an import, which forgets the grants that have been executed.
func getV2Term(keyspace kv.KeyspaceID) uint64 { return uint64(keyspace) | 1<<63 }

// NewTransport returns the transport to side. Connections.Close ends its connections.
func (c *Connections) NewTransport(side protocol.Side) (Transport, error) {
	if c.Clients[side].v2Nodes != nil {
		return &v2Transport{nodes: c.Clients[side], lastID: kv.RequestID{Writer: kv.WriterID(rand.Uint64() | 1)}}, nil
	}
	return c.NewProposalTransport(side)
}

// Send returns once the batch has been applied, or with ErrReplayTooLarge if no v2 cluster would accept a replay.
func (t *v2Transport) Send(ctx context.Context, term uint64, batch []protocol.Replay) error {
	for len(batch) > 0 {
		var replayCount int
		err := t.nodes.callMember(ctx, func(ctx context.Context, selected *member) (err error) {
			var writes []*kv.Request
			node := t.nodes.v2Nodes[selected.address]
			writes, replayCount, err = t.encodeCall(batch, node.status.Load().Control.GetFeatureVersion())
			if err == nil {
				err = node.sendWrites(ctx, term, writes)
			}
			if failed, isAbsent := errors.AsType[*absentLeaseError](err); isAbsent {
				return t.prepareNextGrant(ctx, node, batch[failed.replayIndex], failed)
			}
			return err
		})
		if err != nil {
			return fmt.Errorf("replay revisions from %d: %w", batch[0].Cursor.Revision, err)
		}
		batch = batch[replayCount:]
	}
	return nil
}

// absentLeaseError means that a replay's guard held, and that it puts a key with a lease that the cluster lacks.
type absentLeaseError struct {
	error
	replayIndex int
}

// prepareNextGrant gives the grants of replay new ids, because those just sent were refused, or their leases have
// expired since. The mirror passes replay only once the new ids have been executed, so no copy of them stays in doubt.
func (t *v2Transport) prepareNextGrant(ctx context.Context, node *v2Node, replay protocol.Replay, cause error) error {
	switch status, err := node.readStatus(ctx); {
	case err != nil || len(replay.Grants) == 0:
		return cmp.Or(err, cause)
	case status.DatabaseBytes >= status.MaxDatabaseBytes:
		return kv.NewError(kv.CodeNoSpace, "the database has reached its limit of %d bytes", status.MaxDatabaseBytes)
	case t.retried != replay.Cursor:
		t.retried, t.attemptIndex = replay.Cursor, 0
	case t.attemptIndex == maxGrantAttemptCount:
		return fmt.Errorf("%w: v2 has refused its grants %d times", protocol.ErrReplayTooLarge, maxGrantAttemptCount)
	}
	t.attemptIndex++
	return cause
}

// encodeCall returns the writes of the first replays that fit into one call, which is at least one. It keeps a grant
// with its anchor. A second grant of one lease id starts another call, so it cannot take the place of the first.
func (t *v2Transport) encodeCall(batch []protocol.Replay, featureVersion version.Number,
) (writes []*kv.Request, replayCount int, err error) {
	// Calls are sent one at a time, so each costs a commit.
	usage := replication.BatchUsage{AllowsLargeWrites: featureVersion >= version.Version5}
	exceedsCall := func(write *kv.Request) bool { return !usage.TryAdd(write) }
	isGranted := map[kv.LeaseID]bool{}
	isRepeated := func(write *kv.Request) bool { return write.Grant != nil && isGranted[write.Grant.ID] }
	for index, replay := range batch {
		t.lastID.Sequence++
		write := &kv.Request{Op: etcdapi.DecodeTxn(replay.Transaction), ID: t.lastID, OldestPending: t.lastID.Sequence}
		err := write.Validate()
		if err != nil && index == 0 {
			return nil, 0, fmt.Errorf("%w: v2 refuses it: %w", protocol.ErrReplayTooLarge, err)
		}
		added := append(t.listGrants(replay), write)
		if err != nil || slices.ContainsFunc(added, isRepeated) || slices.ContainsFunc(added, exceedsCall) {
			if index == 0 {
				return added, 1, nil
			}
			return writes, index, nil
		}
		writes = append(writes, added...)
		for _, lease := range replay.Grants {
			isGranted[kv.LeaseID(lease.ID)] = true
		}
	}
	return writes, len(batch), nil
}

// listGrants derives each id from the link, the revision and the attempt, so that all bridges use the same one. v2 then
// executes a grant at most once, and a late copy cannot revive a lease that has ended. A bridge sends the grants in
// order.
func (t *v2Transport) listGrants(replay protocol.Replay) (writes []*kv.Request) {
	writer := replay.Cursor.Link
	if replay.Cursor == t.retried {
		writer += t.attemptIndex << attemptShift
	}
	for index, lease := range replay.Grants {
		id := kv.RequestID{Writer: kv.WriterID(writer),
			Sequence: kv.RequestSequence(replay.Cursor.Revision*protocol.MaxAnchorCount + int64(index))}
		writes = append(writes, &kv.Request{ID: id, OldestPending: id.Sequence,
			Grant: &kv.GrantRequest{ID: kv.LeaseID(lease.ID), TTLSeconds: lease.TTL}})
	}
	return writes
}

// sendWrites returns the first error of a replay. That also shows whether its grants have taken effect.
func (n *v2Node) sendWrites(ctx context.Context, term uint64, writes []*kv.Request) error {
	control := &n.status.Load().Control
	epoch, keyspace := control.Configuration.Epoch, control.Link.Keyspace
	if getV2Term(keyspace) != term {
		return fmt.Errorf("%s holds keyspace %d, which is not the import that the replays were read for", n.address,
			keyspace)
	}
	earlier, last := writes[:len(writes)-1], writes[len(writes)-1]
	isReplay := func(write *kv.Request) bool { return write.Grant == nil }
	if len(earlier) == 0 || !slices.ContainsFunc(earlier, isReplay) && !(&replication.BatchUsage{}).TryAdd(last) {
		// The only replay may be too large for a batch. Its grants are then those of a direct client's leases.
		var err error
		if len(earlier) > 0 {
			_, err = n.endpoint.ForwardWrites(ctx,
				&replication.WriteBatch{Epoch: epoch, Keyspace: keyspace, Writes: earlier})
		}
		if err == nil {
			_, err = n.endpoint.Forward(ctx,
				&replication.ForwardRequest{Epoch: epoch, Keyspace: keyspace, Request: last})
		}
		if err != nil && kv.ConvertError(err).Code == kv.CodeLeaseNotFound {
			return &absentLeaseError{err, 0}
		}
		return err
	}
	results, err := n.endpoint.ForwardWrites(ctx,
		&replication.WriteBatch{Epoch: epoch, Keyspace: keyspace, Writes: writes})
	if err != nil {
		return err
	}
	replayIndex := 0
	for index, result := range results.Results {
		switch err := result.Error; {
		case writes[index].Grant != nil:
			continue
		case err != nil && err.Code == kv.CodeLeaseNotFound:
			return &absentLeaseError{err, replayIndex}
		case err != nil && err.Code != kv.CodeUnknownOutcome:
			return err
		}
		replayIndex++
	}
	return nil
}
