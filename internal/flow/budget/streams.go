package budget

// The streams of an HTTP/2 connection share its account, although behind a proxy each may be that of another client.
// A share for each stream would let one client multiply its own. See journal/shared-connections.md.

const (
	// maxSmallBytes is the size up to which a reservation may pass a larger one that has filled its account's share.
	maxSmallBytes = 2 << 20
	// maxStarvedCheckCount leaves a stream at least 1 s in which its own last output may make room.
	maxStarvedCheckCount = 3
)

// ResetCause says why stalled streams should be reset.
type ResetCause uint8

// The causes, by their urgency.
const (
	NoResetCause ResetCause = iota
	// StarvedStream means that another stream of the connection waits for its share.
	StarvedStream
	// ShortPool means that other connections wait.
	ShortPool
)

// Streams is a connection whose streams are read independently.
type Streams interface {
	// CheckStreams calls StreamProgress.RecordCheck for each stream. With a cause it then resets the stalled ones,
	// unless those are all, and returns their number. The caller holds no lock.
	CheckStreams(cause ResetCause) (resetCount int)
}

// SetStreams precedes the account's first reservation.
func (a *Account) SetStreams(streams Streams) {
	a.budget.mutex.Lock()
	defer a.budget.mutex.Unlock()
	a.streams = streams
}

// StreamProgress applies the test for a stalled account to one stream. It is not safe for concurrent use.
type StreamProgress struct {
	sentBytes int64
	// window is nil unless the stream was blocked at the last check.
	window *progressWindow
}

// RecordSent counts size bytes of the stream's output.
func (p *StreamProgress) RecordSent(size int64) { p.sentBytes += size }

// RecordCheck reports whether the stream is stalled. blockedBytes is the output that awaits the stream's own reader.
func (p *StreamProgress) RecordCheck(blockedBytes int64) (isStalled bool) {
	if blockedBytes == 0 {
		*p = StreamProgress{}
		return false
	}
	if p.window == nil {
		p.window = new(progressWindow)
	}
	p.window.addCheck(p.sentBytes)
	p.sentBytes = 0
	return p.window.isStalled(blockedBytes)
}

// checkStreams takes b.mutex. If isStalled, it evicts a unless it has reset a stream.
func (b *Budget) checkStreams(a *Account, streams Streams, cause ResetCause, isStalled bool) {
	resetCount := streams.CheckStreams(cause)
	b.mutex.Lock()
	defer b.unlock()
	b.evictedCount += int64(resetCount)
	if isStalled && resetCount == 0 && !a.isClosed {
		b.evictAccount(a)
	}
}

// The remaining methods need b.mutex.

// checkStarvation reports whether a stream of a has long waited for the share that its other streams hold.
func (b *Budget) checkStarvation(a *Account) (hasStarvedStream bool) {
	for _, kind := range [...]Kind{Replies, Updates} {
		for element := a.waiters[kind].Front(); element != nil; element = element.Next() {
			w := element.Value.(*waiter)
			if w.starvedCheckCount++; !b.isStarved(w) {
				w.starvedCheckCount = 0
			}
			hasStarvedStream = hasStarvedStream || w.starvedCheckCount >= maxStarvedCheckCount
		}
	}
	return hasStarvedStream
}

// isStarved is false for a Buffer that may be waiting for the reader of its own stream. A call has no output yet.
func (b *Budget) isStarved(w *waiter) bool {
	return !b.isWithinShare(w.account, w.kind) &&
		(w.buffer == nil || !w.buffer.hasEvents.Load() && w.account.bufferCount.Load() > 1)
}

// mayPassLargeHolding reports whether a reservation may use the second share that small ones have while large ones
// fill the first.
func (b *Budget) mayPassLargeHolding(a *Account, kind Kind, size int64) bool {
	share := b.limits[kind] / shareDivisor
	return a.streams != nil && size <= maxSmallBytes && a.largeHolding[kind] >= share &&
		a.pooled[kind]-a.largeHolding[kind] < share
}

// findAdmissibleWaiter returns the first waiter of a that its share admits, or nil.
func (b *Budget) findAdmissibleWaiter(a *Account, kind Kind) *waiter {
	element := a.waiters[kind].Front()
	if b.isWithinShare(a, kind) {
		return element.Value.(*waiter)
	}
	for ; element != nil && b.mayPassLargeHolding(a, kind, 0); element = element.Next() {
		if w := element.Value.(*waiter); w.size <= maxSmallBytes {
			return w
		}
	}
	return nil
}
