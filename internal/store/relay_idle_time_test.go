package store_test

import (
	"context"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/wire/wireserver"
	"github.com/zorvanne/cutover/test/testsupport"
)

// holdingRelay answers no Confirm, not even a cancelled one, until visible is closed.
type holdingRelay struct {
	replication.Relay
	visible chan struct{}
}

func (r holdingRelay) Confirm(context.Context, *replication.Empty) (*replication.Confirmation, error) {
	<-r.visible
	return nil, context.Canceled
}

func TestRelayIdleTimeSeparatesASlowLinkFromALostOne(t *testing.T) {
	s := startSite(t)
	s.seed()
	s.stopBridge()
	relay, listener := holdingRelay{visible: make(chan struct{})}, s.target.relay.listen(t)
	stopRelay := startTasks(t, func(ctx context.Context) error {
		context.AfterFunc(ctx, func() { close(relay.visible) })
		return wireserver.Serve(ctx, codec.V2, listener, wireserver.Backend{Relay: relay})
	})
	testsupport.WaitUntil(t, testTimeout, "the node hears the bridge and not the source", func() bool {
		status := s.target.getStatus(0)
		return status.PeerContactAge > 2*time.Second && status.RelayIdleTime < 300*time.Millisecond
	})
	stopRelay()
	testsupport.WaitUntil(t, testTimeout, "the bridge is unresponsive", func() bool {
		return s.target.getStatus(0).RelayIdleTime > time.Second
	})
}

func TestRelayIdleTimeIncludesABridgeThatReachesNoNodeOfTheOtherCluster(t *testing.T) {
	s := startSite(t)
	s.seed()
	s.source.stopAll()
	testsupport.WaitUntil(t, testTimeout, "the target reports the idle time", func() bool {
		return s.target.getStatus(0).RelayIdleTime > 3*time.Second
	})
}
