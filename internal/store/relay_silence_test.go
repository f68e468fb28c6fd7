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

// holdingRelay answers no Confirm, not even a cancelled one, until released is closed.
type holdingRelay struct {
	replication.Relay
	released chan struct{}
}

func (r holdingRelay) Confirm(context.Context, *replication.Empty) (*replication.Confirmation, error) {
	<-r.released
	return nil, context.Canceled
}

func TestRelaySilenceSeparatesASlowLinkFromALostOne(t *testing.T) {
	s := startSite(t)
	s.seed()
	s.stopBridge()
	relay, listener := holdingRelay{released: make(chan struct{})}, s.target.relay.listen(t)
	stopRelay := startTasks(t, func(ctx context.Context) error {
		context.AfterFunc(ctx, func() { close(relay.released) })
		return wireserver.Serve(ctx, codec.V2, listener, wireserver.Backend{Relay: relay})
	})
	testsupport.WaitUntil(t, testTimeout, "the node hears the bridge and not the source", func() bool {
		status := s.target.getStatus(0)
		return status.PeerContactAge > 2*time.Second && status.RelaySilence < 300*time.Millisecond
	})
	stopRelay()
	testsupport.WaitUntil(t, testTimeout, "the bridge is silent", func() bool { return s.target.getStatus(0).RelaySilence > time.Second })
}

func TestRelaySilenceIncludesABridgeThatReachesNoNodeOfTheOtherCluster(t *testing.T) {
	s := startSite(t)
	s.seed()
	s.source.stopAll()
	testsupport.WaitUntil(t, testTimeout, "the target reports the silence", func() bool { return s.target.getStatus(0).RelaySilence > 3*time.Second })
}
