package store

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/flow/hedge"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state"
	"github.com/zorvanne/cutover/internal/store/serving"
	"github.com/zorvanne/cutover/kv"
)

const (
	// Reads share one Confirm per confirmInterval.
	confirmInterval  = 3 * time.Millisecond
	maxConfirmRounds = 4
	// confirmTimeout leaves room for the two round trips that replace a relay.
	confirmTimeout = 2 * time.Second
	probeInterval  = 100 * time.Millisecond
	// transferTimeout is how long a relay keeps its requests after a large message's last progress. It spans several
	// acknowledgements.
	transferTimeout = 500 * time.Millisecond
)

type relay = hedge.Peer[addressedRelay]

type addressedRelay struct {
	RelayClient
	address string
}

// relaySet holds the node's connections to the bridges. Its confirmations are their failure detector.
type relaySet struct {
	dial      func(address string) RelayClient
	mutex     sync.Mutex
	addresses []string
	// relays has the preferred one first.
	relays   atomic.Pointer[[]*relay]
	warnOnce sync.Once

	reportMutex sync.Mutex
	// reportedAt is when a bridge last reported a PeerIdleTime, and peerHeardAt the latest frame of the other cluster
	// that any report shows.
	reportedAt, peerHeardAt time.Time

	bridges replication.BridgeTable
}

func (s *relaySet) getRelays() []*relay {
	if relays := s.relays.Load(); relays != nil {
		return *relays
	}
	return nil
}

func (s *relaySet) setAddresses(addresses []string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if slices.Equal(addresses, s.addresses) {
		return
	}
	for _, previous := range s.getRelays() {
		previous.Destination.Close()
	}
	var relays []*relay
	for _, index := range rand.Perm(len(addresses)) {
		relays = append(relays, &relay{Destination: addressedRelay{s.dial(addresses[index]), addresses[index]}})
	}
	s.addresses = addresses
	s.relays.Store(&relays)
}

// recordWinner prefers winner if it has beaten the preferred relay, and aborts the requests that wait at any other.
// A relay that is transferring a large message keeps them: the message has delayed its Confirm, and would delay the
// winner's too.
func (s *relaySet) recordWinner(winner, preferred *relay) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	relays := s.getRelays()
	if index := slices.Index(relays, winner); index > 0 && relays[0] == preferred {
		relays = slices.Concat(relays[index:], relays[:index])
		s.relays.Store(&relays)
	}
	for _, other := range relays[min(1, len(relays)):] {
		if time.Since(other.Destination.GetLastFragment()) >= transferTimeout {
			other.Abort()
		}
	}
}

// confirm asks the other cluster for a confirmation, and prefers the relay that leads to the other member of v's link.
func (s *relaySet) confirm(ctx context.Context, v *view, logger *slog.Logger) (*replication.Confirmation, error) {
	relays := s.getRelays()
	reply, winner, err := hedge.Call(ctx, relays, hedge.DefaultDelay,
		func(ctx context.Context, candidate *relay) (*replication.Confirmation, error) {
			reply, err := candidate.Destination.Confirm(ctx, &replication.Empty{})
			if err == nil && candidate != relays[0] {
				// When a stall of the other cluster ends, all relays answer at once. Only a second round trip shows
				// that the preferred one is at fault.
				reply, err = candidate.Destination.Confirm(ctx, &replication.Empty{})
			}
			if err != nil {
				return nil, err
			}
			mismatch := v.Control.Link.CheckConfirmation(v.Name, reply)
			if mismatch == nil {
				return reply, nil
			}
			if reply.Phase == replication.PhaseReady {
				s.warnOnce.Do(func() {
					logger.Warn("a relay leads to the wrong cluster; check the bridges' addresses, and that each has "+
						"the running plan", "error", mismatch)
				})
			}
			return nil, kv.NewError(kv.CodeUnavailable, "the relay leads to the wrong cluster: %v", mismatch)
		})
	if err == nil {
		s.recordWinner(winner, relays[0])
	}
	return reply, err
}

// forward sends request to the other cluster once. It returns errRoleChanged if the caller should route again:
// that cluster is not the primary, this one's role changed, or the path failed. No other layer repeats a forwarded
// request.
func (n *Node) forward(ctx context.Context, v *view, request *kv.Request) (*kv.Response, error) {
	if canRelayInBatch(v, request) {
		return n.relayInBatch(ctx, v, request)
	}
	return callRelay(ctx, n, v, addressedRelay.Forward, serving.NewForward(v.View, request))
}

