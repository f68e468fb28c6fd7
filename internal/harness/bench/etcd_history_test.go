package bench

import (
	"encoding/binary"
	"slices"
	"testing"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

// newEtcdHistory puts the keys of each element of revisions in one revision, from first on.
func newEtcdHistory(first int64, revisions ...[]string) *etcdHistory {
	history := &etcdHistory{}
	for index, keys := range revisions {
		for _, key := range keys {
			history.addEvent(&mvccpb.Event{Kv: &mvccpb.KeyValue{Key: []byte(key), ModRevision: first + int64(index)}})
		}
	}
	return history
}

func TestEtcdHistoriesAreComparedWithoutReservedKeys(t *testing.T) {
	const anchor = protocol.ReservedStart + "lease"
	source := newEtcdHistory(2, []string{"a"}, []string{anchor}, []string{"b", "c"}, []string{"d"})
	for name, test := range map[string]struct {
		revisions [][]string
		expected  etcdComparison
	}{
		"equal":            {[][]string{{cursorKey}, {"b", "c", cursorKey}}, etcdComparison{2, 0, false}},
		"dropped event":    {[][]string{{cursorKey}, {"b", cursorKey}}, etcdComparison{1, 4, false}},
		"reordered events": {[][]string{{cursorKey}, {"c", "b", cursorKey}}, etcdComparison{1, 4, false}},
		"fork":             {[][]string{{cursorKey}, {"x"}, {"y", cursorKey}}, etcdComparison{1, 4, true}},
	} {
		if actual := compareEtcdHistories(source, newEtcdHistory(3, test.revisions...)); actual != test.expected {
			t.Errorf("%s: got %+v, expected %+v", name, actual, test.expected)
		}
	}
	target := newEtcdHistory(6, []string{anchor}, []string{cursorKey}, []string{"e", cursorKey})
	actual, expected := listReservedRevisions([]*etcdHistory{target, source, source}), [][2]kv.Revision{{3, 3}, {6, 7}}
	if !slices.Equal(actual, expected) {
		t.Errorf("the reserved revisions are %v, expected %v", actual, expected)
	}
}

func TestOnlyAnAdvanceOfTheCursorIsAReplay(t *testing.T) {
	for cursorRevision, expectsFork := range map[int64]bool{2: false, 0: true, -1: true} {
		value, err := binary.Append(nil, binary.BigEndian, protocol.Cursor{Link: 1, Revision: cursorRevision})
		testsupport.RequireNoError(t, err)
		standby := &etcdHistory{}
		standby.addEvent(&mvccpb.Event{Kv: &mvccpb.KeyValue{Key: []byte(cursorKey), Value: value, ModRevision: 2}})
		expected := etcdComparison{difference: 2, isFork: expectsFork}
		if actual := compareEtcdHistories(newEtcdHistory(2, []string{"a"}), standby); actual != expected {
			t.Errorf("a cursor at %d gave %+v, expected %+v", cursorRevision, actual, expected)
		}
	}
}
