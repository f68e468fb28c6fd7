package watch

import (
	"sync"

	"github.com/zorvanne/cutover/internal/base/wakeup"
)

// scanKind separates the scans that take milliseconds from those that every new watch needs.
type scanKind uint8

const (
	smallScan scanKind = iota
	// largeScan reads a revision with thousands of a watch's events.
	largeScan
	scanKindCount
)

// catchUpLane is the scans of one kind of one group of clients.
type catchUpLane struct {
	group string
	// A gateway's stream carries many clients, so it does not wait behind the group's others.
	isGateway bool
	kind      scanKind
}

// catchUpQueue serves the lanes of a kind round robin, and the streams of each in order. A stream is in a lane at
// most once.
type catchUpQueue struct {
	mutex   sync.Mutex
	streams map[catchUpLane][]*Stream
	// lanes holds the keys of streams, the next one first.
	lanes     [scanKindCount][]catchUpLane
	available chan struct{}
}

func (q *catchUpQueue) push(stream *Stream, kind scanKind) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	lane := catchUpLane{stream.group, stream.isGateway, kind}
	if len(q.streams[lane]) == 0 {
		q.lanes[kind] = append(q.lanes[kind], lane)
	}
	q.streams[lane] = append(q.streams[lane], stream)
	wakeup.SendSignal(q.available)
}

// pop returns a stream that waits for kind, or else for the other kind, or else nil.
func (q *catchUpQueue) pop(kind scanKind) (*Stream, scanKind) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.streams) == 0 {
		return nil, 0
	}
	if len(q.lanes[kind]) == 0 {
		kind = (kind + 1) % scanKindCount
	}
	lane := q.lanes[kind][0]
	streams := q.streams[lane]
	stream := streams[0]
	streams[0], q.lanes[kind] = nil, q.lanes[kind][1:]
	if len(streams) == 1 {
		delete(q.streams, lane)
	} else {
		q.streams[lane], q.lanes[kind] = streams[1:], append(q.lanes[kind], lane)
	}
	if len(q.streams) > 0 {
		wakeup.SendSignal(q.available)
	}
	return stream, kind
}
