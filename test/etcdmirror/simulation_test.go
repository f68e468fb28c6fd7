package etcdmirror

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"regexp"
	"runtime/debug"
	"sync"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/cluster/etcd"
	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/test/testsupport"
)

var (
	onlySeed  = flag.Uint64("seed", 0, "run only this seed, and print its steps")
	seedCount = flag.Uint64("seeds", 2*seedBlockSize, "number of seeds")
	// A mutation test needs one kind of violation, and an earlier seed may show another.
	violationPattern = flag.String("violation", "", "skip a few violations that do not match this regular expression")
)

// migrationID is in the plan of every site of this package.
const migrationID = 7

// maxSkippedSeedCount makes a mutation's violation one of its usual effects, and not that of any one seed.
const maxSkippedSeedCount = 9

// Faults and random steps last for minFaultDuration, and then until maxFaultDuration or until the seed has had
// minForcedRollbackCount. Every eighth seed has no fault.
const (
	minFaultDuration       = 20 * time.Second
	maxFaultDuration       = 70 * time.Second
	minForcedRollbackCount = 4
)

// seedBlockSize is the number of successive seeds with the same rate of faults. Every second block has sparse faults,
// which let more handovers and recoveries finish between them.
const seedBlockSize = 360

// minStepRates holds the lowest mean counts for a seed. They keep a change from making the recoveries rare.
var minStepRates = map[string]float64{"forced rollback": 2.1, "destruction": 0.6, "lost decision": 0.1,
	"recovery during a generation raise": 0.05}

type simulatedCluster struct {
	*model
	isDestroyed     bool
	leaderlessUntil time.Duration
	// watchesHeldUntil stands for the time that a large revision takes to reach a watch.
	watchesHeldUntil time.Duration
	// term survives a restore. A real restore changes the cluster's id, which rejects every earlier proposal.
	term   uint64
	strays []strayWrite
	// discardedRevision is the last that the operator has given up.
	discardedRevision int64
	formerLeader      formerLeader
	// automaticCompaction is the revision of the last one that etcd has made by itself.
	automaticCompaction int64
	// acceptedRevision is the one at which the operator has last accepted such a compaction.
	acceptedRevision int64
}

type simulation struct {
	scheduler
	observations
	// ctx ends with the run.
	ctx       context.Context
	stop      func()
	logf      func(format string, arguments ...any)
	violation string

	clusters [2]simulatedCluster
	// log is the orchestrator's.
	log core.State
	// leader is the last of leaders.
	leader  *leader
	leaders []*leader
	// highestGeneration is that of any command so far.
	highestGeneration replication.Generation
	// processes holds the gateways, the bridges and the orchestrator, in that order.
	processes []*process
	gateways  [3]gatewayInstance
	bridges   []*process

	// hasFaults is true for the whole run, and isInjecting until the faults end.
	hasFaults, isInjecting bool
	lossRate               float64
	latency                time.Duration

	hasSparseFaults bool
	// expectsRevert is true once a script has reverted a cluster.
	expectsRevert bool
	// heldProposals arrive only after the next cleanup, when no anchor hides what they do.
	heldProposals []func()

	valueCount, submissionCount int
	// lastMessage is that of the last step that has ended.
	lastMessage string
	// stepCounts counts the decided transitions, the restores and the destroyed clusters.
	stepCounts map[string]int
}

// addProcess calls start with a new context at each restart.
func (s *simulation) addProcess(start func(ctx context.Context, p *process)) *process {
	p, cancel := &process{simulation: s}, func() {}
	p.restart = func() {
		cancel()
		var ctx context.Context
		ctx, cancel = context.WithCancel(s.ctx)
		start(ctx, p)
	}
	p.restart()
	s.processes = append(s.processes, p)
	return p
}

func (s *simulation) startLoop(ctx context.Context, step func()) {
	s.startTask(func() {
		for ctx.Err() == nil {
			step()
		}
	})
}

var sides = []protocol.Side{protocol.Source, protocol.Target}

func (s *simulation) startServers() {
	for index := range s.gateways {
		s.addProcess(func(ctx context.Context, p *process) {
			gateway := &etcd.Gateway{Site: p.getSite(), LeaseSerial: s.random.Uint64()}
			s.gateways[index] = gatewayInstance{gateway, ctx}
			for _, side := range sides {
				s.startTask(func() { gateway.PollEpoch(ctx, side) })
			}
		})
	}
	for rank := range 2 {
		s.bridges = append(s.bridges, s.addProcess(func(ctx context.Context, p *process) {
			bridge := &etcd.Bridge{Site: p.getSite(), Rank: rank, ReportError: func(protocol.Side, error) {}}
			for _, side := range sides {
				bridge.Transports[side] = proposal{connection{p, side}}
				s.startTask(func() { bridge.Mirror(ctx, side) })
				s.startTask(func() { bridge.MaintainLeases(ctx, side) })
			}
		}))
	}
	s.addProcess(s.startLeader)
	for _, side := range sides {
		s.startLoop(s.ctx, func() {
			s.sleep(500 * time.Millisecond)
			if cluster := s.clusters[side]; !cluster.isDestroyed {
				cluster.expireLeases(s.now)
			}
		})
	}
}

