package mux

import "testing"

// A queued message is charged for its size, so its buffer must not be much larger.
func TestPayloadCapacityFollowsSize(t *testing.T) {
	for range 3 {
		for size := 0; size <= 2*maxPooledBytes; size += 1 + size/3 {
			payload := acquirePayload(size)
			if capacity := cap(*payload); capacity < size || capacity > max(4*size, 2<<smallPayloadBits) {
				t.Fatalf("acquirePayload(%d) has capacity %d", size, capacity)
			}
			releasePayload(payload)
		}
	}
}
