package orchestrator

import (
	"errors"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/consensus"
	"github.com/zorvanne/cutover/internal/consensus/disk"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/test/testsupport"
)

const submissionEntry = "\x01" + `{"submission": {"id": "a", "sites": ["s"], "step": {"action": "run"},
	"plan": {"orchestrators": ["h:1"], "sites": [{
	"name": "s", "groups": ["g"], "bridges": [{"name": "b", "source_relay": "h:2", "target_relay": "h:3"}],
	"source": {"name": "old", "version": "v1", "endpoints": ["h:4"]},
	"target": {"name": "new", "version": "v2", "endpoints": ["h:5"]}}]}}}`

func checkRestoreEqualsState(t *testing.T, original *decisionLog) {
	t.Helper()
	root, err := original.Checkpoint()(t.Context(), disk.Root{})
	if err != nil {
		t.Fatal(err)
	}
	restored := newDecisionLog(original.logger)
	if err := restored.Restore(root); err != nil {
		t.Fatal(err)
	}
	again, err := restored.Checkpoint()(t.Context(), root)
	if difference := cmp.Diff(string(root.Data), string(again.Data)); err != nil || difference != "" {
		t.Fatalf("the restored state differs; error: %v\n%s", err, difference)
	}
}

func TestCheckpointKeepsARunningOperation(t *testing.T) {
	log := newDecisionLog(slog.New(slog.DiscardHandler))
	if err := log.Apply(1, [][]byte{[]byte(submissionEntry)}); err != nil {
		t.Fatal(err)
	}
	root, _ := log.Checkpoint()(t.Context(), disk.Root{})
	restored := newDecisionLog(log.logger)
	if err := restored.Restore(root); err != nil {
		t.Fatal(err)
	}
	state := restored.getSnapshot().State
	if difference := cmp.Diff(log.getSnapshot().State, state); difference != "" ||
		state.Sites["s"].Record.Operation == nil {
		t.Fatalf("restored %+v, expected the running operation\n%s", state, difference)
	}
}

func TestUnknownFormatStopsTheReplica(t *testing.T) {
	log := newDecisionLog(slog.New(slog.DiscardHandler))
	if log.Apply(1, [][]byte{[]byte("\x05{}")}) == nil || log.Restore(disk.Root{Data: []byte("\x05{}")}) == nil {
		t.Fatal("format 5 was accepted")
	}
}

func TestReleasedSubmissionsKeepTheirMeaning(t *testing.T) {
	for format, expected := range map[string]struct {
		expiryRate float64
		bakeTime   time.Duration
	}{"\x01": {100, time.Minute}, "\x02": {0, 5 * time.Second}} {
		first := format + strings.Replace(submissionEntry[1:], `"plan": {`,
			`"plan": {"settings": {"gates": {"max_lease_expiry_rate": 0}}, `, 1)
		second := strings.NewReplacer(`"id": "a"`, `"id": "b"`, `"settings": {`,
			`"settings": {"bake_time_ns": 60000000000, `).Replace(first)
		log := newDecisionLog(slog.New(slog.DiscardHandler))
		if err := log.Apply(1, [][]byte{[]byte(first), []byte(second)}); err != nil {
			t.Fatal(err)
		}
		if settings := log.getSnapshot().Sites["s"].Settings; *settings.Gates.MaxLeaseExpiryRate !=
			expected.expiryRate || *settings.BakeTime != expected.bakeTime {
			t.Errorf("format %q: got %v and %v, expected %+v", format, *settings.Gates.MaxLeaseExpiryRate,
				*settings.BakeTime, expected)
		}
		checkRestoreEqualsState(t, log)
	}
}

