package core

import (
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
)

func TestCatchUpTimeoutCoversASnapshotOfThePrimary(t *testing.T) {
	for databaseBytes, expected := range map[int64]time.Duration{1 << 20: time.Minute, 1800 << 20: 4 * time.Minute} {
		site := observedSite{primary: &observedCluster{latest: &replication.Status{DataBytes: databaseBytes}}}
		if actual := site.getCatchUpTimeout(); actual != expected {
			t.Errorf("the timeout for a database of %d bytes is %s, expected %s", databaseBytes, actual, expected)
		}
	}
}
