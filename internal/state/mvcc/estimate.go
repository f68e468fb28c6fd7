package mvcc

import (
	"math/bits"
	"sync"
	"time"

	"github.com/zorvanne/cutover/kv"
)

// The apply time of each unit of work on a typical server. See journal/apply-backlog.md.
const (
	lookupTime   = 500 * time.Nanosecond
	putTime      = 2 * time.Microsecond
	deleteTime   = 1200 * time.Nanosecond
	scanTime     = 300 * time.Nanosecond
	returnTime   = 400 * time.Nanosecond
	kibibyteTime = 2 * time.Microsecond
	// The bytes that a reply only might have count as 1/unlikelyByteDivisor.
	unlikelyByteDivisor = 5
	// rangeTime allows for the keys that the writes in progress add to a range after its estimate.
	rangeTime = 50 * time.Microsecond

	// maxSampleCount bounds the keys of one op that an estimate visits for their sizes.
	maxSampleCount = 256
	// A reply that cannot exceed maxUnmeasuredBytes is not worth a visit.
	maxUnmeasuredBytes = 4 << 10
	// One of leaseSampleDivisor leased keys is counted.
	leaseSampleDivisor = 32
)

// Estimate predicts the work of a write from this replica's current keys. It affects no result.
type Estimate struct {
	// ApplyTime is for how long the write delays all later ones. It assumes that no compare ends early.
	ApplyTime time.Duration
	// ReplyBytes is the likely kv.OpResult.GetSize, if the branches with the largest replies run.
	ReplyBytes int64
}

// estimator visits the ops of one write in execution order.
type estimator struct {
	store *Store
	// putCount and putBytes describe the write's own puts so far, which maxRecordBytes covers too.
	maxRecordBytes, putCount, putBytes int64
	sampleCount                        int
}

// work is what some ops do. scanCount is limited by kv.MaxWriteScanCount, and maxReplyBytes by kv.MaxWriteReplyBytes.
type work struct {
	duration                             time.Duration
	scanCount, replyBytes, maxReplyBytes int64
}

func (w *work) add(other work) {
	*w = work{w.duration + other.duration, w.scanCount + other.scanCount, w.replyBytes + other.replyBytes,
		w.maxReplyBytes + other.maxReplyBytes}
}

// EstimateWrite takes time in proportion to the size of op, however many keys that covers. It takes no lock.
func (s *Store) EstimateWrite(op *kv.Op) Estimate {
	defer s.beginRead().endRead()
	e := estimator{store: s, maxRecordBytes: s.maxRecordBytes.Load()}
	total := e.estimateOp(op)
	replyBytes := min(total.replyBytes, kv.MaxWriteReplyBytes)
	return Estimate{
		ApplyTime: total.duration + scanTime*time.Duration(min(total.scanCount, kv.MaxWriteScanCount)) +
			getCopyTime(max(replyBytes, min(total.maxReplyBytes, kv.MaxWriteReplyBytes)/unlikelyByteDivisor)),
		ReplyBytes: replyBytes,
	}
}

// EstimateRevocation is EstimateWrite for DeleteLeaseKeys.
func (s *Store) EstimateRevocation(id kv.LeaseID) Estimate {
	s.leaseSample.mutex.Lock()
	defer s.leaseSample.mutex.Unlock()
	return Estimate{ApplyTime: deleteTime * leaseSampleDivisor * time.Duration(s.leaseSample.keyCounts[id])}
}

// leaseSample counts some of each lease's keys, for readers that cannot wait for Store.writeMutex.
type leaseSample struct {
	mutex     sync.Mutex
	keyCounts map[kv.LeaseID]int
}

