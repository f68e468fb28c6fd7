package consensus

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/consensus/disk"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/network/socket"
	"github.com/zorvanne/cutover/test/testsupport"
)

const (
	testTimeout = 30 * time.Second
	// commandMarker follows the id in a command, so that tests can find commands on disk.
	commandMarker = "test-command"
)

// listMachine records the first 8 bytes of every command, in order.
type listMachine struct {
	disk *disk.Store
	// missingID is a command that this machine can only get from a checkpoint.
	missingID    atomic.Uint64
	restoreCount atomic.Int64

	mutex   sync.Mutex
	ids     []uint64
	applied map[uint64]bool
	waiters map[uint64]func()
}

func (m *listMachine) Apply(_ uint64, commands [][]byte) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, command := range commands {
		id := binary.BigEndian.Uint64(command)
		if id == m.missingID.Load() {
			return ErrCheckpointRequired
		}
		m.recordLocked(id)
	}
	return nil
}

func (m *listMachine) recordLocked(id uint64) {
	m.ids = append(m.ids, id)
	m.applied[id] = true
	if waiter := m.waiters[id]; waiter != nil {
		waiter()
		delete(m.waiters, id)
	}
}

func (m *listMachine) Checkpoint() func(context.Context, disk.Root) (disk.Root, error) {
	ids := m.getIDs()
	return func(ctx context.Context, _ disk.Root) (disk.Root, error) {
		root := disk.Root{Data: []byte("list")}
		for page := range slices.Chunk(ids, 1024) {
			data, _ := binary.Append(nil, binary.BigEndian, page)
			id, err := m.disk.WriteChunk(ctx, data)
			if err != nil {
				m.disk.Release(root.Chunks)
				return disk.Root{}, err
			}
			root.Chunks = append(root.Chunks, id)
		}
		return root, nil
	}
}

func (m *listMachine) Restore(root disk.Root) error {
	if string(root.Data) != "list" {
		return fmt.Errorf("%w: root data %q", disk.ErrCorrupt, root.Data)
	}
	var ids []uint64
	for _, chunk := range root.Chunks {
		data, err := m.disk.ReadChunk(chunk)
		if err != nil {
			return err
		}
		for field := range slices.Chunk(data, 8) {
			ids = append(ids, binary.BigEndian.Uint64(field))
		}
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.ids, m.applied = nil, map[uint64]bool{}
	for _, id := range ids {
		m.recordLocked(id)
	}
	m.restoreCount.Add(1)
	return nil
}

func (m *listMachine) getIDs() []uint64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.Clip(m.ids)
}

func (m *listMachine) hasApplied(id uint64) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.applied[id]
}

func (m *listMachine) addWaiter(id uint64, onApplied func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.waiters[id] = onApplied
}

// testProcess is one run of a node.
type testProcess struct {
	*Node
	machine *listMachine
	cancel  context.CancelFunc
	done    chan struct{}
	err     error
}

// testNode is one machine. Its listener outlives its processes, so that no other program takes the port.
type testNode struct {
	directory      string
	initialCommand []byte
	listener       *net.TCPListener
	process        atomic.Pointer[testProcess]
	// isIsolated makes the network hold the node's traffic in both directions.
	isIsolated    atomic.Bool
	isDiskStalled atomic.Bool
	// diskLatency is a time.Duration that is added to each write to the log.
	diskLatency atomic.Int64
	// sentBytes counts the bytes that the node has sent to its peers.
	sentBytes atomic.Int64
	// substituteAddress, if not nil, gets the peers' connections instead of the node.
	substituteAddress atomic.Pointer[string]
	// clockOffset is a time.Duration that is added to the node's wall clock.
	clockOffset atomic.Int64
	log         logBuffer
	// configured, if not nil, replaces testCluster.peers as the node's Config.Peers.
	configured []Peer
}

type logBuffer struct {
	mutex sync.Mutex
	text  strings.Builder
}

func (b *logBuffer) Write(data []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.text.Write(data)
}

