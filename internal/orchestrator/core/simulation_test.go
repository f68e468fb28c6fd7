package core

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

// simulatedPollTicks is the number of ticks between two polls of the nodes.
const simulatedPollTicks = 3

type failer interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

// simulation runs the orchestrator's core against fake sites on a fake clock.
type simulation struct {
	t            failer
	now          time.Time
	tickCount    int
	tickInterval time.Duration
	plan         *plan.Plan
	sites        []*fakeSite
	// fakeSite is the first site.
	*fakeSite
	state    State
	machines map[string]*Machine
	// keepsPlan submits steps without ReplacePlan.
	keepsPlan bool
	rollout   *Rollout
	// frozen stops the orchestrator's ticks and polls.
	frozen bool
	// getDelays returns one delay, in ticks, for each delivery of a message.
	getDelays func() []int
	// queue maps a tick number to the deliveries that are due.
	queue      map[int][]func()
	results    map[*Machine][]Result
	answerHook func(*HookCall) error
	// onDecision runs after each committed decision.
	onDecision func(Decision)

	decisions       []Decision
	commands        []Command
	progress        Progress
	submissionCount int
	// configurations holds the one configuration of each epoch of the first site.
	configurations map[replication.Epoch]replication.Configuration
}

func newTestPlan(siteCount int) *plan.Plan {
	port := 1000
	listAddresses := func(count int) (addresses []string) {
		for range count {
			port++
			addresses = append(addresses, fmt.Sprint("127.0.0.1:", port))
		}
		return addresses
	}
	migration := &plan.Plan{Orchestrators: listAddresses(3), Settings: plan.Settings{BakeTime: new(time.Second)}}
	for index := range siteCount {
		relays := listAddresses(2)
		migration.Sites = append(migration.Sites, plan.Site{
			Name:    fmt.Sprint("site-", index+1),
			Source:  plan.Cluster{Name: "old", Version: codec.V1, Endpoints: listAddresses(5)},
			Target:  plan.Cluster{Name: "new", Version: codec.V2, Endpoints: listAddresses(5)},
			Bridges: []plan.Bridge{{Name: "bridge-1", SourceRelay: relays[0], TargetRelay: relays[1]}},
			Groups:  []string{"billing", "routing"},
		})
	}
	return migration
}

func newSimulation(t failer, siteCount int) *simulation {
	s := &simulation{
		t: t, tickInterval: 20 * time.Millisecond, now: time.Unix(1_000_000, 0), plan: newTestPlan(siteCount),
		queue: map[int][]func(){}, results: map[*Machine][]Result{},
		getDelays: func() []int { return []int{1} }, onDecision: func(Decision) {},
	}
	for index, site := range s.plan.Sites {
		s.sites = append(s.sites, newFakeSite(site, s.now))
		s.sites[index].source.control.Link.Keyspace += kv.KeyspaceID(100 * index)
	}
	s.fakeSite = s.sites[0]
	s.configurations = map[replication.Epoch]replication.Configuration{1: s.source.control.Configuration}
	s.replaceLeader()
	return s
}

// replaceLeader discards everything that the leader remembers. Its messages stay in flight.
func (s *simulation) replaceLeader() {
	s.state, _ = s.state.Apply(Entry{Claim: s.state.Term + 1})
	s.machines = map[string]*Machine{}
}

func (s *simulation) eraseLog() {
	s.state, s.queue = State{}, map[int][]func(){}
	s.replaceLeader()
}

func (s *simulation) scheduleDelivery(deliver func()) {
	for _, delay := range s.getDelays() {
		s.queue[s.tickCount+delay] = append(s.queue[s.tickCount+delay], deliver)
	}
}

func (s *simulation) runTick() {
	s.now, s.tickCount = s.now.Add(s.tickInterval), s.tickCount+1
	for _, deliver := range s.queue[s.tickCount] {
		deliver()
	}
	delete(s.queue, s.tickCount)
	for _, site := range s.sites {
		site.advanceTime(s.now)
		site.pollNodes(s.now, s.tickInterval, !s.frozen && s.tickCount%simulatedPollTicks == 0)
		if _, known := s.state.Sites[site.Name]; known && !s.frozen {
			s.tickMachine(site)
		}
	}
	s.checkEpochs()
}

