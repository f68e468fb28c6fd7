//go:build knownissues

package knownissues_test

import (
	"sync"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/harness/testbed"
	"github.com/zorvanne/cutover/test/testsite"
	"github.com/zorvanne/cutover/test/testsupport"
)

// measureLongestPut starts 10 puts a second of each client for duration. A failed put has waited until its error.
func measureLongestPut(clients []func(time.Duration, int) error, duration time.Duration) (longestWait time.Duration) {
	var mutex sync.Mutex
	var puts sync.WaitGroup
	for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		for _, put := range clients {
			puts.Go(func() {
				start := time.Now()
				_ = put(outageTimeout, 0)
				mutex.Lock()
				defer mutex.Unlock()
				longestWait = max(longestWait, time.Since(start))
			})
		}
	}
	puts.Wait()
	return longestWait
}

// About every second attempt shows the issue, and each takes 20 s. So CI omits this test.
func TestRetiredNodeLeavesAPausedGatewayAfterAnOutage(t *testing.T) {
	const outage, maxWait, maxAttemptCount = 9 * time.Second, 2 * time.Second, 12
	s, _ := startPromotedSite(t)
	testsupport.RequireNoError(t, testsite.RunStep(t, s.monitor.Orchestrator, s.Name, "retire"))
	var clients []func(time.Duration, int) error
	for _, endpoint := range s.Source.Endpoints {
		clients = append(clients, s.openStockClient(endpoint))
	}
	gateways := s.testbed.Select(0, testbed.RoleBridge)
	measurePause := func(index int) time.Duration {
		defer gateways[index : index+1].Pause()()
		return measureLongestPut(clients, 3*maxWait)
	}
	if wait := measurePause(0); wait > maxWait {
		t.Fatalf("without an earlier outage a put waited %v, expected at most %v", wait, maxWait)
	}
	var wait time.Duration
	for attempt := 0; attempt < maxAttemptCount && wait <= maxWait; attempt++ {
		time.AfterFunc(outage, gateways.Pause())
		measureLongestPut(clients, outage+4*time.Second)
		wait = measurePause(attempt % len(gateways))
	}
	testsupport.ExpectFailure(t, "known-issue-tests", wait > maxWait, "a put waited %v", wait)
}
