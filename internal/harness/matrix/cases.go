package matrix

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"

	"go.yaml.in/yaml/v3"

	"github.com/zorvanne/cutover/internal/harness/scenario"
)

const (
	// loadFile supplies the keyspaces and groups of the generated cases.
	loadFile = "zorvanne-site.yaml"
	// etcdLoadFile replaces it between unmodified etcd clusters.
	etcdLoadFile = "stock-etcd.yaml"

	// faultSeconds is twice maxWaitMS, so a request that waits for the faulty process fails the run.
	faultSeconds = 4
	// recoverySeconds follows each faulty step. It covers the fault and its window, so no two faults overlap.
	recoverySeconds = faultSeconds + 5
	maxWaitMS       = 2000
	// maxExpiryDelayMS allows for the stall of one fault, and the deferral that its late renewals cause.
	maxExpiryDelayMS = 6000
	// maxFailedWritesPerFault is the load of etcdLoadFile in maxWaitMS, at scale 1.
	maxFailedWritesPerFault = 2000
	gatewayCount            = 3
	// bulkKeyCount keys take the mirror about a second to delete.
	bulkKeyCount = 100_000
)

// committedNames lists the scenario files that inject faults. The others measure speed.
var committedNames = []string{
	"all-processes-killed", "disk-loss", "fault-points", "gateway-faults", "herd-paced", "herd-unpaced",
	"mirror-lag", "retention-limit", "source-lost", "split-ownership", "target-destroyed",
}

// recoveryNames lists the scenario files that wipe or restore a whole Raft group. Their load is small, so it is not
// scaled.
var recoveryNames = []string{
	"source-wiped", "source-wiped-etcd-clients", "source-restored", "source-restored-etcd-clients",
	"source-restored-before-seed", "source-restored-before-promote", "source-restored-after-rollback",
	"site-restored", "target-wiped", "target-restored", "orchestrators-wiped", "orchestrators-restored",
	"retired-source-returns", "retired-source-restored", "retired-source-restored-etcd-clients",
}

// Case is one run of `cutover bench`.
type Case struct {
	Name string
	Seed uint64
	// Scenario is the content of the scenario file.
	Scenario []byte
	// IsUnscaled makes Run ignore Options.Scale.
	IsUnscaled bool
	// Faults is empty for a committed scenario.
	Faults []ScheduledFault
}

// ScheduledFault is a fault that starts in the step at StepIndex, and ends in that step or the next.
type ScheduledFault struct {
	Fault
	StepIndex int `json:"step_index"`
}

// ListCases returns the fault scenarios in scenarioDirectory, and then generated cases that
// together hold every cell of the matrix. seed decides which cells share a run.
func ListCases(scenarioDirectory string, scale float64, seed uint64) ([]Case, error) {
	load, err := os.ReadFile(filepath.Join(scenarioDirectory, loadFile))
	if err != nil {
		return nil, err
	}
	cases, err := readCommittedCases(scenarioDirectory, seed)
	if err != nil {
		return nil, err
	}
	random := rand.New(rand.NewPCG(seed, 0))
	direct, err := generateCases("matrix", caseBuilder{scale: scale}, load, listFaults, random)
	if err != nil {
		return nil, err
	}
	behindGateways, err := generateCases("gateway", caseBuilder{scale: scale, gatewayCount: gatewayCount}, load,
		listGatewayFaults, random)
	return slices.Concat(cases, direct, behindGateways), err
}

// ListEtcdCases is ListCases for migrations between unmodified etcd clusters.
func ListEtcdCases(scenarioDirectory string, scale float64, seed uint64, isTargetV2 bool) ([]Case, error) {
	load, err := os.ReadFile(filepath.Join(scenarioDirectory, etcdLoadFile))
	if err != nil {
		return nil, err
	}
	committed := Case{Name: "stock-etcd-faults", Seed: seed}
	if committed.Scenario, err = os.ReadFile(filepath.Join(scenarioDirectory, committed.Name+".yaml")); err != nil {
		return nil, err
	}
	template := caseBuilder{scale: scale, gatewayCount: gatewayCount, isStockEtcd: true}
	random := rand.New(rand.NewPCG(seed, 0))
	cases, err := generateCases("etcd", template, load, listEtcdFaults, random)
	if err != nil {
		return nil, err
	}
	loadCases, err := generateCases("etcd-load", template, load,
		func(phase Phase) []Fault { return listEtcdLoadFaults(phase, isTargetV2) }, random)
	return slices.Concat([]Case{committed}, cases, loadCases), err
}

// generateCases returns cases that together hold every fault of listPhaseFaults. Each starts from a copy of template.
func generateCases(namePrefix string, template caseBuilder, load []byte, listPhaseFaults func(Phase) []Fault,
	random *rand.Rand,
) (cases []Case, err error) {
	faultsByPhase, caseCount := map[Phase][]Fault{}, 0
	for _, phase := range phases {
		faults := listPhaseFaults(phase)
		random.Shuffle(len(faults), func(i, j int) { faults[i], faults[j] = faults[j], faults[i] })
		faultsByPhase[phase], caseCount = faults, max(caseCount, len(faults))
	}
	for index := range caseCount {
		builder := template
		builder.addMigration(func(phase Phase) Fault { return faultsByPhase[phase][index%len(faultsByPhase[phase])] })
		content, err := builder.encodeScenario(load)
		if err != nil {
			return nil, fmt.Errorf("the load of the %s cases: %w", namePrefix, err)
		}
		name := fmt.Sprintf("%s-%03d", namePrefix, index+1)
		cases = append(cases, Case{Name: name, Seed: random.Uint64(), Scenario: content, Faults: builder.faults})
	}
	return cases, nil
}