func (b *logBuffer) String() string {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.text.String()
}

// testCluster runs nodes on real disks and loopback sockets.
type testCluster struct {
	t      testing.TB
	name   string
	format codec.Format
	tuning tuning
	peers  []Peer
	nodes  []*testNode
	// newMachine, if set, replaces listMachine.
	newMachine func(index int, store *disk.Store) StateMachine
	// wrapSocket, if set, receives each dialled connection.
	wrapSocket func(net.Conn) net.Conn

	// recordsRestarts sets Config.NewRestartCommand.
	recordsRestarts bool
	// firstVerifiedIndex is the argument of its first call.
	firstVerifiedIndex atomic.Pointer[uint64]
	// lastRestartTime is Restart.Time in the last call.
	lastRestartTime atomic.Pointer[time.Time]
	// hasRestartFromCopies is set by a call with Restart.IsFromCopies, and acceptsCopies is Config.AcceptsCopies.
	hasRestartFromCopies atomic.Bool
	acceptsCopies        bool
	// padsCheckpoints wraps each listMachine in a paddedMachine.
	padsCheckpoints bool
	// memoryBytes is Config.MemoryBytes.
	memoryBytes int64

	lastID       atomic.Uint64
	mutex        sync.Mutex
	acknowledged []uint64
}

func newTestCluster(t testing.TB, format codec.Format, size int) *testCluster {
	testsupport.SkipIfShort(t)
	c := &testCluster{t: t, name: "test", format: format, tuning: defaultTuning}
	root := t.TempDir()
	for index := range size {
		listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
		testsupport.RequireNoError(t, err)
		name := fmt.Sprintf("n%d", index+1)
		c.peers = append(c.peers, Peer{Name: name, Address: listener.Addr().String()})
		c.nodes = append(c.nodes, &testNode{directory: filepath.Join(root, name), listener: listener})
	}
	t.Cleanup(func() {
		for index, node := range c.nodes {
			c.stop(index)
			testsupport.RequireNoError(t, node.listener.Close())
			if t.Failed() {
				t.Logf("log of %s:\n%s", c.peers[index].Name, node.log.String())
			}
		}
	})
	return c
}

// useSmallLimits makes checkpoints and trims frequent enough for a short test to need snapshots.
func (c *testCluster) useSmallLimits() {
	c.tuning.checkpointBytes, c.tuning.tailBytes, c.tuning.compactionTicks = 8<<10, 2<<10, 2
}

// borrowedListener interrupts Accept on Close, and leaves the port open.
type borrowedListener struct{ *net.TCPListener }

func (l borrowedListener) Accept() (net.Conn, error) {
	accepted, err := l.TCPListener.Accept()
	if err == nil {
		socket.UseLinearTimeouts(accepted)
	}
	return socket.WrapRaw(accepted), err
}

func (l borrowedListener) Close() error { return l.SetDeadline(time.Now()) }

// gatedConnection holds traffic while either end is isolated, as a partition does.
type gatedConnection struct {
	net.Conn
	from, to *testNode
	isClosed atomic.Bool
	deadline atomic.Pointer[time.Time]
}

func (g *gatedConnection) isCut() bool { return g.from.isIsolated.Load() || g.to.isIsolated.Load() }

func (g *gatedConnection) waitForHeal() error {
	for ; g.isCut() && !g.isClosed.Load(); time.Sleep(time.Millisecond) {
		if deadline := g.deadline.Load(); deadline != nil && !deadline.IsZero() && time.Now().After(*deadline) {
			return os.ErrDeadlineExceeded
		}
	}
	return nil
}

func (g *gatedConnection) Read(data []byte) (int, error) {
	count, err := g.Conn.Read(data)
	if err := g.waitForHeal(); err != nil {
		return 0, err
	}
	g.to.sentBytes.Add(int64(count))
	return count, err
}

func (g *gatedConnection) Write(data []byte) (int, error) {
	if err := g.waitForHeal(); err != nil {
		return 0, err
	}
	g.from.sentBytes.Add(int64(len(data)))
	return g.Conn.Write(data)
}

