package mvcc

import (
	"cmp"
	"slices"

	"github.com/zorvanne/cutover/kv"
)

// versionsPerPage is the number of keys that ListVersions visits between two calls of its pause.
const versionsPerPage = 4096

// Version is a 16-byte reference to one version of a key. Like a Change, it stays valid after Trim.
type Version struct {
	// revision spares a sort the access to record.
	revision kv.Revision
	record   *record
}

// GetEvent returns the put that made the version.
func (v Version) GetEvent() kv.Event { return v.record.getEvent() }

// ListVersions returns the keys at revision at, in the order of their ModRevision. It returns an error of pause, which
// it calls often.
func (s *Store) ListVersions(at kv.Revision, pause func() error) ([]Version, error) {
	versions := make([]Version, 0, s.keyCount.Load())
	for from, hasMore := []byte(nil), true; hasMore; hasMore = from != nil {
		versions, from = s.appendVersions(versions, at, from)
		if err := cmp.Or(s.checkLowerBound(at), pause()); err != nil {
			return nil, err
		}
	}
	slices.SortFunc(versions, func(a, b Version) int { return cmp.Compare(a.revision, b.revision) })
	return versions, nil
}

// appendVersions appends one page, which starts with the key from. next is nil after the last page.
func (s *Store) appendVersions(versions []Version, at kv.Revision, from []byte) (_ []Version, next []byte) {
	defer s.beginRead().endRead()
	limit := len(versions) + versionsPerPage
	scan := execution{write: write{store: s, base: at}}
	scan.visitKeys(kv.KeyRange{Key: from, End: []byte{0}}, at, false, func(r *record) bool {
		if len(versions) == limit {
			next = r.getKey()
			return false
		}
		versions = append(versions, Version{r.modRevision, r})
		return true
	})
	return versions, next
}
