package core

import (
	"testing"
	"time"
)

func TestInspectionOfLargeClustersOutlastsOneScan(t *testing.T) {
	sent := time.Unix(1, 0)
	for age, expectsTimeout := range map[time.Duration]bool{6 * ScanTimeout: false, time.Hour: true} {
		current := &tick{observedSite: &observedSite{}, now: sent.Add(age)}
		if _, failed, isDone := current.inspectClusters(&inspection{id: 1, sent: sent}); isDone != expectsTimeout ||
			(failed != nil) != expectsTimeout {
			t.Errorf("after %v the inspection has failed with %v, expected a timeout: %t", age, failed, expectsTimeout)
		}
	}
}
