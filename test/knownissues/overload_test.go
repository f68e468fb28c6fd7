//go:build knownissues

package knownissues_test

import (
	"context"
	"io"
	"os"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/internal/harness/bench"
	"github.com/zorvanne/cutover/internal/harness/scenario"
	"github.com/zorvanne/cutover/internal/harness/testbed"
	"github.com/zorvanne/cutover/test/testsupport"
)

// putAtOnce returns when one put of each of writers has ended.
func (s *site) putAtOnce(writers []*client.Client, timeout time.Duration) error {
	var puts errgroup.Group
	for _, writer := range writers {
		puts.Go(func() error { return s.putKey(writer, timeout, 0) })
	}
	return puts.Wait()
}

func TestOverloadOfSessionOpensDelaysNoRequestByTwoSeconds(t *testing.T) {
	const clientCount, busyLoopCount = 16_000, 25
	s := startSource(t, "")
	var writers []*client.Client
	for _, endpoint := range s.Source.Endpoints {
		writers = append(writers, s.openClient(endpoint))
	}
	// On a whole core the longest wait is near the limit, so the nodes share theirs.
	s.testbed.Select(0, testbed.RoleSource).LimitCores(1)
	_, lastCore, err := testbed.SplitCores(1)
	testsupport.RequireNoError(t, err)
	for range busyLoopCount {
		loop, err := testbed.StartChild("sh", []string{"-c", "while :; do :; done"}, os.DevNull,
			func(output io.Reader) { _, _ = io.Copy(io.Discard, output) })
		testsupport.RequireNoError(t, err)
		t.Cleanup(loop.Kill)
		testsupport.RequireNoError(t, loop.SetCores(lastCore))
	}
	// Without the opens, that share suffices.
	for range 20 {
		testsupport.RequireNoError(t, s.putAtOnce(writers, 2*time.Second))
	}

	opens, ctx := errgroup.WithContext(t.Context())
	for range clientCount {
		opens.Go(func() error {
			ctx, cancel := context.WithTimeout(t.Context(), 2*waitTimeout)
			defer cancel()
			opened, err := client.New(ctx, newSourceConfig(s.Source.Endpoints))
			if err == nil {
				t.Cleanup(opened.Close)
			}
			return err
		})
	}
	result := make(chan error, 1)
	go func() { result <- opens.Wait() }()
	var longestWait time.Duration
	for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		start := time.Now()
		testsupport.RequireNoError(t, s.putAtOnce(writers, waitTimeout))
		longestWait = max(longestWait, time.Since(start))
	}
	testsupport.RequireNoError(t, <-result)
	testsupport.ExpectFailure(t, "bug-session-opens-delay-requests", longestWait > 2*time.Second,
		"a put waited %v while %d clients started", longestWait, clientCount)
}

func TestOverloadOfTheCPUKeepsTheLatencyLimits(t *testing.T) {
	testsupport.SkipIfShort(t)
	load, err := scenario.Load("../../scenarios/flow-half-cpu.yaml")
	testsupport.RequireNoError(t, err)
	report, err := bench.Run(t.Context(), bench.Options{
		Scenario: load, Scale: 0.2, Binary: os.Args[0], Directory: t.TempDir(), Progress: t.Output(),
	})
	testsupport.RequireNoError(t, err)
	if !report.InvariantsPassed {
		t.Fatalf("the violations are %v, expected none of an invariant", report.ViolationCounts)
	}
	testsupport.ExpectFailure(t, "bug-overload-starves-reads", !report.LimitsPassed, "the violations are %v",
		report.ViolationCounts)
}
