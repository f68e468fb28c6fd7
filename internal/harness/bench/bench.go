package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/zorvanne/cutover/internal/harness/history"
	"github.com/zorvanne/cutover/internal/harness/scenario"
	"github.com/zorvanne/cutover/internal/harness/testbed"
	"github.com/zorvanne/cutover/internal/harness/workload"
	"github.com/zorvanne/cutover/internal/network/security"
	"github.com/zorvanne/cutover/internal/plan"
)

// HistoryDirectory is the subdirectory of a run's directory that holds its history.
const HistoryDirectory = "history"

// Options configures a run.
type Options struct {
	// Scenario is not scaled yet.
	Scenario *scenario.Scenario
	Scale    float64
	Seed     uint64
	// Control replaces each migration step with a wait. ControlReport, if set, is
	// the report of an earlier run whose step durations the waits match.
	Control       bool
	ControlReport *Report
	// Binary is the path of the cutover binary.
	Binary string
	// Etcd applies to a scenario with stock_etcd.
	Etcd testbed.EtcdPrograms
	// Directory keeps the logs and the history. If it is empty, a temporary
	// directory is used, and removed if the run passes.
	Directory string
	// Plan, if set, describes an existing topology to use instead of starting one.
	Plan *plan.Plan
	// HasExternalFaults declares that Plan's topology gets faults from outside the scenario, which explain any revision
	// bump.
	HasExternalFaults bool
	// RemoteGeneratorCount generators connect to GeneratorAddress and replace the local ones.
	RemoteGeneratorCount int
	GeneratorAddress     string
	// GeneratorCoreCount, unless 0, reserves that many cores for the local generators, which run on no others.
	GeneratorCoreCount int
	// TLS turns on mutual TLS in a new topology. An existing one has it if Plan.Certs is set.
	TLS bool
	// Insecure allows a GeneratorAddress beyond loopback without TLS.
	Insecure bool
	// ClockError bounds the difference between the clocks of any two machines.
	ClockError time.Duration
	// Progress receives the live progress lines.
	Progress io.Writer
}

// run is the state of one execution of a scenario.
type run struct {
	options   Options
	scenario  *scenario.Scenario
	directory string
	// abort ends the run with a cause that prevents a verdict.
	abort context.CancelCauseFunc
	// random is used only by the goroutine that executes the steps.
	random   *rand.Rand
	progress *progressPrinter

	plan *plan.Plan
	// policy holds the operator's credentials.
	policy security.Policy
	// testbed is nil for an existing topology.
	testbed    *testbed.Testbed
	monitor    *testbed.Monitor
	writer     *history.Writer
	sites      []*site
	generators generatorPool

	// serverCores and generatorCores are nil without Options.GeneratorCoreCount.
	serverCores, generatorCores *unix.CPUSet

	events      sync.WaitGroup
	eventCount  int
	armedEvents []armedEvent
	backups     backupTable
	etcdEvents  etcdEventState
	// stepResources is parallel to manifest.Steps.
	stepResources []Resources

	// mutex guards manifest.Events, manifest.Violations and report.CatchUps.
	mutex    sync.Mutex
	manifest history.Manifest
	report   Report
}

