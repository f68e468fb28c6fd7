package core

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"
)

// rolloutSimulation checks the concurrency bound and the order of the waves after every decision.
type rolloutSimulation struct {
	*simulation
	id              OperationID
	maxRunningCount int
}

func startRollout(t *testing.T, siteCount int, rollout Rollout) *rolloutSimulation {
	s := &rolloutSimulation{simulation: newSimulation(t, siteCount)}
	s.rollout = &rollout
	s.id = s.submitStep("run")
	s.onDecision = func(Decision) {
		runningCount, firstUnfinishedWave := 0, 0
		for index, site := range s.sites {
			progress, _ := s.state.Sites[site.Name].FindProgress(s.id)
			if progress.Outcome != OutcomeRunning {
				continue
			}
			wave, _ := rollout.GetWave(index)
			if firstUnfinishedWave == 0 {
				firstUnfinishedWave = wave
			}
			if !progress.IsQueued {
				runningCount++
				if wave != firstUnfinishedWave || runningCount > rollout.Concurrency {
					t.Fatalf("%s of wave %d is running site number %d, while wave %d is unfinished", site.Name, wave,
						runningCount, firstUnfinishedWave)
				}
			}
		}
		s.maxRunningCount = max(s.maxRunningCount, runningCount)
	}
	return s
}

// expectOutcomes waits for every site, and compares DescribeOutcome with the comma-separated expected.
func (s *rolloutSimulation) expectOutcomes(expected string) {
	s.t.Helper()
	var outcomes []string
	for _, site := range s.sites {
		progress := s.waitForOutcome(site.Name, s.id)
		outcomes = append(outcomes, progress.DescribeOutcome())
		if isPromoted := site.getNewest() == site.target; progress.Outcome == OutcomeDone && !isPromoted ||
			progress.Cause != "" && s.state.Sites[site.Name].Record.Seed != 0 {
			s.t.Fatalf("%s has the result %+v and the record %+v", site.Name, progress, s.state.Sites[site.Name].Record)
		}
	}
	if actual := strings.Join(outcomes, ","); actual != expected {
		s.t.Fatalf("the outcomes are %s, expected %s", actual, expected)
	}
}

func (s *rolloutSimulation) waitUntilSeeding(index int) {
	s.t.Helper()
	s.runUntil("the site seeds", func() bool {
		site := s.state.Sites[s.sites[index].Name]
		if site.Record.Operation == nil && site.Record.Seed == 0 {
			s.t.Fatalf("the site has not seeded: %+v", site.History)
		}
		return site.Record.Seed != 0
	})
}

func (s *fakeSite) setHidden(isHidden bool) { s.source.hidden, s.target.hidden = isHidden, isHidden }

func TestGetWave(t *testing.T) {
	var waves []int
	for index := range 7 {
		wave, _ := Rollout{WaveSizes: []int{1, 3}}.GetWave(index)
		waves = append(waves, wave)
	}
	if expected := []int{1, 2, 2, 2, 3, 3, 3}; !slices.Equal(waves, expected) {
		t.Fatalf("the waves are %v, expected %v", waves, expected)
	}
}

func TestRolloutKeepsItsBoundsThroughLeaderChangesAndDelayedMessages(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			s := startRollout(t, 8, Rollout{WaveSizes: []int{1, 2}, Concurrency: 3, SkipsUnreachable: true})
			s.sites[4].setHidden(true)
			s.getDelays = func() []int { return [][]int{{1}, {2}, {3}, {1, 9}, {2, 30}}[random.IntN(5)] }
			for _, index := range []int{0, 1, 3, 6} {
				s.waitUntilSeeding(index)
				s.runFor(time.Duration(random.IntN(1500)) * time.Millisecond)
				s.replaceLeader()
			}
			s.expectOutcomes("done,done,done,done,skipped,done,done,done")
			if s.maxRunningCount != 3 {
				t.Fatalf("at most %d sites ran at once, expected 3", s.maxRunningCount)
			}
		})
	}
}

func TestFailedCanaryHaltsTheRollout(t *testing.T) {
	rollout := Rollout{WaveSizes: []int{2}, Concurrency: 4, SkipsUnreachable: true}
	s := startRollout(t, 4, rollout)
	s.sites[1].stuckCounts["billing"] = 1
	s.expectOutcomes("done,interrupted,not started,not started")

	s = startRollout(t, 4, rollout)
	s.sites[1].setHidden(true)
	s.expectOutcomes("done,refused,not started,not started")
}

func TestFailureInAWaveLetsOnlyTheRunningSitesFinish(t *testing.T) {
	s := startRollout(t, 5, Rollout{WaveSizes: []int{1}, Concurrency: 2, SkipsUnreachable: true})
	s.waitUntilSeeding(2)
	s.sites[2].setHidden(true) // A site that is lost after its preflight is a failure.
	s.sites[2].source.down, s.sites[2].target.down = true, true
	s.submitStepTo(s.sites[1], "pause")
	s.waitForOutcome("site-3", s.id)
	s.submitStepTo(s.sites[1], "resume")
	s.expectOutcomes("done,done,interrupted,not started,not started")
}

func (s *simulation) submitStepTo(site *fakeSite, text string) {
	sites, rollout := s.sites, s.rollout
	s.sites, s.rollout = []*fakeSite{site}, nil
	s.submitStep(text)
	s.sites, s.rollout = sites, rollout
}

