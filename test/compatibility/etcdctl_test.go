//go:build external

package compatibility

import (
	"context"
	"fmt"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvanne/cutover/test/testsite"
	"github.com/zorvanne/cutover/test/testsupport"
)

func listEtcdctlArguments(endpoints []string, arguments ...string) []string {
	timeout := waitTimeout.String()
	return append([]string{
		"--endpoints", strings.Join(endpoints, ","), "--dial-timeout", timeout, "--command-timeout", timeout,
	}, arguments...)
}

func TestEtcdctlThroughMigration(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	etcdctl, etcd := testsite.FindTool(t, "etcdctl"), newEtcdClient(t, clientv3.Config{Endpoints: s.listEndpoints()})
	start := func(arguments ...string) *program {
		return startProgram(t, etcdctl, listEtcdctlArguments(s.listEndpoints(), arguments...)...)
	}
	// The holder prints its key when it has the lock. The waiter's watch is idle for the whole migration.
	holder := start("lock", "held")
	holder.waitForLines(t, 1)
	// As with etcd, a compaction would end that watch if its server stopped, so it is not on the source.
	waiter := startProgram(t, etcdctl, listEtcdctlArguments(s.ListGateways(), "lock", "held")...)
	watch := start("watch", "--rev", "1", "counter")
	waitUntil(t, func(ctx context.Context) error { return checkKeyCount(ctx, etcd, "held/", 2) })

	s.migrateUnderLoad(newCompactor(t, etcd), startCounter(t, "counter", etcd),
		load{name: "etcdctl watch", countRounds: func() (int, error) { return countIncrements(watch) }},
		startLoad(t, "etcdctl lock with a command", func(ctx context.Context) error {
			output, err := exec.CommandContext(ctx, etcdctl,
				listEtcdctlArguments(s.listEndpoints(), "lock", "brief", "echo", "locked")...).CombinedOutput()
			if err != nil || !slices.Contains(strings.Fields(string(output)), "locked") {
				return fmt.Errorf("printed %q, expected locked; error: %w", output, err)
			}
			return nil
		}))

	testsupport.RequireNoError(t, holder.checkRunning())
	testsupport.RequireNoError(t, waiter.checkRunning())
	if output := waiter.getOutput(); len(output) > 0 {
		t.Fatalf("the waiter printed %q while the lock was held", output)
	}
	holder.SendSignal(syscall.SIGINT)
	waiter.waitForLines(t, 1)
}

func checkKeyCount(ctx context.Context, etcd *clientv3.Client, prefix string, expected int64) error {
	response, err := etcd.Get(ctx, prefix, clientv3.WithPrefix())
	if err == nil && response.Count != expected {
		err = fmt.Errorf("prefix %s has %d keys, expected %d", prefix, response.Count, expected)
	}
	return err
}

// countIncrements checks that etcdctl watch has printed the values 1, 2, 3 and so on.
func countIncrements(watch *program) (int, error) {
	lines := slices.DeleteFunc(watch.getOutput(), func(line string) bool {
		return strings.HasPrefix(line, "progress notify")
	})
	for index := range len(lines) / 3 {
		if event, expected := lines[3*index:3*index+3],
			[]string{"PUT", "counter", strconv.Itoa(index + 1)}; !slices.Equal(event, expected) {
			return 0, fmt.Errorf("printed %q, expected %q", event, expected)
		}
	}
	return len(lines) / 3, watch.checkRunning()
}
