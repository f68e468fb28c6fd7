package state_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/state"
	"github.com/zorvanne/cutover/kv"
)

func TestTickLimitsItsExpiriesByTheirWork(t *testing.T) {
	for _, test := range []struct {
		version                                 version.Number
		leaseCount, keysPerLease, expectedCount int
	}{
		{version.Version4, 1000, 0, 500},
		{version.Version5, 6000, 1, 5000},
		{version.Version5, 600, 100, 500},
		{version.Version5, 101, 1000, 100},
	} {
		s := newTestSite(t)
		s.source.requireApply(state.Command{Upgrade: &state.Upgrade{Version: test.version, SeedID: 1}})
		write := func(request kv.Request) {
			command := s.newWrite(request)
			command.Request.OldestPending = s.lastSequence
			s.source.requireApply(command)
		}
		for index := range test.leaseCount {
			id := kv.LeaseID(index + 1)
			write(kv.Request{Grant: &kv.GrantRequest{ID: id, TTLSeconds: 5}})
			puts := make([]kv.Op, test.keysPerLease)
			for keyIndex := range puts {
				puts[keyIndex].Put = &kv.PutRequest{Key: fmt.Append(nil, id, "/", keyIndex), Lease: id}
			}
			write(kv.Request{Op: kv.Op{Txn: &kv.TxnRequest{Then: puts}}})
		}
		for s.source.getView().ExpiredLeaseCount == 0 {
			tick := s.source.getNextTick()
			tick.Tick.Elapsed = 100 * time.Millisecond
			s.source.requireApply(tick)
		}
		requireEqual(t, fmt.Sprintf("the expiries of one tick with %+v", test),
			int(s.source.getView().ExpiredLeaseCount), test.expectedCount)
	}
}
