package store

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/zorvanne/cutover/internal/hedge"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/serving"
	"github.com/zorvanne/cutover/internal/state"
	"github.com/zorvanne/cutover/internal/wakeup"
	"github.com/zorvanne/cutover/kv"
)

const (
	// Reads share one Confirm per confirmInterval.
	confirmInterval  = 3 * time.Millisecond
	maxConfirmRounds = 4
	confirmTimeout   = time.Second
	probeInterval    = 100 * time.Millisecond
)

// relaySet holds the node's connections to the bridges, the one that last answered first.
type relaySet struct {
	dial      func(address string) RelayClient
	mutex     sync.Mutex
	addresses []string
	clients   hedge.Ranking[RelayClient]
	warnOnce  sync.Once
}

func (s *relaySet) setAddresses(addresses []string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if slices.Equal(addresses, s.addresses) {
		return
	}
	for _, client := range s.clients.Get() {
		client.Close()
	}
	var clients []RelayClient
	for _, index := range rand.Perm(len(addresses)) {
		clients = append(clients, s.dial(addresses[index]))
	}
	s.addresses = addresses
	s.clients.Set(clients)
}

func (s *relaySet) preferRelay(client RelayClient) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	clients := s.clients.Get()
	if index := slices.Index(clients, client); index > 0 {
		s.clients.Set(slices.Concat(clients[index:], clients[:index]))
	}
}

// confirm asks the other cluster for a confirmation, and prefers the relay that answers for keyspace.
func (s *relaySet) confirm(ctx context.Context, keyspace kv.KeyspaceID, logger *slog.Logger) (*replication.Confirmation, error) {
	clients := s.clients.Get()
	reply, client, err := hedge.Call(ctx, clients, hedge.DefaultDelay, func(ctx context.Context, client RelayClient) (*replication.Confirmation, error) {
		reply, err := client.Confirm(ctx, &replication.Empty{})
		if err != nil || reply.Keyspace == keyspace {
			return reply, err
		}
		if reply.Phase == replication.PhaseReady {
			s.warnOnce.Do(func() {
				logger.Warn("a relay leads to a cluster with another keyspace; check the bridges' addresses in the plan",
					"keyspace", reply.Keyspace, "expected_keyspace", keyspace)
			})
		}
		return nil, kv.NewError(kv.CodeUnavailable, "the relay leads to keyspace %d, expected %d", reply.Keyspace, keyspace)
	})
	if err == nil && client != clients[0] {
		s.preferRelay(client)
	}
	return reply, err
}

// forward sends request to the other cluster. It returns errRoleChanged if the
// caller should route again, because that cluster is not the primary or this one's role changed.
func (n *Node) forward(ctx context.Context, v *view, request *kv.Request) (*kv.Response, error) {
	roleContext, cancel := withRole(ctx, v)
	defer cancel()
	forwarded := serving.NewForward(v.View, request)
	response, err := hedge.Follow(roleContext, &n.relays.clients, func(ctx context.Context, client RelayClient) (*kv.Response, error) {
		return client.Forward(ctx, forwarded)
	})
	if errors.Is(err, kv.ErrRefused) || err != nil && roleContext.Err() != nil {
		return nil, cmp.Or(ctx.Err(), errRoleChanged)
	}
	return response, err
}

func (n *Node) confirmWithPeer(ctx context.Context, _ []struct{}) (*replication.Confirmation, error) {
	ctx, cancel := context.WithTimeout(ctx, confirmTimeout)
	defer cancel()
	startedAt := time.Now()
	confirmation, err := n.relays.confirm(ctx, n.current.Load().Control.Link.Keyspace, n.config.Logger)
	if err != nil {
		return nil, err
	}
	if confirmation.IsBusy {
		n.bulk.recordPeerProgress(time.Now())
		return nil, errBusy
	}
	n.updatePeer(func(peer *state.PeerState) {
		if n.health.recordContact(startedAt) {
			peer.RecordConfirmation(*confirmation)
		}
	})
	return confirmation, nil
}

// runProbes keeps the node informed of the other cluster while no read does.
func (n *Node) runProbes(ctx context.Context) {
	wakeup.RunEvery(ctx, probeInterval, func() {
		if link := &n.current.Load().Control.Link; link.State != replication.LinkNone {
			n.confirmations.join()
		}
	})
}

// Confirm implements replication.Relay.
func (n *Node) Confirm(ctx context.Context, _ *replication.Empty) (*replication.Confirmation, error) {
	isBusy, err := n.waitForBarrierOrBulkWrite(ctx)
	if err != nil {
		return nil, err
	}
	v := n.current.Load()
	if isBusy {
		return &replication.Confirmation{IsBusy: true, Keyspace: v.Control.Link.Keyspace}, nil
	}
	confirmation := v.GetConfirmation()
	confirmation.MaxDatabaseBytes = n.config.Space.getOwnLimit()
	confirmation.SupportedVersion = n.raft.GetSupportedVersion()
	return confirmation, nil
}

// withRole returns a context that also ends when the role of v does.
func withRole(ctx context.Context, v *view) (context.Context, func()) {
	ctx, cancel := context.WithCancel(ctx)
	stop := context.AfterFunc(v.role, cancel)
	return ctx, func() {
		stop()
		cancel()
	}
}
