package etcdapi

import (
	"context"
	"errors"
	"time"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/wire/etcdconn"
	"github.com/zorvanne/cutover/internal/wire/grpcserver"
	"github.com/zorvanne/cutover/kv"
)

// lockDelayInterval separates two attempts of a write that the lock delay refuses.
const lockDelayInterval = time.Second

// sendAfterLockDelay sends request, and repeats it while the lock delay after a restore refuses it, so that a stock
// mutex waits as it would for another holder. It returns that refusal, which had no effect, if the call cannot wait.
func (s *server) sendAfterLockDelay(ctx context.Context, call *etcdconn.Call, request *kv.Request,
) (*kv.Response, error) {
	// See getCallTimeout for why a call of the npm package must end.
	npmDeadline := time.Now().Add(longOutageTimeout)
	for {
		attempt := *request
		response, err := s.sendRequest(ctx, call, &attempt)
		if _, isDelayed := errors.AsType[lockDelayError](err); !isDelayed {
			return response, err
		}
		if call.Library == replication.LibraryNode && time.Now().After(npmDeadline) {
			return nil, err
		}
		waitContext, cancel := wakeup.WithCancelChannel(ctx, call.GetStopSignal())
		reacquireSlot := grpcserver.ReleaseSlot(ctx)
		hasWaited := wakeup.Sleep(waitContext, lockDelayInterval)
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
