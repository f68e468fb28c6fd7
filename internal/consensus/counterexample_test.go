package consensus

import "testing"

// In each script, node a leads or campaigns with the help of b and x, node x
// loses its disk, and node d then tries to win an election with x and e.
type scriptNodes struct{ a, b, x, d, e *modelNode }

func (m *model) elect(candidate *modelNode, group ...*modelNode) {
	m.campaign(candidate, group...)
	m.runUntilIdle(group...)
}

// restartAndJoin polls b, d and e, but not a.
func (m *model) restartAndJoin(n scriptNodes, contents modelDisk) {
	m.boot(n.x, contents)
	m.join(n.x, n.b.id, n.d.id, n.e.id)
}

func runLostCommittedEntry(m *model, n scriptNodes) {
	backup := n.x.copyDisk()
	m.advanceLeader(n.a)
	m.runUntilIdle(n.a, n.b, n.x)
	m.restartAndJoin(n, backup)
}

func runTwoEmptyDisks(m *model, n scriptNodes) {
	m.advanceLeader(n.a)
	m.runUntilIdle(n.a, n.b, n.x)
	m.boot(n.b, modelDisk{})
	m.restartAndJoin(n, modelDisk{})
	if n.x.replica != nil {
		// Node d has nothing more than the lower bound, which x would now fetch from it.
		n.x.replica.isIncomplete = false
	}
}

// Only a keeps the entry, and nobody polls it.
func runTwoOldDisks(m *model, n scriptNodes) {
	backups := []modelDisk{n.b.copyDisk(), n.x.copyDisk()}
	m.advanceLeader(n.a)
	m.runUntilIdle(n.a, n.b, n.x)
	m.boot(n.b, backups[0])
	m.restartAndJoin(n, backups[1])
}

// The quorum is completed by b only after the poll.
func runAcknowledgementCountedBeforeRestart(m *model, n scriptNodes) {
	backup := n.x.copyDisk()
	m.advanceLeader(n.a)
	m.runUntilIdle(n.a, n.x)
	m.restartAndJoin(n, backup)
	m.runUntilIdle(n.a, n.b)
}

func runAcknowledgementDeliveredAfterRestart(m *model, n scriptNodes) {
	backup := n.x.copyDisk()
	m.advanceLeader(n.a)
	m.exchange(n.a, n.x)
	m.completeWrites(n.x, len(n.x.writes))
	m.restartAndJoin(n, backup)
	m.runUntilIdle(n.a, n.b)
	m.dropMessagesTo(n.x)
	m.exchange(n.a, n.x)
}

// runPreVote deposes a, and leaves it a candidate whose vote requests are in flight.
func runPreVote(m *model, n scriptNodes) {
	m.boot(n.a, n.a.copyDisk())
	m.join(n.a, n.b.id, n.x.id, n.d.id, n.e.id)
	m.campaign(n.a, m.nodes...)
	m.exchange(n.a, n.b, n.x)
	m.exchange(n.a, n.b, n.x)
}

// The quorum is completed by b only after the poll, which therefore misses the term.
func runVoteCountedBeforeRestart(m *model, n scriptNodes) {
	runPreVote(m, n)
	backup := n.x.copyDisk()
	m.runUntilIdle(n.a, n.x)
	m.restartAndJoin(n, backup)
	m.runUntilIdle(n.a, n.b)
}

// The poll reports the term, but no entry of it.
func runSecondVote(m *model, n scriptNodes) {
	runPreVote(m, n)
	backup := n.x.copyDisk()
	m.exchange(n.a, n.b, n.x)
	m.exchange(n.a, n.b, n.x)
	m.restartAndJoin(n, backup)
}

// TestCounterexamples shows for each rule a history that is safe only with it.
func TestCounterexamples(t *testing.T) {
	cases := []struct {
		name     string
		required rule
		script   func(m *model, n scriptNodes)
	}{
		{"committed entry lost", ruleLowerBound, runLostCommittedEntry},
		{"two old disks", ruleEveryMember, runTwoOldDisks},
		{"two empty disks", ruleIncomplete, runTwoEmptyDisks},
		{"acknowledgement counted before the restart", rulePollCount, runAcknowledgementCountedBeforeRestart},
		{"acknowledgement delivered after the restart", ruleAcknowledgedGeneration,
			runAcknowledgementDeliveredAfterRestart},
		{"vote counted before the restart", rulePollCount, runVoteCountedBeforeRestart},
		{"second vote in a term", ruleTerm, runSecondVote},
	}
	for _, testCase := range cases {
		t.Run(testCase.name, func(t *testing.T) {
			run := func(omitted rule) string {
				return findViolation(func() {
					m := newModel(5, 0, omitted)
					n := scriptNodes{m.nodes[0], m.nodes[1], m.nodes[2], m.nodes[3], m.nodes[4]}
					m.elect(n.a, m.nodes...)
					testCase.script(m, n)
					m.elect(n.d, n.x, n.d, n.e)
					m.heal()
				})
			}
			if violation := run(ruleNone); violation != "" {
				t.Errorf("the full protocol failed: %s", violation)
			}
			violation := run(testCase.required)
			if violation == "" {
				t.Errorf("the script is safe without the rule %q", testCase.required)
			}
			t.Log(violation)
		})
	}
}

// Found by the random model: the grants were meant for the process before the restart.
func TestDelayedPreVotesDoNotElectNodeBelowLowerBound(t *testing.T) {
	violation := findViolation(func() {
		m := newModel(5, 0, ruleNone)
		n := scriptNodes{m.nodes[0], m.nodes[1], m.nodes[2], m.nodes[3], m.nodes[4]}
		m.elect(n.a, m.nodes...)
		m.campaign(n.x, n.x, n.d, n.e)
		m.exchange(n.x, n.d, n.e)
		runLostCommittedEntry(m, n)
		m.elect(n.x, n.x, n.d, n.e)
		m.heal()
	})
	if violation != "" {
		t.Fatal(violation)
	}
}
