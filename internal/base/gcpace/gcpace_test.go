package gcpace

import (
	"testing"
	"time"
)

func TestGarbageLimit(t *testing.T) {
	for _, test := range []struct {
		liveMiB     float64
		elapsed     time.Duration
		expectedMiB float64
	}{
		{10, time.Second, 512},
		{10, 31 * time.Second, 96},
		{600, time.Second, 512},
		{600, 31 * time.Second, 300},
		{4096, time.Second, 1024},
		{4096, time.Hour, 1024},
	} {
		if actual := getGarbageLimit(test.liveMiB*(1<<20), 0.5, test.elapsed) / (1 << 20); actual != test.expectedMiB {
			t.Errorf("%+v: the limit is %v MiB", test, actual)
		}
	}
}

func TestIdleCollection(t *testing.T) {
	for _, test := range []struct {
		liveMiB, garbageMiB float64
		elapsed             time.Duration
		goroutineCount      int
		expected            bool
	}{
		{2, 7, 10 * time.Second, 100, false},
		{2, 9, 10 * time.Second, 100, true},
		{2, 9, time.Second, 100, false},
		{2, 300, 10 * time.Second, 100, false},
		{2, 9, 10 * time.Second, 10_000, false},
		{600, 200, time.Hour, 100, false},
	} {
		if actual := isIdleCollectionDue(test.liveMiB*(1<<20), test.garbageMiB*(1<<20), 0.5, test.elapsed,
			test.goroutineCount); actual != test.expected {
			t.Errorf("%+v: a collection is due: %t", test, actual)
		}
	}
}

func TestHerdOfHandshakesPostponesACollection(t *testing.T) {
	const liveBytes, limitBytes, highestBytes = 400 << 20, 200 << 20, maxGarbageShare * burstBytes
	var herd herdDetector
	for _, test := range []struct {
		elapsed        time.Duration
		handshakeCount int64
		expectedBytes  float64
	}{
		{0, herdHandshakeCount - 1, limitBytes},
		{pollInterval, 2*herdHandshakeCount - 2, limitBytes},
		{2 * pollInterval, 3 * herdHandshakeCount, highestBytes},
		{pollInterval + herdDuration, 3 * herdHandshakeCount, highestBytes},
		{2*pollInterval + herdDuration, 3 * herdHandshakeCount, limitBytes},
	} {
		actual := herd.raiseLimit(time.Unix(1000, 0).Add(test.elapsed), test.handshakeCount, liveBytes, limitBytes)
		if actual != test.expectedBytes {
			t.Errorf("%+v: the limit is %v bytes", test, actual)
		}
	}
}
