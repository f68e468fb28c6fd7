package client

import (
	"context"
	"errors"
	"maps"
	"net"
	"sync"
	"syscall"
	"time"

	"github.com/zorvanne/cutover/internal/network/socket"
)

// refusalMemory is well below the shortest backoff, so it delays no client's return to a restarted node by much.
const refusalMemory = 50 * time.Millisecond

// recentRefusals lets the clients of one process share the result of a refused dial.
// Otherwise each of thousands tries every node of a dead cluster; see journal/overload.md.
var recentRefusals = refusalTable{refusals: map[string]refusal{}}

type refusal struct {
	err       error
	expiresAt time.Time
}

type refusalTable struct {
	mutex    sync.Mutex
	refusals map[string]refusal
}

// limitDialer returns a dialer that repeats a recent refusal instead of dialing.
func limitDialer(dial socket.DialFunc) socket.DialFunc {
	return func(ctx context.Context, address string) (net.Conn, error) {
		if err := recentRefusals.findRefusal(address, time.Now()); err != nil {
			return nil, err
		}
		conn, err := dial(ctx, address)
		if errors.Is(err, syscall.ECONNREFUSED) {
			recentRefusals.addRefusal(address, err, time.Now())
		}
		return conn, err
	}
}

func (t *refusalTable) findRefusal(address string, now time.Time) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if found := t.refusals[address]; now.Before(found.expiresAt) {
		return found.err
	}
	return nil
}

func (t *refusalTable) addRefusal(address string, err error, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.refusals, func(_ string, other refusal) bool { return !now.Before(other.expiresAt) })
	t.refusals[address] = refusal{err: err, expiresAt: now.Add(refusalMemory)}
}
