package replication

import (
	"github.com/zorvanne/cutover/kv"
)

// Command changes a cluster's migration state. At most one field is set, apart from those that accompany another.
type Command struct {
	// Transition is a no-op if the cluster has already reached its epoch.
	// A Promote is refused unless a recent round trip shows the standby close behind.
	Transition *Transition  `field:"1"`
	Route      *RouteUpdate `field:"2"`
	// OpenLink goes to the primary, in async mode. It pins a seed image and starts
	// retention. The bridges then seed the standby and mirror to it by themselves.
	// It is a no-op unless Link.SeedID is higher than the cluster's.
	OpenLink *SeedCommand `field:"3"`
	// BeginSeed erases the standby, and CompleteSeed installs the staged image.
	// Bridges send both.
	BeginSeed    *SeedCommand `field:"4"`
	CompleteSeed *SeedCommand `field:"5"`
	// Init makes an empty cluster the standalone primary of a new keyspace.
	// It is a no-op if the cluster holds that keyspace, and refused if it holds another.
	Init *InitCommand `field:"6"`
	// Resume ends the restart with this ID, and is a no-op after any other.
	Resume RestartID     `field:"7"`
	Fence  *FenceCommand `field:"8"`
	// Discard erases a fenced cluster whose copy ends at this position.
	Discard *Position `field:"9"`
	// Compare sets Control.Comparison.
	Compare *CompareCommand `field:"11"`
	// Topology replaces Control.Topology if its version is higher. It has no effect below feature version 4.
	Topology *Topology `field:"40"`
	// ForwardingTopology goes to one retired v1 node of feature version 5, which needs no quorum to take it. It is not
	// logged.
	ForwardingTopology *Topology `field:"41"`
	// Registration has no effect below feature version 5.
	Registration *Registration `field:"21"`
	// Declaration goes to each node that has Status.MissingMembers. It is not logged.
	Declaration *Declaration `field:"33"`
	// Members may go to any node. It is not logged as a command.
	Members *MemberCommand `field:"44"`
	// Prepare and CloseLink are for an adapter. CloseLink gives up the standby of this seed, in async mode.
	Prepare   *PrepareCommand `field:"56"`
	CloseLink SeedID          `field:"62"`
	// DiscardedSeed accompanies an adapter's Discard, which is refused once the standby has been restored from another.
	DiscardedSeed SeedID `field:"63"`
	// Freeze sets Control.IsFrozen, and is refused unless the cluster has imported this keyspace, and has no link.
	// An adapter takes it for the retired source.
	Freeze kv.KeyspaceID `field:"57"`
	// MinRevision may accompany Resume or Transition. It is the lowest revision that the revision bump must reach,
	// whatever the node's clock.
	MinRevision kv.Revision `field:"12"`
	// Generation may accompany any command. By itself it only yields a status that follows every earlier command.
	Generation Generation `field:"10"`
	// LastStep may accompany Generation. A route update from before the cluster's Control.LastStep is refused.
	LastStep StepSummary `field:"15"`
}

// FenceCommand stops a cluster from serving its copy. It is a no-op unless the cluster still has these values.
type FenceCommand struct {
	Configuration Configuration `field:"1"`
	SeedID        SeedID        `field:"2"`
	Keyspace      kv.KeyspaceID `field:"3"`
	// LaterEpoch becomes Control.LaterEpoch if it follows Configuration, also on a cluster that is already fenced.
	LaterEpoch Epoch `field:"4"`
}

// Registration makes a standalone primary wait for the orchestrator after each restart of its quorum in Epoch.
// The epoch 0 ends that.
type Registration struct {
	Epoch Epoch `field:"1"`
}

// Declaration is an operator's statement that the disks of the nodes Members are lost.
type Declaration struct {
	Members []string `field:"1"`
	// UnixMicroseconds is when the operator made it. Every node must get the same value.
	UnixMicroseconds uint64 `field:"2"`
}

// InitCommand creates a keyspace.
type InitCommand struct {
	Keyspace kv.KeyspaceID `field:"1"`
}

// SeedCommand identifies a seed.
type SeedCommand struct {
	// Configuration is the primary's configuration, as the sender saw it.
	Configuration Configuration `field:"1"`
	// Link.State is ignored, and so is Link.Keyspace if the primary already has one.
	Link Link `field:"2"`
	// History is the primary's. BeginSeed is refused if it would erase a visible change that History lacks.
	History History `field:"3"`
	// IsRestore makes BeginSeed await the image of a restore, which only an empty cluster does. Only Link.SeedID is
	// then set.
	IsRestore bool `field:"35"`
}
