package state

import "github.com/zorvanne/cutover/internal/replication"

// Role holds everything that decides where a request is executed. A node routes its requests again when it changes.
type Role struct {
	Phase         replication.Phase
	Configuration replication.Configuration
	LinkState     replication.LinkState
	SeedID        replication.SeedID
	Superseded    bool
	Restart       replication.RestartID
}

// GetRole returns the role of the node that holds v.
func (v *View) GetRole() Role {
	return Role{
		v.Control.Phase, v.Control.Configuration, v.Control.Link.State, v.Control.Link.SeedID, v.IsSuperseded(),
		v.Control.Restart.ID,
	}
}
