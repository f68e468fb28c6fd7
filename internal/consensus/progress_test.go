package consensus

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/network/socket"
	"github.com/zorvanne/cutover/test/testsupport"
)

const ticksPerSecond = int(time.Second / tickInterval)

// linkModel yields the samples of a connection under a constant load.
type linkModel struct {
	writtenPerSecond, capacityPerSecond uint64
	// delayTicks pass before written bytes can be acknowledged.
	delayTicks                     int
	minRoundTrip                   time.Duration
	lossPercent                    int
	isReceiverFull, isUnresponsive bool

	sample    socket.Delivery
	tickCount int
}

func (m *linkModel) advance(random *rand.Rand) socket.Delivery {
	const segmentBytes = 700
	s, writtenPerTick := &m.sample, m.writtenPerSecond/uint64(ticksPerSecond)
	m.tickCount++
	s.WrittenBytes, s.MinRoundTrip, s.IsInFlight = s.WrittenBytes+writtenPerTick, m.minRoundTrip, !m.isReceiverFull
	deliveredBytes := min(writtenPerTick*uint64(max(m.tickCount-m.delayTicks, 0))-s.AcknowledgedBytes,
		m.capacityPerSecond/uint64(ticksPerSecond))
	s.AcknowledgedBytes += deliveredBytes
	for range deliveredBytes / segmentBytes {
		s.SentCount++
		if random.IntN(100) < m.lossPercent {
			s.LostCount++
		}
	}
	if m.isUnresponsive {
		s.IdleTime += tickInterval
	}
	if m.isReceiverFull {
		s.ReceiverLimitedTime += tickInterval
	}
	return *s
}

func TestOnlyAFaultyLinkIsLate(t *testing.T) {
	const load, fast = 200 << 10, 1 << 30
	for name, test := range map[string]struct {
		link linkModel
		// expectedTime is the latest time at which the link becomes late, or 0 if it never does.
		expectedTime time.Duration
	}{
		"healthy":      {linkModel{writtenPerSecond: load, capacityPerSecond: fast}, 0},
		"delayed ACKs": {linkModel{writtenPerSecond: load, capacityPerSecond: fast, delayTicks: 3}, 0},
		"distant peer": {
			linkModel{
				writtenPerSecond: load, capacityPerSecond: fast, delayTicks: 20, minRoundTrip: 300 * time.Millisecond,
			}, 0,
		},
		"draining backlog":       {linkModel{writtenPerSecond: 100 << 20, capacityPerSecond: 2 << 20}, 0},
		"peer without CPU":       {linkModel{writtenPerSecond: load, isReceiverFull: true}, 0},
		"partition":              {linkModel{writtenPerSecond: load, isUnresponsive: true}, 0},
		"3% loss":                {linkModel{writtenPerSecond: load, capacityPerSecond: fast, lossPercent: 3}, 0},
		"loss of a busy network": {linkModel{writtenPerSecond: 7 << 20, capacityPerSecond: fast, lossPercent: 20}, 0},
		"20% loss": {
			linkModel{writtenPerSecond: load, capacityPerSecond: fast, lossPercent: 20}, time.Second,
		},
		"wrong MTU": {linkModel{writtenPerSecond: 10 << 10}, 450 * time.Millisecond},
		"250 kbit/s": {
			linkModel{writtenPerSecond: load, capacityPerSecond: 31 << 10}, 700 * time.Millisecond,
		},
	} {
		var record peerProgress
		var lateTime time.Duration
		random := rand.New(rand.NewPCG(1, 1))
		for tickCount := 1; tickCount < 60*ticksPerSecond && lateTime == 0; tickCount++ {
			record.recordDelivery(test.link.advance(random), streamSample{}, test.link.sample.IdleTime)
			if record.isLinkLate() {
				lateTime = time.Duration(tickCount) * tickInterval
			}
		}
		if lateTime > test.expectedTime || lateTime == 0 && test.expectedTime != 0 {
			t.Errorf("%s: the link became late after %v, expected at most %v, where 0 means never", name, lateTime,
				test.expectedTime)
		}
	}
}

func TestOnlyASlowPathMakesAnnouncedBytesLate(t *testing.T) {
	const load = 200 << 10
	for name, test := range map[string]struct {
		link   linkModel
		isLate bool
	}{
		"healthy":              {linkModel{writtenPerSecond: load, capacityPerSecond: 1 << 30, delayTicks: 3}, false},
		"draining backlog":     {linkModel{writtenPerSecond: 100 << 20, capacityPerSecond: 2 << 20}, false},
		"receiver without CPU": {linkModel{writtenPerSecond: load, isReceiverFull: true}, false},
		"250 kbit/s":           {linkModel{writtenPerSecond: load, capacityPerSecond: 31 << 10}, true},
	} {
		var record peerProgress
		for range ticksPerSecond {
			sent := test.link.advance(rand.New(rand.NewPCG(1, 1)))
			arrival := streamSample{sent.WrittenBytes, sent.AcknowledgedBytes, test.link.isReceiverFull}
			record.recordDelivery(socket.Delivery{}, arrival, 0)
		}
		if record.isLinkLate() != test.isLate {
			t.Errorf("%s: the lateness is %v after 1s, expected isLinkLate %v", name, record.lateness, test.isLate)
		}
	}
}

