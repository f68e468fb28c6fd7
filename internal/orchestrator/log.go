package orchestrator

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"

	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/consensus"
	"github.com/zorvanne/cutover/internal/consensus/disk"
	"github.com/zorvanne/cutover/internal/network/fault"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
)

const (
	// logFormatVersion is the first byte of a log entry or a checkpoint. JSON follows it.
	logFormatVersion = 3
	// newestLogFormatVersion is that of an entry with DefersPlan or RestoredSites, and of the checkpoints after it. It
	// stops a replica of v0.3.0, so the first one is proposed only while every replica is connected and newer.
	newestLogFormatVersion = 4
	// earlierLogFormatVersion is only read. A leader's claim has logFormatVersion, so it upgrades the log before any
	// decision.
	earlierLogFormatVersion = 2
	// releasedLogFormatVersion is that of v0.1.0, whose submissions have another meaning.
	releasedLogFormatVersion = 1
)

// logEntry is a core.Entry, or else a Reach.
type logEntry struct {
	core.Entry
	Reach *core.Reach `json:"reach,omitempty"`
}

func (e logEntry) getFormat() byte {
	if e.DefersPlan || e.Submission != nil && len(e.Submission.RestoredSites) > 0 {
		return newestLogFormatVersion
	}
	return logFormatVersion
}

// snapshot is one version of the replicated state.
type snapshot struct {
	core.State
	// format is that of the latest checkpoint, or of an entry since with a higher one.
	format byte
	// replaced is closed when a newer snapshot exists.
	replaced chan struct{}
	// siteReplaced holds, by name, a channel that is closed when that site has another Version.
	siteReplaced map[string]chan struct{}
}

// allowsNewestFormat takes the lowest feature version of the replicas, or 0 while one is not connected.
func (s *snapshot) allowsNewestFormat(supported version.Number) bool {
	return s.format >= newestLogFormatVersion || supported >= version.Version5
}

// defersPlan returns core.Entry.DefersPlan. A log stays in the earlier format until a submission needs the newest.
func (s *snapshot) defersPlan(submission core.Submission, supported version.Number) bool {
	return s.allowsNewestFormat(supported) && (s.format >= newestLogFormatVersion || s.NeedsDeferredPlan(submission))
}

// decisionLog applies committed entries to a core.State. It implements consensus.StateMachine.
type decisionLog struct {
	logger  *slog.Logger
	current atomic.Pointer[snapshot]
	// leadingTerm is the term in which this replica leads, or 0.
	leadingTerm atomic.Uint64
	// reachQuery and reachOffer are the latest of each kind. They expire within a second, so no checkpoint holds them.
	reachQuery, reachOffer atomic.Pointer[core.Reach]
}

func newDecisionLog(logger *slog.Logger) *decisionLog {
	l := &decisionLog{logger: logger}
	l.current.Store(&snapshot{format: earlierLogFormatVersion, replaced: make(chan struct{})})
	l.reachQuery.Store(&core.Reach{})
	l.reachOffer.Store(&core.Reach{})
	return l
}

func (l *decisionLog) getSnapshot() *snapshot { return l.current.Load() }

func (l *decisionLog) publishState(state core.State, format byte) {
	previous := l.getSnapshot()
	next := &snapshot{
		State: state, format: format, replaced: make(chan struct{}),
		siteReplaced: make(map[string]chan struct{}, len(state.Sites)),
	}
	for name, site := range state.Sites {
		next.siteReplaced[name] = previous.siteReplaced[name]
		if next.siteReplaced[name] == nil || site.Version != previous.Sites[name].Version {
			next.siteReplaced[name] = make(chan struct{})
		}
	}
	l.current.Store(next)
	close(previous.replaced)
	for name, replaced := range previous.siteReplaced {
		if replaced != next.siteReplaced[name] {
			close(replaced)
		}
	}
}

func encodeRecord(format byte, value any) ([]byte, error) {
	data, err := json.Marshal(value)
	return append([]byte{format}, data...), err
}

func encodeRestart(restart consensus.Restart) []byte {
	// Booleans always encode.
	data, _ := encodeRecord(logFormatVersion, core.Entry{Restart: true, IsFromCopies: restart.IsFromCopies})
	return data
}

func decodeRecord(data []byte, value any) error {
	if len(data) == 0 || data[0] < releasedLogFormatVersion || data[0] > newestLogFormatVersion {
		return fmt.Errorf(
			"not an orchestrator record of format %d or earlier; is this the data directory of a node, or of a "+
				"newer release?", newestLogFormatVersion)
	}
	return json.Unmarshal(data[1:], value)
}

func (l *decisionLog) Apply(index uint64, commands [][]byte) error {
	for _, command := range commands {
		var entry logEntry
		if err := decodeRecord(command, &entry); err != nil {
			return fmt.Errorf("decode entry %d: %w", index, err)
		}
		if current := l.getSnapshot(); command[0] > current.format {
			l.publishState(current.State, command[0])
		}
		if entry.Reach != nil {
			l.storeReach(entry.Reach)
			continue
		}
		if command[0] == releasedLogFormatVersion && entry.Submission != nil {
			core.ConvertReleasedSubmission(entry.Submission)
		}
		current, apply := l.getSnapshot(), core.State.Apply
		if current.format == earlierLogFormatVersion {
			apply = core.State.ApplyFormat2
		}
		state, err := apply(current.State, entry.Entry)
		if errors.Is(err, core.ErrStaleDecision) {
			continue
		} else if err != nil {
			l.logger.Error("rejected a log entry", "index", index, "error", err)
			continue
		}
		if decision := entry.Decision; decision != nil && uint64(decision.Term) == l.leadingTerm.Load() {
			l.logDecision(decision)
			// No command can follow from the decision until it is published.
			fault.Reach(decidedPointPrefix + string(decision.Kind))
		}
		l.publishState(state, current.format)
	}
	return nil
}

func (l *decisionLog) storeReach(reach *core.Reach) {
	if reach.IsOffer {
		l.reachOffer.Store(reach)
	} else {
		l.reachQuery.Store(reach)
	}
}

func (l *decisionLog) logDecision(decision *core.Decision) {
	attributes := []any{
		"site", decision.Site, "kind", decision.Kind, "epoch", decision.Record.Transition.To.Epoch, "reason",
		decision.Reason,
	}
	if decision.Outcome != "" {
		attributes = append(attributes, "outcome", decision.Outcome, "message", decision.Message)
	}
	l.logger.Info("decided", attributes...)
}

func (l *decisionLog) Checkpoint() func(context.Context, disk.Root) (disk.Root, error) {
	current := l.getSnapshot()
	return func(context.Context, disk.Root) (disk.Root, error) {
		data, err := encodeRecord(current.format, current.State)
		return disk.Root{Data: data}, err
	}
}

func (l *decisionLog) Restore(root disk.Root) error {
	var state core.State
	if err := decodeRecord(root.Data, &state); err != nil {
		return fmt.Errorf("decode checkpoint: %w", err)
	}
	l.publishState(state, max(root.Data[0], earlierLogFormatVersion))
	return nil
}
