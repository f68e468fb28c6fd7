package core

import (
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
)

func TestLostSourceIsNotQuarantined(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("run")
	// The source's quorum restarted before the keyspace's first change.
	lineage := replication.Lineage{{ID: 1, Base: replication.Position{Revision: 1}, HasBaseDigest: true}}
	s.source.down = true
	s.runFor(5 * time.Second)
	s.target.modifyStatus = func(status *replication.Status) { status.Control.Lineage = lineage }
	s.runFor(time.Second)
	s.runSteps("retire --abandon-source")
}
