package store_test

import (
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/flow/admission"
	"github.com/zorvanne/cutover/internal/wire/mux/muxserver"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestGatewaysLearnTheirMedianSlowness(t *testing.T) {
	t.Parallel()
	node := startCluster(t, "source", codec.V1, false).nodes[0]
	report := func(hello kv.Hello, slowness time.Duration) kv.Session {
		session, err := node.Open(hello)
		testsupport.RequireNoError(t, err)
		t.Cleanup(session.Close)
		testsupport.RequireNoError(t, session.Send(&kv.SessionMessage{Slowness: slowness}))
		return session
	}
	monitor := kv.Hello{IsMonitor: true, IsMultiplexed: true}
	slow := report(monitor, time.Second)
	requireMedian := func(expected time.Duration) {
		t.Helper()
		if actual := slow.(muxserver.FlowSource).GetFlow(kv.Flow{},
			admission.SessionLoad{}).GatewaySlowness; actual != expected {
			t.Fatalf("the median is %v, expected %v", actual, expected)
		}
	}
	// Neither a relayed client nor a direct one that claims to be a gateway counts.
	report(kv.Hello{Client: 1, IsMultiplexed: true}, 0)
	report(kv.Hello{Client: 2, IsMonitor: true}, 0)
	requireMedian(time.Second)
	healthy := report(monitor, time.Millisecond)
	requireMedian(time.Millisecond)
	third := report(monitor, 2*time.Second)
	requireMedian(time.Second)
	third.Close()
	requireMedian(time.Millisecond)
	healthy.Close()
	requireMedian(time.Second)
}
