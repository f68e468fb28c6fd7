package core

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
)

func TestSeedThatReplacesACopyPassesItsHooksAndGates(t *testing.T) {
	for expected, prepare := range map[string]func(*simulation){
		`hook "check" fails`: func(s *simulation) { s.answerHook = newHookSimulation(t, taskSeed).answerHook },
		"free disk space":    func(s *simulation) { s.target.freeDiskBytes = 0 },
		"size limit": func(s *simulation) {
			s.source.modifyStatus = func(status *replication.Status) { status.DatabaseBytes = 1 }
			s.target.modifyStatus = func(status *replication.Status) { status.MaxDatabaseBytes = 1 }
		},
	} {
		s := newHookSimulation(t, "")
		s.runSteps("seed")
		prepare(s)
		s.runFor(time.Second)
		s.runSteps("seed")
		planned := s.changePlan("front")
		planned.Bridges = slices.Clone(planned.Bridges)
		planned.Bridges[0].SourceRelay = "127.0.0.1:1"
		if progress := s.waitForOutcome(s.Name, s.submitStep("seed")); s.getRecord().Seed != 1 ||
			!strings.Contains(progress.Message, expected) {
			t.Errorf("seed %d ended as %+v, expected no second seed because of %q", s.getRecord().Seed, progress,
				expected)
		}
	}
}
