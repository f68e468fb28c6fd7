package mutation

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/zorvanne/cutover/test/testsupport"
)

// mutation replaces the only occurrence of original in file, whose path is relative to internal.
type mutation struct {
	name, file, original, replacement string
	// violation is a regular expression for the failure that the simulation must report.
	violation string
}

const discarded = "visible state was discarded"

// seedComparisons spans the comparisons by digest and by lineage. Either alone prevents the erasure.
const seedComparisons = `found ||
		!continuation.IsLossless && primary.matchEnd(c.History, continuation) != MatchEqual {
		return Loss{
			After: primary.limitToCertain(c.History, shared.Revision, continuation), Through: c.History.Position,
		}, true
	}
	return loss, false
}

// FindLossByLineage is FindLoss without the comparison of contents.
func (c Copy) FindLossByLineage(primary History) (Loss, bool) {
	shared, continuation := c.History.findFork(primary)
	isContained := shared.Sequence >= c.History.Position.Sequence
	if isContained ||`

// mirrorChecks spans the checks of a change's branch and of the contents that it continues. Either alone stops a fork.
const mirrorChecks = `change.Branch != branch {
			return kv.NewError(kv.CodeRefused, "change %d continues branch %d, but cluster %s is on branch %d",
				change.Position.Sequence, change.Branch, m.name, branch)
		}
		if err := m.checkPrevious(batch.GetPrevious(i)); err != nil`

