package store_test

import (
	"testing"

	"github.com/zorvanne/cutover/internal/store"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestStandbyReportsItsOwnDatabaseLimit(t *testing.T) {
	const sourceLimit = 1 << 20
	s := startSite(t)
	s.source.restartWithSpace(store.Space{MaxDatabaseBytes: sourceLimit})
	s.seed()
	testsupport.WaitUntil(t, testTimeout, "the standby knows the primary's limit", func() bool {
		return s.target.nodes[0].GetView().Peer.Confirmation.MaxDatabaseBytes == sourceLimit
	})
	if limit := s.target.getStatus(0).MaxDatabaseBytes; limit <= sourceLimit {
		t.Errorf("the standby reports a limit of %d bytes, expected its own, above %d", limit, sourceLimit)
	}
}
