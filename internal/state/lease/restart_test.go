package lease

import (
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
)

func TestOnlyAClusterRestartWithLeasesHasAGrace(t *testing.T) {
	var (
		loaded     = RestartSample{AwaitsFirstTick: true}
		ticking    = RestartSample{}
		unproven   = RestartSample{Branch: replication.Branch{ID: 1}, IsUnproven: true, AwaitsFirstTick: true}
		jumped     = RestartSample{Branch: replication.Branch{ID: 1}, AwaitsFirstTick: true}
		rolledBack = RestartSample{Branch: replication.Branch{ID: 2, IsLossless: true}, AwaitsFirstTick: true}
	)
	for _, test := range []struct {
		name string
		// earlier are a minute apart, and latest follows them after elapsed.
		earlier  []RestartSample
		latest   RestartSample
		elapsed  time.Duration
		expected bool
	}{
		{"no node ticks", []RestartSample{jumped}, jumped, RestartGrace - 1, true},
		{"the grace has ended", []RestartSample{jumped}, jumped, RestartGrace, false},
		{"another node has ticked", []RestartSample{jumped}, RestartSample{Branch: jumped.Branch}, time.Second, false},
		{"only this node has restarted", []RestartSample{loaded}, loaded, time.Second, false},
		{"the cluster was unproven for a minute", []RestartSample{unproven, unproven}, jumped, RestartGrace - 1, true},
		{"the grace after its resume has ended", []RestartSample{unproven, unproven}, jumped, RestartGrace, false},
		{"the mirror delivers the jump late", []RestartSample{loaded, ticking, jumped}, jumped, RestartGrace - 1, true},
		{"a running source takes authority back", []RestartSample{ticking}, rolledBack, time.Second, false},
		{"a restarted source takes over", []RestartSample{{IsUnproven: true}}, rolledBack, time.Second, true},
		{"this node recovers after that takeover", []RestartSample{rolledBack}, rolledBack, time.Second, true},
	} {
		restart, now := NewRestart(0), time.Unix(1000, 0)
		for _, sample := range test.earlier {
			now = now.Add(time.Minute)
			restart.IsInGrace(sample, now)
		}
		if actual := restart.IsInGrace(test.latest, now.Add(test.elapsed)); actual != test.expected {
			t.Errorf("%s: IsInGrace is %t, expected %t", test.name, actual, test.expected)
		}
	}
}
