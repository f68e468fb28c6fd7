package replication

import (
	"cmp"
	"fmt"

	"github.com/zorvanne/cutover/kv"
)

// CompareProgress orders the statuses of two nodes of one cluster by how much they have applied.
func (s *Status) CompareProgress(other *Status) int {
	return cmp.Or(
		cmp.Compare(s.Control.Configuration.Epoch, other.Control.Configuration.Epoch),
		cmp.Compare(s.Control.Link.SeedID, other.Control.Link.SeedID),
		cmp.Compare(s.Position.Sequence, other.Position.Sequence))
}

// GetMirrorStart returns the first read of a mirror from the cluster whose leader reported from to the one
// whose leader reported to. It returns nil unless both hold the stream of one seed.
func GetMirrorStart(from, to *Status) (*ReadChangesRequest, error) {
	seedID := from.Control.Link.SeedID
	for _, control := range []*Control{&from.Control, &to.Control} {
		if control.Phase != PhaseReady || !control.Link.IsRetaining() || control.Link.SeedID != seedID {
			return nil, nil
		}
	}
	if keyspace := to.Control.Link.Keyspace; keyspace != from.Control.Link.Keyspace {
		return nil, fmt.Errorf("cluster %s holds keyspace %d, and cluster %s keyspace %d; check the plan's endpoints",
			from.Cluster, from.Control.Link.Keyspace, to.Cluster, keyspace)
	}
	// A standby has acknowledged whatever it made itself, so its position is a valid start in either role.
	return &ReadChangesRequest{SeedID: seedID, After: min(from.Position.Sequence, to.Position.Sequence)}, nil
}

// GetSeedStep returns the next command for the cluster that reported to, in the seed that from has opened, or nil.
// It is BeginSeed, or CompleteSeed, which needs the image staged on a quorum first.
func GetSeedStep(from, to *Status) *Command {
	if !from.Control.IsPrimary(from.Cluster) || from.Control.Link.State != LinkSeeding ||
		from.Control.Link.CheckMember(to.Cluster, to.Instance) != nil {
		return nil
	}
	switch seed, link := from.GetSeedCommand(), &to.Control.Link; {
	case link.SeedID < seed.Link.SeedID || link.Keyspace != seed.Link.Keyspace:
		return &Command{BeginSeed: seed}
	case link.SeedID == seed.Link.SeedID && to.Control.Phase == PhaseSeeding:
		return &Command{CompleteSeed: seed}
	}
	return nil
}

// CheckMember returns an error if the link names another instance of the cluster called name, such as its replacement.
func (l *Link) CheckMember(name kv.ClusterName, instance InstanceID) error {
	if expected := l.GetMember(name).Instance; expected.DiffersFrom(instance) {
		return fmt.Errorf("this is instance %d of cluster %s, and seed %d is for instance %d", instance, name, l.SeedID,
			expected)
	}
	return nil
}

// CheckConfirmation returns an error unless confirmation comes from the member that is not called self.
func (l *Link) CheckConfirmation(self kv.ClusterName, confirmation *Confirmation) error {
	if confirmation.Keyspace != l.Keyspace {
		return fmt.Errorf("the cluster holds keyspace %d, expected %d", confirmation.Keyspace, l.Keyspace)
	}
	if expected := l.GetPeer(self).Name; confirmation.Cluster != "" && confirmation.Cluster != expected {
		return fmt.Errorf("cluster %s answered, expected %s", confirmation.Cluster, expected)
	}
	return l.CheckMember(confirmation.Cluster, confirmation.Instance)
}
