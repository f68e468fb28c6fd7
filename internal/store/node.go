// Package store is one node of a cluster. It drives the state machine of package
// state with a Raft log, and implements kv.Service and replication.Endpoint.
package store

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/consensus"
	"github.com/zorvanne/cutover/internal/consensus/disk"
	"github.com/zorvanne/cutover/internal/flow/admission"
	"github.com/zorvanne/cutover/internal/flow/headroom"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state"
	"github.com/zorvanne/cutover/internal/state/watch"
	"github.com/zorvanne/cutover/internal/store/serving"
	"github.com/zorvanne/cutover/kv"
)

// Config describes one node.
type Config struct {
	Cluster      kv.ClusterName
	Name         string
	Peers        []consensus.Peer
	PeerListener net.Listener
	DialPeer     network.DialFunc
	// DialRelay returns a client of the bridge at address.
	DialRelay func(address string) RelayClient
	Disk      *disk.Store
	Logger    *slog.Logger
	Space     Space
	// OnLeaving is consensus.Config.OnLeaving.
	OnLeaving func()
}

// RelayClient is a connection to a bridge.
type RelayClient interface {
	replication.Relay
	// SendPing makes a running bridge advance GetLastArrival within one round trip.
	SendPing()
	// GetLastArrival returns when the bridge last sent anything, or the zero time without a connection.
	GetLastArrival() time.Time
	// GetLastFragment is GetLastArrival for the parts of a large reply, and the acknowledgements of a large request's
	// parts.
	GetLastFragment() time.Time
	Close()
}

// Node is one member of a cluster.
type Node struct {
	config Config
	format codec.Format
	raft   *consensus.Node
	hub    *watch.Hub
	// wasVacantAtStart is that of replication.Status.
	wasVacantAtStart bool

	// entryDecoder belongs to the goroutine that applies entries.
	entryDecoder *state.EntryDecoder

	// mutex guards machine and serializes the publication of views.
	mutex   sync.Mutex
	machine *state.Machine
	peer    state.PeerState
	endRole context.CancelFunc
	current atomic.Pointer[view]
	// visible fires when the visible position, the role or view.isRecovering changes, and produced
	// when there are new changes for the other cluster.
	visible, produced signal
	// releases fires like visible, but only for the sequences that are visible, unless the role changes.
	releases visibilityQueue

	admission     *admission.Queue
	load          atomic.Pointer[admission.NodeLoad]
	gateways      gatewaySlowness
	proposals     proposalTable
	applyLock     applyLock
	endedWrites   endedWrites
	ownWriter     kv.WriterID
	ownWrites     pendingList
	writes        pendingList
	renewals      *batcher[kv.LeaseRenewal, *kv.Response]
	confirmations *batcher[struct{}, *replication.Confirmation]
	relays        relaySet
	relayedWrites *batcher[*relayedWrite, struct{}]
	relayCalls    sync.WaitGroup
	intake        mirrorIntake
	readers       readerArbiter
	seed          seedStage
	backups       backupTable
	sessions      sessionTable
	health        healthState
	headroom      atomic.Pointer[headroom.Reading]
	bulk          bulkTracker
	compactor     compactor
	space         spaceState
	replayed      replayedRevisions
	grace         leaseGrace

	failedRequestCount   atomic.Int64
	changeBytesPerSecond atomic.Int64
	// OlderGatewayCount is that of wireserver.Backend.
	OlderGatewayCount atomic.Int64
	// versionHeldAt is when this node last applied an Upgrade that raised nothing.
	versionHeldAt atomic.Pointer[time.Time]
}

// view is what requests see of the node. It is immutable.
type view struct {
	*state.View
	// role ends when the epoch, the phase, the link or IsPrimary changes.
	role context.Context
	// isRecovering means that the view may hold revisions that a restart command will call uncertain. Nothing in it may
	// leave the node.
	isRecovering bool
	// hasEtcdEpoch is true if the view has replication.EtcdEpochKey, and requiresEtcdGateways depends on its value.
	hasEtcdEpoch, requiresEtcdGateways bool
}

var (
	_ kv.Service           = (*Node)(nil)
	_ replication.Endpoint = (*Node)(nil)
)