// callRelay calls method at the preferred relay of n, with the errors of forward.
func callRelay[Q, R any](
	ctx context.Context, n *Node, v *view, method func(addressedRelay, context.Context, *Q) (*R, error), request *Q,
) (*R, error) {
	relays := n.relays.getRelays()
	if len(relays) == 0 {
		return nil, kv.NewError(kv.CodeUnavailable, "cluster %s has no bridge to forward the request to", v.Name)
	}
	roleContext, cancel := withRole(ctx, v)
	defer cancel()
	response, err := hedge.CallPeer(roleContext, relays[0], method, request)
	switch {
	case errors.Is(err, kv.ErrUnavailable):
		// One confirmation finds a working path for all waiting requests.
		round, _ := n.confirmations.join()
		select {
		case <-roleContext.Done():
		case <-round.done:
		}
	case !errors.Is(err, kv.ErrRefused) && (err == nil || roleContext.Err() == nil):
		return response, err
	}
	return nil, cmp.Or(ctx.Err(), errRoleChanged)
}

func (n *Node) confirmWithPeer(ctx context.Context, _ []struct{}) (*replication.Confirmation, error) {
	ctx, cancel := context.WithTimeout(ctx, confirmTimeout)
	defer cancel()
	startedAt := time.Now()
	confirmation, err := n.relays.confirm(ctx, n.current.Load(), n.config.Logger)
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
		var linkRoundTrip time.Duration
		if !n.current.Load().IsAuthoritative() {
			linkRoundTrip = n.health.roundTrip.getMinimum()
		}
		n.admission.SetLinkRoundTrip(linkRoundTrip)
		if n.health.getContactAge(time.Now()) > 2*probeInterval {
			for _, candidate := range n.relays.getRelays() {
				candidate.Destination.SendPing()
			}
		}
	})
}

// recordPeerIdleTime records request, which may be nil, and returns for how long the bridges had not heard the other
// cluster at their last report.
func (s *relaySet) recordPeerIdleTime(now time.Time, request *replication.StatusRequest) time.Duration {
	s.reportMutex.Lock()
	defer s.reportMutex.Unlock()
	if request != nil && request.PeerIdleTime > 0 {
		if heardAt := now.Add(-request.PeerIdleTime); heardAt.After(s.peerHeardAt) {
			s.peerHeardAt = heardAt
		}
		s.reportedAt = now
	}
	return s.reportedAt.Sub(s.peerHeardAt)
}

// fillStatus sets status.RelayIdleTime and status.Bridges in the answer to request. It needs status.PeerContactAge.
func (s *relaySet) fillStatus(request *replication.StatusRequest, status *replication.Status) {
	if request != nil && request.PeerIdleTime > 0 {
		s.bridges.AddReport(time.Now(), request.Bridge)
	} else {
		status.Bridges = s.bridges.ListReports(time.Now())
	}
	idleTime := status.PeerContactAge
	for _, candidate := range s.getRelays() {
		idleTime = min(idleTime, time.Since(candidate.Destination.GetLastArrival()))
	}
	status.RelayIdleTime = min(status.PeerContactAge, max(idleTime, s.recordPeerIdleTime(time.Now(), request)))
}

// Confirm implements replication.Relay.
func (n *Node) Confirm(ctx context.Context, _ *replication.Empty) (*replication.Confirmation, error) {
	isBusy, err := n.waitForBarrierOrBulkWrite(ctx)
	if err != nil {
		return nil, err
	}
	v := n.current.Load()
	if isBusy {
		return &replication.Confirmation{
			IsBusy: true, Keyspace: v.Control.Link.Keyspace, Cluster: v.Name, Instance: n.GetInstance(),
		}, nil
	}
	if v.isRecovering {
		return nil, n.newCatchingUpError()
	}
	confirmation := v.GetConfirmation()
	confirmation.Cluster, confirmation.Instance = v.Name, n.GetInstance()
	confirmation.MaxDatabaseBytes = n.config.Space.getOwnLimit()
	confirmation.SupportedVersion = n.getSupportedVersion(v)
	if staged := n.seed.getProgress(); staged.SeedID == confirmation.SeedID {
		confirmation.StagedChunkCount = staged.Next.ChunkIndex
	}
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
