package state

import (
	"cmp"

	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

func (m *Machine) applyControl(logged *Command) *kv.Error {
	command := logged.Control
	if command.Generation != 0 && command.Generation < m.control.Generation {
		return kv.NewError(kv.CodeRefused,
			"cluster %s has seen orchestrator generation %d, so a command of generation %d is obsolete", m.name,
			m.control.Generation, command.Generation)
	}
	m.control.Generation = max(m.control.Generation, command.Generation)
	if m.control.GetFeatureVersion() >= version.Version3 && command.LastStep.Serial > m.control.LastStep.Serial {
		m.control.LastStep = command.LastStep
	}
	switch {
	case command.Transition != nil:
		return m.applyTransition(logged)
	case command.Route != nil && command.LastStep.Serial != 0 && command.LastStep.Serial < m.control.LastStep.Serial:
		return kv.NewError(kv.CodeRefused, "cluster %s has seen step %d, so a route update of step %d is obsolete",
			m.name, m.control.LastStep.Serial, command.LastStep.Serial)
	case command.Route != nil:
		return m.applyRouteUpdate(*command.Route)
	case command.OpenLink != nil:
		return m.openLink(command.OpenLink)
	case command.BeginSeed != nil && command.BeginSeed.IsRestore:
		return m.beginRestore(command.BeginSeed.Link.SeedID)
	case command.BeginSeed != nil:
		return m.beginSeed(command.BeginSeed, logged.isUnversioned)
	case command.CompleteSeed != nil:
		return checkLink(m.name, &m.control, command.CompleteSeed.Link.SeedID)
	case command.Resume != 0:
		m.repeatShortBump(logged)
		m.resume(command.Resume)
	case command.Compare != nil:
		m.compareCopy(command.Compare)
	case command.Fence != nil:
		m.fence(command.Fence)
	case command.Freeze != 0 && m.control.GetFeatureVersion() >= version.Version5:
		return m.freeze(command.Freeze)
	case command.Discard != nil:
		return m.discard(*command.Discard)
	case command.Topology != nil && m.control.GetFeatureVersion() >= version.Version4:
		if command.Topology.Version > m.control.Topology.Version {
			m.control.Topology = *command.Topology
		}
	case command.Registration != nil && m.control.GetFeatureVersion() >= version.Version5:
		m.control.RegisteredEpoch = command.Registration.Epoch
	case command.Generation == 0:
		return kv.NewError(kv.CodeInvalidRequest, "replication command has no known field set")
	}
	return nil
}

func (m *Machine) applyTransition(logged *Command) *kv.Error {
	transition := *logged.Control.Transition
	if m.control.Phase == replication.PhaseReady && m.control.Configuration.Epoch >= transition.To.Epoch {
		return nil
	}
	if err := m.control.CheckTransition(m.name, transition); err != nil {
		return kv.ConvertError(err)
	}
	isTakeover := transition.Kind == replication.Takeover
	if isTakeover {
		m.upgradeWithoutStandby(logged.Upgrade)
	}
	isSyncStandby := m.control.IsUsable() && m.control.Configuration.Mode == replication.ModeSync &&
		!m.control.IsPrimary(m.name)
	isLossless := isSyncStandby || transition.Compared == m.getCopy().History.Position
	if transition.Kind == replication.Detach && transition.Compared != (replication.Position{}) {
		// The source has restarted. It may have lost a forced rollback that the orchestrator has forgotten too.
		m.bumpRevision(m.getBumpTime(logged), false, 0)
	}
	if isTakeover || !m.control.IsPrimary(m.name) {
		// The other cluster may hold changes that this one will number differently, so it is cut off until it is seeded
		// again.
		m.breakLink()
		firstUncertain := cmp.Or(m.local.FirstUncertain, m.control.Restart.FirstUncertain)
		m.control.Phase, m.control.Restart, m.control.LaterEpoch = replication.PhaseReady, replication.Restart{}, 0
		m.control.Routes = m.control.Routes.Reset(m.name, transition.To.Epoch)
		if !logged.isUnversioned {
			// The other cluster's invisible revisions are skipped too, since a later Takeover there would expose them.
			m.bumpRevision(m.getBumpTime(logged), isLossless, firstUncertain)
		}
	}
	endsLeases := isTakeover && transition.LongestTTL > 0
	if endsLeases && m.control.GetFeatureVersion() >= version.Version4 {
		m.endLeasesOfLostHistory(transition.LongestTTL)
	}
	m.emit(&replication.Change{Configuration: &transition.To})
	if endsLeases && m.control.GetFeatureVersion() >= version.Version5 {
		m.control.LockDelayTTL = transition.LongestTTL
	}
	return nil
}

func (m *Machine) freeze(keyspace kv.KeyspaceID) *kv.Error {
	link := &m.control.Link
	if link.Keyspace != keyspace || link.State != replication.LinkNone || !m.control.Restore.IsImport {
		return kv.NewError(kv.CodeRefused,
			"cluster %s holds keyspace %d with link %s, expected the import of keyspace "+
				"%d without a link", m.name, link.Keyspace, link.State, keyspace)
	}
	m.control.IsFrozen = true
	return nil
}

// breakLink ends the link, if there is one.
func (m *Machine) breakLink() {
	if m.control.Link.State != replication.LinkNone {
		m.closeLink(replication.LinkBroken)
	}
}

// enterEpoch applies the epoch change at position, on either cluster.
func (m *Machine) enterEpoch(next replication.Configuration, position replication.Position) {
	m.control.Configuration = next
	if next.Mode == replication.ModeStandalone {
		m.closeLink(replication.LinkNone)
		m.control.Routes = m.control.Routes.Collapse(next.Primary, next.Epoch)
	}
	// A cluster that hands authority back stays gated until the other one confirms.
	if next.Primary == m.name {
		m.local.NeedsAcknowledgement, m.local.SyncLowerBound = next.Mode == replication.ModeSync, position
	}
}

func (m *Machine) applyRouteUpdate(update replication.RouteUpdate) *kv.Error {
	if err := m.checkPrimary(); err != nil {
		return err
	}
	route := m.control.Routes.Get(update.Group)
	next := route.Advance(update)
	link := &m.control.Link
	switch {
	case next == route:
		return nil
	case update.ClusterEpoch != m.control.Configuration.Epoch || update.GroupEpoch != route.Epoch:
		return kv.NewError(kv.CodeRefused,
			"route update for group %q expects epoch %d and group epoch %d, but they are %d and %d",
			update.Group, update.ClusterEpoch, update.GroupEpoch, m.control.Configuration.Epoch, route.Epoch)
	case update.ReportedEpoch == 0 && update.Destination != m.name &&
		(link.State != replication.LinkFollowing || link.GetPeer(m.name).Name != update.Destination):
		return kv.NewError(kv.CodeRefused,
			"group %q cannot move to %q: that is not a following standby (the link is %s)",
			update.Group, update.Destination, link.State)
	}
	m.emit(&replication.Change{Route: &next})
	return nil
}

func (m *Machine) openLink(command *replication.SeedCommand) *kv.Error {
	if err := m.checkPrimary(); err != nil {
		return err
	}
	link, configuration := command.Link, m.control.Configuration
	if link.SeedID <= m.control.Link.SeedID {
		return nil
	}
	if m.control.Link.Keyspace != 0 {
		link.Keyspace = m.control.Link.Keyspace
	}
	if configuration != command.Configuration || configuration.Mode != replication.ModeAsync {
		return kv.NewError(kv.CodeRefused,
			"seed %d needs async mode at epoch %d, but cluster %s is in %s mode at epoch %d",
			link.SeedID, command.Configuration.Epoch, m.name, configuration.Mode, configuration.Epoch)
	}
	if len(link.Members) != 2 || link.GetMember(m.name).Name == "" || link.GetPeer(m.name).Name == "" ||
		link.Keyspace == 0 || link.RetentionBytes <= 0 {
		return kv.NewError(kv.CodeInvalidRequest,
			"seed %d needs a keyspace id, a positive retention limit and two members, one of them %s", link.SeedID,
			m.name)
	}
	m.closeLink(replication.LinkSeeding)
	link.State = replication.LinkSeeding
	m.control.Link, m.local.Acknowledged = link, m.position
	m.pinnedSeed = m.captureSeed()
	return nil
}

func (m *Machine) releasePinnedSeed() {
	if m.pinnedSeed != nil {
		m.pinnedSeed.Release()
		m.pinnedSeed = nil
	}
}

// beginSeed erases the cluster, unless that could destroy data that exists nowhere else.
// A command of release v0.1.0 names no history, and is replayed without that comparison.
func (m *Machine) beginSeed(command *replication.SeedCommand, isUnversioned bool) *kv.Error {
	own, link, isFenced := m.control.Configuration, command.Link, m.control.Phase == replication.PhaseFenced
	// A fenced copy, or an unfinished seed, may be of a later epoch that has been abandoned.
	isEpochVoid := isFenced || m.control.Phase == replication.PhaseSeeding && !isUnversioned
	switch {
	case command.Configuration.Primary == m.name || link.GetMember(m.name).Name == "":
		return kv.NewError(kv.CodeRefused, "cluster %s is not the standby of seed %d", m.name, link.SeedID)
	case !m.control.IsVacant() &&
		(m.control.Link.Keyspace != link.Keyspace || own.Mode == replication.ModeStandalone && !isFenced):
		return kv.NewError(kv.CodeRefused,
			"cluster %s holds data that does not come from this migration; seeding would erase it", m.name)
	case link.SeedID <= m.control.Link.SeedID:
		return nil
	case !isEpochVoid &&
		(own.Epoch > command.Configuration.Epoch || own.Epoch == command.Configuration.Epoch && own.Primary == m.name):
		return kv.NewError(kv.CodeRefused, "seed %d comes from epoch %d, but cluster %s is at epoch %d with primary %s",
			link.SeedID, command.Configuration.Epoch, m.name, own.Epoch, own.Primary)
	}
	if loss, found := m.findLoss(command.History); found && !isUnversioned {
		first, last := loss.GetRevisions()
		return kv.NewError(kv.CodeRefused, "seed %d would erase revisions %d to %d, which only cluster %s holds",
			link.SeedID, first, last, m.name)
	}
	m.erase()
	link.State = replication.LinkSeeding
	m.control.Phase, m.control.Configuration, m.control.Link = replication.PhaseSeeding, command.Configuration, link
	return nil
}

// IsSeedCompletedBy reports whether command installs the seed that the machine awaits.
func (m *Machine) IsSeedCompletedBy(command *Command) bool {
	return command.Control != nil && command.Control.CompleteSeed != nil &&
		m.control.Phase == replication.PhaseSeeding && command.Control.CompleteSeed.Link.SeedID == m.control.Link.SeedID
}
