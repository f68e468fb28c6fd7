package etcdapi

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/wire/etcdconn"
	"github.com/zorvanne/cutover/internal/wire/grpcserver"
	"github.com/zorvanne/cutover/kv"
)

// Two attempts of a write that the lock delay refuses are apart by what remains of that delay, within these bounds.
// Each attempt costs a log entry, and every client of a site may be waiting.
const (
	minLockDelayInterval = time.Second
	maxLockDelayInterval = time.Minute
)

// sendAfterLockDelay sends request, and repeats it while the lock delay after a restore refuses it, so that a stock
// mutex waits as it would for another holder. It returns that refusal, which had no effect, if the call cannot wait.
func (s *server) sendAfterLockDelay(ctx context.Context, call *etcdconn.Call, request *kv.Request,
) (*kv.Response, error) {
	// See getCallTimeout for why a call of the npm package must end.
	npmDeadline := time.Now().Add(longOutageTimeout)
	for {
		attempt := *request
		response, err := s.sendRequest(ctx, call, &attempt)
		delay, isDelayed := errors.AsType[lockDelayError](err)
		if !isDelayed {
			return response, err
		}
		// The random part spreads the attempts at the end of the delay.
		interval := min(max(delay.remaining+rand.N(minLockDelayInterval), minLockDelayInterval), maxLockDelayInterval)
		if call.Library == replication.LibraryNode {
			if time.Now().After(npmDeadline) {
				return nil, err
			}
			interval = minLockDelayInterval
		}
		waitContext, cancel := wakeup.WithCancelChannel(ctx, call.GetStopSignal())
		reacquireSlot := grpcserver.ReleaseSlot(ctx)
		hasWaited := wakeup.Sleep(waitContext, interval)
		reacquireSlot()
		cancel()
		switch {
		case ctx.Err() != nil:
			return nil, err
		case !hasWaited:
			return nil, call.Refuse(ctx)
		}
		if err := holdDuringOutage(ctx, call); err != nil {
			return nil, err
		}
	}
}
