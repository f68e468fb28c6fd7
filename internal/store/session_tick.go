package store

import (
	"time"

	"github.com/zorvanne/cutover/kv"
)

// tickResolution lets about 100 of a node's 8,000 idle sessions tick together.
const tickResolution = 64 * time.Millisecond

// alignTickDelay rounds delay down, so that the timers of many sessions share a wake-up of the process.
func alignTickDelay(now time.Time, delay time.Duration) time.Duration {
	return delay - time.Duration(now.Add(delay).UnixNano())%tickResolution
}

// isIdleHeartbeatDue selects the tick that is nearest to the end of the idle interval, since aligned ticks are early.
func isIdleHeartbeatDue(hello *kv.Hello, sinceUpdate time.Duration) bool {
	return sinceUpdate+kv.IdleHeartbeatInterval/2 >= hello.GetIdleInterval()
}
