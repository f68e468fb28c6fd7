package mux

import "time"

const (
	// markerBytes is the size of the frames without priority between two FrameMarker.
	markerBytes = 16 << 10
	// An uploadWindow holds from 64 KiB to 16 MiB.
	minWindowMarkers, maxWindowMarkers = 4, 1024
	// MaxQueuedMarkers bounds a server's unsent echoes. The frame that fills a window may exceed it.
	MaxQueuedMarkers = 2 * maxWindowMarkers
	// windowIdleTimeout is the time without a marker in flight after which the measurements of the path are discarded.
	windowIdleTimeout = time.Second
	// From a maxDelay of minLongDelay, which is that of a TTL of 10 s, the window starts with initialMarkersPerSecond
	// for each second of it. The largest request then needs at most three round trips.
	minLongDelay            = 1250 * time.Millisecond
	initialMarkersPerSecond = 12
)

// uploadWindow bounds the time for which a priority message waits behind the bytes that a proxy or a router has
// buffered. The server echoes each marker. The window grows while the round trip is within maxDelay of the shortest
// one, and otherwise shrinks. A nil window is always open. See
// journal/bugs/bug-renewals-wait-behind-buffered-upload.md.
type uploadWindow struct {
	maxDelay time.Duration
	// unmarkedBytes counts the bytes after the last marker.
	unmarkedBytes int
	// markers holds those in flight, oldest first.
	markers []sentMarker
	// extraMarkerCount is the size of the window beyond minWindowMarkers.
	extraMarkerCount int
	// minRoundTrip is 0 before the first echo. echoedAt is the time of the latest.
	minRoundTrip time.Duration
	echoedAt     time.Time
}

type sentMarker struct {
	sentAt time.Time
	// inFlightCount is the number of markers in flight at sentAt, this one included.
	inFlightCount int
}

func (w *uploadWindow) isOpen() bool {
	return w == nil || len(w.markers) < minWindowMarkers+w.extraMarkerCount
}

func (w *uploadWindow) getInitialExtraCount() int {
	if w.maxDelay < minLongDelay {
		return 0
	}
	return int(min(w.maxDelay.Seconds()*initialMarkersPerSecond, maxWindowMarkers)) - minWindowMarkers
}

// recordFrame returns the number of markers that must follow a frame of size bytes.
func (w *uploadWindow) recordFrame(now time.Time, size int) (markerCount int) {
	if len(w.markers) == 0 && now.Sub(w.echoedAt) > windowIdleTimeout {
		w.extraMarkerCount, w.minRoundTrip = w.getInitialExtraCount(), 0
	}
	for w.unmarkedBytes += size; w.unmarkedBytes >= markerBytes; w.unmarkedBytes -= markerBytes {
		w.markers = append(w.markers, sentMarker{now, len(w.markers) + 1})
		markerCount++
	}
	return markerCount
}

func (w *uploadWindow) recordEcho(now time.Time) error {
	if w == nil || len(w.markers) == 0 {
		return NewMalformedError("echo of a marker that was not sent")
	}
	oldest := w.markers[0]
	roundTrip := max(now.Sub(oldest.sentAt), 1)
	if w.minRoundTrip == 0 || roundTrip < w.minRoundTrip {
		w.minRoundTrip = roundTrip
	}
	// At the rate of this round trip, fittingCount markers would be delayed by maxDelay. Only a window that is in use
	// grows.
	fittingCount := int(min(float64(w.minRoundTrip+w.maxDelay)/float64(roundTrip), 2)*float64(oldest.inFlightCount) +
		0.5)
	extraCount := min(max(fittingCount, minWindowMarkers), maxWindowMarkers) - minWindowMarkers
	if roundTrip > w.minRoundTrip+w.maxDelay {
		w.extraMarkerCount = min(w.extraMarkerCount, extraCount)
	} else {
		w.extraMarkerCount = max(w.extraMarkerCount, extraCount)
	}
	w.markers, w.echoedAt = w.markers[1:], now
	return nil
}

// LimitUploadDelay keeps other messages from delaying a renewal by much more than maxDelay, which must be positive,
// or than the transfer of the initial window.
func (c *Client) LimitUploadDelay(maxDelay time.Duration) { c.outbox.limitUploadDelay(maxDelay) }

func (o *Outbox) limitUploadDelay(maxDelay time.Duration) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.scheduler.window == nil {
		o.scheduler.window = &uploadWindow{}
	}
	w := o.scheduler.window
	w.maxDelay = maxDelay
	w.extraMarkerCount = min(w.extraMarkerCount, w.getInitialExtraCount())
}

func (o *Outbox) handleEcho() (err error) {
	o.mutex.Lock()
	if !o.closed {
		err = o.scheduler.window.recordEcho(time.Now())
	}
	o.mutex.Unlock()
	o.flushQueue()
	return err
}
