package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/zorvanne/cutover/internal/consensus"
	"github.com/zorvanne/cutover/internal/harness/testbed"
	"github.com/zorvanne/cutover/internal/network/security"
	"github.com/zorvanne/cutover/internal/plan/certs"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestDeclareDestroyedEndsTheWaitOfARestartedGroup(t *testing.T) {
	testsupport.SkipIfShort(t)
	f := startInitFixture(t)
	f.requireOutput(true, "", "kv", "put", "key", "acknowledged", f.planFlag)
	for _, group := range []struct {
		flag      string
		processes testbed.Processes
	}{{"--cluster source", f.source}, {"--orchestrator", f.orchestrators}} {
		newCommand := func(name string, flags ...string) []string {
			return slices.Concat([]string{"member", "declare-destroyed", name, f.planFlag}, strings.Fields(group.flag),
				flags)
		}
		lost, others := group.processes[0].Name, group.processes[1:]
		f.requireOutput(false, lost+" answers; nothing changed", newCommand(lost)...)
		group.processes[:1].Kill()
		others.Kill()()
		alert := fmt.Sprintf("ALERT +member_missing: .*waits for %s,.*declare-destroyed %[1]s %s", lost, group.flag)
		f.waitForOutput(true, alert, "status", f.planFlag)

		f.waitForOutput(false, "answers; nothing changed", newCommand(others[0].Name)...)
		f.waitForOutput(false, "waits for the members", newCommand("unknown")...)
		monitor := "--identity=" + certs.GetDirectory(f.bed.Plan.Certs,
			security.Identity{Role: security.RoleMonitor, Name: "default"})
		f.waitForOutput(false, "not permitted|only an operator", newCommand(lost, monitor)...)
		f.waitForOutput(true, "continuing without "+lost, newCommand(lost)...)
		f.waitForOutput(true, "^acknowledged", "kv", "get", "key", f.planFlag)
		f.waitForOutput(true, "orchestrator: replica .* leads", "status", f.planFlag)
		f.waitForOutput(true, "no member waits", newCommand(lost)...)
	}
}

// startingMember names the missing member n3 from its second view on.
type startingMember struct {
	viewCount int
	declared  []string
}

func (m *startingMember) getView(context.Context) (memberView, error) {
	view := memberView{name: "n1", isStarting: true}
	if m.viewCount++; m.viewCount > 1 {
		view.wait.MissingMembers = []string{"n3"}
	}
	return view, nil
}

func (m *startingMember) declareDestroyed(_ context.Context, declaration consensus.Declaration) error {
	m.declared = declaration.Members
	return nil
}

func TestDeclareDestroyedWaitsForTheFirstPollOfAStartingMember(t *testing.T) {
	var member startingMember
	message, err := declareDestroyed(t.Context(), []groupMember{&member}, []string{"n3"})
	if err != nil || !slices.Equal(member.declared, []string{"n3"}) {
		t.Errorf("the result is %q and %v, and the declared members are %q, expected n3", message, err, member.declared)
	}
}

// leaderlessMember has joined, and so names no missing member, but has no quorum.
type leaderlessMember struct{ startingMember }

func (*leaderlessMember) getView(context.Context) (memberView, error) {
	return memberView{name: "n2", isStarting: true}, nil
}

func TestDeclareDestroyedReachesAWaitingMemberBesideALeaderlessOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		waiting, leaderless, names := &startingMember{}, &leaderlessMember{}, []string{"n3"}
		message, err := declareDestroyed(t.Context(), []groupMember{waiting, leaderless}, names)
		if err != nil || !slices.Equal(waiting.declared, names) {
			t.Errorf("the result is %q and %v, and the declared members are %q, expected n3", message, err,
				waiting.declared)
		}
		if message, err := declareDestroyed(t.Context(), []groupMember{leaderless}, names); err == nil {
			t.Errorf("without a waiting member the result is %q, expected an error", message)
		}
	})
}

func TestStatusNamesTheRestoreForCopiedDirectories(t *testing.T) {
	testsupport.SkipIfShort(t)
	f := startInitFixture(t)
	copies, err := f.source.CopyDirectories()
	testsupport.RequireNoError(t, err)
	start := f.source.Kill()
	testsupport.RequireNoError(t, copies.ReplaceOriginals())
	start()
	f.waitForOutput(true, "ALERT +restore_needed: .*cluster source.*cutover restore --from-data-dir", "status",
		f.planFlag)
	f.requireOutput(false, "", "kv", "get", "key", "--timeout=300ms", f.planFlag)
}
