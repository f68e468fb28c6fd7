package etcd

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"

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
}

// getV2Term returns the protocol.State.Term of a v2 cluster. It is above protocol.UnfencedTerm, and changes only with an
// import, which forgets the grants that have been executed.
func getV2Term(keyspace kv.KeyspaceID) uint64 { return uint64(keyspace) | 1<<63 }

// NewTransport returns the transport to side. Connections.Close ends its connections.
func (c *Connections) NewTransport(side protocol.Side) (Transport, error) {
	if c.Clients[side].v2Nodes != nil {
		return &v2Transport{nodes: c.Clients[side], lastID: kv.RequestID{Writer: kv.WriterID(rand.Uint64() | 1)}}, nil
	}
	transport, err := c.NewProposalTransport(side)
	if err == nil {
		c.peerClients = append(c.peerClients, transport.client)
	}
	return transport, err
}

// Send returns once the batch has been applied, or with ErrReplayTooLarge if no v2 cluster would accept a replay.
func (t *v2Transport) Send(ctx context.Context, term uint64, batch []protocol.Replay) error {
	for len(batch) > 0 {
		writes, replayCount, err := t.encodeCall(batch)
		if err == nil {
			err = t.nodes.callMember(ctx, func(ctx context.Context, selected *member) error {
				return t.nodes.v2Nodes[selected.address].sendWrites(ctx, term, writes)
			})
		}
		if err != nil {
			return fmt.Errorf("replay revisions from %d: %w", batch[0].Cursor.Revision, err)
		}
		batch = batch[replayCount:]
	}
	return nil
}

// encodeCall returns the writes of the first replays that fit into one call, which is at least one. It keeps a grant
// with its anchor, because a lease that expired between them could not be granted again.
func (t *v2Transport) encodeCall(batch []protocol.Replay) (writes []*kv.Request, replayCount int, err error) {
	var usage replication.BatchUsage
	exceedsCall := func(write *kv.Request) bool { return !usage.TryAdd(write) }
	for index, replay := range batch {
		t.lastID.Sequence++
		write := &kv.Request{Op: etcdapi.DecodeTxn(replay.Transaction), ID: t.lastID, OldestPending: t.lastID.Sequence}
		err := write.Validate()
		if err != nil && index == 0 {
			return nil, 0, fmt.Errorf("%w: v2 refuses it: %w", protocol.ErrReplayTooLarge, err)
		}
		added := append(listGrants(replay), write)
		if err != nil || slices.ContainsFunc(added, exceedsCall) {
			if index == 0 {
				return added, 1, nil
			}
			return writes, index, nil
		}
		writes = append(writes, added...)
	}
	return writes, len(batch), nil
}

// listGrants derives each id from the link and the revision, so that all bridges use the same one. v2 then executes a
// grant at most once, and a late copy cannot revive a lease that has ended. A bridge sends the grants in order.
func listGrants(replay protocol.Replay) (writes []*kv.Request) {
	for index, lease := range replay.Grants {
		id := kv.RequestID{Writer: kv.WriterID(replay.Cursor.Link),
			Sequence: kv.RequestSequence(replay.Cursor.Revision*protocol.MaxAnchorCount + int64(index))}
		writes = append(writes, &kv.Request{ID: id, OldestPending: id.Sequence,
			Grant: &kv.GrantRequest{ID: kv.LeaseID(lease.ID), TTLSeconds: lease.TTL}})
	}
	return writes
}

// sendWrites returns the first error of writes, other than those of a grant that has been executed before.
func (n *v2Node) sendWrites(ctx context.Context, term uint64, writes []*kv.Request) error {
	control := &n.status.Load().Control
	epoch, keyspace := control.Configuration.Epoch, control.Link.Keyspace
	if getV2Term(keyspace) != term {
		return fmt.Errorf("%s holds keyspace %d, which is not the import that the replays were read for", n.address, keyspace)
	}
	if len(writes) == 1 {
		// It may be too large for a batch.
		_, err := n.endpoint.Forward(ctx, &replication.ForwardRequest{Epoch: epoch, Keyspace: keyspace, Request: writes[0]})
		return err
	}
	results, err := n.endpoint.ForwardWrites(ctx, &replication.WriteBatch{Epoch: epoch, Keyspace: keyspace, Writes: writes})
	if err != nil {
		return err
	}
	for _, result := range results.Results {
		if err := result.Error; err != nil && err.Code != kv.CodeLeaseExists && err.Code != kv.CodeUnknownOutcome {
			return err
		}
	}
	return nil
}
