package orchestrator

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/internal/plan"
)

func TestProposalIsPendingUntilAnEntryIsApplied(t *testing.T) {
	var tracker proposalTracker
	start := time.Now()
	expectAge := func(appliedIndex uint64, expected time.Duration) {
		t.Helper()
		if actual := tracker.getPendingAge(start.Add(time.Minute), appliedIndex); actual != expected {
			t.Errorf("the age at applied index %d is %s, expected %s", appliedIndex, actual, expected)
		}
	}
	expectAge(0, 0)
	tracker.recordProposal(start, 7)
	tracker.recordProposal(start.Add(time.Second), 7)
	expectAge(7, time.Minute)
	expectAge(8, 0)
	tracker.recordProposal(start.Add(50*time.Second), 8)
	expectAge(8, 10*time.Second)
}

func TestFailedSubmissionSaysWhetherItMayStillRun(t *testing.T) {
	for _, hasNoEffect := range []bool{false, true} {
		ctx, cancel := context.WithCancel(t.Context())
		var wasSubmitted atomic.Bool
		replica := httptest.NewServer(
			addVersionHeader(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				switch {
				case wasSubmitted.Load():
					cancel()
				case request.Method == http.MethodGet:
					writeJSON(writer, http.StatusOK, Replica{IsLeader: true})
				default:
					wasSubmitted.Store(true)
					writeJSON(writer, http.StatusServiceUnavailable,
						errorBody{Error: "stalled", HasNoEffect: hasNoEffect})
				}
			})))
		client := NewClient(&plan.Plan{Orchestrators: []string{replica.Listener.Addr().String()}}, network.DialTCP)
		_, err := client.RunStep(ctx, "site", core.Step{Action: core.ActionSeed}, nil)
		if err == nil || strings.Contains(err.Error(), "may still run") == hasNoEffect {
			t.Errorf("with hasNoEffect=%t the error is %v", hasNoEffect, err)
		}
		cancel()
		replica.Close()
	}
}
