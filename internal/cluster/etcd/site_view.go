package etcd

import (
	"cmp"
	"math"
	"time"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

// maxHeadCount bounds siteView.heads. Later samples are dropped, which can only understate the lag of a standby that
// is catching up from minutes behind.
const maxHeadCount = 4096

// siteView turns the clusters' states into the orchestrator's terms. It does no I/O. Arrays are indexed by side.
type siteView struct {
	names [2]kv.ClusterName
	// states are the latest that were read. Revision is 0 before the first.
	states [2]protocol.State
	// startTimes and readTimes are when those reads began and ended.
	startTimes, readTimes [2]time.Duration
	// heads holds when the sender was first seen at each revision that the receiver lacks, oldest first.
	heads []head
	// acknowledged is the highest position of the receiver in link.
	link         uint64
	acknowledged int64
	strayScans   [2]strayScan
	// frozenRevisions holds the last revision of a cluster that this process has frozen, or 0.
	frozenRevisions [2]int64
}

type head struct {
	revision int64
	time     time.Duration
}

func (v *siteView) recordState(state protocol.State, start, now time.Duration) {
	if start < v.startTimes[state.Side] {
		return
	}
	v.states[state.Side], v.startTimes[state.Side], v.readTimes[state.Side] = state, start, now
	sender, epoch := v.findSender()
	if epoch.Link != v.link || !epoch.HasLink() {
		v.link, v.acknowledged, v.heads = epoch.Link, 0, nil
	}
	position := v.getPosition(sender.GetOther(), epoch)
	v.acknowledged = max(v.acknowledged, position)
	revision, count := v.states[sender].Revision, len(v.heads)
	if count == 0 || revision > v.heads[count-1].revision && count < maxHeadCount {
		v.heads = append(v.heads, head{revision, now})
	}
	for len(v.heads) > 0 && v.heads[0].revision <= position {
		v.heads = v.heads[1:]
	}
}

// findSender returns the cluster whose revisions the mirror copies, and the epoch of that link.
func (v *siteView) findSender() (protocol.Side, protocol.Epoch) {
	newer, older := v.states[protocol.Source], v.states[protocol.Target]
	if older.Epoch.Number > newer.Epoch.Number {
		newer, older = older, newer
	}
	if newer.Epoch.Primary == older.Side && newer.Epoch.Tenure > older.Epoch.Tenure && older.Epoch.Number != 0 {
		return newer.Side, older.Epoch // The handover is still to be replayed, on the link that it ends.
	}
	return newer.Epoch.Primary, newer.Epoch
}

// getPosition returns the revision through which receiver holds the link of epoch, or 0.
func (v *siteView) getPosition(receiver protocol.Side, epoch protocol.Epoch) int64 {
	position, _ := v.states[receiver].GetPosition(epoch)
	return position
}

// getProvenLag returns for how long the receiver had lacked a revision when its last read began, or 0 if that read is
// not recent. Unlike Status.Lag, it does not grow while this process is cut off from the receiver.
func (v *siteView) getProvenLag(now time.Duration) time.Duration {
	sender, _ := v.findSender()
	if receiver := sender.GetOther(); len(v.heads) > 0 && now-v.readTimes[receiver] <= maxGatewayContactAge {
		return max(0, v.startTimes[receiver]-v.heads[0].time)
	}
	return 0
}

// findLoss reports whether side can no longer follow the other cluster, which is the primary of a later or the same
// epoch. The phase says why.
func (v *siteView) findLoss(side protocol.Side) (_ replication.Phase, isLost bool) {
	state, other := v.states[side], v.states[side.GetOther()]
	epoch := other.Epoch
	switch {
	case state.Revision == 0 || !other.IsPrimary() || state.Epoch.Number > epoch.Number:
		return 0, false
	case state.Epoch.Number == 0 && (state.Revision == 1 || !state.LacksKeys):
		return replication.PhaseEmpty, true // It holds nothing of this migration.
	case state.Epoch.Number == 0:
		return replication.PhaseFenced, true // Its writes may have followed the loss of its data or its reserved keys.
	case state.Epoch.Link != epoch.Link:
		// A read of the former primary may precede the seal that the other cluster has replayed.
		isBeforeSeal := state.IsPrimary() && epoch.Link == epoch.Tenure && epoch.HasLink()
		return replication.PhaseFenced, !isBeforeSeal
	case epoch.IsAwaitingSnapshot():
		return 0, false
	}
	epoch.Mode = protocol.ModeAsync
	_, err := state.CheckStandby(epoch)
	return replication.PhaseDiverged, err != nil
}

// getStrayScan returns what is known about the revisions that only side holds. It covers all if there are none.
func (v *siteView) getStrayScan(side protocol.Side) strayScan {
	state, primary := v.states[side], v.states[side.GetOther()].Epoch
	if phase, isLost := v.findLoss(side); !isLost || phase == replication.PhaseEmpty {
		return strayScan{shared: state.Revision, through: math.MaxInt64}
	}
	scan, shared := v.strayScans[side], state.GetSharedRevision(primary)
	if scan.link != state.Epoch.Link || scan.shared != shared {
		return strayScan{link: state.Epoch.Link, shared: shared, through: shared}
	}
	return scan
}

func (v *siteView) describeCluster(side protocol.Side, now time.Duration) replication.Status {
	state := v.states[side]
	status := replication.Status{
		Cluster: v.names[side], Version: codec.Etcd.String(), Recovering: state.Revision == 0,
		Position: newPosition(state.Revision), Visible: newPosition(state.Revision),
		PeerContactAge: now - v.readTimes[side.GetOther()],
	}
	if status.Recovering {
		return status
	}
	status.Control = v.describeControl(side)
	scan := v.getStrayScan(side)
	status.Adapter.Strays = scan.strays
	status.Adapter.Strays.IsIncomplete = scan.through < state.Revision
	status.Adapter.Strays.Shared = kv.Revision(scan.shared)
	status.Adapter.IsForeign, status.Adapter.IsReverted = state.IsForeign, state.IsReverted
	status.Adapter.LacksUsableID = !state.HasUsableIdentity()
	status.Adapter.IsFrozen = state.Revision == v.frozenRevisions[side]
	if state.IsPrimary() {
		status.Adapter.Preparation = state.Epoch.GetPreparation()
		status.Adapter.SnapshotRevision = kv.Revision(state.Epoch.Base)
		status.Adapter.HoldsCompactions = state.Epoch.HasLink()
	}
	sender, epoch := v.findSender()
	if len(v.heads) > 0 && epoch.HasLink() {
		status.Lag = now - v.heads[0].time
	}
	if side == sender {
		status.Acknowledged = newPosition(v.acknowledged)
	}
	if status.Control.Phase == replication.PhaseSeeding && epoch.Base != 0 {
		status.Staged = replication.SeedProgress{SeedID: epoch.Seed, Complete: state.Revision == epoch.Base}
	}
	return status
}

func newPosition(revision int64) replication.Position {
	return replication.Position{Sequence: replication.Sequence(revision), Revision: kv.Revision(revision)}
}

func (v *siteView) describeControl(side protocol.Side) replication.Control {
	state, other := v.states[side], v.states[side.GetOther()]
	epoch := state.Epoch
	// The cluster's id names its keyspace until a seed stores that name.
	keyspace := cmp.Or(epoch.Keyspace, kv.KeyspaceID(state.ClusterID>>1|1))
	control := replication.Control{Phase: replication.PhaseReady, Link: replication.Link{Keyspace: keyspace},
		Generation: epoch.Generation}
	// A foreign source is shown like an unclaimed one, so that a step gets as far as the refusal that names the cause.
	isUnclaimed := (state.IsUnclaimedSource() || state.IsForeign && side == protocol.Source) &&
		(other.Epoch.Number == 0 || epoch.Number != 0)
	switch {
	case isUnclaimed:
		epoch.Primary = side
	case epoch.Number == 0 && state.Revision == 1:
		return replication.Control{}
	case epoch.Number == 0:
		return control // It holds another keyspace.
	}
	control.Configuration = replication.Configuration{
		Epoch: epoch.GetDecidedEpoch(), Primary: v.names[epoch.Primary], Mode: epoch.DecidedMode,
	}
	control.Link.SeedID, control.Link.State = epoch.Seed, v.getLinkState(side)
	if control.Link.State != replication.LinkNone {
		control.Link.Members = []replication.Member{{Name: v.names[protocol.Source]}, {Name: v.names[protocol.Target]}}
	}
	phase, isLost := v.findLoss(side)
	switch isMisplaced := epoch.Primary == side && !state.IsPrimary() && !isUnclaimed; {
	case state.IsReverted:
		control.Phase = replication.PhaseFenced
	case isMisplaced && side == protocol.Source:
		// The rollback's replay has failed. The source still holds every visible write, so it can take over.
		control.Configuration = replication.Configuration{
			Epoch: epoch.GetDecidedEpoch() - 1, Primary: v.names[protocol.Target], Mode: replication.ModeSync,
		}
	case isLost && phase == replication.PhaseDiverged && other.Epoch.DecidedMode == replication.ModeSync:
		// A stray revision does not take that from a source in sync mode either.
	case isLost:
		control.Phase = phase
	case isMisplaced:
		control.Phase = replication.PhaseDiverged
	case epoch.Mode == protocol.ModeSeeding && !state.IsPrimary() && other.Epoch.Mode <= protocol.ModeSeeding:
		control.Phase = replication.PhaseSeeding
	}
	if control.Phase == replication.PhaseFenced {
		control.LaterEpoch = other.Epoch.GetDecidedEpoch()
	}
	control.Routes.Default.Home = control.Configuration.Primary
	return control
}

func (v *siteView) getLinkState(side protocol.Side) replication.LinkState {
	epoch := v.states[side].Epoch
	phase, isStandbyLost := v.findLoss(side.GetOther())
	switch {
	case epoch.DecidedMode == replication.ModeStandalone || epoch.Seed == 0 || epoch.Mode == protocol.ModeReconciling:
		return replication.LinkNone
	case epoch.Mode == protocol.ModeSeeding && (!isStandbyLost || phase != replication.PhaseDiverged):
		return replication.LinkSeeding
	case isStandbyLost || !epoch.HasLink():
		return replication.LinkBroken
	}
	return replication.LinkFollowing
}
