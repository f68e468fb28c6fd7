package etcdgateway

import (
	"context"
	"time"

	"github.com/zorvanne/cutover/kv"
)

const (
	// slotCount bounds the writes in progress, and likewise the reads. etcd has one queue for everything, so a backlog
	// there would also delay renewals, watches and the mirror. See journal/etcd-gateway.md.
	slotCount = 256
	// maxSlotWait outlasts a handover, during which no slot is freed.
	maxSlotWait = 2 * time.Second
)

// slots holds one element for each request in progress.
type slots chan struct{}

// acquire fails only for a request that must not be sent. Waiting requests get their slots in order.
func (s slots) acquire(ctx context.Context) error {
	select {
	case s <- struct{}{}:
		return nil
	default:
	}
	select {
	case s <- struct{}{}:
		return nil
	case <-ctx.Done():
	case <-time.After(maxSlotWait):
	}
	return kv.NewError(kv.CodeOverloaded, "etcd has not answered %d earlier requests", cap(s))
}

func (s slots) release() { <-s }
