package store_test

import (
	"context"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/cluster"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/store"
	"github.com/zorvanne/cutover/internal/wire/wireserver"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestStalledSeedDoesNotKeepTheDatabaseFull(t *testing.T) {
	s := startSite(t)
	s.source.restartWithSpace(store.Space{MaxDatabaseBytes: 1 << 20, MinHistory: time.Second})
	// With only the relay, the target answers and stages nothing.
	s.stopBridge()
	target, listener := cluster.New(s.target.address, s.link.dial), s.source.relay.listen(t)
	startTasks(t,
		func(ctx context.Context) error {
			target.Run(ctx)
			return nil
		},
		func(ctx context.Context) error {
			return wireserver.Serve(ctx, codec.V1, listener, wireserver.Backend{Relay: target})
		},
	)
	testsupport.WaitUntil(t, testTimeout, "the feature version has risen", func() bool {
		return s.source.getStatus(0).Control.GetFeatureVersion() == version.Current
	})
	s.openLink(1 << 30)
	s.target.execute(replication.Command{
		BeginSeed: s.source.execute(replication.Command{Generation: 1}).GetSeedCommand(),
	})
	s.requirePutsBreakLink(t)
}
