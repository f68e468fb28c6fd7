package core

import (
	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/plan"
)

// checkMigrationID fails before a migration from etcd, unless the plan has an id that init has made for it.
func (f *observedSite) checkMigrationID() *refusal {
	switch source, lost := f.source.latest.Adapter, f.checkPrimaryHasHistory(); {
	case !f.isStandalone() || f.isRetired():
		return lost
	case source.LacksUsableID && f.site.Migration == 0:
		return refusePermanently(commandInit, "the plan has no migration id for site %s", f.site.Name)
	case lost != nil:
		return lost
	case source.LacksUsableID:
		return refusePermanently(commandInit, "migration id %d was made for an earlier migration or another cluster",
			f.site.Migration)
	case source.ForeignGateway != "":
		return refusePermanently("restart it with this plan",
			"gateway %q runs without migration id %d, so it would stop serving at the seed", source.ForeignGateway,
			f.site.Migration)
	}
	return nil
}

// checkMigrationIDIsKept fails if the plan changes the id of a running migration, whose clusters would then be foreign.
func (f *observedSite) checkMigrationIDIsKept(running plan.Site) *refusal {
	if f.isStandalone() || running.Migration == 0 || running.Migration == f.site.Migration {
		return nil
	}
	return refusePermanently("correct the plan", "the running migration has the id %d, and this plan has %d",
		running.Migration, f.site.Migration)
}

// checkPrimaryHasHistory fails if the gateways refuse the cluster that should be the primary of a migration from etcd.
func (f *observedSite) checkPrimaryHasHistory() *refusal {
	const remedy = `bring back its current data directories; or see "Losing a cluster" in docs/migrate-etcd.md`
	switch adapter := f.primary.latest.Adapter; {
	case adapter.IsReverted:
		return refusePermanently(remedy,
			"cluster %s has restarted from older data and lacks acknowledged writes, so the gateways do not serve it",
			f.primary.Name)
	case adapter.IsForeign:
		return refusePermanently("check the plan's endpoints and its migration id; "+remedy,
			"cluster %s does not belong to the plan's migration, so the gateways do not serve it", f.primary.Name)
	}
	return nil
}

// checkEtcdMigrationEnded fails while the gateways of a migration from etcd may still serve from the source. No status
// counts their clients, and they would not follow the keyspace to the target.
func (f *observedSite) checkEtcdMigrationEnded() *refusal {
	if !f.isStandalone() || f.isRetired() || f.source.Version != codec.V2 ||
		!f.source.latest.Membership.HasEtcdEpochKey {
		return nil
	}
	return refusePermanently(
		`replace that migration's gateways, and then delete the keys; see "After the retire" in docs/migrate-etcd.md`,
		"cluster %s holds the reserved keys of a migration from etcd, whose gateways would stay with it", f.source.Name)
}