// Run executes a scenario and leaves no process running. It returns an error if it could
// not reach a verdict; the report is then nil if the options were invalid, and failed otherwise.
func Run(ctx context.Context, options Options) (*Report, error) {
	scaled, err := options.Scenario.Scale(options.Scale)
	if err != nil {
		return nil, err
	}
	if err := options.validate(); err != nil {
		return nil, err
	}
	var serverCores, generatorCores *unix.CPUSet
	if options.GeneratorCoreCount != 0 {
		if serverCores, generatorCores, err = testbed.SplitCores(options.GeneratorCoreCount); err != nil {
			return nil, fmt.Errorf("--generator-cores: %w", err)
		}
	}
	if options.Plan != nil {
		// The generators are sized by it.
		scaled.GatewayCount = scenario.Count(len(options.Plan.Sites[0].Gateways))
	}
	if scaled.LimitsNetwork() {
		if err := enableLoopback(ctx); err != nil {
			return nil, err
		}
	}
	directory, err := CreateDirectory(options.Directory)
	if err != nil {
		return nil, err
	}
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	r := &run{
		options: options, scenario: scaled, directory: directory, abort: abort,
		policy:      security.Policy{Insecure: options.Insecure},
		serverCores: serverCores, generatorCores: generatorCores,
		random: rand.New(rand.NewPCG(options.Seed, 0)), progress: newProgressPrinter(options.Progress),
		report: Report{Version: reportVersion, Seed: options.Seed, Scale: options.Scale, Control: options.Control},
	}
	if err = r.execute(ctx); ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	r.report.ShedRequestCount = r.countShedRequests()
	if err = errors.Join(err, r.shutDown()); err == nil {
		err = r.checkHistory(ctx)
	}
	if err != nil {
		r.report.Violations = append(slices.Clone(r.manifest.Violations),
			history.Violation{Rule: ruleRunCompleted, Message: err.Error()})
	}
	r.keepTimelines()
	if options.Directory == "" && r.report.HasPassed() {
		return &r.report, os.RemoveAll(directory)
	}
	r.report.Directory = directory
	return &r.report, err
}

func (o *Options) validate() error {
	steps := o.Scenario.Steps
	if o.ControlReport != nil && len(o.ControlReport.Steps) != len(steps) {
		return fmt.Errorf("the report to match has %d steps, but the scenario has %d", len(o.ControlReport.Steps),
			len(steps))
	}
	siteCount, minShardCount := int(o.Scenario.SiteCount), workload.GetMinShardCount(o.Scenario)
	if o.RemoteGeneratorCount != 0 && o.RemoteGeneratorCount < siteCount*minShardCount {
		return fmt.Errorf(
			"%d remote generators are too few for %d sites: each site needs %d, and a group with an overload "+
				"shares none",
			o.RemoteGeneratorCount, siteCount, minShardCount)
	}
	if o.TLS && o.Plan != nil && o.Plan.Certs == "" {
		return errors.New("--tls needs a plan that sets certs")
	}
	if hasTLS := o.TLS || o.Plan != nil && o.Plan.Certs != ""; o.RemoteGeneratorCount > 0 && !hasTLS {
		if err := (security.Policy{Insecure: o.Insecure}).CheckAddress(o.GeneratorAddress); err != nil {
			return fmt.Errorf("--listen: %w", err)
		}
	}
	if o.Scenario.LimitsNetwork() && (o.Plan != nil || o.RemoteGeneratorCount > 0) {
		return errors.New("a limit_network event needs local servers and generators")
	}
	if o.GeneratorCoreCount != 0 && o.RemoteGeneratorCount > 0 {
		return errors.New("--generator-cores needs local generators")
	}
	if o.HasExternalFaults && o.Plan == nil {
		return errors.New("--external-faults needs --plan")
	}
	if o.ClockError < 0 {
		return fmt.Errorf("the clock error must not be negative, got %v", o.ClockError)
	}
	for index, step := range steps {
		if o.Plan != nil && (step.Action == scenario.StepBackup || step.Action == scenario.StepRestore) {
			return fmt.Errorf("steps[%d] is a %s, which an existing topology does not allow", index, step.Action)
		}
		for _, event := range step.Events {
			if o.Plan != nil && (event.HitsProcesses() || event.AtPoint != "") {
				return fmt.Errorf(
					"steps[%d] has a %s event that involves processes, which an existing topology does not allow",
					index, event.Action)
			}
		}
	}
	if o.Plan == nil {
		return nil
	}
	if len(o.Plan.Sites) != int(o.Scenario.SiteCount) {
		return fmt.Errorf("the plan has %d sites, but site_count is %d", len(o.Plan.Sites), o.Scenario.SiteCount)
	}
	if !reflect.ValueOf(o.Scenario.Plan).IsZero() {
		return errors.New(
			"the scenario has a plan block, but an existing topology takes its settings from its plan file")
	}
	for _, site := range o.Plan.Sites {
		if o.Scenario.GatewayCount > 0 && len(site.Gateways) == 0 {
			return fmt.Errorf("the scenario's clients use gateways, but site %s of the plan has no dedicated one",
				site.Name)
		}
		if site.IsEtcd() != o.Scenario.IsStockEtcd {
			return fmt.Errorf("site %s of the plan has version %s, but the scenario's stock_etcd is %t",
				site.Name, site.Source.Version, o.Scenario.IsStockEtcd)
		}
		for _, name := range o.Scenario.GroupNames {
			if routed := o.Scenario.GetRoutedGroup(name, site); !site.IsEtcd() &&
				!slices.Contains(site.ListGroups(), routed) {
				return fmt.Errorf("site %s of the plan has no group %q", site.Name, routed)
			}
		}
	}
	return nil
}