func (s *simulation) startClients() {
	for _, step := range []func(){s.runWriter, s.runWriter, s.runReader, s.runReader, s.runCompactor, s.newWatcher(),
		s.newWatcher()} {
		s.startLoop(s.ctx, step)
	}
	if s.hasFaults && s.drawChance(0.1) {
		s.startLoop(s.ctx, s.renewEndedLeases)
	}
	if s.hasFaults {
		s.startLoop(s.ctx, s.runDirectHolder)
	}
	for index := range 8 {
		leaseID := int64(0)
		if s.hasFaults && index < 3 {
			leaseID = int64(1 + index)
		}
		s.startLoop(s.ctx, func() { s.runHolder(fmt.Sprint("lock", index%6), leaseID) })
	}
}

// newSimulation starts no process.
func newSimulation(seed uint64, logf func(string, ...any)) *simulation {
	s := &simulation{logf: logf, hasFaults: seed%8 != 0, stepCounts: map[string]int{}}
	s.hasSparseFaults = (seed-1)/seedBlockSize%2 == 1
	s.random = rand.New(rand.NewPCG(seed, 0))
	s.ctx, s.stop = context.WithCancel(context.Background())
	s.latency = 4*time.Millisecond + s.drawDuration(16*time.Millisecond)
	s.seenTimes, s.exposedGrants = make([]time.Duration, 2), map[int64]*grantCall{}
	s.clusters = [2]simulatedCluster{{model: newModel(), term: 1}, {model: newModel(), term: 1, isDestroyed: true}}
	s.clusters[protocol.Source].createIdentity(migrationID)
	return s
}

// runSeed returns the finished simulation.
func runSeed(seed uint64, logf func(string, ...any)) *simulation {
	s := newSimulation(seed, logf)
	s.startServers()
	s.startClients()
	s.startTask(func() {
		defer s.stop()
		s.sleep(s.drawDuration(2 * time.Second)) // Clients get leases before the first epoch.
		s.startLoop(s.ctx, s.followInstruction)
		if s.hasFaults {
			s.runFaults()
		}
		s.finishMigration()
	})
	s.runEvents()
	s.checkObservations(s.clusters[s.getPrimary()].model)
	return s
}

// createIdentity does what "cutover init" does.
func (m *model) createIdentity(id protocol.MigrationID) {
	response, _ := m.executeTxn(protocol.NewStateRequest(0))
	request, err := protocol.PlanIdentity(response, id)
	if err != nil {
		panic(err)
	}
	_, _ = m.executeTxn(request)
}

func TestSimulation(t *testing.T) {
	first, last, logf := uint64(1), testsupport.GetSeedCount(*seedCount), func(string, ...any) {}
	if *onlySeed != 0 {
		first, last, logf = *onlySeed, *onlySeed, t.Logf
	}
	// The live heap is small, so the default setting would spend a third of the time in the collector.
	defaultPercent := debug.SetGCPercent(1000)
	t.Cleanup(func() { debug.SetGCPercent(defaultPercent) })
	stepCounts, longestCall := map[string]int{}, time.Duration(0)
	isExpected, skippedCount := regexp.MustCompile(*violationPattern).MatchString, 0
	// Seeds are judged in order, so every run reports the same one.
	const batchSize = 12
	for ; first <= last; first += batchSize {
		batch := make([]*simulation, min(batchSize, last+1-first))
		var group sync.WaitGroup
		for index := range batch {
			group.Go(func() { batch[index] = runSeed(first+uint64(index), logf) })
		}
		group.Wait()
		for index, s := range batch {
			if s.violation != "" && !isExpected(s.violation) && skippedCount < maxSkippedSeedCount {
				skippedCount++
				t.Logf("skipped seed %d", first+uint64(index))
			} else if seed := first + uint64(index); s.violation != "" {
				t.Fatalf("seed %d: %s\nreplay: go test ./test/etcdmirror -v -run TestSimulation -seed %[1]d", seed,
					s.violation)
			}
			for name, count := range s.stepCounts {
				stepCounts[name] += count
			}
			longestCall = max(longestCall, s.longestCall)
		}
	}
	if *onlySeed == 0 && last >= 2*seedBlockSize {
		for name, minRate := range minStepRates {
			if rate := float64(stepCounts[name]) / float64(*seedCount); rate < minRate {
				t.Errorf("a seed has %.2f steps %q, expected at least %.2f", rate, name, minRate)
			}
		}
	}
	t.Logf("steps: %v; longest call without a fault: %v", stepCounts, longestCall)
}

func TestSeedIsDeterministic(t *testing.T) {
	first, second := runSeed(1, func(string, ...any) {}), runSeed(1, func(string, ...any) {})
	if first.eventCount != second.eventCount || first.now != second.now {
		t.Fatalf("seed 1 had %d events in %v, then %d in %v", first.eventCount, first.now, second.eventCount,
			second.now)
	}
}
