package mux

import (
	"errors"
	"testing"
	"time"

	"github.com/zorvanne/cutover/test/testsupport"
)

// simulateUpload sends size bytes over a link with an unbounded buffer. It returns the time of the last echo, and the
// longest wait in that buffer.
func simulateUpload(
	t *testing.T, w *uploadWindow, now time.Time, size, bytesPerSecond int, roundTrip time.Duration,
) (_ time.Time, maxWait time.Duration) {
	var echoTimes []time.Time
	for idleAt := now; size > 0 || len(echoTimes) > 0; {
		if size > 0 && w.isOpen() {
			size -= markerBytes * w.recordFrame(now, markerBytes)
			wait := max(idleAt.Sub(now), 0) + markerBytes*time.Second/time.Duration(bytesPerSecond)
			idleAt, maxWait = now.Add(wait), max(maxWait, wait)
			echoTimes = append(echoTimes, idleAt.Add(roundTrip))
			continue
		}
		now, echoTimes = echoTimes[0], echoTimes[1:]
		if err := w.recordEcho(now); err != nil {
			t.Fatal(err)
		}
	}
	return now, maxWait
}

func TestUploadWindowBoundsTheDelayAndFillsTheLink(t *testing.T) {
	const maxDelay, transferSeconds = 375 * time.Millisecond, 20
	// Each link follows a faster one, whose measurements must not be used.
	w, now := &uploadWindow{maxDelay: maxDelay}, time.Unix(0, 0)
	for _, roundTrip := range []time.Duration{time.Millisecond, 100 * time.Millisecond, time.Second} {
		for _, bytesPerSecond := range []int{10_000_000, 1_000_000, 100_000} {
			start := now.Add(2 * windowIdleTimeout)
			var maxWait time.Duration
			now, maxWait = simulateUpload(t, w, start, transferSeconds*bytesPerSecond, bytesPerSecond, roundTrip)
			waitLimit := maxDelay*5/4 + minWindowMarkers*markerBytes*time.Second/time.Duration(bytesPerSecond)
			// At 1 s, the window grows by 37.5% in a round trip, and needs 16 of them to reach 10 MB.
			durationLimit := transferSeconds*time.Second*21/20 + 16*roundTrip
			if maxWait > waitLimit || now.Sub(start) > durationLimit {
				t.Errorf("%d B/s, round trip %v: wait %v and duration %v, expected at most %v and %v", bytesPerSecond,
					roundTrip, maxWait, now.Sub(start), waitLimit, durationLimit)
			}
		}
	}
}

func TestFullUploadWindowPassesOnlyPriorityAndStarvesNothing(t *testing.T) {
	const largeID, smallID, priorityID = 1, 2, 3
	sentBytes := map[CallID]int{}
	encoder := encoderFunc(func(batch []byte, frame Frame) []byte {
		sentBytes[frame.ID] += len(frame.Payload)
		return append(batch, frame.Payload...)
	})
	outgoing := scheduler{window: &uploadWindow{maxDelay: 0}, encoder: encoder}
	outgoing.addMessage(newTestMessage(largeID, 1<<20, 0, false))
	for range 1 << 10 {
		outgoing.addMessage(newTestMessage(smallID, 1<<10, 0, false))
	}
	for echoCount := range 32 {
		outgoing.fillBatch(nil)
		outgoing.addMessage(newTestMessage(priorityID, 1, 0, true))
		for outgoing.canFillBatch() {
			outgoing.fillBatch(nil)
		}
		if limit := (minWindowMarkers + echoCount + 1) * markerBytes; sentBytes[largeID]+sentBytes[smallID] > limit ||
			sentBytes[priorityID] != echoCount+1 {
			t.Fatalf("bytes by ID after %d echoes are %v, expected every priority message and at most %d more",
				echoCount, sentBytes, limit)
		}
		if err := outgoing.window.recordEcho(time.Now()); err != nil {
			t.Fatal(err)
		}
	}
	if min(sentBytes[largeID], sentBytes[smallID]) < 2*batchBytes {
		t.Errorf("bytes by ID are %v, expected at least %d of both the large and the small messages", sentBytes,
			2*batchBytes)
	}
}

func TestEchoWithoutAMarkerIsMalformed(t *testing.T) {
	if err := new(Outbox).handleEcho(); !errors.Is(err, ErrMalformed) {
		t.Errorf("an echo without a marker returned %v, expected ErrMalformed", err)
	}
}

func TestUploadWindowOfALongLeaseStartsLarger(t *testing.T) {
	const roundTrip = 400 * time.Millisecond
	for ttl, expectedCount := range map[time.Duration]int{10 * time.Second: 3, time.Minute: 2, time.Hour: 1} {
		start := time.Unix(0, 0)
		end, _ := simulateUpload(t, &uploadWindow{maxDelay: ttl / 8}, start, 1536<<10, 100_000_000, roundTrip)
		if count := int(end.Sub(start) / roundTrip); count != expectedCount {
			t.Errorf("the largest request takes %d round trips with a TTL of %v, expected %d", count, ttl,
				expectedCount)
		}
		// A renewal times out after a third of the TTL.
		if _, maxWait := simulateUpload(t, &uploadWindow{maxDelay: ttl / 8}, start, 20_000_000, 100_000,
			roundTrip); maxWait+roundTrip > ttl/3 {
			t.Errorf("a renewal waits %v at 100 kB/s with a TTL of %v, expected at most %v", maxWait, ttl,
				ttl/3-roundTrip)
		}
	}
}

func TestKnownIssueUploadWindowDelaysAPutOnADistantLink(t *testing.T) {
	start := time.Unix(0, 0)
	end, _ := simulateUpload(t, &uploadWindow{maxDelay: 375 * time.Millisecond}, start, 1_400_000, 100_000_000,
		400*time.Millisecond)
	testsupport.ExpectFailure(t, "bug-renewals-wait-behind-buffered-upload", end.Sub(start) > 2*time.Second,
		"the upload takes over 2 s (%v) on a link with spare capacity", end.Sub(start))
}
