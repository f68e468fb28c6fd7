package proxy_test

import (
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

// Most other tests have a long IdleTimeout, and so cannot see a false detection.
func TestDefaultIdleTimeoutEndsNoSessionOfAHealthyNode(t *testing.T) {
	for _, format := range []codec.Format{codec.V1, codec.V2} {
		t.Run(format.String(), func(t *testing.T) {
			t.Parallel()
			node := startNode(t, format)
			gateway, stalls := startDetectingGateway(t, node), testsupport.StartStallMeter(t)
			testsupport.WaitUntil(t, testTimeout, "an idle session lasts 3 s", func() bool {
				startedAt := time.Now()
				waitUntil(t, "the gateway has the node", func() bool {
					return gateway.GetStatus().Nodes[0].Problem == ""
				})
				session, _ := openSession(t, dialGateway(t, gateway.address, nil), node, kv.Hello{})
				time.Sleep(3 * time.Second)
				_, err := session.Do(newContext(t), newPut(nil))
				if err != nil && stalls.SumStalls(startedAt, time.Now()) == 0 {
					t.Fatalf("without a stall of the machine, the put returned %v", err)
				}
				return err == nil
			})
		})
	}
}
