//go:build knownissues

package knownissues_test

import (
	"context"
	"testing"
	"time"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/internal/cli"
	"github.com/zorvanne/cutover/internal/harness/testbed"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/test/testsite"
	"github.com/zorvanne/cutover/test/testsupport"
)

const (
	// waitTimeout bounds a wait that must end. It is no latency limit.
	waitTimeout = time.Minute
	// outageTimeout is for how long a request must fail to count as unserved: several elections or recoveries.
	outageTimeout = 10 * time.Second

	testKey = "/key"
)

func TestMain(m *testing.M) {
	testsite.EnterNamespace("--mount")
	testsupport.RunTestsOrCommand(m, cli.Main)
}

// site is one site of real processes.
type site struct {
	plan.Site
	t       *testing.T
	testbed *testbed.Testbed
	monitor *testbed.Monitor
}

// startSource returns a site of which only the source runs. An empty directory means a temporary one.
func startSource(t *testing.T, directory string) *site {
	bed := testsite.Start(t, testbed.Config{
		Directory: directory, DefersTarget: true, Settings: plan.Settings{BakeTime: new(time.Millisecond)},
	})
	s := &site{Site: bed.Plan.Sites[0], t: t, testbed: bed, monitor: testbed.StartMonitor(bed.Plan, nil)}
	t.Cleanup(s.monitor.Close)
	testsupport.RequireNoError(t, s.monitor.WaitForSources(t.Context()))
	return s
}

func newSourceConfig(endpoints []string) client.Config {
	return client.Config{Clusters: []client.Cluster{{Protocol: "v1", Endpoints: endpoints}}, DisableDiscovery: true}
}

// openClient returns a library client of the source nodes at endpoints.
func (s *site) openClient(endpoints ...string) *client.Client {
	ctx, cancel := context.WithTimeout(s.t.Context(), waitTimeout)
	defer cancel()
	opened, err := client.New(ctx, newSourceConfig(endpoints))
	testsupport.RequireNoError(s.t, err)
	s.t.Cleanup(opened.Close)
	return opened
}

func (s *site) putKey(writer *client.Client, timeout time.Duration, valueBytes int) error {
	ctx, cancel := context.WithTimeout(s.t.Context(), timeout)
	defer cancel()
	_, err := writer.Put(ctx, testKey, make([]byte, valueBytes))
	return err
}

// readKey makes a linearizable read with a new client of the source nodes at endpoints.
func (s *site) readKey(timeout time.Duration, endpoints ...string) error {
	ctx, cancel := context.WithTimeout(s.t.Context(), timeout)
	defer cancel()
	reader, err := client.New(ctx, newSourceConfig(endpoints))
	if err != nil {
		return err
	}
	defer reader.Close()
	_, _, err = reader.Get(ctx, testKey)
	return err
}