// CreateDirectory returns requested, which must be empty or new, or else a new temporary directory.
func CreateDirectory(requested string) (string, error) {
	if requested == "" {
		parent := os.TempDir()
		// On tmpfs an fsync would cost nothing. /var/tmp must survive a reboot, so it is on a disk.
		if filesystem := new(unix.Statfs_t); unix.Statfs(parent, filesystem) == nil &&
			filesystem.Type == unix.TMPFS_MAGIC {
			parent = "/var/tmp"
		}
		return os.MkdirTemp(parent, "cutover-bench-")
	}
	if err := os.MkdirAll(requested, 0o700); err != nil {
		return "", err
	}
	entries, err := os.ReadDir(requested)
	if err == nil && len(entries) > 0 {
		err = fmt.Errorf("directory %s is not empty", requested)
	}
	return requested, err
}

func (r *run) getHistoryDirectory() string { return filepath.Join(r.directory, HistoryDirectory) }

// shutDown ends every process, records their resource usage and removes the nodes' data.
func (r *run) shutDown() error {
	var problems []error
	r.generators.close()
	if r.monitor != nil {
		r.monitor.Close()
	}
	if r.writer != nil {
		problems = append(problems, r.writer.Close())
	}
	if r.testbed != nil {
		problems = append(problems, r.testbed.Close())
	}
	r.recordUsage(func(role *RoleUsage, usage testbed.Usage) {
		role.ProcessCount++
		role.CPUSeconds += usage.CPUTime.Seconds()
		role.PeakMemoryBytes += usage.PeakMemoryBytes
		role.MaxProcessMemoryBytes = max(role.MaxProcessMemoryBytes, usage.PeakMemoryBytes)
	})
	return errors.Join(problems...)
}

func (r *run) checkHistory(ctx context.Context) error {
	r.progress.printLine("checking the history")
	if err := r.manifest.Save(r.getHistoryDirectory()); err != nil {
		return err
	}
	result, err := history.Check(ctx, r.getHistoryDirectory())
	if err != nil {
		return fmt.Errorf("check the history: %w", err)
	}
	r.report.Result = *result
	for index, step := range result.Steps {
		r.report.Steps = append(r.report.Steps, StepReport{StepResult: step, Resources: r.stepResources[index]})
	}
	return nil
}

// addViolation records a failed limit that only the harness can see.
func (r *run) addViolation(rule history.Rule, format string, arguments ...any) {
	violation := history.Violation{
		Rule: rule, OffsetS: time.Since(r.manifest.LoadStart).Seconds(), Message: fmt.Sprintf(format, arguments...),
	}
	r.progress.printLine("violation: %s", violation.Message)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.manifest.Violations = append(r.manifest.Violations, violation)
}
