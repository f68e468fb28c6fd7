package proxy

import (
	"testing"

	"github.com/zorvanne/cutover/internal/flow/admission"
	"github.com/zorvanne/cutover/internal/wire/mux/muxserver"
)

func TestSlowGatewayAsksItsLeavingShareToMove(t *testing.T) {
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
	for _, share := range []float64{0, 0.3, 1, 0.3, 0} {
		p.updateState(admission.NodeLoad{LeavingShare: share})
		toldCount := 0
		for _, c := range clients {
			if c.encodeState(); c.wasToldToMove.Load() {
				toldCount++
			}
			if isSlow := c.sentState.Load().IsSlow; isSlow != (share > 0) {
				t.Fatalf("IsSlow is %v at a share of %v", isSlow, share)
			}
		}
		if difference := float64(toldCount)/clientCount - share; difference < -0.05 || difference > 0.05 {
			t.Errorf("%d of %d clients are asked to move, expected a share of %v", toldCount, clientCount, share)
		}
	}
}
