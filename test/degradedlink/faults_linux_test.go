//go:build faults

package degradedlink_test

import (
	"context"
	"flag"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/zorvanne/cutover/test/testsupport"
)

const (
	maxWait = 2 * time.Second
	// These are instructions of classic BPF.
	loadLength       = "128 0 0 0"
	loadRandomNumber = "32 0 0 4294963256"
)

var (
	faultDelay    = flag.Duration("fault-delay", 2*time.Second, "duration of the load before the fault")
	faultDuration = flag.Duration("fault-duration", 15*time.Second, "duration of the load with the fault")
)

// fault is a token bucket at the sending end of the link, or a classic BPF program that drops packets at its receiving
// end.
type fault struct{ name, tokenBucket, filter string }

// newDropFilter returns a program that drops a packet if the value that loadInstruction yields exceeds limit.
func newDropFilter(loadInstruction string, limit uint32) string {
	return fmt.Sprintf("4,%s,37 0 1 %d,6 0 0 2,6 0 0 0", loadInstruction, limit)
}

func newLossFilter(percent uint32) string {
	return newDropFilter(loadRandomNumber, (100-percent)*(1<<32/100))
}

var faults = []fault{
	{name: "slow", tokenBucket: "rate 1mbit burst 32k latency 50ms"},
	{name: "buffered", tokenBucket: "rate 500kbit burst 32k latency 300ms"},
	{name: "loss5", filter: newLossFilter(5)},
	{name: "loss20", filter: newLossFilter(20)},
	{name: "mtu", filter: newDropFilter(loadLength, 1400)},
}

func (f fault) inject(t *testing.T, n *node, isInbound bool) {
	prefix, device := n.namespacePrefix, "eth0"
	if isInbound == (f.tokenBucket != "") {
		prefix, device = nil, n.routerDevice
	}
	if f.tokenBucket != "" {
		runCommand(t, prefix, strings.Fields("tc qdisc add dev "+device+" root tbf "+f.tokenBucket)...)
		return
	}
	runCommand(t, prefix, "tc", "qdisc", "add", "dev", device, "clsact")
	runCommand(t, prefix, "tc", "filter", "add", "dev", device, "ingress", "protocol", "ip", "bpf", "direct-action",
		"bytecode", f.filter)
}

func TestDegradedLinkDelaysNoRequestByTwoSeconds(t *testing.T) {
	for _, f := range faults {
		for offset, role := range []string{"leader", "follower"} {
			for _, direction := range []string{"inbound", "outbound"} {
				t.Run(f.name+"_"+role+"_"+direction, func(t *testing.T) {
					t.Parallel()
					c := startCluster(t)
					c.measureWaits(c.openClientSets(), largeValueBytes, func() {
						n := c.nodes[(c.waitForLeader()+offset)%nodeCount]
						f.inject(t, n, direction == "inbound")
						t.Logf("the fault of %s began at %s", n.name, time.Now().Format(time.StampMilli))
						time.Sleep(*faultDuration)
					})
				})
			}
		}
	}
}

func TestKnownIssueWrongMTUOnEveryNodeStopsSmallWrites(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	writer := c.openLibraryClient()
	putKey := func(ctx context.Context) error { return writer.put(ctx, "key", "value") }
	for _, n := range c.nodes {
		fault{filter: newDropFilter(loadLength, 1400)}.inject(t, n, true)
	}
	var writes waitSummary
	for start := time.Now(); writes.longestWait <= maxWait && time.Since(start) < setupTimeout; {
		writes.measureRequest(putKey)
		time.Sleep(requestInterval)
	}
	testsupport.ExpectFailure(t, "raft-progress-record", writes.longestWait > maxWait,
		"the longest put took %v", &writes)
}

// TestCutOffNodeReturnsOverBusyLinks loads the leader's uplink by half, so that the catch-up can fill it.
// It has no clientv3, which leaves an unresponsive server only by its own pings.
func TestCutOffNodeReturnsOverBusyLinks(t *testing.T) {
	t.Parallel()
	for offset, role := range []string{"leader", "follower"} {
		t.Run(role, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t)
			for _, n := range c.nodes {
				fault{tokenBucket: "rate 100mbit burst 64k latency 20ms"}.inject(t, n, false)
			}
			set := newClientSet("library", 30, c.openLibraryClient)
			c.measureWaits([]*clientSet{set}, 20<<10, func() {
				n := c.nodes[(c.waitForLeader()+offset)%nodeCount]
				cut := fault{filter: newDropFilter(loadLength, 0)}
				cut.inject(t, n, true)
				cut.inject(t, n, false)
				time.Sleep(40 * time.Second)
				runCommand(t, nil, "tc", "qdisc", "delete", "dev", n.routerDevice, "clsact")
				runCommand(t, n.namespacePrefix, "tc", "qdisc", "delete", "dev", "eth0", "clsact")
				returnTime, ownSet := time.Now(), &clientSet{name: "return", stores: set.stores[:5]}
				c.measureWaits([]*clientSet{ownSet}, 0, func() {
					testsupport.WaitUntil(t, setupTimeout, "the node is ready", n.isReady)
					t.Logf("%s was ready %.1f s after its return", t.Name(), time.Since(returnTime).Seconds())
				})
			})
		})
	}
}

func (c *cluster) openClientSets() []*clientSet {
	if *etcdPath != "" {
		return []*clientSet{newClientSet("clientv3", 30, c.openStockClient)}
	}
	return []*clientSet{
		newClientSet("clientv3", 10, c.openStockClient), newClientSet("library", 20, c.openLibraryClient),
	}
}

// measureWaits loads sets from faultDelay before runFault until it returns.
func (c *cluster) measureWaits(sets []*clientSet, valueBytes int, runFault func()) {
	func() {
		var group sync.WaitGroup
		defer group.Wait()
		ctx, cancel := context.WithCancel(c.t.Context())
		defer cancel()
		for _, set := range sets {
			set.startLoad(ctx, &group, valueBytes)
		}
		time.Sleep(*faultDelay)
		runFault()
	}()
	for _, set := range sets {
		lostCount := set.countLostLeases()
		c.t.Logf("%s %s: longest write %v, read %v, %d leases lost, %d terms", c.t.Name(), set.name, &set.writes,
			&set.reads, lostCount, c.countElections())
		// clientv3 does not repeat a write with an unknown outcome.
		hasFailure := set.reads.failureCount > 0 || set.name != "clientv3" && set.writes.failureCount > 0
		if max(set.writes.longestWait, set.reads.longestWait) > maxWait || lostCount > 0 || hasFailure {
			c.t.Errorf("%s: expected no wait over %v, no failed request and no lost lease", set.name, maxWait)
		}
	}
}
