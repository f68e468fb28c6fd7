package core

import (
	"fmt"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
)

// sender limits the rate at which one kind of command is repeated.
type sender struct {
	// subject identifies the command's content. A new subject is sent at once.
	subject   uint64
	id        CommandID
	inFlight  bool
	sent      time.Time
	answered  time.Time
	lastError error
}

func (s *sender) receiveResult(result Result, now time.Time) {
	if s.inFlight && result.ID == s.id {
		s.inFlight, s.answered, s.lastError = false, now, result.Err
	}
}

// isQuiet reports whether the effect of the latest command has had time to show in the statuses.
func (s *sender) isQuiet(now time.Time) bool {
	if s.inFlight {
		return now.Sub(s.sent) > 2*resendInterval
	}
	return now.Sub(s.answered) > repeatInterval
}

// describeError returns the latest error as a suffix for a message, or "".
func (s *sender) describeError() string {
	if s.lastError == nil {
		return ""
	}
	return fmt.Sprintf(" (last answer: %v)", s.lastError)
}

func (t *tick) sendCommand(command Command) CommandID {
	t.lastCommandID++
	command.ID = t.lastCommandID
	t.output.Commands = append(t.output.Commands, command)
	return command.ID
}

// executeCommand sends command unless one with the same subject was sent less than interval ago.
func (t *tick) executeCommand(
	s *sender, subject uint64, interval time.Duration, cluster *observedCluster, command replication.Command,
) {
	if s.subject != subject {
		*s = sender{subject: subject}
	}
	if s.inFlight {
		interval = resendInterval
	}
	if t.now.Sub(s.sent) >= interval {
		command.Generation, command.LastStep = max(command.Generation, t.record.Generation), t.durable.getStepSummary()
		s.id, s.inFlight, s.sent = t.sendCommand(Command{Cluster: cluster.role, Execute: &command}), true, t.now
	}
}
