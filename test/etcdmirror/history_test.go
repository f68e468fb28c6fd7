//go:build external

package etcdmirror

import (
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
	"github.com/zorvanne/cutover/internal/harness/testbed"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/test/testsupport"
)

// copyDirectory overwrites files in place, as the revert of a volume does.
func copyDirectory(t *testing.T, from, to string) {
	if output, err := exec.CommandContext(t.Context(), "cp", "-rT", from, to).CombinedOutput(); err != nil {
		t.Fatalf("copy %s: %v\n%s", from, err, output)
	}
}

// v2's revision bump passes the witness's revision, and makes that revision unreadable.
func TestRevertedV2PrimaryIsMarked(t *testing.T) {
	s := startV2Site(t, 1)
	s.seedV2Target(t)
	stopBridge := s.startBridge()
	s.waitForMirror()
	s.handOver()
	s.runTransition(replication.Detach, protocol.Target, replication.ModeAsync)
	s.waitForMirror()
	stopBridge()
	target, copied := s.clusters[protocol.Target], t.TempDir()
	target.children[0].SendSignal(syscall.SIGSTOP)
	copyDirectory(t, target.directory, copied)
	target.children[0].SendSignal(syscall.SIGCONT)
	_, err := s.gateway.Txn(t.Context(), newTxn(newPut("key", "value", 0)))
	testsupport.RequireNoError(t, err)

	target.children[0].Kill()
	copyDirectory(t, copied, target.directory)
	target.restartNodes()
	testsupport.WaitUntil(t, waitTimeout, "the gateway marks the target", func() bool {
		return waitForTarget(t, s.director.Site).IsReverted && errors.Is(s.gateway.GetProblem(), protocol.ErrReverted)
	})
}

func TestGatewayRestoresEveryAnchorAfterADirectDelete(t *testing.T) {
	const leaseCount = 500 // With their records, they take two transactions.
	runOnBothTargets(t, func(t *testing.T, s *realSite, target *realCluster) {
		target.children[0].Kill()
		target.directory, target.children = t.TempDir(), nil
		s.seedV2Target(t)
		s.startBridge()
		s.waitForMirror()
		s.handOver()
		s.runTransition(replication.Detach, protocol.Target, replication.ModeAsync)
		for index := range leaseCount {
			_, err := s.gateway.Grant(t.Context(), protocol.Lease{ID: int64(index + 1), TTL: 600})
			testsupport.RequireNoError(t, err)
		}
		_, err := target.direct.Delete(t.Context(), protocol.ReservedStart, clientv3.WithFromKey())
		testsupport.RequireNoError(t, err)
		leaseIDs, err := s.gateway.ListLeaseIDs(t.Context())
		if err != nil || len(leaseIDs) != leaseCount {
			t.Errorf("the gateway lists %d leases with error %v, expected %d", len(leaseIDs), err, leaseCount)
		}
		s.waitForLinkEnd(protocol.Target, protocol.ErrKeysDeleted)
	})
}

func TestInitGivesOneIDToEachMigration(t *testing.T) {
	s := startWholeSite(t, false, false)
	requireOutput := func(migrationID uint64, expected string, arguments ...string) string {
		t.Helper()
		s.Plan.Sites[0].Migration = migrationID
		testsupport.RequireNoError(t, s.Plan.Save(s.directory+"/plan.yaml"))
		output, _ := s.tryCommand(arguments...)
		if !strings.Contains(output, expected) {
			t.Errorf("%q with migration id %d printed %q, expected %q", arguments, migrationID, output, expected)
		}
		return output
	}
	firstID := s.planned.Migration
	requireOutput(firstID+1, "does not hold the plan's migration", "init")
	requireOutput(0, "next: cutover init", "preflight")
	requireOutput(0, "next: cutover init", "seed")
	requireOutput(firstID, "follows seed", "seed")
	requireOutput(firstID, "nothing changed", "init")
	requireOutput(0, "the running migration has the id", "resume", "--replace-plan")
	requireOutput(firstID, "cancelled", "cancel")

	// The cluster may be a copy of the one that has firstID. The gateway keeps running with that id.
	_, printed, _ := strings.Cut(requireOutput(firstID, "a new migration", "init"), "migration: ")
	var nextID uint64
	_, _ = fmt.Sscan(strings.Split(printed, `"`)[0], &nextID)
	requireOutput(nextID, "restart it with this plan", "seed")
	s.Select(0, testbed.RoleGateway, testbed.RoleBridge).Kill()()
	s.Select(0, testbed.RoleTarget).Kill() // It belongs to the first migration.
	testsupport.WaitUntil(t, waitTimeout, "the preflight passes with the restarted gateway", s.passesPreflight)
}
