package mvcc

import (
	"fmt"
	"testing"

	"github.com/zorvanne/cutover/kv"
)

// Trim removes nodes without merging them, and Prefetch relies on all leaves keeping one depth.
func TestPrefetchChangesNothingWhileTrimShrinksTheTree(t *testing.T) {
	const keyCount = 3000
	store := New()
	var keys [][]byte
	for index := range keyCount {
		key := fmt.Appendf(nil, "%05d", index)
		store.Apply([]kv.Event{{KV: kv.KeyValue{Key: key, Version: 1}}})
		if index%100 == 0 {
			keys = append(keys, key)
		}
	}
	trimmed := make(chan struct{})
	for index := range keyCount {
		store.Apply([]kv.Event{{Type: kv.EventDelete, KV: kv.KeyValue{Key: fmt.Appendf(nil, "%05d", index)}}})
	}
	go func() {
		defer close(trimmed)
		store.Trim(store.GetRevision())
	}()
	for isTrimming := true; isTrimming; store.Prefetch(keys) {
		select {
		case <-trimmed:
			isTrimming = false
		default:
		}
	}
	if stats := store.GetStats(); stats != (Stats{}) || store.GetDigest() != 0 {
		t.Errorf("the store has %+v and digest %x, expected nothing", stats, store.GetDigest())
	}
}