func (g *gatedConnection) NetConn() net.Conn { return g.Conn }

func (g *gatedConnection) TryWrite(data []byte) int {
	if g.isCut() {
		return 0
	}
	count := socket.NewTryWriter(g.Conn).TryWrite(data)
	g.from.sentBytes.Add(int64(count))
	return count
}

func (g *gatedConnection) SetReadDeadline(deadline time.Time) error {
	g.deadline.Store(&deadline)
	return g.Conn.SetReadDeadline(deadline)
}

func (g *gatedConnection) Close() error {
	g.isClosed.Store(true)
	return g.Conn.Close()
}

func (c *testCluster) newDialer(from *testNode) network.DialFunc {
	return func(ctx context.Context, address string) (net.Conn, error) {
		to := c.nodes[slices.IndexFunc(c.peers, func(peer Peer) bool { return peer.Address == address })]
		if substitute := to.substituteAddress.Load(); substitute != nil {
			return network.DialTCP(ctx, *substitute)
		}
		gated := &gatedConnection{from: from, to: to}
		if gated.isCut() || to.process.Load() == nil {
			return nil, errors.New("the node is unreachable")
		}
		var err error
		if gated.Conn, err = network.DialTCP(ctx, address); err == nil && c.wrapSocket != nil {
			gated.Conn = c.wrapSocket(gated.Conn)
		}
		return gated, err
	}
}

func (c *testCluster) start(index int) *testProcess {
	c.t.Helper()
	node := c.nodes[index]
	logger := slog.New(slog.NewTextHandler(&node.log, nil))
	store, err := OpenDisk(context.Background(), c.format, node.directory, logger)
	testsupport.RequireNoError(c.t, err)
	testsupport.RequireNoError(c.t, node.listener.SetDeadline(time.Time{}))
	ctx, cancel := context.WithCancel(context.Background())
	process := &testProcess{cancel: cancel, done: make(chan struct{})}
	process.machine = &listMachine{disk: store, applied: map[uint64]bool{}, waiters: map[uint64]func(){}}
	nodeTuning := c.tuning
	nodeTuning.readClock = func() time.Time { return time.Now().Add(time.Duration(node.clockOffset.Load())) }
	nodeTuning.beforeAppend = func() {
		time.Sleep(time.Duration(node.diskLatency.Load()))
		for node.isDiskStalled.Load() && ctx.Err() == nil {
			time.Sleep(time.Millisecond)
		}
	}
	config := Config{
		Cluster: c.name, Node: c.peers[index].Name, Peers: c.peers, Listener: borrowedListener{node.listener},
		Dial: c.newDialer(node), Disk: store, Machine: process.machine, InitialCommand: node.initialCommand,
		Logger: logger, tuning: &nodeTuning,
		AcceptsCopies: c.acceptsCopies, MemoryBytes: c.memoryBytes,
	}
	if node.configured != nil {
		config.Peers = node.configured
	}
	if c.recordsRestarts {
		config.NewRestartCommand = func(restart Restart) []byte {
			c.firstVerifiedIndex.CompareAndSwap(nil, &restart.VerifiedIndex)
			c.lastRestartTime.Store(&restart.Time)
			c.hasRestartFromCopies.CompareAndSwap(false, restart.IsFromCopies)
			return binary.BigEndian.AppendUint64(nil, restartIDBit|c.lastID.Add(1))
		}
	}
	if c.padsCheckpoints {
		config.Machine = paddedMachine{process.machine}
	}
	if c.newMachine != nil {
		config.Machine = c.newMachine(index, store)
	}
	process.Node, err = Open(config)
	testsupport.RequireNoError(c.t, err)
	node.process.Store(process)
	go func() {
		defer close(process.done)
		process.err = errors.Join(process.Run(ctx), store.Close())
	}()
	return process
}

func (c *testCluster) startAll() {
	c.t.Helper()
	for index := range c.nodes {
		c.start(index)
	}
	for index := range c.nodes {
		c.waitForRecovery(index)
	}
}

