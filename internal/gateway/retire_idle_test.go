package gateway_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/wire"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

// Every client of the target has an idle session on the source, and dials again if that ends before it learns of the
// retire.
func TestRetiredNodeLetsClientsCloseTheirIdleSessions(t *testing.T) {
	s := startSite(t)
	s.runSteps("seed", "move all", "promote")
	address := s.Source.Endpoints[0]
	idle, err := wire.DialSession(s.ctx, codec.V1, address, kv.Hello{Client: 1, Group: "native"}, nil)
	testsupport.RequireNoError(t, err)
	defer idle.Close()
	endpoint := wire.NewEndpointClient(codec.V1, address, nil)
	defer endpoint.Close()
	var retire sync.WaitGroup
	defer retire.Wait()
	retire.Go(func() {
		if err := s.issueStep("retire"); err != nil {
			t.Error(err)
		}
	})
	s.waitUntil(func() error {
		status, err := endpoint.GetStatus(s.ctx, nil)
		if err == nil && !status.Forwarding.IsRetired {
			return fmt.Errorf("node %s is not retired", address)
		}
		return err
	})
	select {
	case <-idle.Done():
		t.Fatal("the node closed the idle session at once")
	case <-time.After(time.Second):
	}
	// A client that lists only the source needs a forwarded session.
	select {
	case <-idle.Done():
	case <-time.After(callTimeout):
		t.Fatal("the node keeps the idle session")
	}
}
