package orchestrator

import (
	"net"
	"sync"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/internal/plan"
)

func TestObserverAwaitsTheHandshakesOfADistantNode(t *testing.T) {
	const maxRoundTrip = 500 * time.Millisecond
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0") // It never answers.
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	cluster := plan.Cluster{Version: codec.V1, Endpoints: []string{listener.Addr().String()}}
	observer := NewObserver(plan.Site{Source: cluster, Target: cluster}, network.DialTCP)
	var group sync.WaitGroup
	t.Cleanup(group.Wait)
	group.Go(func() { observer.Run(t.Context()) })
	observer.WaitForAnswers(t.Context())
	if view := observer.GetObservation()[core.RoleSource][0]; view.Age < 4*maxRoundTrip {
		t.Errorf("WaitForAnswers returned after %s, before a distant node can have answered", view.Age)
	}
}
