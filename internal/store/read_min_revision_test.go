package store_test

import (
	"math"
	"strings"
	"testing"
)

func TestReadWithAnUnassignedMinRevisionFailsInSyncMode(t *testing.T) {
	s := startSite(t)
	s.seed()
	s.promote()
	s.source.do(newPut("key", "value"))
	for _, c := range []*testCluster{s.target, s.source} {
		request := newGet("key")
		request.Floor = math.MaxInt64
		if _, err := c.nodes[0].Do(c.newContext(), request); err == nil ||
			!strings.Contains(err.Error(), "the client has seen revision") {
			t.Fatalf("the read on %s ended with %v, expected an error that names the minimum revision", c.name, err)
		}
	}
}