func (s *simulation) tickMachine(site *fakeSite) {
	if s.machines[site.Name] == nil {
		s.machines[site.Name] = NewMachine(site.Name, s.state.Term)
	}
	machine := s.machines[site.Name]
	output := machine.Tick(Input{Now: s.now, State: s.state, Observation: site.views, Results: s.results[machine]})
	delete(s.results, machine)
	if output.Progress.Message != "" && site == s.fakeSite {
		s.progress = output.Progress
	}
	if decision := output.Decision; decision != nil {
		s.scheduleDelivery(func() { s.commitDecision(*decision) })
	}
	if watermark := output.Watermark; watermark != nil {
		s.scheduleDelivery(func() { s.state, _ = s.state.Apply(Entry{Watermark: watermark}) })
	}
	for _, command := range output.Commands {
		s.checkCommandIsLogged(site, command)
		s.commands = append(s.commands, command)
		s.scheduleDelivery(func() {
			cluster, result := site.getCluster(command.Cluster), Result{ID: command.ID, Err: kv.ErrUnavailable}
			switch {
			case command.Hook != nil:
				result.Err = s.answerHook(command.Hook)
			case !cluster.isAvailable(s.now) || cluster.hidden || cluster.hung:
			case command.Scan != nil:
				result.Scan, result.Err = cluster.scanKeys(command.Scan)
			default:
				result.Status, result.Err = site.executeCommand(cluster, command.Execute, s.now)
			}
			s.scheduleDelivery(func() { s.results[machine] = append(s.results[machine], result) })
		})
	}
}

// commitDecision applies decision as a replica would, after a round trip through JSON.
func (s *simulation) commitDecision(decision Decision) {
	var entry Entry
	data, _ := json.Marshal(Entry{Decision: &decision})
	if err := json.Unmarshal(data, &entry); err != nil {
		s.t.Fatalf("decode %s: %v", data, err)
	}
	next, err := s.state.Apply(entry)
	if errors.Is(err, ErrStaleDecision) {
		return
	} else if err != nil {
		s.t.Fatalf("the log rejected %+v: %v", decision, err)
	}
	s.state, s.decisions = next, append(s.decisions, decision)
	s.onDecision(decision)
}

// executeCommand answers a probe, and passes any other command to cluster.
func (s *fakeSite) executeCommand(
	cluster *fakeCluster, command *replication.Command, now time.Time,
) (*replication.Status, error) {
	if command.Generation < cluster.control.Generation {
		return nil, kv.ErrRefused
	}
	cluster.control.Generation = command.Generation
	if last := &cluster.control.LastStep; command.LastStep.Serial > last.Serial {
		*last = command.LastStep
	} else if command.LastStep.Serial < last.Serial && command.Route != nil {
		return nil, kv.ErrRefused
	}
	if *command != (replication.Command{Generation: command.Generation, LastStep: command.LastStep}) {
		if err := cluster.executeCommand(command); err != nil {
			return nil, err
		}
	}
	return s.getStatus(cluster, cluster.leaderIndex, now), nil
}

func (s *simulation) checkCommandIsLogged(site *fakeSite, command Command) {
	record := s.state.Sites[site.Name].Record
	if execute := command.Execute; execute != nil &&
		(execute.Transition != nil && execute.Transition.To != record.Transition.To ||
			execute.OpenLink != nil && execute.OpenLink.Link.SeedID != record.Seed) {
		s.t.Fatalf("command %+v does not follow from the committed record %+v", execute, record)
	}
}

func (s *simulation) checkEpochs() {
	for _, configuration := range []replication.Configuration{
		s.source.control.Configuration, s.target.control.Configuration, s.getRecord().Transition.To,
	} {
		if earlier, found := s.configurations[configuration.Epoch]; found && earlier != configuration {
			s.t.Fatalf("epoch %d has two configurations: %+v and %+v", configuration.Epoch, earlier, configuration)
		}
		s.configurations[configuration.Epoch] = configuration
	}
}

// checkWrites fails unless the newest primary holds every acknowledged write at its sequence.
func (s *simulation) checkWrites() {
	s.t.Helper()
	log := s.getNewest().log
	if len(s.acknowledged) == 0 {
		s.t.Fatalf("no write was acknowledged")
	}
	for index, write := range s.acknowledged {
		if index >= len(log) || log[index].Digest != write {
			s.t.Fatalf("acknowledged write %d at index %d is lost; transitions: %v", write, index, s.listTransitions())
		}
	}
}

func (s *simulation) getRecord() Record { return s.state.Sites[s.Name].Record }

func (s *simulation) runFor(duration time.Duration) {
	for end := s.now.Add(duration); s.now.Before(end); {
		s.runTick()
	}
}

