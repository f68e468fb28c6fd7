package history

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/zorvanne/cutover/kv"
)

// record is one decoded record. Only the fields of its type are meaningful, and only
// until the visitor returns. The decoder has validated every ID and keyspace in it.
type record struct {
	kind      recordType
	time      microseconds
	operation *operation
	items     []Item
	site      int
	client    ClientID
	watch     WatchID
	scan      ScanID
	fault     ClientFault
	reason    WatchEnd
	scope     Scope
	key       Key
	revision  kv.Revision
	lease     kv.LeaseID
	flag      bool
	text      string
}

// operation is an invocation, joined with its reply from recordReturn on.
type operation struct {
	id                           OperationID
	call                         Invocation
	reply                        Reply
	scheduled, invoked, returned microseconds
	// minRevision is for the visitor: what the client had seen at the invocation.
	minRevision observation
}

// decoder decodes the records of one shard. Before recordClose, it reports a
// recordReturn with OutcomeUnknown for each operation that had none.
type decoder struct {
	shard    int
	manifest *Manifest
	visit    func(*record)

	data []byte
	// err is the first error; reads return 0 once it is set.
	err    error
	record record

	recordCount, clientCount, watchCount, scanCount int64
	lastSequence                                    uint64
	pending                                         map[uint64]*operation
	unused                                          []*operation
	isClosed                                        bool
}

func newDecoder(shard int, manifest *Manifest, visit func(*record)) *decoder {
	return &decoder{shard: shard, manifest: manifest, visit: visit, pending: map[uint64]*operation{}}
}

func (d *decoder) decodeBlock(block []byte) error {
	d.data = block
	for len(d.data) > 0 {
		if d.isClosed {
			return fmt.Errorf("%d bytes follow the last record", len(d.data))
		}
		d.recordCount++
		d.decodeRecord()
		if d.err != nil {
			return fmt.Errorf("record %d: %w", d.recordCount, d.err)
		}
		d.visit(&d.record)
	}
	return nil
}

func (d *decoder) decodeRecord() {
	r := &d.record
	r.kind = recordType(d.readBounded("record type", 1, int64(recordFirstRenewalTimeout)))
	r.time += microseconds(d.readBounded("time", 0, int64(maxTime-r.time)))
	switch r.kind {
	case recordStartClient:
		d.clientCount++
		r.site, r.text = d.readSite(), d.readText()
	case recordCrashClient, recordStopClient:
		r.client = d.readClient()
	case recordBeginFault, recordEndFault:
		r.client, r.fault = d.readClient(), ClientFault(d.readBounded("fault", 1, int64(FaultDelay)))
	case recordInvoke:
		r.operation = d.readInvocation()
	case recordReturn:
		r.operation = d.readReply()
	case recordOpenWatch:
		d.watchCount++
		r.client, r.scope, r.revision, r.flag = d.readClient(), d.readScope(), d.readRevision(), d.readNumber() != 0
	case recordEvents:
		r.watch, r.items = d.readWatch(), d.readItems()
	case recordEndWatch:
		r.watch, r.reason, r.revision = d.readWatch(), WatchEnd(d.readBounded("reason", 1, int64(WatchBehind))),
			d.readRevision()
	case recordLeaseLost, recordFirstRenewalTimeout:
		r.client, r.lease = d.readClient(), kv.LeaseID(d.readNumber())
	case recordToken:
		r.client, r.key, r.revision = d.readClient(), d.readKey(), d.readRevision()
	case recordAnomaly:
		r.site, r.text = d.readSite(), d.readText()
	case recordBeginScan:
		d.scanCount++
		r.site, r.revision, r.flag, r.text = d.readSite(), d.readRevision(), d.readNumber() != 0, d.readText()
	case recordScanItems:
		r.scan, r.items = d.readScan(), d.readItems()
	case recordEndScan:
		r.scan = d.readScan()
	case recordClose:
		d.isClosed = true
		d.returnPendingOperations()
	}
}

func (d *decoder) returnPendingOperations() {
	for _, sequence := range slices.Sorted(maps.Keys(d.pending)) {
		op := d.pending[sequence]
		op.returned, op.reply = d.record.time, Reply{Outcome: OutcomeUnknown}
		d.visit(&record{kind: recordReturn, time: op.returned, operation: op})
	}
}

func (d *decoder) readInvocation() *operation {
	var op *operation
	if last := len(d.unused) - 1; last >= 0 {
		op, d.unused = d.unused[last], d.unused[:last]
	} else {
		op = &operation{}
	}
	d.lastSequence++
	d.pending[d.lastSequence] = op
	op.id, op.invoked = newOperationID(d.shard, d.lastSequence), d.record.time

	call := &op.call
	*call = Invocation{Keys: call.Keys[:0], Leases: call.Leases[:0]}
	call.Type, call.Client = OperationType(d.readBounded("operation type", 1, int64(Revoke))), d.readClient()
	op.scheduled = op.invoked - microseconds(d.readBounded("queueing time", 0, int64(maxTime)))
	switch {
	case call.Type.isRead():
		call.Scope = d.readScope()
		flags := d.readNumber()
		call.HasFrom, call.ExcludeFrom, call.Monotonic = flags&flagHasFrom != 0, flags&flagExcludeFrom != 0,
			flags&flagMonotonic != 0
		call.Limit, call.Revision = int(d.readBounded("limit", 0, math.MaxInt)), d.readRevision()
		if call.HasFrom {
			call.From = d.readKey()
		}
	case call.Type == Grant:
		call.TTL = time.Duration(d.readBounded("TTL", 0, math.MaxInt64/int64(time.Millisecond))) * time.Millisecond
	case call.Type == Renew:
		call.Leases = d.readLeases(call.Leases)
	default:
		d.readWrite(call)
	}
	return op
}