func (c *testCluster) stop(index int) {
	if process := c.nodes[index].process.Swap(nil); process != nil {
		process.cancel()
		<-process.done
		if process.err != nil {
			c.t.Errorf("node %s failed: %v", c.peers[index].Name, process.err)
		}
	}
}

// stopAll ends every node before any of them can notice the others' absence.
func (c *testCluster) stopAll() {
	var group sync.WaitGroup
	for index := range c.nodes {
		group.Go(func() { c.stop(index) })
	}
	group.Wait()
}

// waitForFailure returns the error with which a node stops by itself.
func (c *testCluster) waitForFailure(index int) error {
	c.t.Helper()
	process := c.getProcess(index)
	select {
	case <-process.done:
	case <-time.After(testTimeout):
		c.t.Fatalf("node %s is still running", c.peers[index].Name)
	}
	c.nodes[index].process.Store(nil)
	process.cancel()
	return process.err
}

func (c *testCluster) getProcess(index int) *testProcess { return c.nodes[index].process.Load() }

func (c *testCluster) waitForRecovery(index int) {
	c.t.Helper()
	testsupport.WaitUntil(c.t, testTimeout, c.peers[index].Name+" has recovered", func() bool {
		return !c.getProcess(index).GetState().Recovering
	})
}

// waitForLeader returns the index of a leader that is not among excluded.
func (c *testCluster) waitForLeader(excluded ...int) (leader int) {
	c.t.Helper()
	testsupport.WaitUntil(c.t, testTimeout, "a leader is elected", func() bool {
		for leader = range c.nodes {
			if process := c.getProcess(leader); process != nil && process.GetState().IsLeader &&
				!slices.Contains(excluded, leader) {
				return true
			}
		}
		return false
	})
	return leader
}

// tryWrite proposes a new command of size bytes, and reports whether that node applied it within timeout.
// The command counts as acknowledged whenever that node applies it, so a slow disk does not stop a load's progress.
func (c *testCluster) tryWrite(index, size int, timeout time.Duration) (uint64, bool) {
	process, id := c.getProcess(index), c.lastID.Add(1)
	if process == nil {
		return id, false
	}
	command := make([]byte, size)
	binary.BigEndian.PutUint64(command, id)
	copy(command[8:], commandMarker)
	applied := make(chan struct{})
	process.machine.addWaiter(id, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.acknowledged = append(c.acknowledged, id)
		close(applied)
	})
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	if process.Propose(ctx, command) != nil {
		return id, false
	}
	select {
	case <-applied:
		return id, true
	case <-ctx.Done():
	case <-process.done:
	}
	return id, false
}

// write commits count commands through one node, and returns the last id.
func (c *testCluster) write(index, count int) (id uint64) {
	c.t.Helper()
	for range count {
		id = c.writeCommand(index, 256, 500*time.Millisecond)
	}
	return id
}

// writeCommand proposes a new command of size bytes every retryInterval, until that node has applied one. It returns
// its id.
func (c *testCluster) writeCommand(index, size int, retryInterval time.Duration) uint64 {
	c.t.Helper()
	var ids []uint64
	position := -1
	testsupport.WaitUntil(c.t, testTimeout, fmt.Sprintf("a command of %d bytes is applied", size), func() bool {
		id, _ := c.tryWrite(index, size, retryInterval)
		ids = append(ids, id)
		position = slices.IndexFunc(ids, c.getProcess(index).machine.hasApplied)
		return position >= 0
	})
	return ids[position]
}

// runOnStableCluster repeats attempt, which starts a cluster and returns the result of waitForProposal.
// Only a stall of the machine permits another attempt, so the test fails if the product itself causes those events.
func runOnStableCluster(t *testing.T, attempt func() bool) {
	t.Helper()
	const maxAttemptCount = 3
	stalls := testsupport.StartStallMeter(t)
	for range maxAttemptCount {
		start := time.Now()
		if attempt() {
			return
		}
		stalled := stalls.SumStalls(start, time.Now())
		t.Logf("a node logged a second election, a lost connection or dropped proposals; the machine stalled for %v",
			stalled)
		if stalled == 0 {
			t.FailNow()
		}
	}
	t.Fatalf("each of %d clusters may have lost proposals, although no fault was injected", maxAttemptCount)
}

