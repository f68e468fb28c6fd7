package store

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/zorvanne/cutover/internal/flow/hedge"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

// transferringRelay reports a fragment until transferEnd, and answers no Forward.
type transferringRelay struct {
	RelayClient
	transferEnd time.Time
}

func (r transferringRelay) GetLastFragment() time.Time {
	return time.Now().Add(min(0, time.Until(r.transferEnd)))
}

func (transferringRelay) Forward(ctx context.Context, _ *replication.ForwardRequest) (*kv.Response, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestForwardIsAbortedOnlyAfterItsTransferStops(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		transferEnd := time.Now().Add(5 * time.Second)
		relays := relaySet{dial: func(string) RelayClient { return transferringRelay{transferEnd: transferEnd} }}
		relays.setAddresses([]string{"a", "b"})
		busy, idle, results := relays.getRelays()[0], relays.getRelays()[1], make(chan error, 1)
		go func() {
			_, err := hedge.CallPeer(t.Context(), busy, addressedRelay.Forward, nil)
			results <- err
		}()
		for len(results) == 0 && time.Since(transferEnd) < time.Second {
			time.Sleep(probeInterval)
			relays.recordWinner(idle, busy)
			synctest.Wait()
		}
		if delay := time.Since(transferEnd); delay < 0 || len(results) == 0 ||
			!errors.Is(<-results, kv.ErrUnavailable) {
			t.Errorf("the wait ended %s after the transfer, expected an abort within 1 s after it", delay)
		}
	})
}
