package client

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

func TestDialerRepeatsOnlyARecentRefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const refusing, unresponsive = "refusing address", "unresponsive address"
		defer func() {
			recentRefusals.mutex.Lock()
			defer recentRefusals.mutex.Unlock()
			delete(recentRefusals.refusals, refusing)
		}()
		dialErrors := map[string]error{
			refusing: fmt.Errorf("connect: %w", syscall.ECONNREFUSED), unresponsive: os.ErrDeadlineExceeded,
		}
		dialCount := 0
		dial := limitDialer(func(_ context.Context, address string) (net.Conn, error) {
			dialCount++
			return nil, dialErrors[address]
		})
		for index, step := range []struct {
			delay             time.Duration
			address           string
			expectedDialCount int
		}{
			{0, refusing, 1},
			{0, unresponsive, 2},
			{0, unresponsive, 3},
			{refusalMemory - 1, refusing, 3},
			{1, refusing, 4},
		} {
			time.Sleep(step.delay)
			if _, err := dial(t.Context(), step.address); !errors.Is(err, dialErrors[step.address]) ||
				dialCount != step.expectedDialCount {
				t.Errorf("step %d: got %v after %d dials; expected %v after %d", index, err, dialCount,
					dialErrors[step.address], step.expectedDialCount)
			}
		}
	})
}

func TestRefusalTableDropsExpiredRefusals(t *testing.T) {
	table, start := refusalTable{refusals: map[string]refusal{}}, time.Now()
	table.addRefusal("expired", syscall.ECONNREFUSED, start)
	table.addRefusal("recent", syscall.ECONNREFUSED, start.Add(1))
	table.addRefusal("new", syscall.ECONNREFUSED, start.Add(refusalMemory))
	if _, found := table.refusals["expired"]; found || len(table.refusals) != 2 {
		t.Errorf("the table holds %v; expected recent and new", table.refusals)
	}
}
