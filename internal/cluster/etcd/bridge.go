package etcd

import (
	"context"
	"errors"
	"fmt"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
)

// renewalInterval separates two looks at the standby's leases. etcd's shortest TTL is 2 s by default.
const renewalInterval = 250 * time.Millisecond

// Transport sends replays to a standby. Only the cursor says whether they were applied.
type Transport interface {
	Send(ctx context.Context, batch []protocol.Replay) error
}

// APITransport sends one replay for each round trip through etcd's public API. It is for a cluster whose peer URLs
// cannot be reached. journal/etcd-mirror-transports.md compares it with ProposalTransport.
type APITransport struct{ Cluster Cluster }

// Send stops at the first replay that the standby refuses.
func (t APITransport) Send(ctx context.Context, batch []protocol.Replay) error {
	for _, replay := range batch {
		for _, lease := range replay.Grants {
			if _, err := t.Cluster.Grant(ctx, lease); err != nil && !errors.Is(err, rpctypes.ErrGRPCLeaseExist) {
				return fmt.Errorf("grant lease %x: %w", lease.ID, err)
			}
		}
		response, err := t.Cluster.Txn(ctx, replay.Transaction)
		if err != nil {
			return fmt.Errorf("replay revision %d: %w", replay.Cursor.Revision, err)
		}
		if !response.Succeeded {
			break
		}
	}
	return nil
}

// Bridge mirrors in whichever direction the epochs say. It keeps no state and takes no orders.
// It needs a task of Mirror and one of RenewLeases for each side.
type Bridge struct {
	Site
	// Transports is indexed by the receiving side.
	Transports [2]Transport
	// ReportError gets each error that interrupts a task for the side standby. protocol.ErrDiverged,
	// protocol.ErrReplayTooLarge and a repeated rpctypes.ErrGRPCCompacted call for a new seed.
	ReportError func(standby protocol.Side, err error)
}

// Mirror replays the other cluster's revisions on standby whenever that is the standby, until ctx ends.
func (b *Bridge) Mirror(ctx context.Context, standby protocol.Side) {
	b.repeatTask(ctx, standby, idleInterval, func() error { return b.followLink(ctx, standby) })
}

func (b *Bridge) repeatTask(ctx context.Context, standby protocol.Side, interval time.Duration, task func() error) {
	for {
		err := task()
		if b.Clock.Sleep(ctx, interval) != nil {
			return
		}
		if err != nil && !errors.Is(err, protocol.ErrNoLink) {
			b.ReportError(standby, err)
		}
	}
}

// followLink mirrors until the link ends or a call fails.
func (b *Bridge) followLink(ctx context.Context, standby protocol.Side) error {
	primary := b.Clusters[standby.GetOther()]
	from, err := b.ReadState(ctx, standby.GetOther(), 0)
	if err != nil {
		return err
	}
	to, err := b.ReadState(ctx, standby, 0)
	if err != nil {
		return err
	}
	mirror, err := protocol.NewMirror(from, to)
	if err != nil {
		return err
	}
	reader := primary.OpenReader(ctx, mirror.GetPosition())
	defer reader.Close()
	countKeys := newKeyCounter(ctx, primary)
	var unadded []protocol.Revision
	for {
		timeout := pollInterval
		if mirror.IsIdle() {
			timeout = idleInterval
		}
		if len(unadded) == 0 {
			unadded, err = reader.Read(ctx, timeout)
		} else if !mirror.HasRoom() {
			err = b.Clock.Sleep(ctx, pollInterval)
		}
		for ; err == nil && len(unadded) > 0 && mirror.HasRoom(); unadded = unadded[1:] {
			err = mirror.Add(unadded[0], countKeys)
		}
		if err != nil {
			return err
		}
		if batch := mirror.TakeBatch(b.Clock.GetTime()); len(batch) > 0 {
			if err := b.Transports[standby].Send(ctx, batch); err != nil {
				return err
			}
		}
		if to, err = b.ReadState(ctx, standby, 0); err != nil {
			return err
		}
		if err := mirror.Observe(to, b.Clock.GetTime()); err != nil {
			return err
		}
	}
}

func newKeyCounter(ctx context.Context, primary Cluster) protocol.KeyCounter {
	return func(start, end []byte, revision int64) (int64, error) {
		request := &pb.RangeRequest{Key: start, RangeEnd: end, Revision: revision, CountOnly: true}
		operation := &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: request}}
		response, err := primary.Txn(ctx, &pb.TxnRequest{Success: []*pb.RequestOp{operation}})
		if err != nil {
			return 0, err
		}
		return response.Responses[0].GetResponseRange().Count, nil
	}
}

// RenewLeases keeps the anchored leases of standby from expiring whenever it is not the primary, until ctx ends.
// It needs nothing from the other cluster.
func (b *Bridge) RenewLeases(ctx context.Context, standby protocol.Side) {
	var schedule protocol.RenewalSchedule
	b.repeatTask(ctx, standby, renewalInterval, func() error {
		state, err := b.ReadState(ctx, standby, 0)
		if err != nil || state.IsPrimary() {
			return err
		}
		leases, err := b.listLeases(ctx, standby)
		if err != nil {
			return err
		}
		now := b.Clock.GetTime()
		dueIDs := schedule.ListDue(leases, now)
		ttls, err := b.Clusters[standby].Renew(ctx, dueIDs)
		for index, ttl := range ttls {
			schedule.RecordRenewal(dueIDs[index], ttl, now)
		}
		return err
	})
}
