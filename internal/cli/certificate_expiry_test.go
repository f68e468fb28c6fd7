package cli

import (
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/metrics"
	"github.com/zorvanne/cutover/internal/network/security"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
)

func TestExpiryWarningFollowsTheLifetime(t *testing.T) {
	const day = 24 * time.Hour
	now := time.Now()
	for _, test := range []struct {
		lifetime, remaining, minRemaining time.Duration
		expectedCount                     int
	}{
		{365 * day, 70 * day, migrationAllowance, 0},
		{365 * day, 50 * day, 0, 1},
		{day, day / 2, 0, 0},
		{day, day / 2, migrationAllowance, 1},
		{day, time.Hour, 0, 1},
	} {
		validity := security.Validity{Start: now.Add(test.remaining - test.lifetime), End: now.Add(test.remaining)}
		if warnings := core.ListExpiring(metrics.DescribeValidities(validity, validity), now,
			test.minRemaining); len(warnings) != test.expectedCount {
			t.Errorf("%+v gave the warnings %q", test, warnings)
		}
	}
}