// waitForProposal waits until process has applied command id, and returns true. It stops the cluster
// and returns false if a node logs one of the events after which Propose may lose commands.
func (c *testCluster) waitForProposal(process *testProcess, id uint64) bool {
	c.t.Helper()
	mayHaveLostCommands := func(node *testNode) bool {
		log := node.log.String()
		return strings.Count(log, "leader elected") > 1 || strings.Contains(log, "dropped proposals") ||
			strings.Contains(log, "lost the connection")
	}
	testsupport.WaitUntil(c.t, testTimeout, fmt.Sprintf("command %d is applied", id), func() bool {
		return process.machine.hasApplied(id) || slices.ContainsFunc(c.nodes, mayHaveLostCommands)
	})
	if slices.ContainsFunc(c.nodes, mayHaveLostCommands) {
		c.stopAll()
		return false
	}
	return true
}

func (c *testCluster) getAcknowledged() []uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clip(c.acknowledged)
}

// startLoad writes and reads through every node, checking each read, until the result is called.
func (c *testCluster) startLoad() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	for index := range c.nodes {
		group.Go(func() {
			for wakeup.Sleep(ctx, time.Millisecond) {
				c.tryWrite(index, 256, 200*time.Millisecond)
			}
		})
		group.Go(func() {
			for wakeup.Sleep(ctx, 2*time.Millisecond) {
				c.checkRead(ctx, index)
			}
		})
	}
	stop = func() {
		cancel()
		group.Wait()
	}
	c.t.Cleanup(stop)
	return stop
}

// checkRead fails the test if a read barrier passes without the newest acknowledged command.
func (c *testCluster) checkRead(ctx context.Context, index int) {
	process, acknowledged := c.getProcess(index), c.getAcknowledged()
	if process == nil || len(acknowledged) == 0 {
		return
	}
	if id := acknowledged[len(acknowledged)-1]; process.ReadBarrier(ctx) == nil && !process.machine.hasApplied(id) {
		c.t.Errorf("node %s passed a read barrier without acknowledged command %d", c.peers[index].Name, id)
	}
}

func (c *testCluster) waitForWrites(count int) {
	c.t.Helper()
	expected := len(c.getAcknowledged()) + count
	testsupport.WaitUntil(c.t, testTimeout, "the load makes progress", func() bool {
		return len(c.getAcknowledged()) >= expected
	})
}

// verify checks that every running node holds every acknowledged command, once and in the same order.
func (c *testCluster) verify() {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), testTimeout)
	defer cancel()
	var reference []uint64
	for index, peer := range c.peers {
		process := c.getProcess(index)
		if process == nil {
			continue
		}
		acknowledged := c.getAcknowledged()
		testsupport.RequireNoError(c.t, process.ReadBarrier(ctx))
		for _, id := range acknowledged {
			if !process.machine.hasApplied(id) {
				c.t.Fatalf("node %s lacks acknowledged command %d", peer.Name, id)
			}
		}
		ids := process.machine.getIDs()
		if length := min(len(ids), len(reference)); !slices.Equal(ids[:length], reference[:length]) {
			c.t.Fatalf("node %s applied other commands than its peers", peer.Name)
		}
		if len(slices.Compact(slices.Sorted(slices.Values(ids)))) != len(ids) {
			c.t.Fatalf("node %s applied a command twice", peer.Name)
		}
		reference = ids
	}
}

func runForBothFormats(t *testing.T, test func(t *testing.T, format codec.Format)) {
	t.Parallel()
	for _, format := range []codec.Format{codec.V1, codec.V2} {
		t.Run(format.String(), func(t *testing.T) {
			t.Parallel()
			test(t, format)
		})
	}
}
