package proxy

import (
	"testing"

	"github.com/zorvanne/cutover/internal/flow/admission"
	"github.com/zorvanne/cutover/internal/wire/mux/muxserver"
)

func TestSlowGatewayAsksClientsToMoveUntilItRecovers(t *testing.T) {
	t.Parallel()
	const clientCount = 10_000
	p := Start(Config{})
	// The test takes over the checks.
	p.Close()
	var clients []*client
	for range clientCount {
		opened, _, err := p.OpenClient(muxserver.ProxyConnection{})
		if err != nil {
			t.Fatal(err)
		}
		clients = append(clients, opened.(*client))
	}
	for _, step := range []struct{ share, expected float64 }{{0.3, 0.3}, {0.5, 0.65}, {0, 0}, {0.1, 0.1}} {
		p.updateState(admission.NodeLoad{}, step.share > 0)
		p.askToMove(step.share)
		toldCount := 0
		for _, c := range clients {
			c.encodeState()
			if c.wasToldToMove.Load() {
				toldCount++
			}
			if isSlow := c.sentState.Load().IsSlow; isSlow != (step.share > 0) {
				t.Fatalf("IsSlow is %v at a share of %v", isSlow, step.share)
			}
		}
		if difference := float64(toldCount)/clientCount - step.expected; difference < -0.05 || difference > 0.05 {
			t.Errorf("%d of %d clients are asked to move, expected a share of %v", toldCount, clientCount,
				step.expected)
		}
	}
}