func readCommittedCases(directory string, seed uint64) ([]Case, error) {
	var cases []Case
	for _, name := range slices.Concat(committedNames, recoveryNames) {
		content, err := os.ReadFile(filepath.Join(directory, name+".yaml"))
		if err != nil {
			return nil, err
		}
		cases = append(cases, Case{
			Name: name, Seed: seed, Scenario: content, IsUnscaled: slices.Contains(recoveryNames, name),
		})
	}
	return cases, nil
}

// fields is a YAML mapping. The structs of package scenario would also encode the fields that an action refuses.
type fields = map[string]any

type caseBuilder struct {
	scale        float64
	gatewayCount int
	isStockEtcd  bool
	steps        []fields
	faults       []ScheduledFault
}

// addMigration adds a migration, a rollback and a second migration, with one fault in each phase.
func (b *caseBuilder) addMigration(selectFault func(Phase) Fault) {
	// The last argument is about how many seconds the step takes, which bounds a random fault's offset.
	b.addWait(2)
	b.addFaultyStep(newStep(scenario.StepSeed, 180), selectFault(PhaseSeed), 20*b.scale)
	move := newStep(scenario.StepCutover, 60)
	if b.isStockEtcd {
		// No group moves, so this phase only has the standby following.
		move = fields{"action": scenario.StepWait, "duration_s": 1}
	}
	b.addFaultyStep(maps.Clone(move), selectFault(PhaseMove), 10*b.scale)
	b.addFaultyStep(newStep(scenario.StepPromote, 30), selectFault(PhasePromote), 0.1)
	b.addFaultyStep(fields{"action": scenario.StepWait, "duration_s": 1}, selectFault(PhaseSync), 1)
	b.addFaultyStep(newStep(scenario.StepRollback, 60), selectFault(PhaseRollback), 10*b.scale)
	b.steps = append(b.steps, newStep(scenario.StepSeed, 180), move, newStep(scenario.StepPromote, 30))
	retire := newStep(scenario.StepRetire, 30)
	if b.isStockEtcd {
		// It waits for the longest TTL.
		retire = newStep(scenario.StepRetire, 90)
	}
	b.addFaultyStep(retire, selectFault(PhaseRetire), 0.05)
}

func newStep(action scenario.StepAction, timeoutSeconds int) fields {
	step := fields{"action": action, "timeout_s": timeoutSeconds}
	if action == scenario.StepCutover || action == scenario.StepRollback {
		step["target"] = scenario.AllGroups
	}
	return step
}

func (b *caseBuilder) addWait(seconds int) {
	b.steps = append(b.steps, fields{"action": scenario.StepWait, "duration_s": seconds})
}

func (b *caseBuilder) addFaultyStep(step fields, fault Fault, maxOffsetSeconds float64) {
	event := fields{"action": fault.Action, "target": fault.Target}
	if fault.Action.HasDuration() {
		event["duration_s"] = faultSeconds
	}
	if fault.Action == scenario.EventBulkDelete {
		event["key_count"] = bulkKeyCount
	}
	if fault.Point == "" {
		event["offset_s"] = []float64{0, maxOffsetSeconds}
	} else {
		event["at_point"], event["at_point_target"] = fault.Point, fault.PointTarget
	}
	step["events"] = []fields{event}
	b.faults = append(b.faults, ScheduledFault{Fault: fault, StepIndex: len(b.steps)})
	b.steps = append(b.steps, step)
	b.addWait(recoverySeconds)
}

// encodeScenario returns a scenario file with the steps, and the keyspaces and groups of the scenario file load.
func (b *caseBuilder) encodeScenario(load []byte) ([]byte, error) {
	var file struct {
		IsStockEtcd        bool      `yaml:"stock_etcd,omitempty"`
		GatewayCount       int       `yaml:"gateway_count,omitempty"`
		CompactionInterval int       `yaml:"compaction_interval_s"`
		Keyspaces          yaml.Node `yaml:"keyspaces"`
		Groups             yaml.Node `yaml:"groups"`
		Steps              []fields  `yaml:"steps"`
		Limits             fields    `yaml:"limits"`
	}
	if err := yaml.Unmarshal(load, &file); err != nil {
		return nil, err
	}
	file.GatewayCount, file.CompactionInterval, file.Steps = b.gatewayCount, 30, b.steps
	file.Limits = fields{
		"max_write_latency_ms": maxWaitMS, "max_read_latency_ms": maxWaitMS, "max_staleness_ms": maxWaitMS,
		"max_fault_latency_ms":      maxWaitMS,
		"max_lease_expiry_delay_ms": maxExpiryDelayMS, "max_compacted_watch_count": 0,
	}
	if b.isStockEtcd {
		// A stock client waits for a gateway that is paused or cut off, and does not repeat a write whose server has
		// failed. Each handover restarts every TTL.
		file.Limits["max_fault_latency_ms"] = faultSeconds*1000 + maxWaitMS
		file.Limits["max_failed_write_count"] = int(b.scale * float64(len(b.faults)*maxFailedWritesPerFault))
		delete(file.Limits, "max_lease_expiry_delay_ms")
	}
	return yaml.Marshal(&file)
}