// Open prepares a node. It serves once Run has been called.
func Open(config Config) (*Node, error) {
	n := &Node{config: config, format: config.Disk.Format(), ownWriter: kv.WriterID(rand.Uint64() | 1)}
	n.machine, n.entryDecoder = state.NewStandby(config.Cluster), state.NewEntryDecoder(n.format)
	n.hub = watch.NewHub(n.machine.GetView(n.peer).Keys)
	n.proposals.nextToken = rand.Uint64()
	n.renewals = newBatcher(renewalInterval, maxRenewalRounds, n.renewBatch)
	n.confirmations = newBatcher(confirmInterval, maxConfirmRounds, n.confirmWithPeer)
	n.relayedWrites = newBatcher(relayInterval, maxRelayRounds, n.relayRound)
	n.relays.dial = config.DialRelay
	n.admission, n.endedWrites.added = admission.NewQueue(), make(chan struct{}, 1)
	n.load.Store(new(admission.NodeLoad))
	n.headroom.Store(&headroom.Reading{})
	n.space.initialize(config.Disk)
	n.publishView()

	initialCommand, err := loadInitialCommand(config.Disk)
	if err != nil {
		return nil, err
	}
	n.raft, err = consensus.Open(consensus.Config{
		Cluster: string(config.Cluster), Node: config.Name, Peers: config.Peers, Listener: config.PeerListener,
		Dial: config.DialPeer, Disk: config.Disk, Machine: (*replica)(n), InitialCommand: initialCommand,
		NewRestartCommand: n.newRestartCommand, OnRecovered: n.finishRecovery, OnLeaving: config.OnLeaving,
		MemoryBytes: config.Space.MemoryBytes, Logger: config.Logger,
	})
	if err != nil {
		return nil, err
	}
	n.wasVacantAtStart = isCheckpointVacant(config.Disk, n.raft.GetCheckpointRoot())
	return n, nil
}

// Run serves until ctx ends or the disk fails.
func (n *Node) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return n.raft.Run(ctx) })
	for _, task := range []func(context.Context){
		n.hub.Run, n.admission.Run, n.runLoadMeasurements, n.renewals.run, n.confirmations.run, n.relayedWrites.run,
		n.runStandaloneResume, n.runLeaseClock, n.runAcknowledgements, n.runProbes, n.runUpgrades, n.runCompaction,
		n.runSpaceMonitor, n.runHealthChecks, n.runHeadroomMeter, n.sessions.runSweeps, n.runWriteReleases,
	} {
		group.Go(func() error {
			task(ctx)
			return nil
		})
	}
	err := group.Wait()
	n.relayCalls.Wait()
	n.relays.setAddresses(nil)
	n.seed.close()
	return err
}

// Do implements kv.Service.
func (n *Node) Do(ctx context.Context, request *kv.Request) (*kv.Response, error) {
	if request.Group == "" && request.GroupEpoch != 0 {
		// The epoch is that of the group in which Open put the client's session.
		named := *request
		named.Group, request = kv.DefaultGroup, &named
	}
	response, err := n.dispatch(ctx, request, serving.LocalOrigin)
	if err != nil && ctx.Err() == nil && kv.ConvertError(err).Code == kv.CodeUnavailable &&
		kv.ConvertError(err) != errEtcdMigration {
		n.failedRequestCount.Add(1)
	}
	return response, err
}

// Forward implements replication.Relay.
func (n *Node) Forward(ctx context.Context, request *replication.ForwardRequest) (*kv.Response, error) {
	if err := n.checkRecovered(); err != nil {
		return nil, err
	}
	if err := serving.CheckForward(n.GetView(), request); err != nil {
		return nil, err
	}
	return n.dispatch(ctx, request.Request, request.Epoch)
}

// checkRecovered keeps a restarted, lagging or degraded node from refusing or holding a bridge's call
// because of state that it has not replayed yet. The bridge then tries another node.
func (n *Node) checkRecovered() error {
	if raft := n.raft.GetState(); raft.Recovering || raft.IsLagging || raft.IsDegraded {
		return n.newCatchingUpError()
	}
	return nil
}

// getRecoveredView returns the current view for a bridge's call, during which the node may have begun to recover.
func (n *Node) getRecoveredView() (*view, error) {
	if v := n.current.Load(); !v.isRecovering {
		return v, nil
	}
	return nil, n.newCatchingUpError()
}

func (n *Node) newCatchingUpError() error {
	return kv.NewError(kv.CodeUnavailable, "node %s is catching up with its cluster", n.config.Name)
}

// GetRaftState returns the node's position in its cluster's log.
func (n *Node) GetRaftState() consensus.State { return n.raft.GetState() }

// GetView returns the node's current view of the replicated state.
func (n *Node) GetView() *state.View { return n.current.Load().View }
