//go:build mutation

package mutation

import "testing"

const (
	etcdDrivers  = "cluster/etcd/"
	etcdProtocol = "cluster/etcd/protocol/"
	wrongHistory = "lost write|repeated write|stale read|wrong answer|wrong event|silent divergence|" +
		"did not stop the mirror"
	twoHolders = "two holders|lost lease"
	disruption = "disruption without a fault"
)

// etcdMirrorMutations each remove one mechanism of the migration between etcd clusters.
var etcdMirrorMutations = []mutation{
	{"guard on the cursor's value", etcdProtocol + "replay.go",
		"[]*pb.Compare{compareValue(cursorKey, pb.Compare_EQUAL, previous)}", "[]*pb.Compare{}", wrongHistory},
	{"guard on the cursor's revision", etcdProtocol + "replay.go", "if previous.Revision != 0 {", "if false {",
		"did not stop the mirror"},
	{"closed cursor", etcdProtocol + "replay.go", "replay.Cursor.IsClosed = epoch.Primary == standby", "",
		wrongHistory + "|" + disruption},
	{"grant before the anchor", etcdProtocol + "replay.go", "replay.Grants = append(replay.Grants, lease)", "",
		disruption + "|no progress"},
	{"misplaced handover", etcdProtocol + "state.go", "s.Epoch.Primary == s.Side && !s.isCursorMisplaced()",
		"s.Epoch.Primary == s.Side", wrongHistory},
	{"revision of the snapshot", etcdProtocol + "state.go", "max(epoch.Base, s.CursorModRevision)",
		"s.CursorModRevision", disruption + "|no progress"},
	{"fence", etcdProtocol + "fence.go", "[]*pb.Compare{fence}", "[]*pb.Compare{fence}[:0]",
		wrongHistory + "|" + disruption},
	{"clipping", etcdProtocol + "fence.go", "*end = []byte(ReservedStart)", "",
		wrongHistory + "|no progress|" + disruption},
	{"anchor of a put", etcdProtocol + "fence.go", "put.GetLease() != 0", "false", "wrong answer|no progress"},
	{"release by the cursor", etcdProtocol + "release.go", "found && position >= revision", "found && position > 0",
		wrongHistory},
	{"tenure of a detached primary", etcdProtocol + "release.go", "state.Epoch.Tenure != epoch.Tenure", "false",
		wrongHistory + "|" + twoHolders},
	{"held compaction", etcdProtocol + "release.go", "found && revision <= position", "found && position > 0",
		disruption},
	{"takeover removes the cursor", etcdProtocol + "decision.go",
		"step.isTakeover, step.Next.Primary, step.Next.Tenure = true,",
		"step.cursorOperation, step.isTakeover, step.Next.Primary, step.Next.Tenure = nil, true,",
		wrongHistory + "|no progress"},
	{"sync mode needs a ready standby", etcdProtocol + "decision.go", "IsStandbyReady = WorkProveStandby,",
		"IsStandbyReady = WorkRenewPrimary,", wrongHistory + "|" + twoHolders},
	{"guard of a step", etcdProtocol + "decision.go", "[]*pb.Compare{guard}", "[]*pb.Compare{guard}[:0]",
		wrongHistory + "|no progress|" + disruption + "|" + twoHolders},
	{"stray revision in place of a seal", etcdProtocol + "stray.go", "fork.IsDiscarded || !s.isCursorMisplaced()", "true",
		"silent erasure"},
	{"stray writes block a snapshot", etcdDrivers + "snapshot.go", "scan.strays.First != 0", "false", "silent erasure"},
	{"end of a preparation", "orchestrator/core/preparation.go", "!t.isSettled() && !t.needsPreparation", "false",
		"no progress"},
	{"confirmation of a read", etcdDrivers + "gateway.go", "readEpoch != epoch", "readEpoch.Number < epoch.Number",
		wrongHistory},
	{"release of a read", etcdDrivers + "gateway.go", "; !isReleased {", "; !isReleased && false {", wrongHistory},
	{"confirmation of another call", etcdDrivers + "gateway.go", "state.Epoch != epoch || ", "",
		wrongHistory + "|" + twoHolders},
	{"release of another call", etcdDrivers + "gateway.go", " || !g.waitForRelease(ctx, epoch, state.Revision)", "",
		wrongHistory + "|" + twoHolders},
	{"release of a write", etcdDrivers + "gateway.go", "case !g.waitForRelease(ctx, epoch, response.Header.Revision):",
		"case false:", wrongHistory},
	{"release of events", etcdDrivers + "gateway.go", "case !g.waitForRelease(ctx, epoch, revisions[",
		"case false && !g.waitForRelease(ctx, epoch, revisions[", wrongHistory},
	{"renewal on the standby", etcdDrivers + "gateway_lease.go", "err == nil && epoch.IsSync()", "false", twoHolders},
	{"anchor of a renewal", etcdDrivers + "gateway_lease.go", "min(anchorTTL, ttls[index]", "min(ttls[index]",
		twoHolders},
	{"held revocations", etcdDrivers + "gateway_lease.go", "epoch.Mode == protocol.ModeDraining", "false", disruption},
	{"renewal before readiness", etcdDrivers + "director.go", "d.renewAllLeases(ctx, epoch.Primary.GetOther())",
		"time.Duration(0), error(nil)", twoHolders},
	{"wait for a reused lease id", etcdDrivers + "director.go", "d.Clock.Sleep(ctx, uncoveredTTL)",
		"d.Clock.Sleep(ctx, 0*uncoveredTTL)", twoHolders},
	{"renewal before the seal", etcdDrivers + "director.go", "d.renewAllLeases(ctx, epoch.Primary)",
		"0, error(nil)", disruption},
	{"adoption of existing leases", etcdDrivers + "adoption.go", "if ttl != 0 {", "if ttl < 0 {", "lost lease"},
	{"anchors during an adoption", etcdDrivers + "gateway_lease.go", "epoch.Mode == protocol.ModeTransparent",
		"!epoch.RequiresAnchors()", "lost lease"},
	{"end of unanchored leases", etcdDrivers + "adoption.go", "err != nil || lease.GrantedTTL == 0",
		"err != nil || lease.GrantedTTL <= maxAwaitedSeconds", "two holders"},
	{"revocation of unanchored leases", etcdDrivers + "adoption.go", "return primary.Revoke(ctx, leaseID)", "return nil",
		"two holders"},
	{"renewal by the bridges", etcdDrivers + "bridge.go", "err != nil || state.IsPrimary()",
		"err != nil || state.Revision > 0", disruption + "|no progress"},
}

func TestEtcdMirrorSimulationCatchesEveryMutation(t *testing.T) {
	requireCaught(t, "../etcdmirror", etcdMirrorMutations)
}
