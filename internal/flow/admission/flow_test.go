package admission

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/zorvanne/cutover/kv"
)

// Each session has an unlimited backlog, so it uses all its credit.
func TestCreditsOfBusySessionsConvergeToTheCapacity(t *testing.T) {
	for _, sessionCount := range []int{1, 7, 300, 8000} {
		random := rand.New(rand.NewPCG(uint64(sessionCount), 0))
		credits := slices.Repeat([]int64{minIdleCredit}, sessionCount)
		var load GroupLoad
		group := &load.Kinds[WriteKind]
		group.RequestCount = int64(sessionCount) * minIdleCredit
		for step := range 30 * sessionCount {
			index := random.IntN(sessionCount)
			if step%sessionCount == 0 {
				group.PeakCount = slices.Max(credits)
			}
			group.PeakCount = max(group.PeakCount, credits[index])
			credit := getCredit(credits[index], SessionDemand{RequestCount: credits[index]}, load, WriteKind, 8000)
			group.RequestCount, credits[index] = group.RequestCount+credit-credits[index], credit
			if credit < 1 || group.RequestCount > 2*groupCapacity+minIdleCredit*int64(sessionCount) {
				t.Fatalf("%d sessions: a credit is %d, and the total %d", sessionCount, credit, group.RequestCount)
			}
		}
		if group.RequestCount < groupCapacity/2 || group.RequestCount > groupCapacity+int64(sessionCount) {
			t.Errorf("%d sessions have %d requests, expected about %d", sessionCount, group.RequestCount, groupCapacity)
		}
	}
}

func TestQuietSessionGetsOneFlow(t *testing.T) {
	node := NodeLoad{ActiveSessionCount: 8000, Delay: 30 * time.Millisecond}
	expected := kv.Flow{Credit: minIdleCredit, HeartbeatInterval: maxBaseInterval}
	flow := kv.Flow{Credit: kv.MaxCredit}
	for groupCount := range int64(1000) {
		demand, backlog := SessionDemand{groupCount % 2, groupCount % 2},
			Backlog{RequestCount: groupCount, QueueDelay: time.Millisecond * time.Duration(groupCount%20)}
		flow = GetFlow(1, flow, SessionLoad{demand, demand}, GroupLoad{Kinds: [KindCount]Backlog{backlog, backlog}},
			node)
		if flow != expected {
			t.Fatalf("with %d requests in the group, the flow is %+v, expected %+v", groupCount, flow, expected)
		}
	}
	flow = GetFlow(1, flow, SessionLoad{}, GroupLoad{}, NodeLoad{ActiveSessionCount: 800})
	if flow.HeartbeatInterval != kv.ActiveHeartbeatInterval {
		t.Errorf("a small node's flow is %+v", flow)
	}
}

// meterFixture feeds a Meter one sample of 2,000 segments every 100 ms.
type meterFixture struct {
	*Meter
	sample Sample
}

func newMeterFixture() *meterFixture {
	return &meterFixture{NewMeter(), Sample{At: time.Unix(1000, 0), Interval: 100 * time.Millisecond}}
}

func (f *meterFixture) runSamples(count int, lateness time.Duration, retransmittedCount uint64) (load NodeLoad) {
	for range count {
		f.sample.At = f.sample.At.Add(f.sample.Interval + lateness)
		f.sample.SentCount += 2000
		f.sample.RetransmittedCount += retransmittedCount
		f.sample.ResponsiveSentCount += 2000
		f.sample.ResponsiveRetransmittedCount += retransmittedCount
		load = f.RecordSample(f.sample)
	}
	return load
}

func TestOnePauseAnnouncesNoDelay(t *testing.T) {
	f := newMeterFixture()
	f.runSamples(10, 0, 0)
	if load := f.runSamples(1, time.Minute, 0); roundDelay(load.Delay) != 0 || load.LeavingShare != 0 {
		t.Errorf("the load is %+v", load)
	}
}

func TestClientsLeaveOnlyANodeThatIsSlowerThanItsPeers(t *testing.T) {
	f := newMeterFixture()
	f.sample.SharedSlowness = 300 * time.Millisecond
	if load := f.runSamples(50, 0, 200); load.Delay < 300*time.Millisecond || load.LeavingShare != 0 {
		t.Fatalf("with 10%% loss on every node, the load is %+v", load)
	}
	f.sample.SharedSlowness = 0
	load := f.runSamples(10, 0, 200)
	leavingCount := 0
	for client := range kv.ClientID(1 << 16) {
		if GetFlow(client, kv.Flow{}, SessionLoad{}, GroupLoad{}, load).ShouldLeave {
			leavingCount++
		}
	}
	if share := float64(leavingCount) / (1 << 16); share < 0.25 || share > 0.35 {
		t.Errorf("%.2f of the clients should leave after 1 s of loss on one node, expected 0.3", share)
	}
	if later := f.runSamples(100, 0, 0); later.LeavingShare > load.LeavingShare || later.LeavingShare < 0.1 ||
		roundDelay(later.Delay) != 0 {
		t.Errorf("10 s after the loss ended, the load is %+v", later)
	}
}