func (d *decoder) readWrite(call *Invocation) {
	call.Revision, call.Lease = d.readRevision(), kv.LeaseID(d.readNumber())
	for range d.readLength() {
		key := d.readKey()
		if key.IsLock() != (call.Type == Lock || call.Type == Unlock) {
			d.setError("%v has key %#x, whose lock bit does not fit it", call.Type, key)
		}
		call.Keys = append(call.Keys, key)
	}
	isBatch := call.Type == Put || call.Type == Delete
	if count := len(call.Keys); call.Type != Revoke && (count == 0 || count > 1 && !isBatch) {
		d.setError("%v has %d keys", call.Type, count)
	}
}

func (d *decoder) readReply() *operation {
	sequence := d.lastSequence - d.readNumber()
	op := d.pending[sequence]
	if op == nil {
		d.setError("operation %d returns, but is not outstanding", newOperationID(d.shard, sequence))
		return nil
	}
	delete(d.pending, sequence)
	d.unused = append(d.unused, op)
	op.returned = d.record.time

	reply := &op.reply
	*reply = Reply{MissingLeases: reply.MissingLeases[:0]}
	reply.Outcome = Outcome(d.readBounded("outcome", 1, int64(OutcomeUnknown)))
	flags := d.readNumber()
	reply.More, reply.Revision = flags&flagMore != 0, d.readRevision()
	if flags&flagItems != 0 {
		reply.Items = d.readItems()
	}
	if flags&flagWriteResult != 0 {
		reply.DeletedCount, reply.Lease = int(d.readNumber()), kv.LeaseID(d.readNumber())
		reply.MissingLeases = d.readLeases(reply.MissingLeases)
	}
	return op
}

func (d *decoder) readItems() []Item {
	items := d.record.items[:0]
	for range d.readLength() {
		item := Item{Key: d.readKey(), ModRevision: d.readRevision(), Version: int64(d.readNumber())}
		if item.Version != 0 {
			item.Value = OperationID(d.readNumber())
			item.CreateRevision = item.ModRevision - d.readRevision()
			item.Lease = kv.LeaseID(d.readNumber())
		}
		items = append(items, item)
	}
	d.record.items = items
	return items
}

func (d *decoder) readLeases(leases []kv.LeaseID) []kv.LeaseID {
	for range d.readLength() {
		leases = append(leases, kv.LeaseID(d.readNumber()))
	}
	return leases
}

func (d *decoder) readScope() Scope {
	return Scope{Type: ScopeType(d.readBounded("scope", 1, int64(ScopeKeyspace))), Key: d.readKey()}
}

func (d *decoder) readKey() Key {
	key := Key(d.readNumber())
	if key.GetKeyspace() >= len(d.manifest.Keyspaces) {
		d.setError("a key is in keyspace %d; the manifest has %d keyspaces", key.GetKeyspace(),
			len(d.manifest.Keyspaces))
	}
	return key
}

func (d *decoder) readText() string {
	length := d.readLength()
	text := string(d.data[:length])
	d.data = d.data[length:]
	return text
}

func (d *decoder) readSite() int {
	return int(d.readBounded("site", 0, int64(len(d.manifest.Sites)-1)))
}

func (d *decoder) readClient() ClientID      { return ClientID(d.readBounded("client", 1, d.clientCount)) }
func (d *decoder) readWatch() WatchID        { return WatchID(d.readBounded("watch", 1, d.watchCount)) }
func (d *decoder) readScan() ScanID          { return ScanID(d.readBounded("scan", 1, d.scanCount)) }
func (d *decoder) readRevision() kv.Revision { return kv.Revision(d.readNumber()) }

// readLength reads the length of a list whose elements take at least a byte each.
func (d *decoder) readLength() int {
	length := d.readNumber()
	if length > uint64(len(d.data)) {
		d.setError("length %d exceeds the %d bytes left in the block", length, len(d.data))
		return 0
	}
	return int(length)
}

func (d *decoder) readBounded(name string, lowest, highest int64) int64 {
	number := int64(d.readNumber())
	if number < lowest || number > highest {
		d.setError("%s is %d; expected %d to %d", name, number, lowest, highest)
		return 0
	}
	return number
}

func (d *decoder) readNumber() uint64 {
	number, length := binary.Uvarint(d.data)
	if length <= 0 {
		d.setError("malformed varint")
		return 0
	}
	d.data = d.data[length:]
	return number
}

func (d *decoder) setError(format string, arguments ...any) {
	if d.err == nil {
		d.err = fmt.Errorf(format, arguments...)
	}
	d.data = nil
}