func TestLinkStaysLateForTheHoldTime(t *testing.T) {
	for faultTime, expected := range map[time.Duration]time.Duration{
		300 * time.Millisecond: 0, 450 * time.Millisecond: holdTime, time.Minute: holdTime,
	} {
		var record peerProgress
		for range faultTime / tickInterval {
			record.recordDelivery(socket.Delivery{AcknowledgedBytes: 5000, WrittenBytes: 9000}, streamSample{}, 0)
		}
		var actual time.Duration
		// The connection is replaced.
		for ; record.isLinkLate(); actual += tickInterval {
			record.recordDelivery(socket.Delivery{AcknowledgedBytes: 100, WrittenBytes: 100}, streamSample{}, 0)
		}
		if (actual - expected).Abs() > tickInterval {
			t.Errorf("after a fault of %v the link stayed late for %v, expected %v", faultTime, actual, expected)
		}
	}
}

// progressModel connects the tables of five voters, of which the first leads.
type progressModel struct {
	tables         [6]progressTable
	appliedIndexes [6]uint64
	delays         [6]time.Duration
	// isBlocked says which senders' data does not arrive, and absent is a disconnected voter, or 0.
	isBlocked func(from, to nodeID) bool
	absent    nodeID
}

func newProgressModel(isBlocked func(from, to nodeID) bool) *progressModel {
	m := &progressModel{isBlocked: isBlocked}
	for id := range m.tables {
		m.tables[id].records = map[nodeID]*peerProgress{}
	}
	return m
}

func (m *progressModel) runTicks(tickCount int) {
	voters := listIDs(5)
	for range tickCount {
		for _, id := range excludeID(voters, m.absent) {
			for _, peer := range excludeID(excludeID(voters, id), m.absent) {
				record, sample := m.tables[id].getRecord(peer), socket.Delivery{}
				if m.isBlocked != nil && m.isBlocked(id, peer) {
					sample.WrittenBytes = 1
				}
				record.recordDelivery(sample, streamSample{}, 0)
				m.tables[peer].getRecord(id)
				record.isConnected, record.report, record.delay = true, m.tables[peer].getReport(id), m.delays[peer]
			}
			own := ownProgress{leader: 1, appliedIndex: m.appliedIndexes[id], delay: m.delays[id], isReady: true}
			m.tables[id].tick(excludeID(voters, id), own)
		}
	}
}

func (m *progressModel) listVoters(condition func(*progressTable) bool) []nodeID {
	return slices.DeleteFunc(listIDs(5), func(id nodeID) bool { return !condition(&m.tables[id]) })
}

func TestOnlyTheNodeAtFaultIsDegraded(t *testing.T) {
	for name, test := range map[string]struct {
		isBlocked func(from, to nodeID) bool
		absent    nodeID
		expected  []nodeID
	}{
		"leader, outbound":               {func(from, _ nodeID) bool { return from == 1 }, 0, []nodeID{1}},
		"leader, inbound":                {func(_, to nodeID) bool { return to == 1 }, 0, []nodeID{1}},
		"leader, with a voter down":      {func(from, _ nodeID) bool { return from == 1 }, 5, []nodeID{1}},
		"follower, outbound":             {func(from, to nodeID) bool { return from == 3 && to == 1 }, 0, []nodeID{3}},
		"follower, inbound":              {func(from, to nodeID) bool { return from == 1 && to == 3 }, 0, []nodeID{3}},
		"two followers":                  {func(_, to nodeID) bool { return to >= 4 }, 0, []nodeID{4, 5}},
		"two followers that are needed":  {func(_, to nodeID) bool { return to >= 4 }, 2, nil},
		"the link between two followers": {func(from, to nodeID) bool { return from == 2 && to == 3 }, 0, nil},
		"all links":                      {func(_, _ nodeID) bool { return true }, 0, nil},
	} {
		m := newProgressModel(test.isBlocked)
		m.absent = test.absent
		// An overload must not hide the fault.
		m.delays = [...]time.Duration{0, time.Second, time.Second, time.Second, time.Second, time.Second}
		m.runTicks(ticksPerSecond / 2)
		degraded := m.listVoters(func(table *progressTable) bool { return table.isDegraded })
		if abstaining := m.listVoters((*progressTable).mustAbstain); !slices.Equal(degraded, test.expected) ||
			!slices.Equal(abstaining, test.expected) {
			t.Errorf("%s: voters %v are degraded and %v abstain, expected %v", name, degraded, abstaining,
				test.expected)
		}
		rejecting := m.listVoters(func(table *progressTable) bool { return table.rejectedLeader == 1 })
		if isLeaderFaulty := slices.Contains(test.expected, 1); isLeaderFaulty != m.tables[1].mustResign() ||
			isLeaderFaulty && len(rejecting) < 3 || !isLeaderFaulty && len(rejecting) > 0 {
			t.Errorf("%s: voters %v reject the leader, and its mustResign is %t", name, rejecting,
				m.tables[1].mustResign())
		}
	}
}

