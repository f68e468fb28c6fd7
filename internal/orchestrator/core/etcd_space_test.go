package core

import (
	"strings"
	"testing"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/replication"
)

func TestPromoteFromAFullSourceWarns(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("seed", "move all")
	s.source.modifyStatus = func(status *replication.Status) { status.Adapter.HasSpaceAlarm = true }
	s.expectOutcome(s.submitStep("promote"), OutcomeDone, "NOSPACE", "rollback is unavailable")
}

func TestRemedyForAFullEtcdNamesItsOwnFlag(t *testing.T) {
	for _, databaseBytes := range []int64{900, 1000} {
		primary := &observedCluster{latest: &replication.Status{DatabaseBytes: databaseBytes, MaxDatabaseBytes: 1000}}
		primary.Version = codec.Etcd
		status := &observedStatus{observedSite: &observedSite{primary: primary}}
		failed := status.checkDatabaseHasSpace()
		if failed == nil {
			failed = status.checkDatabaseHeadroom()
		}
		if !strings.Contains(failed.next, "--quota-backend-bytes") {
			t.Errorf("at %d of 1000 bytes the remedy is %q, expected etcd's flag", databaseBytes, failed.next)
		}
	}
}
