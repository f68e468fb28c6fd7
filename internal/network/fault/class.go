// Package fault injects partitions, delays and crashes into the running process,
// on the commands of the testbed that started it.
package fault

import (
	"fmt"
	"slices"
)

// Class is a class of network traffic. Each has its own Gate.
type Class uint8

// The classes.
const (
	// AllClasses is valid only in a Command.
	AllClasses Class = iota
	// ClassClient is the service listeners and the orchestrator's API.
	ClassClient
	// ClassPeer is Raft traffic.
	ClassPeer
	// ClassLink is traffic between the clusters: node to relay, and bridge to node.
	ClassLink
	// ClassControl is traffic from the orchestrator to nodes.
	ClassControl
)

var (
	classNames = [...]string{"all", "client", "peer", "link", "control"}
	gates      [len(classNames)]Gate
)

// GetGate returns the process-wide gate of class.
func GetGate(class Class) *Gate { return &gates[class] }

func (c Class) String() string {
	if int(c) < len(classNames) {
		return classNames[c]
	}
	return fmt.Sprintf("unknown(%d)", uint8(c))
}

// MarshalText returns the name of c.
func (c Class) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// UnmarshalText parses the name of a class.
func (c *Class) UnmarshalText(text []byte) error {
	index := slices.Index(classNames[:], string(text))
	if index < 0 {
		return fmt.Errorf("unknown traffic class %q; expected one of %v", text, classNames)
	}
	*c = Class(index)
	return nil
}

// selectGates returns the gate of c, or every gate for AllClasses.
func (c Class) selectGates() []Gate {
	if c == AllClasses {
		return gates[:]
	}
	return gates[c : c+1]
}
