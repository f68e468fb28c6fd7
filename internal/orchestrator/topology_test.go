package orchestrator_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/internal/cli"
	"github.com/zorvanne/cutover/internal/harness/testbed"
	"github.com/zorvanne/cutover/internal/orchestrator"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsite"
	"github.com/zorvanne/cutover/test/testsupport"
)

const waitTimeout = time.Minute

var testGroups = []string{"billing", "routing"}

func TestMain(m *testing.M) { testsupport.RunTestsOrCommand(m, cli.Main) }

// topology is one site of real processes, with one writing client in each group.
type topology struct {
	*testbed.Testbed
	t        *testing.T
	api      *orchestrator.Client
	planPath string
	// siteIndex is the site of the clients, and writeInterval separates two writes of one.
	siteIndex     int
	writeInterval time.Duration
	clients       []*client.Client
	// stopWriters is parallel to clients.
	stopWriters []func()

	mutex sync.Mutex
	// acknowledged maps each written key to its revision.
	acknowledged map[string]kv.Revision
	longestWrite time.Duration
}

func startTopology(t *testing.T) *topology {
	t.Helper()
	p := startTopologyWithoutClients(t, testbed.Config{
		Binary: os.Args[0], SiteCount: 1, Groups: testGroups, Settings: plan.Settings{BakeTime: new(time.Millisecond)},
	})
	for _, group := range testGroups {
		p.startWriter(group)
	}
	return p
}

func startTopologyWithoutClients(t *testing.T, config testbed.Config) *topology {
	t.Helper()
	config.Directory = t.TempDir()
	bed := testsite.Start(t, config)
	monitor := testbed.StartMonitor(bed.Plan, nil)
	defer monitor.Close()
	if err := monitor.WaitUntilReady(t.Context()); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(monitor.Orchestrator.Close)
	return &topology{
		Testbed: bed, t: t, api: monitor.Orchestrator, planPath: filepath.Join(config.Directory, testbed.PlanFile),
		writeInterval: 20 * time.Millisecond, acknowledged: map[string]kv.Revision{},
	}
}

func (p *topology) startWriter(group string) {
	config, site := client.Config{Group: group}, p.Plan.Sites[p.siteIndex]
	for _, cluster := range []plan.Cluster{site.Source, site.Target} {
		config.Clusters = append(config.Clusters,
			client.Cluster{Protocol: cluster.Version.String(), Endpoints: cluster.Endpoints})
	}
	ctx, cancel := context.WithCancel(p.t.Context())
	p.t.Cleanup(cancel)
	writer, err := client.New(ctx, config)
	if err != nil {
		p.t.Fatal(err)
	}
	p.clients = append(p.clients, writer)
	var running sync.WaitGroup
	stop := sync.OnceFunc(func() {
		cancel()
		running.Wait()
		writer.Close()
	})
	p.t.Cleanup(stop)
	p.stopWriters = append(p.stopWriters, stop)
	running.Go(func() {
		for index := 0; ctx.Err() == nil; index++ {
			key, started := fmt.Sprintf("/%s/%s/%d", site.Target.Name, group, index), time.Now()
			if revision, err := writer.Put(ctx, key, []byte("value")); err == nil {
				p.mutex.Lock()
				p.acknowledged[key], p.longestWrite = revision, max(p.longestWrite, time.Since(started))
				p.mutex.Unlock()
			} else if ctx.Err() == nil {
				p.t.Errorf("put %s: %v", key, err)
			}
			time.Sleep(p.writeInterval)
		}
	})
}

func (p *topology) waitUntil(check func(context.Context) error) {
	p.t.Helper()
	if err := testbed.WaitUntil(p.t.Context(), waitTimeout, check); err != nil {
		p.t.Fatal(err)
	}
}

// runSteps runs steps as an operator would: a slow machine may fail a gate, so a step is repeated.
func (p *topology) runSteps(steps ...string) {
	p.t.Helper()
	for _, text := range steps {
		action, group, _ := strings.Cut(text, " ")
		p.waitUntil(func(context.Context) error {
			ctx, cancel := context.WithTimeout(p.t.Context(), waitTimeout)
			defer cancel()
			_, err := p.api.RunStep(ctx, p.Plan.Sites[0].Name, core.Step{Action: core.Action(action), Group: group},
				nil)
			if err != nil {
				p.t.Log(err)
			}
			return err
		})
	}
}

func (p *topology) waitForStatus(description string, matches func(core.SiteStatus) bool) {
	p.t.Helper()
	p.waitUntil(func(ctx context.Context) error {
		status, err := p.api.GetStatus(ctx)
		if err == nil && (len(status.Sites) != 1 || !matches(status.Sites[0])) {
			err = fmt.Errorf("status is %+v, expected %s", status, description)
		}
		return err
	})
}

// checkWrites fails unless each client can write and reads every acknowledged write at its revision.
func (p *topology) checkWrites() {
	p.t.Helper()
	ctx, cancel := context.WithTimeout(p.t.Context(), waitTimeout)
	defer cancel()
	for _, reader := range p.clients {
		_, putErr := reader.Put(ctx, "probe", nil)
		p.mutex.Lock()
		stored, _, err := reader.Range(ctx, kv.Prefix("/"))
		foundCount := 0
		for _, keyValue := range stored {
			if p.acknowledged[string(keyValue.Key)] == keyValue.ModRevision {
				foundCount++
			}
		}
		expectedCount := len(p.acknowledged)
		p.t.Logf("%d writes; the longest took %s", expectedCount, p.longestWrite)
		p.mutex.Unlock()
		if err = errors.Join(putErr, err); err != nil || foundCount != expectedCount || expectedCount == 0 {
			p.t.Fatalf("found %d of %d acknowledged writes; error: %v", foundCount, expectedCount, err)
		}
	}
}

// expectCommand runs the command line and returns its standard output.
func (p *topology) expectCommand(commandLine string, exitCode int, fragments ...string) string {
	p.t.Helper()
	var stdout, stderr strings.Builder
	command := exec.CommandContext(p.t.Context(), os.Args[0],
		append(strings.Fields(commandLine), "--plan", p.planPath)...)
	command.Stdout, command.Stderr = &stdout, &stderr
	command.Env = append(os.Environ(), "GORACE=atexit_sleep_ms=0")
	err := command.Run()
	output := stdout.String() + stderr.String()
	for _, fragment := range fragments {
		if !strings.Contains(output, fragment) || command.ProcessState.ExitCode() != exitCode {
			p.t.Fatalf("cutover %s: %v, expected exit code %d and %q in:\n%s", commandLine, err, exitCode, fragment,
				output)
		}
	}
	return stdout.String()
}
