package history

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"sync"
	"time"

	"github.com/zorvanne/cutover/kv"
)

const (
	blockBytes = 256 << 10
	// queuedBlockCount is how far the disk may fall behind before recording blocks.
	queuedBlockCount = 256
	// blocksPerSync spreads the writes. Otherwise the kernel flushes minutes of history
	// at once, which stalls the logs of the nodes that share the disk; see journal/full-scale.md.
	blocksPerSync = 4
)

// Writer appends one process's records to a history. It is safe for concurrent use,
// stamps each record with the time of the call, keeps no reference to its arguments
// and does its I/O on a goroutine of its own. Close reports any I/O error.
type Writer struct {
	shard   int
	getTime func() time.Time
	// Record times are origin's wall time plus monotonic time, so a clock step cannot reorder them.
	origin  time.Time
	blocks  chan []byte
	written chan error

	mutex sync.Mutex
	encoder
	lastTime     int64
	lastSequence uint64
	lastClient   ClientID
	lastWatch    WatchID
	lastScan     ScanID
	closed       bool
}

// NewWriter creates the file of one shard, and directory if it does not exist.
func NewWriter(directory string, shard int) (*Writer, error) {
	return newWriter(directory, shard, time.Now)
}

func newWriter(directory string, shard int, getTime func() time.Time) (*Writer, error) {
	if shard < 0 || shard >= MaxShardCount {
		return nil, fmt.Errorf("history shard is %d; expected 0 to %d", shard, MaxShardCount-1)
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(getShardPath(directory, shard), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, err
	}
	w := &Writer{
		shard: shard, getTime: getTime, origin: readOrigin(getTime),
		blocks: make(chan []byte, queuedBlockCount), written: make(chan error, 1),
	}
	w.startBlock()
	go func() { w.written <- w.writeBlocks(file) }()
	return w, nil
}

// readOrigin returns a time whose wall and monotonic readings were not separated by a
// preemption: the monotonic clock is read second, so a preemption makes it too late.
func readOrigin(getTime func() time.Time) time.Time {
	origin := getTime()
	for range 8 {
		if next := getTime(); next.Sub(origin) < next.Round(0).Sub(origin.Round(0)) {
			origin = next
		}
	}
	return origin
}

func (w *Writer) writeBlocks(file *os.File) error {
	header := binary.LittleEndian.AppendUint32([]byte(fileMagic), formatVersion)
	_, err := file.Write(binary.LittleEndian.AppendUint32(header, uint32(w.shard)))
	blockCount, checksum := 0, uint32(0)
	for block := range w.blocks {
		if err != nil {
			continue
		}
		records := block[blockHeaderBytes:]
		binary.LittleEndian.PutUint32(block, uint32(len(records)))
		checksum = crc32.Update(checksum, checksumTable, records)
		binary.LittleEndian.PutUint32(block[4:], checksum)
		_, err = file.Write(block)
		blockCount++
		if err == nil && blockCount%blocksPerSync == 0 {
			err = file.Sync()
		}
	}
	return errors.Join(err, file.Close())
}

func (w *Writer) startBlock() { w.data = make([]byte, blockHeaderBytes, blockBytes+4096) }

// AlignManifest converts the times of manifest, which this process took with time.Now,
// to the clock of w's records. They differ if the wall clock was stepped after w was created.
func (w *Writer) AlignManifest(manifest *Manifest) {
	times := []*time.Time{&manifest.LoadStart, &manifest.LoadEnd}
	for i := range manifest.Steps {
		times = append(times, &manifest.Steps[i].Start, &manifest.Steps[i].End)
	}
	for i := range manifest.Events {
		times = append(times, &manifest.Events[i].Start, &manifest.Events[i].End)
	}
	for _, t := range times {
		*t = w.origin.Add(t.Sub(w.origin))
	}
}

// beginRecord locks w until endRecord. Reading the clock under the lock makes the
// order of the file the order of time.
func (w *Writer) beginRecord(kind recordType, fields ...uint64) time.Time {
	w.mutex.Lock()
	now := w.getTime()
	timestamp := max(w.lastTime, (w.origin.UnixNano()+int64(now.Sub(w.origin)))/1000)
	w.appendNumbers(uint64(kind), uint64(timestamp-w.lastTime))
	w.appendNumbers(fields...)
	w.lastTime = timestamp
	return now
}

func (w *Writer) endRecord() {
	if w.closed {
		w.data = w.data[:0]
	} else if len(w.data) >= blockBytes {
		w.blocks <- w.data
		w.startBlock()
	}
	w.mutex.Unlock()
}

func (w *Writer) writeRecord(kind recordType, fields ...uint64) {
	w.beginRecord(kind, fields...)
	w.endRecord()
}

// StartClient records a new client of Manifest.Sites[site]; a replacement is a new client.
// A client whose group is empty, such as the preloader or the observer, has no limits.
func (w *Writer) StartClient(site int, group string) ClientID {
	w.beginRecord(recordStartClient, uint64(site))
	defer w.endRecord()
	w.appendText(group)
	w.lastClient++
	return w.lastClient
}

// CrashClient records that client crashes or is killed. Call it before its requests
// are canceled. Replies and events that still arrive may be recorded.
func (w *Writer) CrashClient(client ClientID) { w.writeRecord(recordCrashClient, uint64(client)) }

// StopClient records that client stops renewing its leases because the run is over.
// Unlike CrashClient, it does not excuse the requests that are outstanding.
func (w *Writer) StopClient(client ClientID) { w.writeRecord(recordStopClient, uint64(client)) }

// BeginFault records that fault is about to affect client. Faults may overlap.
func (w *Writer) BeginFault(client ClientID, fault ClientFault) {
	w.writeRecord(recordBeginFault, uint64(client), uint64(fault))
}

// EndFault records that a fault passed to BeginFault has ended.
func (w *Writer) EndFault(client ClientID, fault ClientFault) {
	w.writeRecord(recordEndFault, uint64(client), uint64(fault))
}

// Invoke records a request that is about to be sent.
func (w *Writer) Invoke(call *Invocation) OperationID {
	now := w.beginRecord(recordInvoke)
	defer w.endRecord()
	var queued time.Duration
	if !call.Scheduled.IsZero() {
		queued = max(0, now.Sub(call.Scheduled))
	}
	w.appendInvocation(call, uint64(queued.Microseconds()))
	w.lastSequence++
	return newOperationID(w.shard, w.lastSequence)
}

// Return records the end of operation id, at most once, as soon as the library returns.
func (w *Writer) Return(id OperationID, reply *Reply) {
	w.beginRecord(recordReturn)
	defer w.endRecord()
	w.appendNumbers(w.lastSequence - id.getSequence())
	w.appendReply(reply)
}

// OpenWatch records a watch that must deliver every change in scope after the given
// revision, which is that of its initial read. Call it after that read and before the
// library gets the watch. A watch that the library resumes is still the same watch.
func (w *Writer) OpenWatch(client ClientID, scope Scope, after kv.Revision, isSlowConsumer bool) WatchID {
	w.beginRecord(recordOpenWatch, uint64(client), uint64(scope.Type), uint64(scope.Key), uint64(after),
		selectFlag(isSlowConsumer, 1))
	defer w.endRecord()
	w.lastWatch++
	return w.lastWatch
}

// RecordEvents records one delivery of a watch to the application, unsplit and in order.
func (w *Writer) RecordEvents(watch WatchID, events []Item) {
	w.beginRecord(recordEvents, uint64(watch))
	defer w.endRecord()
	w.appendItems(events)
}

// EndWatch records the end of a watch. through matters only with WatchDrained.
func (w *Writer) EndWatch(watch WatchID, reason WatchEnd, through kv.Revision) {
	w.writeRecord(recordEndWatch, uint64(watch), uint64(reason), uint64(through))
}

// RecordLeaseLost records that client gives up lease, because the store no longer has
// it or because a whole TTL has passed since its last acknowledged renewal was sent.
func (w *Writer) RecordLeaseLost(client ClientID, lease kv.LeaseID) {
	w.writeRecord(recordLeaseLost, uint64(client), uint64(lease))
}

// FirstRenewalTimeout is how long clientv3 waits for the answer to a lease's first keepalive, whatever its TTL.
const FirstRenewalTimeout = 5 * time.Second

// RecordFirstRenewalTimeout records that client repeats the first renewal of lease after FirstRenewalTimeout.
func (w *Writer) RecordFirstRenewalTimeout(client ClientID, lease kv.LeaseID) {
	w.writeRecord(recordFirstRenewalTimeout, uint64(client), uint64(lease))
}

// RecordToken records that client presents its fencing token for lock: after the
// Return of its Lock, and again before the Invoke of its Unlock, even after a pause.
func (w *Writer) RecordToken(client ClientID, lock Key, token kv.Revision) {
	w.writeRecord(recordToken, uint64(client), uint64(lock), uint64(token))
}

// RecordAnomaly records a response that no other record can express, such as a key
// of no keyspace. It fails the invariants.
func (w *Writer) RecordAnomaly(site int, description string) {
	w.beginRecord(recordAnomaly, uint64(site))
	defer w.endRecord()
	w.appendText(description)
}

// BeginScan records the start of a scan. Call it once the first page has given the revision.
func (w *Writer) BeginScan(scan Scan) ScanID {
	w.beginRecord(recordBeginScan, uint64(scan.Site), uint64(scan.Revision), selectFlag(scan.Final, 1))
	defer w.endRecord()
	w.appendText(string(scan.Cluster))
	w.lastScan++
	return w.lastScan
}

// RecordScanItems records one page of a scan.
func (w *Writer) RecordScanItems(scan ScanID, items []Item) {
	w.beginRecord(recordScanItems, uint64(scan))
	defer w.endRecord()
	w.appendItems(items)
}

// EndScan records that a scan has returned every key. Omit it for a scan that
// failed. Each site needs at least one complete final scan.
func (w *Writer) EndScan(scan ScanID) { w.writeRecord(recordEndScan, uint64(scan)) }

// Close completes the file; the checker refuses a file that was not closed. Later
// records are discarded, and a second Close does nothing.
func (w *Writer) Close() error {
	w.beginRecord(recordClose)
	defer w.endRecord()
	if w.closed {
		return nil
	}
	w.closed = true
	w.blocks <- w.data
	w.data = nil
	close(w.blocks)
	return <-w.written
}