func TestOnlyASiteWithoutAnyAnswerIsSkipped(t *testing.T) {
	s := startRollout(t, 3, Rollout{WaveSizes: []int{1}, Concurrency: 1})
	s.sites[1].setHidden(true)
	s.expectOutcomes("done,refused,not started")

	s = startRollout(t, 3, Rollout{WaveSizes: []int{1}, Concurrency: 1, SkipsUnreachable: true})
	s.sites[1].source.hidden = true
	s.expectOutcomes("done,refused,not started")
}

func TestPausedSiteDoesNotStartAfterAFailureInItsWave(t *testing.T) {
	s := startRollout(t, 3, Rollout{WaveSizes: []int{1}, Concurrency: 2})
	s.sites[1].stuckCounts["billing"] = 1
	s.submitStepTo(s.sites[2], "pause")
	s.waitForOutcome("site-2", s.id)
	s.submitStepTo(s.sites[2], "resume")
	s.expectOutcomes("done,interrupted,not started")
}

func TestRepeatedRolloutFollowsTheQueueAndRetriesASkippedSite(t *testing.T) {
	s := startRollout(t, 5, Rollout{WaveSizes: []int{1}, Concurrency: 1, SkipsUnreachable: true})
	s.sites[1].setHidden(true)
	s.waitUntilSeeding(2)
	s.sites[1].setHidden(false)
	rollout := s.rollout
	s.rollout = &Rollout{WaveSizes: []int{1}, Concurrency: 5}
	s.expectOutcome(s.submitStep("run"), OutcomeRefused,
		"already queued on site site-4, with --waves 1 --concurrency 1 --skip-unreachable")
	s.rollout, s.onDecision = rollout, func(Decision) {}
	s.id = s.submitStep("run")
	s.expectOutcomes("done,done,done,done,done")
}

func TestRolloutTakesALinearNumberOfDecisions(t *testing.T) {
	const siteCount = 12
	s := startRollout(t, siteCount, Rollout{WaveSizes: []int{1}, Concurrency: 4})
	s.expectOutcomes(strings.Repeat("done,", siteCount-1) + "done")
	counts := map[string]int{}
	for _, decision := range s.decisions {
		counts[decision.Site]++
	}
	if last := counts[s.sites[siteCount-1].Name]; last > counts["site-2"] {
		t.Fatalf("the last site took %d decisions, and the second %d", last, counts["site-2"])
	}
}

// The simulation removes the fields that a replica of v0.2.0 does not decode.
func TestRolloutContinuesOneSiteAtATimeWithoutItsFields(t *testing.T) {
	s := startRollout(t, 6, Rollout{WaveSizes: []int{1}, Concurrency: 2})
	s.waitUntilSeeding(2)
	data, _ := json.Marshal(s.state)
	older := strings.NewReplacer(`"rollout"`, `"_"`, `"wave"`, `"_"`, `"wave_sites"`, `"_"`, `"cause"`,
		`"_"`).Replace(string(data))
	s.state = State{}
	if err := json.Unmarshal([]byte(older), &s.state); err != nil {
		t.Fatal(err)
	}
	s.replaceLeader()
	s.waitUntilSeeding(3)
	s.maxRunningCount = 0
	s.expectOutcomes("done,done,done,done,done,done")
	if s.maxRunningCount != 1 {
		t.Fatalf("%d sites ran at once, expected 1", s.maxRunningCount)
	}
}

func TestSiteIsHaltedByAFailureThatOvertakesItsStart(t *testing.T) {
	s := newSimulation(t, 4)
	s.rollout = &Rollout{WaveSizes: []int{1}, Concurrency: 2}
	id := s.submitStep("run")
	failing, next := s.sites[2], s.sites[3]
	getProgress := func(site *fakeSite) Progress {
		progress, _ := s.state.Sites[site.Name].FindProgress(id)
		return progress
	}
	s.runUntil("site-3 starts", func() bool { return !getProgress(failing).IsQueued })
	s.submitStepTo(failing, "pause")
	s.waitForOutcome("site-2", id)
	// That tick has proposed the start of site-4, which the next one commits.
	s.submitStepTo(failing, "rollback all")
	if outcome := getProgress(failing).Outcome; outcome != OutcomeInterrupted || !getProgress(next).IsQueued {
		t.Fatalf("site-3 is %s and site-4 has %+v, expected it to be queued after the failure", outcome,
			getProgress(next))
	}
	if progress := s.waitForOutcome(next.Name, id); progress.Cause != CauseHalted ||
		s.state.Sites[next.Name].Record.Seed != 0 {
		t.Fatalf("site-4 has %+v, expected it to be halted before its seed", progress)
	}
}

func TestRepeatedRolloutSharesTheConcurrencyOfTheFirst(t *testing.T) {
	for concurrency := 1; concurrency <= 2; concurrency++ {
		s := startRollout(t, 7, Rollout{WaveSizes: []int{1}, Concurrency: concurrency, SkipsUnreachable: true})
		s.sites[1].setHidden(true)
		s.waitUntilSeeding(3)
		s.sites[1].setHidden(false)
		s.onDecision = func(Decision) {
			var active []string
			for name, site := range s.state.Sites {
				if operation := site.Record.Operation; operation != nil && operation.TaskIndex > 0 {
					active = append(active, name)
				}
			}
			if len(active) > concurrency {
				t.Fatalf("the sites %q are past their preflight, expected at most %d", active, concurrency)
			}
		}
		s.id = s.submitStep("run")
		s.expectOutcomes(strings.Repeat("done,", 6) + "done")
	}
}
