package etcdmirror

import (
	"cmp"
	"context"
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/cluster/etcd"
	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

const (
	siteName     = "site"
	tickInterval = 40 * time.Millisecond
)

var (
	clusterNames  = [2]kv.ClusterName{"old", "new"}
	simulatedPlan = &plan.Plan{Sites: []plan.Site{{
		Name: siteName, Migration: migrationID,
		Source: plan.Cluster{Name: clusterNames[0], Version: codec.Etcd, Endpoints: []string{"old:1"}},
		Target: plan.Cluster{Name: clusterNames[1], Version: codec.Etcd, Endpoints: []string{"new:1"}},
	}}, Settings: plan.Settings{}.ApplyDefaults()}
	startTime = time.Unix(1e9, 0)
)

func (s *simulation) getRecord() core.Record { return s.log.Sites[siteName].Record }

// getPrimary returns the side that the log has made the primary.
func (s *simulation) getPrimary() protocol.Side {
	if s.getRecord().Transition.To.Primary == clusterNames[protocol.Target] {
		return protocol.Target
	}
	return protocol.Source
}

func (s *simulation) appendEntry(entry core.Entry) {
	previousLog, previous := s.log, s.getRecord().Transition
	var err error
	if s.log, err = s.log.Apply(entry); err == nil && entry.Decision != nil {
		s.logf("%v: %s: %s %s", s.now, entry.Decision.Kind, entry.Decision.Reason, entry.Decision.Message)
	}
	if next := s.getRecord().Transition; next != previous && next.Kind != 0 {
		s.stepCounts[next.Kind.String()]++
		s.aimFault(next, previousLog)
	}
}

// leader is one term of the orchestrator. A deposed one continues for a while, on the log as it last saw it.
type leader struct {
	*process
	// ctx ends with stop, or some time after the next leader has started.
	ctx      context.Context
	stop     func()
	term     core.Term
	state    core.State
	machine  *core.Machine
	monitor  *etcd.Monitor
	director *etcd.Director
	results  []core.Result
	// hidesGateways is true while no gateway's status arrives.
	hidesGateways bool
	// jobs holds the command in progress on each side.
	jobs [2]*job
}

type job struct {
	command *replication.Command
	cancel  func()
}

func (s *simulation) startLeader(ctx context.Context, p *process) {
	termContext, cancel := context.WithCancel(s.ctx)
	l := &leader{process: &process{simulation: s}, ctx: termContext, stop: cancel, term: s.log.Term + 1}
	l.machine, l.monitor = core.NewMachine(siteName, l.term), etcd.NewMonitor(l.getSite(), clusterNames)
	l.director = &etcd.Director{Site: l.getSite()}
	s.leader, s.leaders = l, append(s.leaders, l)
	s.appendEntry(core.Entry{Claim: l.term})
	if l.term > 1 && s.drawChance(0.3) {
		s.appendEntry(core.Entry{Restart: true})
	}
	for _, side := range sides {
		s.startTask(func() { l.monitor.Poll(termContext, side, tickInterval) })
		s.startTask(func() { l.director.CheckMembers(termContext, side) })
	}
	s.startTask(func() { l.monitor.ScanStrays(termContext) })
	s.startTask(func() {
		for ctx.Err() == nil && termContext.Err() == nil {
			l.pausedUntil, l.cutUntil = p.pausedUntil, p.cutUntil
			l.runTick(termContext)
		}
		s.schedule(s.drawDuration(3*time.Second), cancel)
		for termContext.Err() == nil {
			l.runTick(termContext)
		}
	})
}

// isElecting reports whether the members of side answer p, but have no leader.
func (p *process) isElecting(side protocol.Side) bool {
	cluster := p.clusters[side]
	return p.now < cluster.leaderlessUntil && !cluster.isDestroyed && p.now >= p.cutUntil[side]
}

// getObservation shows each cluster as one member, which answers during an election too.
func (l *leader) getObservation() (observation core.Observation) {
	for _, side := range sides {
		var gateways []etcd.GatewayStatus
		for index, gateway := range l.processes[:len(l.gateways)] {
			if l.now >= gateway.pausedUntil && !l.hidesGateways {
				ages := [2]time.Duration{l.now - gateway.contactTimes[0], l.now - gateway.contactTimes[1]}
				gateways = append(gateways, etcd.GatewayStatus{ContactAge: ages, Epoch: l.gateways[index].GetEpoch(),
					Waits:           new(l.gateways[index].GetWaits()),
					IsQuorumRunning: [2]bool{gateway.isElecting(protocol.Source), gateway.isElecting(protocol.Target)}})
			}
		}
		status, cluster := l.monitor.DescribeWithGateways(side, gateways), l.clusters[side]
		status.Adapter.Obstacle, status.Adapter.BlocksTakeover = l.director.GetObstacle(side)
		view := core.NodeView{Status: &status, Age: l.now - l.contactTimes[side]}
		status.Node = "member"
		if l.now >= cluster.leaderlessUntil {
			status.Leader, status.IsLeader, status.Serving = status.Node, true, true
		} else if l.isElecting(side) {
			view.Age = 0
		}
		status.Term = uint64(cluster.leaderlessUntil)
		observation[side] = []core.NodeView{view}
	}
	return observation
}

func (l *leader) runTick(ctx context.Context) {
	if l.Sleep(ctx, tickInterval) != nil {
		return
	}
	if l.log.Term == l.term {
		l.state = l.log
	}
	if _, found := l.state.Sites[siteName]; !found {
		return
	}
	output := l.machine.Tick(core.Input{Now: startTime.Add(l.now), State: l.state, Observation: l.getObservation(),
		Results: l.results})
	l.results = nil
	if output.Decision != nil {
		l.schedule(l.drawDuration(l.latency), func() { l.appendEntry(core.Entry{Decision: output.Decision}) })
	}
	for _, command := range output.Commands {
		if command.Execute != nil {
			l.highestGeneration = max(l.highestGeneration, command.Execute.Generation)
		}
		l.startTask(func() { l.runCommand(ctx, command) })
	}
}

// runCommand stands for etcd.Adapter. The checker compares the histories, so a scan finds no difference.
func (l *leader) runCommand(ctx context.Context, command core.Command) {
	side, result := protocol.Side(command.Cluster), core.Result{ID: command.ID}
	switch execute := etcd.GetEffect(cmp.Or(command.Execute, &replication.Command{})); {
	case command.Execute == nil:
		result.Scan = &replication.ScanResult{BucketHashes: make([]uint64, replication.ScanBucketCount)}
	case command.Execute.Freeze != 0:
		result.Err = l.monitor.FreezeSource(ctx, command.Execute.Freeze)
	case execute == nil:
		ctx := l.withTimeout(ctx, time.Second)
		result.Err = l.director.AcceptGeneration(ctx, side, command.Execute.Generation)
		if result.Err == nil {
			result.Err = l.monitor.Refresh(ctx, side)
		}
		if result.Err == nil {
			result.Status = new(l.monitor.DescribeCluster(side))
		}
	case l.jobs[side] != nil && reflect.DeepEqual(l.jobs[side].command, execute):
		return
	default:
		if l.jobs[side] != nil {
			l.jobs[side].cancel()
		}
		jobContext, cancel := context.WithCancel(ctx)
		defer cancel()
		started := &job{execute, cancel}
		l.jobs[side] = started
		result.Err = l.director.Execute(jobContext, side, execute)
		if result.Err != nil {
			l.logf("%v: command on the %s: %v", l.now, side, result.Err)
		}
		if l.jobs[side] == started {
			l.jobs[side] = nil
		}
	}
	l.results = append(l.results, result)
}

// isReconciling reports whether a leader, even a deposed one, is raising the orchestrator generation.
func (s *simulation) isReconciling() bool {
	isOutdated := func(state core.State) bool {
		record := state.Sites[siteName].Record
		return record.IsUnverified || record.Generation < s.highestGeneration
	}
	return isOutdated(s.log) ||
		slices.ContainsFunc(s.leaders, func(l *leader) bool { return l.ctx.Err() == nil && isOutdated(l.state) })
}

// decideRecovery logs a detach or a forced rollback without any failure, as a leader that misjudges may. It reports
// whether the log has accepted it.
func (s *simulation) decideRecovery(kind replication.TransitionKind) bool {
	site := s.log.Sites[siteName]
	record, decided := site.Record, site.Record.Transition
	next := replication.Transition{Kind: kind, From: decided.To.Epoch, To: replication.Configuration{
		Epoch: decided.To.Epoch + 1, Primary: clusterNames[protocol.Target], Mode: replication.ModeAsync}}
	source := s.clusters[protocol.Source]
	switch {
	case record.IsUnverified || decided.To.Mode != replication.ModeSync:
		return false
	case kind == replication.ForcedRollback:
		if source.isDestroyed || source.getState(protocol.Source).Epoch.GetDecidedEpoch() < next.From {
			return false
		}
		next.To.Primary = clusterNames[protocol.Source]
	case s.clusters[protocol.Target].isDestroyed:
		return false
	}
	record.Transition, record.Applied = next, false
	s.appendEntry(core.Entry{Decision: &core.Decision{Term: s.log.Term, Site: siteName, Version: site.Version,
		Kind: core.DecisionKind(fmt.Sprint("injected ", kind)), Record: record}})
	return s.getRecord().Transition == next
}
