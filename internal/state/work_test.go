package state_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state"
	"github.com/zorvanne/cutover/kv"
)

func newLargeSiteAtVersion(t *testing.T, retentionBytes int64, number version.Number) *testSite {
	s := newLargeSite(t, retentionBytes)
	s.source.requireApply(state.Command{Upgrade: &state.Upgrade{Version: number, SeedID: 2}})
	return s
}

func TestRangesAtAnOldRevisionAreChargedFromVersion3(t *testing.T) {
	for _, number := range []version.Number{version.Version2, version.Version3} {
		s := newLargeSiteAtVersion(t, 1<<30, number)
		s.fillKeys(3000, 8, 0)
		ranges := slices.Repeat([]kv.Op{{Range: &kv.RangeRequest{Keys: kv.Prefix("k"), Revision: 1}}}, 64)
		ops := append(slices.Repeat([]kv.Op{{Txn: &kv.TxnRequest{Then: ranges}}}, 63),
			kv.Op{Put: &kv.PutRequest{Key: []byte("effect")}})
		command := s.newWrite(kv.Request{Op: kv.Op{Txn: &kv.TxnRequest{Then: ops}}})
		if number == version.Version2 {
			s.source.requireApply(command)
		} else {
			requireCode(t, s.source.Apply(&command), kv.CodeReplyTooLarge)
		}
	}
}

// newEmptyRanges returns a write whose reply has 3,600 results and no key.
func (s *testSite) newEmptyRanges() state.Command {
	ranges := slices.Repeat([]kv.Op{{Range: &kv.RangeRequest{Keys: kv.SingleKey("a key that does not exist")}}}, 60)
	ops := append(slices.Repeat([]kv.Op{{Txn: &kv.TxnRequest{Then: ranges}}}, 60),
		kv.Op{Put: &kv.PutRequest{Key: []byte("effect")}})
	return s.newWrite(kv.Request{Op: kv.Op{Txn: &kv.TxnRequest{Then: ops}}})
}

func TestMirrorPageCountsEmptyResults(t *testing.T) {
	s := newLargeSite(t, 1<<30)
	for range 150 {
		s.source.requireApply(s.newEmptyRanges())
	}
	requireAtMost(t, "the size of a page", s.mirrorEncoded(), 2*replication.PageBytes)
}

func TestRetentionCountsAllThatAChangeHolds(t *testing.T) {
	for name, newWrite := range map[string]func(*testSite) state.Command{
		"empty results": (*testSite).newEmptyRanges,
		"kept value": func(s *testSite) state.Command {
			return s.newWrite(kv.Request{Op: kv.Op{Put: &kv.PutRequest{Key: []byte("large"), KeepValue: true}}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			// The replay of an older log must not break a link that held.
			for number, expected := range map[version.Number]replication.LinkState{
				version.Version2: replication.LinkFollowing, version.Version3: replication.LinkBroken,
			} {
				s := newLargeSiteAtVersion(t, 1<<20, number)
				s.source.requireApply(s.newPut("large", strings.Repeat("v", 128<<10)))
				for range 12 {
					s.source.requireApply(newWrite(s))
					s.source.restart()
				}
				requireEqual(t, "the link's state", s.source.getView().Control.Link.State, expected)
			}
		})
	}
}
