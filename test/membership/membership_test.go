package membership

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
	"github.com/zorvanne/cutover/internal/plan/certs"
	"github.com/zorvanne/cutover/test/testsupport"
)

// startLoad starts applications that know only the first three nodes or the gateway.
func (s *site) startLoad() []*application {
	planned := s.plan.Sites[0]
	source := client.Cluster{Protocol: planned.Source.Version.String(), Endpoints: planned.Source.Endpoints}
	applications := []*application{
		s.startLibraryApplication("direct", client.Config{Clusters: []client.Cluster{source}, Direct: true}),
		s.startLibraryApplication("gateway", client.Config{Gateways: planned.ListDedicatedGateways()}),
	}
	if s.plan.Certs == "" {
		applications = append(applications, s.startStockApplication("stock", planned.ListDedicatedGateways()...))
	}
	return applications
}

// findOther returns the first of the plan's nodes that is not among excluded.
func (s *site) findOther(excluded ...string) string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.nodes)), func(name string) bool {
		return slices.Contains(excluded, name)
	})[0]
}

func (s *site) startTarget() {
	planned := s.plan.Sites[0]
	s.startServer("t1", s.addIdentity(certs.GetNode(planned.Name, planned.Target).String(), "node", "--cluster",
		"new", "--version", "v2",
		"--listen", planned.Target.Endpoints[0], "--peers", "t1="+s.takeAddress(), "--data-dir",
		filepath.Join(s.directory, "t1"))...)
}

func runOnBothVersions(t *testing.T, test func(s *site)) {
	t.Parallel()
	for _, format := range []codec.Format{codec.V1, codec.V2} {
		t.Run(format.String(), func(t *testing.T) {
			t.Parallel()
			test(startSite(t, format, format == codec.V2))
		})
	}
}

func TestClusterGrowsAndThenMigrates(t *testing.T) {
	runOnBothVersions(t, func(s *site) {
		t := s.t
		s.repeatCommand("resume")
		applications, leader := s.startLoad(), s.waitForVoters()
		earlierPlan, err := os.ReadFile(s.getPlanPath())
		testsupport.RequireNoError(t, err)
		s.requireRefusal("no endpoint answers as node n4", "member", "add", "n4", "--cluster", "old")
		s.requireRefusal("2 of the 3 voters", "member", "remove", "n1", "--cluster", "old")
		s.startNodes("n4", "n5")
		s.repeatCommand("member", "add", "n4", "n5", "--cluster", "old", "--dry-run")
		if members := s.runMemberCommand(nil, "list").Members; len(members) != 3 {
			t.Fatalf("the members after a dry run are %+v, expected three", members)
		}
		s.runMemberCommand(map[string]func(){
			"add n4 as a learner": func() { s.restartNode(leader) },
			"add n5 as a learner": func() {
				s.nodes["n5"].Kill()
				testsupport.RequireNoError(t, os.RemoveAll(filepath.Join(s.directory, "n5")))
				s.restartNode("n5")
			},
		}, "add", "n4", "n5")
		s.waitForVoters()
		if steps := s.runMemberCommand(nil, "add", "n4", "n5").Steps; len(steps) > 0 {
			t.Errorf("the repeated command took the steps %q", steps)
		}
		if s.plan.Sites[0].Source.Version == codec.V1 {
			s.requireMemberList(s.nodes["n3"].address)
		}
		// Only the added nodes make a quorum possible.
		s.nodes["n1"].Kill()
		s.nodes["n2"].Kill()
		s.requireProgress(applications...)
		s.restartNode("n1")
		s.restartNode("n2")
		s.waitForVoters()

		s.startTarget()
		s.startServer("bridge", "bridge", "--plan", s.getPlanPath())
		s.repeatCommand("preflight")
		testsupport.RequireNoError(t, os.WriteFile(s.getPlanPath(), earlierPlan, 0o600))
		s.requireRefusal("has the voters n1, n2, n3, n4, n5", "seed")
		s.requireRefusal("members_differ", "status", "--check")
		s.savePlan()
		s.repeatCommand("seed")
		s.requireRefusal("in a migration", "member", "remove", "n1", "--cluster", "old")
		s.repeatCommand("run")
		s.repeatCommand("retire", "--yes")
		s.requireProgress(applications...)
	})
}

