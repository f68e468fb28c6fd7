package replication

import (
	"fmt"
)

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
		return nil, fmt.Errorf("cluster %s holds keyspace %d, and cluster %s keyspace %d; check the plan's endpoints", from.Cluster, from.Control.Link.Keyspace, to.Cluster, keyspace)
	}
	// A standby has acknowledged whatever it made itself, so its position is a valid start in either role.
	return &ReadChangesRequest{SeedID: seedID, After: min(from.Position.Sequence, to.Position.Sequence)}, nil
}

// GetSeedStep returns the next command for the cluster that reported to, in the seed that from has opened, or nil.
// It is BeginSeed, or CompleteSeed, which needs the image staged on a quorum first.
func GetSeedStep(from, to *Status) *Command {
	if !from.Control.IsPrimary(from.Cluster) || from.Control.Link.State != LinkSeeding {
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
