package store

import (
	"testing"
	"time"

	"github.com/zorvanne/cutover/kv"
)

func TestAlignedTicksSendAnIdleHeartbeatWithinItsInterval(t *testing.T) {
	for _, interval := range []time.Duration{0, 30 * time.Second, kv.MaxIdleHeartbeatInterval} {
		hello := &kv.Hello{IdleInterval: interval}
		for phase := time.Duration(0); phase < tickResolution; phase += time.Millisecond {
			updatedAt := time.Unix(1000, 0).Add(phase)
			now := updatedAt
			for isDue := false; !isDue; isDue = isIdleHeartbeatDue(hello, now.Sub(updatedAt)) {
				now = now.Add(alignTickDelay(now, kv.IdleHeartbeatInterval))
				if offset := time.Duration(now.UnixNano()) % tickResolution; offset != 0 {
					t.Fatalf("a tick is %v after a multiple of %v", offset, tickResolution)
				}
			}
			actual, limit := now.Sub(updatedAt), hello.GetIdleInterval()
			if actual > limit || actual < limit-time.Second {
				t.Fatalf("the heartbeat came after %v, expected just under %v", actual, limit)
			}
		}
	}
}
