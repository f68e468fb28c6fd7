package store

import (
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/state"
	"github.com/zorvanne/cutover/internal/store/serving"
	"github.com/zorvanne/cutover/kv"
)

func TestOnlyLostProposalsAreRepeated(t *testing.T) {
	var table proposalTable
	now := time.Now()
	var tokens []uint64
	var proposals []*proposal
	for range 100 {
		p := newProposal()
		token, _, _ := table.beginAttempt(p, now, true)
		tokens, proposals = append(tokens, token), append(proposals, p)
	}
	countRepeats := func(candidates []*proposal) (count int) {
		now = now.Add(serving.ReproposeDelay)
		for _, p := range candidates {
			if _, isDue, _ := table.beginAttempt(p, now, false); isDue {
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

func TestLargeProposalIsRepeatedOnlyAfterAProbeHasPassedIt(t *testing.T) {
	var table proposalTable
	now, large := time.Now(), newProposal()
	large.isLarge = true
	table.beginAttempt(large, now, true)
	var probeToken uint64
	for range 3 {
		now = now.Add(serving.ReproposeDelay)
		token, isDue, isProbe := table.beginAttempt(large, now, false)
		probeToken = token
		if !isDue || !isProbe {
			t.Fatalf("a queued proposal has isDue %t and isProbe %t, expected a probe", isDue, isProbe)
		}
	}
	table.deliver([]state.Command{{Token: probeToken}}, []state.Result{{}})
	if _, isDue, isProbe := table.beginAttempt(large, now, false); !isDue || isProbe {
		t.Errorf("a lost proposal has isDue %t and isProbe %t, expected a repeat", isDue, isProbe)
	}
}

func TestProposalThatIsOvertakenDuringItsEncodingIsNotRepeated(t *testing.T) {
	var table proposalTable
	now, slow, fast := time.Now(), newProposal(), newProposal()
	table.beginAttempt(slow, now, true)
	token, _, _ := table.beginAttempt(fast, now, true)
	table.endAttempt(fast)
	table.endAttempt(slow)
	table.deliver([]state.Command{{Token: token}}, []state.Result{{}})
	if _, isDue, _ := table.beginAttempt(slow, now, false); isDue {
		t.Error("a proposal was repeated because of one that preceded it in the queue")
	}
}

func TestBatchOfSmallWritesIsTooLargeToRepeat(t *testing.T) {
	write := &kv.Request{Op: kv.Op{Put: &kv.PutRequest{Key: []byte("key"), Value: make([]byte, maxRepeatedBytes/2)}}}
	if isTooLargeToRepeat(&state.Command{Request: write}) ||
		!isTooLargeToRepeat(&state.Command{Writes: []*kv.Request{write, write}}) {
		t.Errorf("with a limit of %d bytes, expected one write of half that to be repeated, and not two",
			maxRepeatedBytes)
	}
}