var mutations = []mutation{
	{"sync gate", "state/control.go", "= next.Mode == replication.ModeSync, position", "= false, position", discarded},
	{"reply waits for release", "state/view.go", "v.GetVisible().Sequence >= result.Sequence", "true",
		"no node has exposed"},
	{"visible position", "state/view.go", "if !v.Local.NeedsAcknowledgement {\n\t\treturn getVerified",
		"if true {\n\t\treturn getVerified", discarded},
	{"read at the visible position", "state/view.go", "Revision: v.GetVisible().Revision}",
		"Revision: v.Position.Revision}", "no node has exposed"},
	{"visible compaction", "state/view.go", "unacknowledged.Sequence > v.GetVisible().Sequence", "false", discarded},
	{"epoch check at apply", "state/machine.go", "if m.control.IsPrimary(m.name) {",
		"if m.control.Phase == replication.PhaseReady {", "two primaries"},
	{"deduplication", "state/request.go", "if recorded != nil {", "if false {", "has two outcomes"},
	{"retention", "state/mirror.go", "m.acknowledge(minPosition(acknowledgement.Position, m.position))",
		"m.acknowledge(m.position)", discarded + "|no progress"},
	{"retention of history", "state/view.go", "limit = min(limit, v.Local.Acknowledged.Revision)", "",
		"restore the events of change"},
	{"group fence", "state/request.go", "request.GroupEpoch < route.Epoch", "false", "passed the fence"},
	{"lease deadline margin", "state/lease/table.go", "deadlineMargin = 2 * MaxTick", "deadlineMargin = 0",
		"expired early"},
	{"order of renewals", "state/lease/table.go", " && renewal.ID.Sequence <= last.Sequence", "", "expired early"},
	{"backdating of renewals", "state/lease/table.go", "max(0, time.Duration(t.clock)-renewal.SendClock)", "time.Hour",
		"expired early"},
	{"tick compares the clock", "state/request.go", "tick.From != m.leases.GetClock()", "false", "expired early"},
	{"standby read waits for the primary", "state/view.go", "return confirmation.Position.Sequence, true",
		"return 0, true", "stale reply"},
	{"forced rollback breaks the link", "state/control.go", "m.closeLink(replication.LinkBroken)", "",
		discarded + "|no node has exposed|no progress"},
	{"restart of a cluster", "state/restart.go", "if m.control.Phase != replication.PhaseReady {", "if true {",
		discarded + "|stale reply|diverged"},
	{"revision bump after a restart", "state/restart.go",
		"m.bumpRevision(unixMicroseconds, false, command.FirstUncertain)", "", discarded + "|stale reply|diverged"},
	{"revision bump at a takeover", "state/control.go", "if !logged.isUnversioned {", "if !isTakeover {", discarded},
	{"comparison before a seed", "replication/history.go", seedComparisons,
		strings.NewReplacer("found ||", "found || false &&", "if isContained",
			"if true || isContained").Replace(seedComparisons), "a seed erases"},
	{"lossless forced rollback", "replication/history.go", "|| continuation.IsLossless &&", "|| false &&",
		"no progress"},
	{"fork checks in the mirror", "state/mirror.go", mirrorChecks,
		strings.NewReplacer("!= branch", "!= branch && false", "!= nil", "!= nil && false").Replace(mirrorChecks),
		"diverged"},
	{"digest of a restored tail", "state/comparison.go", "replication.MatchFingerprints(own, command.End)",
		"replication.MatchFingerprints(own, own)", discarded},
	{"restart of the orchestrator", "orchestrator/core/state.go", "site.Record.IsUnverified = true", "",
		discarded + "|stale reply|undecided or differs"},
	{"watermark", "replication/watermark.go", "return end.Sequence < expected.Sequence ||",
		"return false && end.Sequence < expected.Sequence && ", discarded + "|status named the override"},
	{"registration of a source", "replication/control.go", " && !c.IsRegistered()", "",
		"serves beside the target|without the orchestrator"},
	{"verification only by the orchestrator", "state/restart.go",
		"m.control.GetFeatureVersion() < version.Version5 &&", "", "expected fenced|was visible, expected none"},
	{"watermark of a bridge", "replication/fence.go", "!hasRestarted || !seen.IsMissedBy(status)",
		"true || !hasRestarted", "was visible, expected none"},
	{"watermark ends at an override", "orchestrator/core/watermark.go", " || next.Transition.LongestTTL > 0", "",
		"no progress"},
	{"lossless takeover after sync mode", "orchestrator/core/lost_history.go",
		"isLossless = hasTakenPart && !mayHaveWrittenAlone",
		"isLossless = true || hasTakenPart && !mayHaveWrittenAlone", "may lack writes"},
	{"lock delay of an override", "orchestrator/core/override.go",
		"t.next.Transition.LongestTTL = step.getLongestTTL()", "t.next.Transition.LongestTTL = time.Nanosecond",
		"two lock holders"},
	{"repeated override", "orchestrator/core/lock_delay.go", "covered < step.getLongestTTL()", "false",
		"two lock holders"},
	{"lock delay", "state/lock_delay.go", "if m.control.LockDelayEnd == 0 {", "if true {", "two lock holders"},
	{"statement of an override", "orchestrator/core/destroyed.go", `case required != "" && destroyed != required:`,
		"case false:", "expected a refusal"},
	{"fence before an override", "orchestrator/core/override.go", "other.isHealthy() && !t.fenceBeforeOverride(other)",
		"false && other.isHealthy()", "is decided while"},
	{"reconciliation of a restore", "orchestrator/core/reconciliation.go", " || f.findUnreconciledRestore() != nil", "",
		"no progress"},
	{"orchestrator generation", "state/control.go",
		"command.Generation != 0 && command.Generation < m.control.Generation", "false",
		discarded + "|stale reply|undecided or differs"},
	{"serving: barrier of a primary's read", "store/serving/attempt.go",
		"return a.enterStage(stagePrimaryBarrier, PassBarrier)", "return Step{Action: Read}", "stale reply"},
	{"serving: authority after the barrier", "store/serving/attempt.go",
		"a.stage == stagePrimaryBarrier && latest.IsAuthoritative()", "a.stage == stagePrimaryBarrier",
		"stale reply|failed"},
	{"serving: barrier in sync mode", "store/serving/attempt.go", "stageBothClusters, ConfirmAndPassBarrier",
		"stageBothClusters, Confirm", "stale reply"},
	{"serving: wait for the mirror", "store/serving/attempt.go", "visible.Sequence < a.sequence ||", "", "stale reply"},
	{"serving: minimum revision of a monotonic read", "store/serving/attempt.go",
		"v.GetVisible().Revision >= a.Request.Floor &&", "", "stale reply"},
	{"serving: end of a batch", "store/serving/mirror.go",
		"batch.Changes[len(batch.Changes)-1].Position.Sequence <= v.Position.Sequence", "true", "no progress"},
	{"serving: logged acknowledgement", "store/serving/mirror.go",
		"if !v.Local.NeedsAcknowledgement && !isLeader && l.unloggedRoundCount <= maxUnloggedRoundCount {",
		"if !v.Local.NeedsAcknowledgement {", "no progress"},
	{"serving: start of a mirror", "replication/bridging.go", "min(from.Position.Sequence, to.Position.Sequence)",
		"from.Position.Sequence", "no progress"},
	{"serving: start of a seed", "replication/bridging.go", "link.SeedID < seed.Link.SeedID ||", "", "no progress"},
	{"serving: resumption", "store/serving/health.go",
		"h.contactAt, h.confirmStartedAt, h.noContactCheckCount = now, startedAt, 0", "", "no progress"},
}

// compileIgnoringLayout returns a pattern that matches code however its lines are wrapped.
func compileIgnoringLayout(code string) *regexp.Regexp {
	return regexp.MustCompile(regexp.MustCompile(`\s+`).ReplaceAllLiteralString(regexp.QuoteMeta(code), `\s+`))
}

// mutateSource returns the absolute path of m's file, and its text after the replacement.
func (m mutation) mutateSource(t *testing.T) (path string, mutated []byte) {
	path, err := filepath.Abs(filepath.Join("../../internal", m.file))
	testsupport.RequireNoError(t, err)
	source, err := os.ReadFile(path)
	testsupport.RequireNoError(t, err)
	pattern := compileIgnoringLayout(m.original)
	if count := len(pattern.FindAllIndex(source, -1)); count != 1 {
		t.Fatalf("%s has %d occurrences of %q, expected 1; update the mutation", m.file, count, m.original)
	}
	return path, pattern.ReplaceAllLiteral(source, []byte(m.replacement))
}
