//go:build knownissues

package knownissues_test

import (
	"testing"

	"github.com/zorvanne/cutover/internal/mvcc"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/testsupport"
	"github.com/zorvanne/cutover/kv"
)

// See journal/bug-standby-reads-uncertain-revision.md.
func TestReadAtAnUncertainRevisionFailsBeforeTheJump(t *testing.T) {
	store, key := mvcc.New(), []byte("a")
	put, _, err := store.Execute(&kv.Op{Put: &kv.PutRequest{Key: key}}, mvcc.Environment{})
	testsupport.RequireNoError(t, err)
	store.AnnounceGap(replication.Gap{From: put.Revision + 1, To: 1 << 50, FirstUncertain: put.Revision})
	read := kv.Op{Range: &kv.RangeRequest{Keys: kv.KeyRange{Key: key}, Revision: put.Revision}}
	if _, err := store.Read(&read, put.Revision, 0); err != nil {
		t.Fatalf("the known issue no longer shows: the read returned %v", err)
	}
	t.Skipf("expected failure: a read at the uncertain revision %d succeeded", put.Revision)
}
