//go:build faults

package degradedlink_test

import (
	"context"
	"fmt"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/zorvanne/cutover/test/testsupport"
)

func getFirstCore(t *testing.T) string {
	var affinity unix.CPUSet
	testsupport.RequireNoError(t, unix.SchedGetaffinity(0, &affinity))
	core := 0
	for !affinity.IsSet(core) {
		core++
	}
	return strconv.Itoa(core)
}

// requireStableUnderLoad keeps putCount puts of valueBytes and as many gets in progress, so that the cluster is saturated.
func (c *cluster) requireStableUnderLoad(putCount, valueBytes int) {
	set, value := newClientSet("library", 20, c.openLibraryClient), strings.Repeat("v", valueBytes)
	set.stores = append(set.stores, c.openStockClient())
	electionCount := c.countElections()
	ctx, cancel := context.WithTimeout(c.t.Context(), *faultDuration)
	defer cancel()
	var group sync.WaitGroup
	for index := range putCount {
		opened, key := set.stores[index%len(set.stores)], fmt.Sprint("key", index)
		group.Go(func() {
			for ctx.Err() == nil {
				set.writes.measureRequest(func(ctx context.Context) error { return opened.put(ctx, key, value) })
			}
		})
		group.Go(func() {
			for ctx.Err() == nil {
				set.reads.measureRequest(func(ctx context.Context) error { return opened.get(ctx, "absent") })
			}
		})
	}
	group.Wait()
	c.t.Logf("%s: longest write %v, read %v, %d leases lost, %d terms", c.t.Name(), &set.writes, &set.reads, set.countLostLeases(), c.countElections())
	if c.countElections() != electionCount {
		c.t.Error("the load has caused an election")
	}
	for _, n := range c.nodes {
		if strings.Contains(n.readLog(), "not serving") {
			c.t.Errorf("the load has made node %s stop serving", n.name)
		}
	}
}

func TestLackOfCPUCausesNoElection(t *testing.T) {
	for _, busyLoopCount := range []int{0, 10} {
		t.Run(fmt.Sprintf("%d_busy_loops", busyLoopCount), func(t *testing.T) {
			c := startCluster(t, "taskset", "-c", getFirstCore(t))
			for range busyLoopCount {
				startProcess(t, exec.Command("taskset", "-c", getFirstCore(t), "sh", "-c", "while :; do :; done"))
			}
			c.requireStableUnderLoad(2000, largeValueBytes)
		})
	}
}

func TestSaturationOfEqualLinksCausesNoElection(t *testing.T) {
	c, limit := startCluster(t), fault{tokenBucket: "rate 100mbit burst 64k latency 20ms"}
	for _, n := range c.nodes {
		limit.inject(t, n, true)
		limit.inject(t, n, false)
	}
	c.requireStableUnderLoad(40, 100<<10)
}