func TestClientsLeaveANodeWhoseQueueAloneIsLong(t *testing.T) {
	f := newMeterFixture()
	f.sample.QueueDelay = 3 * targetQueueDelay
	if load := f.runSamples(30, 0, 0); load.LeavingShare < 0.9 || load.MachineSlowness != 0 {
		t.Errorf("the load is %+v after 3 s", load)
	}
}

func TestStolenTimeMakesANodeSlowButMovesNoClient(t *testing.T) {
	f := newMeterFixture()
	var load NodeLoad
	for range 30 {
		f.sample.BusyTime += 200 * time.Millisecond
		f.sample.StolenTime += 200 * time.Millisecond
		load = f.runSamples(1, 0, 0)
	}
	if load.LeavingShare != 0 || load.MachineSlowness != stealDelay || load.Delay != 0 {
		t.Errorf("the load is %+v after 3 s", load)
	}
}

func TestClientsLeaveANodeThatLosesMostOfItsCPUTime(t *testing.T) {
	const ms = time.Millisecond
	for _, test := range []struct {
		name                                 string
		busyTime, stolenTime, sharedSlowness time.Duration
		sampleCount                          int
		minShare, maxShare                   float64
	}{
		{"70% stolen", 210 * ms, 490 * ms, 30 * ms, 30, 0.6, 0.9},
		{"a burst", 300 * ms, 700 * ms, 0, 3, 0, 0},
		{"another node is slow too", 210 * ms, 490 * ms, 300 * ms, 30, 0, 0},
		{"a nearly idle machine", 21 * ms, 49 * ms, 0, 100, 0, 0},
	} {
		f := newMeterFixture()
		f.sample.SharedSlowness = test.sharedSlowness
		var peakShare float64
		for index := range test.sampleCount + 30 {
			f.sample.BusyTime += test.busyTime
			if index < test.sampleCount {
				f.sample.StolenTime += test.stolenTime
			}
			peakShare = max(peakShare, f.runSamples(1, 0, 0).LeavingShare)
		}
		if peakShare < test.minShare || peakShare > test.maxShare {
			t.Errorf("%s: LeavingShare reached %.2f, expected %v to %v", test.name, peakShare, test.minShare,
				test.maxShare)
		}
		if load := f.runSamples(1, 0, 0); load.LeavingShare != 0 {
			t.Errorf("%s: 3 s after the recovery, LeavingShare is %.2f, expected 0", test.name, load.LeavingShare)
		}
	}
}

func TestOnlyADelayThatAnotherNodeSharesLengthensTimeouts(t *testing.T) {
	for sharedSlowness, expected := range map[time.Duration]time.Duration{
		0: 0, 400 * time.Millisecond: 200 * time.Millisecond,
	} {
		f := newMeterFixture()
		f.sample.SharedSlowness = sharedSlowness
		if flow := GetFlow(1, kv.Flow{}, SessionLoad{}, GroupLoad{},
			f.runSamples(10, 300*time.Millisecond, 0)); flow.Delay != expected ||
			flow.HeartbeatInterval <= kv.ActiveHeartbeatInterval {
			t.Errorf("with late timers and a shared slowness of %v, the flow is %+v", sharedSlowness, flow)
		}
	}
}

func TestPacketLossSuspendsReadsAndThenPacesTheirBacklog(t *testing.T) {
	f := newMeterFixture()
	if load := f.runSamples(10, 0, 20); load.ReadDelay != 0 {
		t.Errorf("with 1%% loss, the load is %+v", load)
	}
	previous := f.runSamples(1, 0, 200).ReadDelay
	if previous != maxReadDelay {
		t.Fatalf("with 10%% loss, reads wait %v", previous)
	}
	for range 32 {
		delay := f.runSamples(1, 0, 0).ReadDelay
		if previous-delay != f.sample.Interval/4 {
			t.Fatalf("the delay fell from %v to %v in one sample", previous, delay)
		}
		previous = delay
	}
	if previous != 0 {
		t.Errorf("reads still wait %v", previous)
	}
}

func TestNoClientLeavesTheFirstNodeToMeasureAnEvenOverload(t *testing.T) {
	f := newMeterFixture()
	f.runSamples(10, 0, 0)
	f.sample.QueueDelay = 3 * targetQueueDelay
	for _, sharedSlowness := range []time.Duration{
		0, 0, 50 * time.Millisecond, 150 * time.Millisecond, 350 * time.Millisecond,
	} {
		f.sample.SharedSlowness = sharedSlowness
		if load := f.runSamples(1, 0, 0); load.LeavingShare != 0 {
			t.Fatalf("at a shared slowness of %v, the load is %+v", sharedSlowness, load)
		}
	}
	if load := f.runSamples(10, 0, 0); load.LeavingShare != 0 {
		t.Errorf("1 s after the other nodes reported the overload, the load is %+v", load)
	}
}

func TestGatewayWaitsLongOnlyForADelayThatNodesShare(t *testing.T) {
	const ms = time.Millisecond
	for load, expected := range map[NodeLoad]time.Duration{
		{Delay: 250 * ms}:                        200 * ms,
		{Delay: 900 * ms, SharedDelay: 50 * ms}:  300 * ms,
		{Delay: 900 * ms, SharedDelay: 900 * ms}: 900 * ms,
	} {
		if actual := load.GetLinkDelay(); actual != expected {
			t.Errorf("the delay at %+v is %v, expected %v", load, actual, expected)
		}
	}
}
