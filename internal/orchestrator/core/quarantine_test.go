package core

import (
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
)

func TestLostSourceIsNotQuarantined(t *testing.T) {
	s := newSimulation(t, 1)
	// The source's quorum restarted before the keyspace's first change.
	s.source.control.Lineage = replication.Lineage{
		{ID: 1, Base: replication.Position{Revision: 1}, HasBaseDigest: true},
	}
	s.runSteps("run")
	s.source.down = true
	s.runFor(5 * time.Second)
	s.runSteps("retire --abandon-source")
}
