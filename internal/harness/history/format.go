package history

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"path/filepath"

	"github.com/zorvanne/cutover/kv"
)

// A record file is a header (magic, version, shard) and then blocks (length,
// CRC-32C, records). A record is its type, the microseconds since the previous
// record, and its fields as varints. The last record is recordClose.
// A block's CRC covers the records of all blocks up to it, so a dropped or repeated block fails.
const (
	formatVersion = 2
	// In firstFormatVersion a CRC covers one block, and the manifest has none.
	firstFormatVersion = 1
	fileMagic          = "cutover-history\n"
	fileHeaderBytes    = len(fileMagic) + 8
	blockHeaderBytes   = 8

	// The low bits of an OperationID are its shard, and the rest its sequence in the shard.
	shardBits = 10
	// MaxShardCount bounds the number of Writers of one history.
	MaxShardCount = 1 << shardBits
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

func checkFormatVersion(version int) error {
	if version < firstFormatVersion || version > formatVersion {
		return fmt.Errorf("version is %d; this binary reads versions %d to %d", version, firstFormatVersion,
			formatVersion)
	}
	return nil
}

type recordType uint8

const (
	recordStartClient recordType = iota + 1
	recordCrashClient
	recordStopClient
	recordBeginFault
	recordEndFault
	recordInvoke
	recordReturn
	recordOpenWatch
	recordEvents
	recordEndWatch
	recordLeaseLost
	recordToken
	recordAnomaly
	recordBeginScan
	recordScanItems
	recordEndScan
	recordClose
	recordFirstRenewalTimeout
)

// The flags of a read's Invocation.
const (
	flagHasFrom = 1 << iota
	flagExcludeFrom
	flagMonotonic
)

func getShardPath(directory string, shard int) string {
	return filepath.Join(directory, fmt.Sprintf("shard-%04d.history", shard))
}

func newOperationID(shard int, sequence uint64) OperationID {
	return OperationID(sequence<<shardBits | uint64(shard))
}

func (id OperationID) getSequence() uint64 { return uint64(id) >> shardBits }

func (t OperationType) isRead() bool { return t == Get || t == Range || t == Page }

// encoder appends fields to a block.
type encoder struct{ data []byte }

func (e *encoder) appendNumbers(numbers ...uint64) {
	for _, number := range numbers {
		e.data = binary.AppendUvarint(e.data, number)
	}
}

func (e *encoder) appendText(text string) {
	e.appendNumbers(uint64(len(text)))
	e.data = append(e.data, text...)
}

func (e *encoder) appendLeases(leases []kv.LeaseID) {
	e.appendNumbers(uint64(len(leases)))
	for _, lease := range leases {
		e.appendNumbers(uint64(lease))
	}
}

func (e *encoder) appendItems(items []Item) {
	e.appendNumbers(uint64(len(items)))
	for i := range items {
		item := &items[i]
		e.appendNumbers(uint64(item.Key), uint64(item.ModRevision), uint64(item.Version))
		if item.Version != 0 {
			e.appendNumbers(uint64(item.Value), uint64(item.ModRevision-item.CreateRevision), uint64(item.Lease))
		}
	}
}

func (e *encoder) appendInvocation(call *Invocation, queuedMicroseconds uint64) {
	e.appendNumbers(uint64(call.Type), uint64(call.Client), queuedMicroseconds)
	switch {
	case call.Type.isRead():
		flags := selectFlag(call.HasFrom, flagHasFrom) | selectFlag(call.ExcludeFrom, flagExcludeFrom) |
			selectFlag(call.Monotonic, flagMonotonic)
		e.appendNumbers(uint64(call.Scope.Type), uint64(call.Scope.Key), flags, uint64(call.Limit),
			uint64(call.Revision))
		if call.HasFrom {
			e.appendNumbers(uint64(call.From))
		}
	case call.Type == Grant:
		e.appendNumbers(uint64(call.TTL.Milliseconds()))
	case call.Type == Renew:
		e.appendLeases(call.Leases)
	default:
		e.appendNumbers(uint64(call.Revision), uint64(call.Lease), uint64(len(call.Keys)))
		for _, key := range call.Keys {
			e.appendNumbers(uint64(key))
		}
	}
}

// The fields of a Reply that are present.
const (
	flagMore = 1 << iota
	flagItems
	flagWriteResult
)

func (e *encoder) appendReply(reply *Reply) {
	hasWriteResult := reply.DeletedCount != 0 || reply.Lease != 0 || len(reply.MissingLeases) != 0
	flags := selectFlag(reply.More, flagMore) | selectFlag(len(reply.Items) != 0, flagItems) |
		selectFlag(hasWriteResult, flagWriteResult)
	e.appendNumbers(uint64(reply.Outcome), flags, uint64(reply.Revision))
	if len(reply.Items) != 0 {
		e.appendItems(reply.Items)
	}
	if hasWriteResult {
		e.appendNumbers(uint64(reply.DeletedCount), uint64(reply.Lease))
		e.appendLeases(reply.MissingLeases)
	}
}

func selectFlag(isSet bool, flag uint64) uint64 {
	if isSet {
		return flag
	}
	return 0
}
