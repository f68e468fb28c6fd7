package dashboard

import (
	"strings"
	"testing"

	"github.com/zorvanne/cutover/internal/orchestrator/core"
)

func TestRollbackTileIsGreenOnlyWithoutAReservation(t *testing.T) {
	for _, test := range []struct {
		status   core.SiteStatus
		expected string
		isGreen  bool
	}{
		{core.SiteStatus{Rollback: core.RollbackAvailable}, "<strong>available", true},
		{core.SiteStatus{Rollback: core.RollbackAvailable, RollbackWarning: "asynchronous"}, "<p>asynchronous", false},
		{core.SiteStatus{Rollback: core.RollbackDelayed, RollbackBlocked: "seeding"}, "<strong>delayed", false},
		{core.SiteStatus{Rollback: core.RollbackUnnecessary}, "<strong>nothing to undo", false},
	} {
		test.status.Orchestration = &core.Orchestration{}
		var page strings.Builder
		if err := WriteReport(&page, Page{Sites: []Site{{Status: &test.status}}}); err != nil {
			t.Fatal(err)
		}
		text := page.String()
		if !strings.Contains(text, test.expected) || strings.Contains(text, "rollback good") != test.isGreen ||
			strings.Contains(text, "holds every") != test.isGreen {
			t.Errorf("the page for %+v is wrong:\n%s", test, text)
		}
	}
}
