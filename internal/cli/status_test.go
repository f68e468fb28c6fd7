package cli

import (
	"errors"
	"strings"
	"testing"

	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/internal/replication"
)

func TestStatusTextFormatsEachState(t *testing.T) {
	for expected, site := range map[string]core.SiteStatus{
		"rollback\tnothing to undo\n":         {Rollback: core.RollbackUnnecessary},
		"rollback\tavailable\n":               {Rollback: core.RollbackAvailable},
		"rollback\tunavailable: no quorum\n":  {Rollback: core.RollbackUnavailable, RollbackBlocked: "no quorum"},
		"writes\tunknown, epoch 3 or later\n": {Epoch: 3, Mode: core.Unknown},
		"mirror\tunknown\n":                   {Link: core.Unknown},
		"ALERT\tmirror_unknown: why; next: how\n": {
			Alerts: []core.Alert{{Kind: core.AlertMirrorUnknown, Message: "why", Next: "how"}},
		},
	} {
		var text strings.Builder
		writeSiteSummary(&text, site)
		if !strings.Contains(text.String(), expected) {
			t.Errorf("the summary is %q, expected %q", text.String(), expected)
		}
	}
}

func TestTerminalOutputEscapesNames(t *testing.T) {
	const name = "a\x1b[2J\nnext: forged"
	progress := &core.Progress{Step: core.Step{Action: core.ActionMove, Group: name}, Message: name}
	site := core.SiteStatus{
		Name: name, Source: core.ClusterStatus{Leader: name, Problems: []string{name}},
		Orchestration: &core.Orchestration{Finished: progress},
		Groups:        []core.GroupStatus{{Route: replication.Route{Group: name}, Planned: true}},
	}
	var text strings.Builder
	printError(&text, errors.New("a\x1b[2J"))
	err := errors.Join(
		writeStatusText(&text, statusReport{Sites: []core.SiteStatus{site}}),
		writePreflightText(&text, []core.PreflightReport{{Site: name, Checks: []core.Check{{Message: name}}}}),
		writeAuditText(&text, []core.AuditRecord{{Step: name}}))
	if output := text.String(); err != nil || strings.Contains(output, "\x1b") || strings.Contains(output, "\nnext") ||
		!strings.Contains(output, `a\x1b[2J\nnext`) {
		t.Errorf("the output is %q, expected escaped names; error: %v", output, err)
	}
}