func TestOnlyAMinorityLagsInApplying(t *testing.T) {
	for currentCount, expected := range map[int][]nodeID{2: nil, 3: {4, 5}, 4: {5}} {
		m := newProgressModel(nil)
		for index := range currentCount {
			m.appliedIndexes[index+1] = 7
		}
		m.runTicks(lagTicks)
		if len(m.listVoters((*progressTable).isUnfit)) > 0 {
			t.Errorf("with %d current voters one lags within %d ticks", currentCount, lagTicks)
		}
		m.runTicks(2)
		if actual := m.listVoters((*progressTable).mustAbstain); !slices.Equal(actual, expected) {
			t.Errorf("with %d current voters %v abstain, expected %v", currentCount, actual, expected)
		}
	}
}

func TestResignedNodeAbstainsOnlyWhileAQuorumCanLead(t *testing.T) {
	m := newProgressModel(nil)
	for id, expected := range [][]nodeID{{1}, {1, 2}, nil} {
		m.tables[id+1].recordResignation()
		m.runTicks(2)
		if actual := m.listVoters((*progressTable).mustAbstain); !slices.Equal(actual, expected) {
			t.Errorf("after %d resignations voters %v abstain, expected %v", id+1, actual, expected)
		}
	}
	m.runTicks(int(holdTime/tickInterval) + 2)
	if actual := m.listVoters(func(table *progressTable) bool { return table.hasSuccessor }); len(actual) != 5 {
		t.Errorf("after holdTime voters %v have a successor, expected all", actual)
	}
}

// mustResign reports whether the leader resigns within repeatCount pauses, each followed by runTime.
func (m *progressModel) mustResign(pause, runTime time.Duration, repeatCount int) bool {
	leader := &m.tables[1]
	m.runTicks(2)
	for range repeatCount {
		leader.recordStep(pause, m.delays[1])
		for range runTime / tickInterval {
			m.runTicks(1)
			if leader.mustResign() {
				return true
			}
			leader.recordStep(tickInterval, m.delays[1])
		}
	}
	return false
}

func TestOnlyLastingOutlierResigns(t *testing.T) {
	const low, high, pause = 10 * time.Millisecond, 500 * time.Millisecond, 800 * time.Millisecond
	for name, test := range map[string]struct {
		delays         []time.Duration
		pause, runTime time.Duration
		repeatCount    int
		expected       bool
	}{
		"an outlier": {
			[]time.Duration{high, low, low, low, high}, 0, maxOutlierTime + 2*tickInterval, 1, true,
		},
		"a short delay": {
			[]time.Duration{high, low, low, low, low}, 0, maxOutlierTime - tickInterval, 1, false,
		},
		"a late majority": {[]time.Duration{high, low, low, high / 2, high}, 0, time.Minute, 1, false},
		"an uneven overload": {
			[]time.Duration{high, high / 5, high / 5, high / 5, high / 5}, 0, time.Minute, 1, false,
		},
		"throttled":         {nil, pause, 2 * tickInterval, 4, true},
		"one long pause":    {nil, time.Minute, tickInterval, 1, false},
		"occasional pauses": {nil, pause, time.Second, 15, false},
		"equally late followers": {
			[]time.Duration{0, pause / 2, pause / 2, pause / 2, pause / 2}, pause, 2 * tickInterval, 15, false,
		},
	} {
		m := newProgressModel(nil)
		copy(m.delays[1:], test.delays)
		if actual := m.mustResign(test.pause, test.runTime, test.repeatCount); actual != test.expected {
			t.Errorf("%s: the leader resigns: %t, expected %t", name, actual, test.expected)
		}
	}
}

func TestLateLeaderHandsOverToTheFollowerWithTheLowestDelay(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, codec.V2, 3)
	c.startAll()
	leader := c.waitForLeader()
	for offset, delay := range []time.Duration{time.Second, 20 * time.Millisecond, 10 * time.Millisecond} {
		c.getProcess((leader+offset)%3).SetDelay(delay, delay)
	}
	for index := range c.nodes {
		testsupport.WaitUntil(t, testTimeout, "the shared slowness is known", func() bool {
			return c.getProcess(index).GetState().SharedSlowness == 20*time.Millisecond
		})
	}
	if actual, expected := c.waitForLeader(leader), (leader+2)%3; actual != expected {
		t.Errorf("node %s took over, expected %s", c.peers[actual].Name, c.peers[expected].Name)
	}
}

func TestNodeThatDoesNotApplyIsLaggingAndHandsOver(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, codec.V2, 3)
	c.startAll()
	leader := c.waitForLeader()
	blocked := c.getProcess(leader)
	func() {
		blocked.machine.mutex.Lock()
		defer blocked.machine.mutex.Unlock()
		c.write((leader+1)%3, 1)
		testsupport.WaitUntil(t, testTimeout, "the node is lagging", func() bool {
			return blocked.GetState().IsLagging
		})
		c.waitForLeader(leader)
	}()
	testsupport.WaitUntil(t, testTimeout, "the node has caught up", func() bool {
		return !blocked.GetState().IsLagging
	})
}
