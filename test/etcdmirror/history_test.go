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
	if output := s.runCommand("init"); !strings.Contains(output, "nothing changed") {
		t.Errorf("a repeated init printed %q, expected no change", output)
	}
	requireInit := func(migrationID uint64, expected string) {
		t.Helper()
		s.Plan.Sites[0].Migration = migrationID
		testsupport.RequireNoError(t, s.Plan.Save(s.directory+"/plan.yaml"))
		if output, _ := s.tryCommand("init"); !strings.Contains(output, expected) {
			t.Errorf("init with migration id %d printed %q, expected %q", migrationID, output, expected)
		}
	}
	requireInit(s.planned.Migration+1, "does not hold the plan's migration")
	requireInit(0, fmt.Sprintf(`"migration: %d"`, s.planned.Migration))
	for _, command := range []string{"preflight", "seed"} {
		if output, err := s.tryCommand(command); err == nil || !strings.Contains(output, "next: cutover init") {
			t.Errorf("%s without a migration id printed %q, expected a refusal that names init", command, output)
		}
	}
	requireInit(s.planned.Migration, "nothing changed")
	s.runCommand("seed")
	s.runCommand("cancel")

	// The gateway keeps running with the first id.
	requireInit(0, "a new migration")
	_, nextID, _ := strings.Cut(s.runCommand("init"), "migration: ")
	var migrationID uint64
	_, _ = fmt.Sscan(strings.Split(nextID, `"`)[0], &migrationID)
	requireInit(migrationID, "nothing changed")
	if output, err := s.tryCommand("seed"); err == nil || !strings.Contains(output, "restart it with this plan") {
		t.Errorf("a seed beside a gateway with the earlier id printed %q, expected a refusal", output)
	}
	s.Select(0, testbed.RoleGateway, testbed.RoleBridge).Kill()()
	s.Select(0, testbed.RoleTarget).Kill() // It belongs to the first migration.
	testsupport.WaitUntil(t, waitTimeout, "the preflight passes with the restarted gateway", s.passesPreflight)
}
