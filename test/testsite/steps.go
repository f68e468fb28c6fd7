package testsite

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/harness/testbed"
	"github.com/zorvanne/cutover/internal/orchestrator"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
)

const (
	retryTimeout          = time.Minute
	maxLoggedRefusalCount = 3
)

// RunStep runs a step, such as "move all". It repeats a refused step, because a slow machine may fail a gate.
func RunStep(tb testing.TB, client *orchestrator.Client, siteName, text string) error {
	ctx, cancel := context.WithTimeout(tb.Context(), 2*retryTimeout)
	defer cancel()
	action, group, _ := strings.Cut(text, " ")
	refusalCount := 0
	return testbed.WaitUntil(ctx, retryTimeout, func(ctx context.Context) error {
		var last core.Progress
		_, err := client.RunStep(ctx, siteName, core.Step{Action: core.Action(action), Group: group},
			func(progress core.Progress) { last = progress })
		if err != nil {
			refusalCount++
			if refusalCount <= maxLoggedRefusalCount {
				tb.Logf("%v; the last progress was %+v", err, last)
			}
		}
		return err
	})
}
