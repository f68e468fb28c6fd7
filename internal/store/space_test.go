package store_test

import (
	"strings"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/store"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestLostStandbyDoesNotKeepTheDatabaseFull(t *testing.T) {
	s := startSite(t)
	s.source.restartWithSpace(store.Space{MaxDatabaseBytes: 1 << 20, MinHistory: time.Second})
	s.seed()
	s.target.stopAll()
	s.requirePutsBreakLink(t)
}

func (s *testSite) requirePutsBreakLink(t *testing.T) {
	for range 15 {
		testsupport.WaitUntil(t, testTimeout, "the put has space", func() bool {
			_, err := s.source.nodes[0].Do(s.source.newContext(), newPut("key", strings.Repeat("v", 100<<10)))
			return err == nil
		})
	}
	if state := s.source.getStatus(0).Control.Link.State; state != replication.LinkBroken {
		t.Fatalf("the link is %s, expected broken", state)
	}
}
