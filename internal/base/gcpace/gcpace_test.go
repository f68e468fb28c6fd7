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
