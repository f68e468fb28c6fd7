package socket

import (
	"math"
	"testing"
)

func TestSpuriousRetransmissionsAreNoLoss(t *testing.T) {
	previous := Statistics{RetransmittedCount: math.MaxUint32, DuplicateCount: math.MaxUint32 - 1}
	for name, test := range map[string]struct {
		retransmittedCount, duplicateCount uint32
		expected                           uint64
	}{
		"all lost":                  {5, 0, 5},
		"some spurious":             {5, 3, 2},
		"all spurious":              {5, 5, 0},
		"duplicated by the network": {1, 4, 0},
	} {
		current := Statistics{
			RetransmittedCount: previous.RetransmittedCount + test.retransmittedCount,
			DuplicateCount:     previous.DuplicateCount + test.duplicateCount,
		}
		if actual := countLostSegments(previous, current); actual != test.expected {
			t.Errorf("%s: %d segments count as lost, expected %d", name, actual, test.expected)
		}
	}
}
