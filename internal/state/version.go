package state

import (
	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

// Upgrade raises the feature version, which a command's newer fields need in order to have any effect.
type Upgrade struct {
	// Version is supported by every node of the cluster and, if it has a link, by the other cluster and every bridge.
	Version version.Number `field:"1"`
	// SeedID is that of the link whose parties were asked. Another seed may have other parties.
	SeedID replication.SeedID `field:"2"`
}

// applyUpgrade emits a change, so that both clusters switch at the same position of the stream.
func (m *Machine) applyUpgrade(upgrade *Upgrade) *kv.Error {
	if err := m.checkPrimary(); err != nil {
		return err
	}
	if upgrade.SeedID != m.control.Link.SeedID {
		return kv.NewError(kv.CodeRefused, "the upgrade was checked for seed %d, but cluster %s is at seed %d",
			upgrade.SeedID, m.name, m.control.Link.SeedID)
	}
	if upgrade.Version > m.control.GetFeatureVersion() {
		m.emit(&replication.Change{FeatureVersion: upgrade.Version})
	}
	return nil
}

// upgradeWithoutStandby applies the Upgrade, if any, of a command after which only a new seed can follow this cluster.
func (m *Machine) upgradeWithoutStandby(upgrade *Upgrade) {
	if upgrade != nil {
		m.control.FeatureVersion = max(m.control.FeatureVersion, upgrade.Version)
	}
}

// GetControlUpgrade returns the Upgrade that accompanies command, or nil. supported is the lowest version among the
// builds of the cluster's nodes, or 0.
func GetControlUpgrade(command *replication.Command, supported version.Number) *Upgrade {
	switch {
	case command.Init != nil && supported >= version.Version4:
		return &Upgrade{Version: supported}
	case command.Transition != nil && command.Transition.LongestTTL > 0:
		// A node that cannot delay locks must stop instead.
		return &Upgrade{Version: version.Version4}
	}
	return nil
}

// GetRestartUpgrade returns the Upgrade that accompanies a RestartCommand, or nil. It makes the comparison
// of the copies, and the revision bump, follow today's rules for the data of any release.
func (v *View) GetRestartUpgrade() *Upgrade {
	if !v.Control.IsOutdated() {
		return nil
	}
	return &Upgrade{Version: version.Version4}
}

// getRequiredVersion returns the feature version that c would raise its cluster to, or 0.
func (c *Command) getRequiredVersion() (required version.Number) {
	if c.Upgrade != nil {
		required = c.Upgrade.Version
	}
	if c.Mirror != nil {
		for index := range c.Mirror.Changes {
			required = max(required, c.Mirror.Changes[index].FeatureVersion)
		}
	}
	return required
}