// countKey adds change to the count of the lease of r, if r belongs to the sample.
func (l *leaseSample) countKey(r *record, change int) {
	if r.hash%leaseSampleDivisor != 0 {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.keyCounts == nil {
		l.keyCounts = map[kv.LeaseID]int{}
	}
	if l.keyCounts[r.lease] += change; l.keyCounts[r.lease] == 0 {
		delete(l.keyCounts, r.lease)
	}
}

// raiseMaxRecordBytes must not run concurrently with itself.
func (s *Store) raiseMaxRecordBytes(size int) {
	if int64(size) > s.maxRecordBytes.Load() {
		s.maxRecordBytes.Store(int64(size))
	}
}

func getCopyTime(byteCount int64) time.Duration {
	return kibibyteTime * time.Duration(byteCount/bytesPerStep)
}

func (e *estimator) estimateOp(op *kv.Op) (total work) {
	switch {
	case op.Put != nil:
		return e.estimatePut(op.Put)
	case op.Range != nil:
		return e.estimateRange(op.Range)
	case op.Delete != nil:
		keyCount := e.countKeys(op.Delete.Keys, 0, &total)
		total.duration += deleteTime * time.Duration(keyCount)
		if op.Delete.ReturnPrevious {
			total.add(e.estimateReply(&kv.RangeRequest{Keys: op.Delete.Keys}, keyCount))
		}
	case op.Txn != nil:
		return e.estimateTxn(op.Txn)
	}
	return total
}

func (e *estimator) estimatePut(request *kv.PutRequest) (total work) {
	if request.ReturnPrevious || request.KeepValue {
		previous := e.estimateReply(&kv.RangeRequest{Keys: kv.KeyRange{Key: request.Key}}, 1)
		if request.ReturnPrevious {
			total = previous
		}
		if request.KeepValue {
			total.duration += getCopyTime(previous.maxReplyBytes)
		}
	}
	total.duration += putTime
	size := int64(len(request.Key) + len(request.Value))
	e.putCount, e.putBytes, e.maxRecordBytes = e.putCount+1, e.putBytes+size, max(e.maxRecordBytes, size)
	return total
}

func (e *estimator) estimateTxn(txn *kv.TxnRequest) (total work) {
	for index := range txn.If {
		compare := &txn.If[index]
		keyCount := e.countKeys(compare.Keys, 0, &total)
		total.scanCount += keyCount * (1 + min(int64(len(compare.Value)), e.maxRecordBytes)/bytesPerStep)
	}
	var branches [2]work
	for branch, ops := range [...][]kv.Op{txn.Then, txn.Else} {
		for index := range ops {
			branches[branch].add(e.estimateOp(&ops[index]))
		}
	}
	success, failure := &branches[0], &branches[1]
	total.add(work{max(success.duration, failure.duration), max(success.scanCount, failure.scanCount),
		max(success.replyBytes, failure.replyBytes), max(success.maxReplyBytes, failure.maxReplyBytes)})
	return total
}

// estimateRange follows execution.addRangeCost.
func (e *estimator) estimateRange(request *kv.RangeRequest) (total work) {
	scanCount := e.countKeys(request.Keys, request.Revision, &total)
	pairCount := scanCount
	if request.CountOnly {
		pairCount = 0
	} else if request.Limit > 0 {
		pairCount = min(pairCount, request.Limit)
	}
	if scansOnlyReturnedKeys(request) {
		scanCount = pairCount
	}
	if request.SortBy != kv.FieldKey {
		scanCount *= int64(max(1, bits.Len64(uint64(pairCount))))
	}
	if request.SortBy == kv.FieldValue {
		scanCount *= 1 + e.maxRecordBytes/bytesPerStep
	}
	total.scanCount += min(scanCount, kv.MaxWriteScanCount)
	total.add(e.estimateReply(request, pairCount))
	return total
}

// countKeys bounds the keys that a scan of keys at revision meets, and adds the cost of finding them to total.
func (e *estimator) countKeys(keys kv.KeyRange, revision kv.Revision, total *work) (keyCount int64) {
	if keys.IsSingleKey() {
		total.duration += lookupTime
		return 1
	}
	total.duration += rangeTime
	e.store.index.traverse(keys, &traversal{
		skip: func(subtree *node, contained bool) bool {
			if contained {
				keyCount += int64(subtree.liveCount.Load())
			}
			return contained
		},
		visit: func(latest *record) bool {
			if latest.isLive() {
				keyCount++
			}
			return true
		},
	})
	if revision > 0 {
		// Any later event may have deleted a key of the range.
		keyCount += int64(max(0, e.store.log.getEnd()-e.store.log.findPositionAfter(revision)))
	}
	return keyCount + e.putCount
}

// estimateReply measures the first of the pairCount keys that request returns. The others may be as large as any.
func (e *estimator) estimateReply(request *kv.RangeRequest, pairCount int64) work {
	pairCount = min(pairCount, kv.MaxWriteReplyBytes/kv.KeyValueOverheadBytes)
	total := work{
		duration:      returnTime * time.Duration(pairCount),
		maxReplyBytes: pairCount * (kv.KeyValueOverheadBytes + e.maxRecordBytes),
	}
	if total.maxReplyBytes <= maxUnmeasuredBytes {
		total.replyBytes = total.maxReplyBytes
		return total
	}
	var visitedCount, visitedBytes int64
	isComplete := e.store.index.traverse(request.Keys, &traversal{
		descending: request.Descending,
		skip:       func(subtree *node, _ bool) bool { return subtree.liveCount.Load() == 0 },
		visit: func(latest *record) bool {
			if e.sampleCount == maxSampleCount {
				return false
			}
			e.sampleCount++
			if latest.isLive() {
				visitedCount, visitedBytes = visitedCount+1, visitedBytes+int64(latest.getReplySize(request.KeysOnly))
			}
			return true
		},
	})
	total.replyBytes = pairCount * max(kv.KeyValueOverheadBytes, visitedBytes/max(visitedCount, 1))
	if isComplete && request.Revision <= 0 {
		total.maxReplyBytes = min(total.maxReplyBytes, visitedBytes+e.putBytes)
	}
	return total
}
