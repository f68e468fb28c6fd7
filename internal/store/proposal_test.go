package store

import (
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/serving"
	"github.com/zorvanne/cutover/internal/state"
)

func TestOnlyLostProposalsAreRepeated(t *testing.T) {
	var table proposalTable
	now := time.Now()
	var tokens []uint64
	var proposals []*proposal
	for range 100 {
		p := newProposal()
		token, _ := table.beginAttempt(p, now, true)
		tokens, proposals = append(tokens, token), append(proposals, p)
	}
	countRepeats := func(candidates []*proposal) (count int) {
		now = now.Add(serving.ReproposeDelay)
		for _, p := range candidates {
			if _, isDue := table.beginAttempt(p, now, false); isDue {
				count++
			}
		}
		return count
	}
	for range 5 {
		if count := countRepeats(proposals); count != 1 {
			t.Fatalf("a stalled queue repeated %d proposals in one interval, expected 1", count)
		}
	}
	// The first copy of proposals[0] was only slow, and so may the others be.
	table.deliver([]state.Command{{Token: tokens[0]}}, []state.Result{{}})
	if count := countRepeats(proposals[1:]); count != 1 {
		t.Fatalf("the first copy of a repeated proposal caused %d repeats, expected 1", count)
	}
	// 1 to 49 were lost, and proposals[1] has just been repeated.
	table.deliver([]state.Command{{Token: tokens[50]}}, []state.Result{{}})
	if count := countRepeats(proposals[2:50]); count != 48 {
		t.Errorf("%d of 48 lost proposals were repeated", count)
	}
	if count := countRepeats(proposals[51:]); count != 1 {
		t.Errorf("%d queued proposals were repeated, expected 1", count)
	}
}
