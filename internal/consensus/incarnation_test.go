package consensus

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/test/testsupport"
)

// The second process has a listener of its own, and the peers stay connected to the first.
func TestOlderProcessOfOneNameStops(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, codec.V2, 3)
	c.startAll()
	stopLoad := c.startLoad()
	for _, offset := range []int{0, 1} { // the leader, then a follower
		index := (c.waitForLeader() + offset) % 3
		ctx, cancel := context.WithCancel(t.Context())
		logger := slog.New(slog.DiscardHandler)
		store, err := OpenDisk(ctx, c.format, t.TempDir(), logger)
		testsupport.RequireNoError(t, err)
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		testsupport.RequireNoError(t, err)
		second, err := Open(Config{
			Cluster: c.name, Node: c.peers[index].Name, Peers: c.peers, Listener: listener,
			Dial: c.newDialer(c.nodes[index]), Disk: store, Machine: &listMachine{}, Logger: logger,
		})
		testsupport.RequireNoError(t, err)
		result := make(chan error, 1)
		go func() { result <- errors.Join(second.Run(ctx), store.Close()) }()
		if err := c.waitForFailure(index); !errors.Is(err, errSuperseded) {
			t.Errorf("the first process stopped with %v, expected errSuperseded", err)
		}
		cancel()
		testsupport.RequireNoError(t, <-result)
		c.start(index)
		c.waitForRecovery(index)
	}
	stopLoad()
	c.verify()
}

func newTestIncarnations(self nodeID, size int, startTime time.Time) *incarnationTable {
	return newIncarnationTable(newTestTable(self, size).current.Load(), startTime)
}

func TestCorrectedClockDoesNotMakeThePredecessorASuccessor(t *testing.T) {
	// The clock was an hour behind at the start, and is correct now.
	table := newTestIncarnations(1, 2, time.Now().Add(-time.Hour))
	table.admit(2, []incarnation{incarnation(time.Now().Add(-time.Minute).UnixNano()), 1})
	if isRaised, err := table.raiseIfSuperseded(); !isRaised || err != nil {
		t.Errorf("raiseIfSuperseded returned %t and %v, expected true and nil", isRaised, err)
	}
}

func TestNodeRestartsAfterItsClockWasSetBack(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, codec.V2, 3)
	c.startAll()
	c.stop(0)
	c.getProcess(1).incarnations.admit(1, newTestIncarnations(1, 3, time.Now().Add(time.Hour)).list())
	c.start(0)
	c.write(0, 1)
	c.verify()
}

func TestSupersededProcessIsIgnoredByNodeThatWasNotPolled(t *testing.T) {
	newTable := func(self nodeID, second int64) *incarnationTable {
		return newTestIncarnations(self, 5, time.Unix(second, 0))
	}
	leader, polled, older, newer := newTable(1, 1), newTable(2, 1), newTable(3, 1), newTable(3, 2)
	if !leader.admit(3, older.list()) || !polled.admit(3, newer.list()) || !leader.admit(2, polled.list()) {
		t.Fatal("a process was refused before its successor was known")
	}
	if leader.admit(3, older.list()) || older.admit(1, leader.list()) || leader.admit(2, nil) {
		t.Fatal("a superseded process or an invalid table was admitted")
	}
	if !leader.admit(3, newer.list()) || !newer.admit(1, leader.list()) {
		t.Fatal("the newer process was refused")
	}
}

func TestPeerOfAnotherInstanceSupersedesNoProcess(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, codec.V2, 3)
	c.startAll()
	acceptor, later := c.getProcess(1), incarnation(time.Now().UnixNano())
	expected := acceptor.incarnations.list()
	for _, kind := range []purpose{purposePoll, purposeControl} {
		acceptor.transport.decideHandshakeResponse(hello{
			Cluster: c.name, Members: acceptor.getMembers().getNames(), From: 1, To: 2, Purpose: kind, Boot: 1,
			Version:      version.Current,
			Instance:     acceptor.reporter.getReport().Identity.Instance + 1,
			Incarnations: []incarnation{later, later, later},
		})
	}
	if actual := acceptor.incarnations.list(); slices.Contains(actual, later) {
		t.Fatalf("the incarnations are %v, expected %v", actual, expected)
	}
	c.write(1, 1)
	c.verify()
}

func TestWaitingProcessYieldsToALaterOne(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, codec.V2, 3)
	c.startAll()
	c.stop(0)
	c.nodes[0].isIsolated.Store(true)
	c.start(0)
	c.getProcess(1).incarnations.admit(1, newTestIncarnations(1, 3, time.Now()).list())
	c.nodes[0].isIsolated.Store(false)
	if err := c.waitForFailure(0); !errors.Is(err, errSuperseded) {
		t.Fatalf("the waiting process stopped with %v, expected errSuperseded", err)
	}
}

// The first node of foreign starts empty, with the address of a node of c for its second peer.
func TestEmptyNodeOfAnotherClusterSupersedesNoProcess(t *testing.T) {
	t.Parallel()
	c, foreign := newTestCluster(t, codec.V2, 5), newTestCluster(t, codec.V2, 5)
	foreign.startAll()
	c.startAll()
	foreign.stop(0)
	foreign.eraseDirectory(0)
	expected := c.getProcess(1).incarnations.list()

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	logger := slog.New(slog.DiscardHandler)
	store, err := OpenDisk(ctx, foreign.format, foreign.nodes[0].directory, logger)
	testsupport.RequireNoError(t, err)
	defer store.Close()
	peers := slices.Clone(foreign.peers)
	peers[1] = c.peers[1]
	misdirected, err := Open(Config{
		Cluster: foreign.name, Node: peers[0].Name, Peers: peers, Listener: borrowedListener{foreign.nodes[0].listener},
		Dial: network.DialTCP, Disk: store, Machine: &listMachine{}, Logger: logger,
	})
	testsupport.RequireNoError(t, err)
	decision, err := misdirected.waitForDecision(ctx)
	testsupport.RequireNoError(t, err)

	if instance := foreign.getProcess(2).reporter.getReport().Identity.Instance; decision.identity.Instance !=
		instance {
		t.Errorf("the node joins instance %d, expected %d", decision.identity.Instance, instance)
	}
	if actual := c.getProcess(1).incarnations.list(); actual[0] != expected[0] {
		t.Errorf("the incarnation of its namesake is %d, expected %d", actual[0], expected[0])
	}
	if own := misdirected.incarnations.list(); own[1] == expected[1] ||
		foreign.getProcess(2).incarnations.list()[0] != own[0] {
		t.Errorf("the node has the incarnations %v, expected that it exchanges them with its own cluster only", own)
	}
}
