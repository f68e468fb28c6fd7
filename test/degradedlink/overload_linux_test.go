//go:build faults

package degradedlink_test

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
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

// requireStableUnderLoad keeps putCount puts of valueBytes and as many gets in progress, so that the cluster is
// saturated.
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
	c.t.Logf("%s: longest write %v, read %v, %d leases lost, %d terms", c.t.Name(), &set.writes, &set.reads,
		set.countLostLeases(), c.countElections())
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

// Each uplink carries 6 of these puts a second, so each of the 64 that are in progress should take about 10 s.
func TestBurstOfLargePutsIsSentOnce(t *testing.T) {
	const (
		clientCount, putsInProgress, putCount, valueBytes = 32, 64, 128, 500_000
		// One copy of a put goes to each follower, and one to the leader. The rest is slack for the headers.
		maxSentBytes = putCount * valueBytes * nodeCount * 5 / 4
	)
	c := startCluster(t)
	set, value := newClientSet("library", clientCount, c.openLibraryClient), strings.Repeat("v", valueBytes)
	for _, n := range c.nodes {
		fault{tokenBucket: "rate 100mbit burst 256k latency 20ms"}.inject(t, n, false)
	}
	var group errgroup.Group
	for index := range putsInProgress {
		group.Go(func() (err error) {
			for range putCount / putsInProgress {
				ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
				err = cmp.Or(err, set.stores[index%clientCount].put(ctx, fmt.Sprint("key", index%16), value))
				cancel()
			}
			return err
		})
	}
	err, sentBytes := group.Wait(), 0
	for _, n := range c.nodes {
		sentBytes += n.countSentBytes(t)
	}
	testsupport.ExpectFailure(t, "bug-write-burst-collapses", err != nil || sentBytes > maxSentBytes,
		"the nodes sent %d MB, of which %d would do; the first error was %v", sentBytes/1e6, int(maxSentBytes/1e6), err)
}

func (n *node) countSentBytes(t *testing.T) int {
	output, err := exec.Command("ip", "-json", "-statistics", "link", "show", n.routerDevice).Output()
	testsupport.RequireNoError(t, err)
	var devices []struct {
		Stats64 struct{ RX struct{ Bytes int } }
	}
	testsupport.RequireNoError(t, json.Unmarshal(output, &devices))
	return devices[0].Stats64.RX.Bytes
}
