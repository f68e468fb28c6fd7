package core

import (
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

// InstructionKind names what a seed needs from the operator.
type InstructionKind string

// The kinds of instruction, in their order.
const (
	// InstructionSaveSnapshot asks for "cutover snapshot".
	InstructionSaveSnapshot InstructionKind = "save_snapshot"
	// InstructionRestoreSnapshot asks to start every node of the cluster from that snapshot.
	InstructionRestoreSnapshot InstructionKind = "restore_snapshot"
)

// Instruction is what a seed waits for if the standby cannot install it by itself.
type Instruction struct {
	Kind InstructionKind `json:"kind"`
	// Cluster is the standby, whose data the snapshot replaces.
	Cluster kv.ClusterName     `json:"cluster"`
	Seed    replication.SeedID `json:"seed"`
	// Revision is the snapshot's, or 0 until it has been saved.
	Revision kv.Revision `json:"revision,omitempty"`
	Message  string      `json:"message"`
}