// runUntil returns the time that it took for condition to hold.
func (s *simulation) runUntil(description string, condition func() bool) time.Duration {
	s.t.Helper()
	started := s.now
	for !condition() {
		s.runTick()
		if s.now.Sub(started) > 3*time.Minute {
			s.t.Fatalf("timeout waiting until %s; progress: %q; record: %+v; transitions: %v", description,
				s.progress.Message, s.getRecord(), s.listTransitions())
		}
	}
	return s.now.Sub(started)
}

// submitStep submits a step, written as on the command line, to every site.
func (s *simulation) newSubmission(text string) Submission {
	action, argument, _ := strings.Cut(text, " ")
	step := Step{Action: Action(action), Group: argument}
	if argument == "--retire" {
		step.Group, step.Retire = "", true
	}
	if argument == "--abandon-source" {
		step.Group, step.AbandonsSource = "", true
	}
	if action == string(ActionRecover) {
		argument, ttl, _ := strings.Cut(argument, " --longest-ttl ")
		step.LongestTTL, _ = time.ParseDuration(ttl) // It is 0 without the flag.
		primary, destroyed, _ := strings.Cut(strings.TrimPrefix(argument, "--primary "), " --destroyed ")
		step.Group, step.Primary, step.Destroyed = "", kv.ClusterName(primary), kv.ClusterName(destroyed)
	}
	s.submissionCount++
	submission := Submission{
		ID: OperationID(fmt.Sprint("operation-", s.submissionCount)), Plan: s.plan, Step: step, Rollout: s.rollout,
		ReplacePlan: !s.keepsPlan,
	}
	for _, site := range s.sites {
		submission.Sites = append(submission.Sites, site.Name)
	}
	return submission
}

func (s *simulation) submitStep(text string) OperationID {
	s.t.Helper()
	submission, observations := s.newSubmission(text), map[string]Observation{}
	submission.RestoredSites = s.state.ListRestoredSites(submission, map[string]Observation{s.Name: s.views})
	for _, planned := range s.state.ListSitesToReview(submission) {
		observations[planned.Name] = s.sites[slices.Index(submission.Sites, planned.Name)].views
	}
	var err error
	if s.state, err = s.state.Apply(Entry{Submission: &submission, DefersPlan: s.state.NeedsDeferredPlan(submission),
		Refusals: s.state.ReviewSubmission(s.now, submission, observations)}); err != nil {
		s.t.Fatalf("submit %s: %v", text, err)
	}
	return submission.ID
}

func (s *simulation) waitForOutcome(site string, id OperationID) (progress Progress) {
	s.t.Helper()
	s.runUntil("the operation ends", func() bool {
		progress, _ = s.state.Sites[site].FindProgress(id)
		return progress.Outcome != OutcomeRunning
	})
	return progress
}

func (s *simulation) expectOutcome(id OperationID, expected Outcome, fragments ...string) {
	s.t.Helper()
	progress := s.waitForOutcome(s.Name, id)
	if progress.Outcome != expected || slices.ContainsFunc(fragments, func(fragment string) bool {
		return !strings.Contains(progress.Message, fragment)
	}) {
		s.t.Fatalf("%s: got %s %q, expected %s with %q", progress.Step, progress.Outcome, progress.Message, expected,
			fragments)
	}
}

func (s *simulation) runSteps(steps ...string) {
	s.t.Helper()
	for _, step := range steps {
		s.expectOutcome(s.submitStep(step), OutcomeDone)
	}
}

func (s *simulation) listTransitions() []string {
	var names []string
	for _, decision := range s.decisions {
		if decision.Site == s.Name && string(decision.Kind) == GetTransitionName(decision.Record.Transition.Kind) {
			names = append(names, string(decision.Kind))
		}
	}
	return names
}

// expectTransitions compares all decided transitions with the space-separated expected.
func (s *simulation) expectTransitions(expected string) {
	s.t.Helper()
	if actual := strings.Join(s.listTransitions(), " "); actual != expected {
		s.t.Fatalf("transitions are %q, expected %q; last recovery: %s", actual, expected, s.getRecord().LastRecovery)
	}
}

func (s *simulation) getRoute(group string) replication.Route {
	return s.getNewest().control.Routes.Get(group)
}

func (s *simulation) expectHome(group string, expected kv.ClusterName) {
	s.t.Helper()
	if route := s.getRoute(group); route.Home != expected || route.MovingTo != "" {
		s.t.Fatalf("route is %+v, expected home %s", route, expected)
	}
}

// injectAfter runs inject once, when a decision of kind has been committed.
func (s *simulation) injectAfter(kind DecisionKind, inject func()) {
	s.onDecision = func(decision Decision) {
		if decision.Kind == kind {
			s.onDecision = func(Decision) {}
			inject()
		}
	}
}
