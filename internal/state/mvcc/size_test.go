package mvcc

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/zorvanne/cutover/kv"
)

// The size must be the same on a store that never trims, one that has, and one loaded from an image.
func TestSizeDoesNotDependOnHistoryLowerBound(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	untrimmed, trimmed, compaction := New(), New(), kv.Revision(0)
	for range 30 {
		for range random.IntN(400) {
			key := []byte{byte('a' + random.IntN(20))}
			op := kv.Op{Put: &kv.PutRequest{Key: key, Value: make([]byte, random.IntN(100))}}
			if random.IntN(5) == 0 {
				op = kv.Op{Delete: &kv.DeleteRequest{Keys: kv.KeyRange{Key: key, End: []byte{key[0] + 3}}}}
			}
			_, events, err := untrimmed.Execute(&op, Environment{})
			if err != nil {
				t.Fatal(err)
			}
			trimmed.Apply(events)
		}
		trimmed.Trim(compaction)
		lowerBound := max(1, compaction-1)
		base, _, baseErr := untrimmed.ScanKeys(lowerBound, nil, math.MaxInt)
		history, _, historyErr := untrimmed.ScanHistory(lowerBound, untrimmed.GetRevision(), math.MaxInt)
		loader := NewLoader(lowerBound)
		if baseErr != nil || historyErr != nil || loader.AddBase(base) != nil || loader.AddHistory(history) != nil {
			t.Fatalf("cannot load an image at revision %d: %v, %v", lowerBound, baseErr, historyErr)
		}
		stats := trimmed.GetStats()
		expected := stats.LiveBytes + stats.HistoryBytes
		for name, store := range map[string]*Store{
			"untrimmed": untrimmed, "trimmed": trimmed, "loaded": loader.Finish(),
		} {
			if !store.HasReachedSize(expected, compaction) || store.HasReachedSize(expected+1, compaction) {
				t.Fatalf("the %s store's size after revision %d is not %d", name, compaction, expected)
			}
		}
		compaction = min(untrimmed.GetRevision(), compaction+kv.Revision(random.IntN(500)))
	}
}
