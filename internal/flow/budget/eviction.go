package budget

import "time"

const (
	// Checks are counted instead of elapsed time, so a pause of this process evicts nobody.
	checkInterval = 500 * time.Millisecond
	// An account is stalled if it has had transfers throughout stallCheckCount checks, at a
	// rate that needs more than maxDrainCheckCount checks for the bytes that it holds.
	stallCheckCount, maxDrainCheckCount = 4, 64
)

// progressWindow holds the bytes that an account transferred in its latest consecutive checks with unfinished
// transfers.
type progressWindow struct {
	checkCount int
	byteCounts [stallCheckCount]int64
}

func (w *progressWindow) addCheck(byteCount int64) {
	w.byteCounts[w.checkCount%stallCheckCount] = byteCount
	w.checkCount++
}

func (w *progressWindow) isStalled(heldBytes int64) bool {
	var total int64
	for _, byteCount := range w.byteCounts {
		total += byteCount
	}
	// The first check covers an unknown time.
	return w.checkCount > stallCheckCount && total*(maxDrainCheckCount/stallCheckCount) < heldBytes
}

// checkProgress evicts the stalled accounts that hold part of a pool that is short.
func (b *Budget) checkProgress() {
	b.mutex.Lock()
	defer b.unlock()
	var isShort [kindCount]bool
	for kind := range kindCount {
		isShort[kind] = b.findNextWaiter(kind) != nil
	}
	isShort[Requests] = b.used[Requests] > b.limits[Requests]/2
	var stalled []*Account
	for a := range b.holders {
		byteCount := a.transferredBytes.Swap(0)
		if a.wasDrained.Swap(false) || a.transferCount.Load() == 0 {
			a.progress = progressWindow{}
			continue
		}
		a.progress.addCheck(byteCount)
		heldBytes, causesShortage := int64(0), false
		for kind, size := range a.pooled {
			heldBytes += size
			causesShortage = causesShortage || size > 0 && isShort[kind]
		}
		isStalled := causesShortage && a.progress.isStalled(heldBytes)
		if streams := a.streams; streams != nil && (causesShortage || heldBytes > a.pooled[Requests]) {
			cause := NoResetCause
			if b.checkStarvation(a) {
				cause = StarvedStream
			}
			if causesShortage {
				cause = ShortPool
			}
			b.callbacks = append(b.callbacks, func() { b.checkStreams(a, streams, cause, isStalled) })
		} else if isStalled {
			stalled = append(stalled, a)
		}
	}
	for _, a := range stalled {
		b.evictAccount(a)
	}
	b.isCheckScheduled = false
	if len(b.holders) > 0 {
		b.ensureCheckScheduled()
	}
}

// The remaining methods need b.mutex.

func (b *Budget) ensureCheckScheduled() {
	if !b.isCheckScheduled {
		b.isCheckScheduled = true
		b.scheduleCheck(b.checkProgress)
	}
}

// evictLargest keeps the charges that could not be refused within twice the pool of Requests.
func (b *Budget) evictLargest() {
	for b.used[Requests] > 2*b.limits[Requests] {
		var largest *Account
		for a := range b.holders {
			if largest == nil || a.pooled[Requests] > largest.pooled[Requests] {
				largest = a
			}
		}
		b.evictAccount(largest)
	}
}

func (b *Budget) evictAccount(a *Account) {
	b.evictedCount++
	// The connection is closed before a waiter uses its bytes.
	b.callbacks = append(b.callbacks, a.evict)
	b.closeAccount(a)
}