// No orchestrator has run a step, so the commands alone tell the clients of the new nodes.
func TestEveryNodeIsReplaced(t *testing.T) {
	runOnBothVersions(t, func(s *site) {
		applications, leader := s.startLoad(), s.waitForVoters()
		firstPlanPath := filepath.Join(s.directory, "first.yaml")
		testsupport.RequireNoError(s.t, s.plan.Save(firstPlanPath))
		s.startServer("bridge", "bridge", "--plan", firstPlanPath)
		var direct *application
		if source := s.plan.Sites[0].Source; source.Version == codec.V1 {
			direct = s.startStockApplication("stock on nodes", source.Endpoints...)
		}
		removed := s.dropNode(leader)
		s.startNodes("n4")
		s.runMemberCommand(nil, "replace", leader, "n4")
		s.requireRemoval(leader, removed)
		if direct != nil {
			// A node that crashes fails the writes that it has taken from such a client.
			s.requireProgress(direct)
			direct.stop()
			s.requireMemberList(s.plan.Sites[0].Gateways[0].Address)
			s.requireMemberList(s.nodes[s.findOther("n4")].address)
		}
		s.waitForVoters()
		// The command's topology lists no gateway, which must not send its clients to the nodes.
		s.requireProgress(applications...)
		testsupport.WaitUntil(s.t, waitTimeout, "the client uses its gateway", func() bool {
			return applications[1].library.GetStatus().Gateway != ""
		})

		paused := s.findOther("n4")
		removed = s.dropNode(paused)
		s.startNodes("n5")
		s.runMemberCommand(map[string]func(){"make n5 a voter": func() {
			removed.SendSignal(syscall.SIGSTOP)
		}}, "replace", paused, "n5")
		removed.SendSignal(syscall.SIGCONT)
		s.requireRemoval(paused, removed)
		s.waitForVoters()

		dead := s.findOther("n4", "n5")
		removed = s.dropNode(dead)
		removed.Kill()
		s.startNodes("n6")
		s.runMemberCommand(map[string]func(){"add n6 as a learner": func() {
			s.restartNode("n6")
		}}, "replace", dead, "n6")
		removed.Child = s.startServer(dead, removed.arguments...)
		s.requireProgress(applications...)
		s.requireRefusal("never used again", "member", "add", dead, "--cluster", "old")

		// Every node still has removed ones in its flags.
		for _, node := range s.nodes {
			node.Kill()
		}
		for name := range s.nodes {
			s.restartNode(name)
		}
		s.requireProgress(applications...)
		s.repeatCommand("backup", filepath.Join(s.directory, "backup.db"))
		s.repeatCommand("status")

		// The bridge's plan has none of these nodes.
		s.startTarget()
		s.repeatCommand("seed")
	})
}

// By its own records the v2 target of a migration from etcd is a standalone primary. Only the reserved key shows that
// migration.
func TestTargetOfAnEtcdMigrationKeepsItsVoters(t *testing.T) {
	t.Parallel()
	s, epochKey := startSite(t, codec.V2, true), protocol.ReservedStart+"epoch"
	s.waitForVoters()
	s.repeatCommand("kv", "put", epochKey, "value")
	s.startNodes("n4")
	s.requireRefusal("migration from etcd", "member", "add", "n4", "--cluster", "old", "--dry-run")
	s.requireRefusal("nothing changed", "member", "add", "n4", "--cluster", "old")
	if members := s.runMemberCommand(nil, "list").Members; len(members) != 3 {
		t.Fatalf("the members after the refusal are %+v, expected three", members)
	}
	s.repeatCommand("kv", "del", epochKey)
	s.runMemberCommand(nil, "add", "n4")
	s.waitForVoters()
}
