package store_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/store"
	"github.com/zorvanne/cutover/kv"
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

func TestPutsAreRefusedBeforeTheyFillTheDisk(t *testing.T) {
	const diskBytes, valueBytes = 4 << 20, 100 << 10
	s := startSite(t)
	s.source.restartWithSpace(store.Space{MemoryBytes: 1 << 30, DiskBytes: diskBytes})
	for index := range diskBytes / 2 / valueBytes {
		_, err := s.source.nodes[0].Do(s.source.newContext(),
			newPut(fmt.Sprint("key", index), strings.Repeat("v", valueBytes)))
		if refusal, isRefused := errors.AsType[*kv.Error](err); isRefused && refusal.Code == kv.CodeNoSpace {
			return
		}
		testsupport.RequireNoError(t, err)
	}
	t.Fatal("the keys fill half of the disk, and no put was refused")
}
