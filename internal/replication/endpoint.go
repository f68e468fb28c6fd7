package replication

import (
	"context"

	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/kv"
)

// Relay is the part of a cluster that the other cluster's nodes call, through a bridge.
type Relay interface {
	// Confirm returns the cluster's state as of some moment after the call began.
	// It needs a quorum.
	Confirm(ctx context.Context, request *Empty) (*Confirmation, error)
	// Forward executes a client's request if this cluster is the primary. It waits if
	// the cluster is behind the sender's epoch, and returns kv.CodeRefused otherwise.
	Forward(ctx context.Context, request *ForwardRequest) (*kv.Response, error)
	// ForwardWrites is Forward for several writes. An error is that of them all.
	ForwardWrites(ctx context.Context, batch *WriteBatch) (*WriteResults, error)
}

// Controller is the part of a node that the orchestrator calls.
type Controller interface {
	// GetStatus returns this node's own view at once, without a quorum.
	GetStatus(ctx context.Context, request *StatusRequest) (*Status, error)
	// Execute commits command through the cluster's log and returns the status after it.
	// A command that does not fit the state at that point gets kv.CodeRefused.
	Execute(ctx context.Context, command *Command) (*Status, error)
	// Scan hashes this node's keys at one revision. It waits for that revision.
	Scan(ctx context.Context, request *ScanRequest) (*ScanResult, error)
}

// Source is the part of a node from which a bridge copies.
type Source interface {
	// ReadSeed returns one chunk of the image that OpenLink pinned.
	ReadSeed(ctx context.Context, request *ReadSeedRequest) (*SeedChunk, error)
	// ReadChanges returns retained changes. It waits briefly for one, and may return none.
	ReadChanges(ctx context.Context, request *ReadChangesRequest) (*ChangeBatch, error)
	// Acknowledge tells this node how far the other cluster is.
	Acknowledge(ctx context.Context, acknowledgement *Acknowledgement) (*Empty, error)
}

// Sink is the part of a node to which a bridge copies.
type Sink interface {
	// StageSeed writes one chunk to this node's disk, outside the log.
	StageSeed(ctx context.Context, request *StageSeedRequest) (*SeedProgress, error)
	// ApplyChanges commits batch on a standby and returns how far the standby now is.
	ApplyChanges(ctx context.Context, batch *ChangeBatch) (*Acknowledgement, error)
}

// Endpoint is one node's interface to bridges and the orchestrator.
// Every call is idempotent. Errors other than ctx's are *kv.Error.
type Endpoint interface {
	Relay
	Controller
	Source
	Sink
}

// DelayFactor is how many times a peer's recent delay is added to its timeout, as in TCP's retransmission timer.
const DelayFactor = 4

// Empty is a message without fields.
type Empty struct{}

// Confirmation is the reply to Confirm.
type Confirmation struct {
	Phase         Phase         `field:"1"`
	Configuration Configuration `field:"2"`
	LinkState     LinkState     `field:"3"`
	SeedID        SeedID        `field:"4"`
	Position      Position      `field:"5"`
	// Digest is the cluster's digest at Position.
	Digest   Digest        `field:"6"`
	Keyspace kv.KeyspaceID `field:"7"`
	// Branch is the branch of Position.
	Branch Branch `field:"8"`
	// IsUnverified is true if the cluster verifies nothing; see Restart.
	IsUnverified bool `field:"9"`
	// MaxDatabaseBytes is the size of the largest database that the answering node can hold.
	MaxDatabaseBytes int64 `field:"20"`
	// IsBusy means that the node is advancing within a bulk write, and confirms nothing. Only Keyspace, Cluster and
	// Instance are then set.
	IsBusy bool `field:"21"`
	// SupportedVersion is the lowest among the builds of the cluster's nodes and of the relaying bridge, or 0 while a
	// node is down.
	SupportedVersion version.Number `field:"22"`
	// Cluster and Instance name the cluster that answered.
	Cluster  kv.ClusterName `field:"30"`
	Instance InstanceID     `field:"31"`
	// PlannedRelays lists the relay addresses in the relaying bridge's plan, or is empty if they are unknown.
	// Spaces separate them, so that a Confirmation stays comparable.
	PlannedRelays string `field:"32"`
	// StagedChunkCount is the number of chunks of seed SeedID that the answering node has staged.
	StagedChunkCount uint64 `field:"33"`
}

// ForwardRequest carries a client's request to the other cluster, once.
type ForwardRequest struct {
	// Epoch is the sender's epoch.
	Epoch   Epoch       `field:"1"`
	Request *kv.Request `field:"2"`
	// Keyspace is the sender's keyspace. A cluster that holds another one refuses the request.
	Keyspace kv.KeyspaceID `field:"3"`
}