func TestStoredEntriesOfFormat2KeepTheirEffect(t *testing.T) {
	pause := "\x02" + strings.Replace(submissionEntry[1:], `"run"`, `"pause"`, 1)
	otherTarget := "\x02" + strings.NewReplacer(`"id": "a"`, `"id": "b"`, `"new"`,
		`"other"`).Replace(submissionEntry[1:])
	for format, expectsPause := range map[byte]bool{earlierLogFormatVersion: false, logFormatVersion: true} {
		original, restored := newDecisionLog(slog.New(slog.DiscardHandler)),
			newDecisionLog(slog.New(slog.DiscardHandler))
		if err := original.Apply(1, [][]byte{{format, '{', '}'}, []byte(pause)}); err != nil {
			t.Fatal(err)
		}
		root, err := original.Checkpoint()(t.Context(), disk.Root{})
		if err = errors.Join(err, restored.Restore(root),
			restored.Apply(2, [][]byte{[]byte(otherTarget)})); err != nil {
			t.Fatal(err)
		}
		if isPaused := restored.getSnapshot().Sites["s"].Paused; isPaused != expectsPause || root.Data[0] != format {
			t.Errorf("format %d: paused is %t after a checkpoint of format %d, expected %t", format, isPaused,
				root.Data[0], expectsPause)
		}
	}
}

func FuzzApplyEntry(f *testing.F) {
	f.Add([]byte(submissionEntry))
	f.Add([]byte("\x01" + `{"decision": {"site": "s", "version": 1, "outcome": "done"}}`))
	f.Fuzz(func(t *testing.T, entry []byte) {
		log := newDecisionLog(slog.New(slog.DiscardHandler))
		if log.Apply(1, [][]byte{[]byte(submissionEntry), entry}) == nil {
			checkRestoreEqualsState(t, log)
		}
	})
}

func TestRestartFromCopiesMarksTheSitesUntilTheirReconciliation(t *testing.T) {
	log := newDecisionLog(slog.New(slog.DiscardHandler))
	testsupport.RequireNoError(t, log.Apply(1, [][]byte{[]byte(submissionEntry)}))
	for index, isFromCopies := range []bool{false, true, false} {
		testsupport.RequireNoError(t,
			log.Apply(2, [][]byte{encodeRestart(consensus.Restart{IsFromCopies: isFromCopies})}))
		if record := log.getSnapshot().Sites["s"].Record; !record.IsUnverified || record.IsCopied != (index > 0) {
			t.Errorf("after restart %d, IsUnverified is %t and IsCopied %t", index, record.IsUnverified,
				record.IsCopied)
		}
	}
}

func TestNewVersionSignalsOnlyItsSite(t *testing.T) {
	log := newDecisionLog(slog.Default())
	log.publishState(core.State{Sites: map[string]core.SiteState{"changed": {Version: 1}, "same": {Version: 1}}},
		logFormatVersion)
	first := log.getSnapshot()
	log.publishState(core.State{Sites: map[string]core.SiteState{"changed": {Version: 2}, "same": {Version: 1}}},
		logFormatVersion)
	for name, expected := range map[string]bool{"changed": true, "same": false} {
		isSignaled := true
		select {
		case <-first.siteReplaced[name]:
		default:
			isSignaled = false
		}
		if isSignaled != expected {
			t.Errorf("site %q is signaled: %t, expected %t", name, isSignaled, expected)
		}
	}
}

func TestFormat4WaitsForEveryReplicaAndAStepThatNeedsIt(t *testing.T) {
	log := newDecisionLog(slog.New(slog.DiscardHandler))
	var entry logEntry
	testsupport.RequireNoError(t, decodeRecord([]byte(submissionEntry), &entry))
	submitStep := func(id core.OperationID, action core.Action, supported version.Number, expected byte) {
		t.Helper()
		entry.Submission.ID, entry.Submission.Step.Action = id, action
		entry.DefersPlan = log.getSnapshot().defersPlan(*entry.Submission, supported)
		data, err := encodeRecord(entry.getFormat(), entry)
		testsupport.RequireNoError(t, errors.Join(err, log.Apply(1, [][]byte{data})))
		if root, _ := log.Checkpoint()(t.Context(), disk.Root{}); data[0] != expected || root.Data[0] != expected {
			t.Fatalf("step %s has format %d and its checkpoint %d, expected %d", id, data[0], root.Data[0], expected)
		}
		checkRestoreEqualsState(t, log)
	}
	submitStep("beside an older replica", core.ActionRun, version.Version4, logFormatVersion)
	submitStep("under the running plan", core.ActionCancel, version.Version5, logFormatVersion)
	log = newDecisionLog(log.logger)
	submitStep("on an idle site", core.ActionRun, version.Version5, newestLogFormatVersion)
	submitStep("while a replica is down", core.ActionCancel, 0, newestLogFormatVersion)
}
