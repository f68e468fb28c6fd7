// Package orchestrator runs migrations. It replicates the decisions of package
// core through a Raft log, sends the resulting commands to the clusters, and
// serves an HTTP JSON API, for which Client is the client.
package orchestrator

import (
	"fmt"

	"github.com/zorvanne/cutover/internal/consensus"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/internal/replication"
)

const (
	replicaPath    = "/v1/replica"
	statusPath     = "/v1/status"
	previewsPath   = "/v1/previews"
	operationsPath = "/v1/operations"
)

// Replica is one replica's view of the orchestrator's Raft group.
type Replica struct {
	Name     string `json:"name"`
	Leader   string `json:"leader"`
	IsLeader bool   `json:"is_leader"`
	Term     uint64 `json:"term"`
	// IsDiskFull is true if the replica has no space for its log.
	IsDiskFull bool `json:"is_disk_full,omitempty"`
	// HasLogReserve is true while it could take entries on a full disk.
	HasLogReserve  bool     `json:"has_log_reserve,omitempty"`
	ConnectedPeers []string `json:"connected_peers,omitempty"`
	// IsRecovering is consensus.State.Recovering.
	IsRecovering bool `json:"is_recovering,omitempty"`
	// Certificates holds those of etcd's files on the replica's machine.
	Certificates []replication.Certificate `json:"certificates,omitempty"`
	consensus.JoinWait
}

// StepError reports a step that was refused or interrupted. It may be issued again.
type StepError struct {
	Progress core.Progress
}

func (e *StepError) Error() string {
	return fmt.Sprintf("%s: %s %s: %s", e.Progress.Site, e.Progress.Step, e.Progress.Outcome, e.Progress.Message)
}

// Status is the leader replica's view of all sites.
type Status struct {
	Leader string            `json:"leader"`
	Sites  []core.SiteStatus `json:"sites"`
	// LogStall is nil while the log takes entries.
	LogStall *core.LogStall `json:"log_stall,omitempty"`
}

type errorBody struct {
	Error string `json:"error"`
	// HasNoEffect is true if the request was refused before anything was proposed.
	HasNoEffect bool `json:"has_no_effect,omitempty"`
}
