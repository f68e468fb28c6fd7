//go:build faults

package audit_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"regexp"
	"strings"
	"time"

	"github.com/zorvanne/cutover/internal/harness/testbed"
)

const overrideFlagsPattern = `( --destroyed \w+)?( --without-orchestrator)?`

var (
	restartAlertPattern = regexp.MustCompile(`has restarted|log may be old`)
	lossAlertPattern    = regexp.MustCompile(`ALERT +unproven.*cutover recover --primary \w+` + overrideFlagsPattern)
	statusLinePattern   = regexp.MustCompile(
		`(?m)^(  (writes|rollback|decided|last recovery|ALERT) .*|  (source|target|third) +v\d +\w+|next: .*)`)
	numberPattern = regexp.MustCompile(`[\d.]+m?s?| +`)
)

// runCommand runs the binary on the run's plan, and returns all of its output.
func (r *auditRun) runCommand(ctx context.Context, line string) (string, error) {
	output, err := exec.CommandContext(ctx, r.binary,
		append(strings.Fields(line), "--plan", r.planPath)...).CombinedOutput()
	return string(output), err
}

// completeCommands repeats each command until it succeeds.
func (r *auditRun) completeCommands(lines ...string) {
	r.t.Helper()
	for _, line := range lines {
		r.requireSuccess(testbed.WaitUntil(r.t.Context(), progressTimeout, func(ctx context.Context) error {
			output, err := r.runCommand(ctx, line)
			output = strings.TrimSpace(output)
			r.logEvent("cutover %s: %s", line, output[strings.LastIndex(output, "\n")+1:])
			if err != nil {
				return fmt.Errorf("cutover %s: %w: %s", line, err, output)
			}
			return nil
		}))
	}
}

// waitForStatus returns the first match of pattern in the output of cutover status.
func (r *auditRun) waitForStatus(pattern string) (match string) {
	r.t.Helper()
	r.requireSuccess(testbed.WaitUntil(r.t.Context(), progressTimeout, func(ctx context.Context) error {
		output, _ := r.runCommand(ctx, "status")
		match = regexp.MustCompile(pattern).FindString(output)
		if match == "" {
			return fmt.Errorf("the status has no match of %q:\n%s", pattern, output)
		}
		return nil
	}))
	return match
}

// runOverride runs the override that matches pattern, once an alert names it.
func (r *auditRun) runOverride(pattern string) {
	r.t.Helper()
	r.runNamedOverride(r.waitForStatus(`ALERT.*cutover recover ` + pattern + overrideFlagsPattern))
}

// runNamedOverride runs the override with which text ends.
func (r *auditRun) runNamedOverride(text string) {
	r.t.Helper()
	line := text[strings.LastIndex(text, "recover "):]
	if !strings.Contains(line, "--primary") {
		r.completeCommands(line)
		return
	}
	start := r.recorder.getTime()
	r.completeCommands(fmt.Sprint(line, " --longest-ttl ", longTTL))
	override := faultRecord{Start: start, End: r.recorder.getTime()}
	r.recorder.updateRecord(func(record *record) { record.Overrides = append(record.Overrides, override) })
}

// acceptNamedLoss runs "recover --primary" if the status names it, unless that is only for a restart which nobody has
// confirmed yet.
func (r *auditRun) acceptNamedLoss(ctx context.Context) {
	r.t.Helper()
	output, _ := r.runCommand(ctx, "status")
	alert := lossAlertPattern.FindString(output)
	if alert != "" && !restartAlertPattern.MatchString(alert) {
		r.runNamedOverride(alert)
	}
}

// logStatusChanges logs what an operator would read, whenever more than its numbers change.
func (r *auditRun) logStatusChanges(ctx context.Context, _ *rand.Rand) {
	for previous := ""; ctx.Err() == nil; sleepFor(ctx, 500*time.Millisecond) {
		output, _ := r.runCommand(ctx, "status")
		text := strings.Join(statusLinePattern.FindAllString(output, -1), "\n")
		if current := numberPattern.ReplaceAllString(text, ""); current != previous && text != "" {
			r.logEvent("status:\n%s", text)
			previous = current
		}
	}
}
