package memory

import (
	"errors"
	"testing"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

func TestLimitIsTheLowestThatIsKnown(t *testing.T) {
	unlimited := func() (uint64, error) { return 0, memlimit.ErrNoLimit }
	for name, test := range map[string]struct {
		cgroup   memlimit.Provider
		expected int64
	}{
		"lower cgroup limit":  {memlimit.Limit(100), 100},
		"higher cgroup limit": {memlimit.Limit(1 << 63), 200},
		"no cgroup limit":     {unlimited, 200},
	} {
		if limit, err := getLowestLimit(memlimit.Limit(200), test.cgroup); limit != test.expected || err != nil {
			t.Errorf("%s: got %d and error %v, expected %d", name, limit, err, test.expected)
		}
	}
	if _, err := getLowestLimit(unlimited, unlimited); !errors.Is(err, memlimit.ErrNoLimit) {
		t.Errorf("without any limit, got error %v", err)
	}
}
