package socket_test

import (
	"testing"

	"github.com/zorvanne/cutover/internal/network/socket"
)

func TestSegmentsCountOnceThePeerHasResponded(t *testing.T) {
	dialed, accepted := connectPair(t)
	before, _ := socket.GetResponsiveCounts()
	if _, err := accepted.Write([]byte{1}); err != nil {
		t.Fatal(err)
	}
	if actual, _ := socket.GetResponsiveCounts(); actual != before {
		t.Errorf("%d segments count without a response, expected 0", actual-before)
	}
	if _, err := dialed.Write([]byte{1}); err != nil {
		t.Fatal(err)
	}
	if _, err := accepted.Read(make([]byte, 1)); err != nil {
		t.Fatal(err)
	}
	if actual, _ := socket.GetResponsiveCounts(); actual == before {
		t.Error("no segment counts after a response")
	}
}
