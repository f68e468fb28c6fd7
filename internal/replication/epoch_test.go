package replication

import (
	"errors"
	"slices"
	"testing"

	"github.com/zorvanne/cutover/kv"
)

var allModes = []Mode{ModeStandalone, ModeAsync, ModeSync}

func newControl(primary kv.ClusterName, mode Mode) Control {
	return Control{
		Phase: PhaseReady, Configuration: Configuration{Epoch: 5, Primary: primary, Mode: mode},
		Link: Link{State: LinkFollowing, Members: []Member{{Name: "self"}, {Name: "peer"}}},
	}
}

type edge struct {
	kind        TransitionKind
	fromPrimary kv.ClusterName
	fromMode    Mode
	toPrimary   kv.ClusterName
	toMode      Mode
}

func (e edge) getTransition() Transition {
	return Transition{Kind: e.kind, From: 5, To: Configuration{Epoch: 6, Primary: e.toPrimary, Mode: e.toMode}}
}

var allowedEdges = []edge{
	{Attach, "self", ModeStandalone, "self", ModeAsync},
	{Promote, "self", ModeAsync, "peer", ModeSync},
	{Rollback, "self", ModeSync, "peer", ModeAsync},
	{Detach, "self", ModeSync, "self", ModeAsync},
	{Reattach, "self", ModeAsync, "self", ModeSync},
	{Retire, "self", ModeAsync, "self", ModeStandalone},
	{Retire, "self", ModeSync, "self", ModeStandalone},
	{ForcedRollback, "peer", ModeSync, "self", ModeAsync},
	{ForcedRollback, "self", ModeStandalone, "self", ModeAsync},
	{ForcedRollback, "self", ModeAsync, "self", ModeAsync},
	{ForcedRollback, "self", ModeSync, "self", ModeAsync},
}

func (e edge) isAllowed() bool {
	return slices.Contains(allowedEdges, e) || e.kind == Takeover && e.toPrimary == "self" && e.toMode != ModeSync
}

func TestOnlyTheListedTransitionsAreAllowed(t *testing.T) {
	clusters := []kv.ClusterName{"self", "peer"}
	for kind := range Takeover + 2 {
		for from := range len(clusters) * len(allModes) {
			for to := range len(clusters) * len(allModes) {
				candidate := edge{kind, clusters[from%2], allModes[from/2], clusters[to%2], allModes[to/2]}
				control := newControl(candidate.fromPrimary, candidate.fromMode)
				if err := control.CheckTransition("self",
					candidate.getTransition()); (err == nil) != candidate.isAllowed() {
					t.Errorf("%+v returned %v", candidate, err)
				}
			}
		}
	}
}

func TestTransitionPreconditions(t *testing.T) {
	needsStandby := func(e edge) bool { return e.kind == Promote || e.kind == Rollback || e.kind == Reattach }
	always := func(edge) bool { return true }
	for name, test := range map[string]struct {
		modify    func(*Control, *Transition)
		isRefused func(edge) bool
	}{
		"the cluster is seeding":   {func(c *Control, _ *Transition) { c.Phase = PhaseSeeding }, always},
		"the cluster has diverged": {func(c *Control, _ *Transition) { c.Phase = PhaseDiverged }, always},
		"the cluster is fenced":    {func(c *Control, _ *Transition) { c.Phase = PhaseFenced }, always},
		"the cluster is unproven":  {func(c *Control, _ *Transition) { c.Restart.ID = 1 }, always},
		"the epoch does not rise":  {func(_ *Control, t *Transition) { t.To.Epoch = 5 }, always},
		"the copy is in progress":  {func(c *Control, _ *Transition) { c.Link.State = LinkSeeding }, needsStandby},
		"the link is broken":       {func(c *Control, _ *Transition) { c.Link.State = LinkBroken }, needsStandby},
		"the sender saw an old epoch": {func(_ *Control, t *Transition) {
			t.From = 4
		}, func(e edge) bool { return e.kind != ForcedRollback }},
		"the cluster lacks the ended epoch": {
			func(_ *Control, t *Transition) { t.From, t.To.Epoch = 7, 8 },
			func(e edge) bool { return e.kind != ForcedRollback || e.fromPrimary == "peer" },
		},
	} {
		for _, allowed := range allowedEdges {
			control, transition := newControl(allowed.fromPrimary, allowed.fromMode), allowed.getTransition()
			test.modify(&control, &transition)
			if err := control.CheckTransition("self", transition); errors.Is(err,
				kv.ErrRefused) != test.isRefused(allowed) {
				t.Errorf("%s: %+v returned %v", name, allowed, err)
			}
		}
	}
}
