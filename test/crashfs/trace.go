package crashfs

import (
	"math/rand/v2"
	"slices"
)

// sectorBytes is the unit in which a write can be torn.
const sectorBytes = 512

// fileID names a file or directory, whatever its path.
type fileID int

const rootID fileID = 1

// entry is a name in a directory. The zero value is no entry.
type entry struct {
	directory fileID
	name      string
}

type operationKind int

const (
	// kindEntry removes the entry from and adds the entry to, atomically. Either may be zero.
	kindEntry operationKind = iota
	kindWrite
	// kindTruncate sets the size to offset.
	kindTruncate
	// kindPunch zeroes length bytes at offset.
	kindPunch
	kindSync
	kindFailedSync
	// kindSyncAll makes all earlier operations durable.
	kindSyncAll
)

type operation struct {
	kind        operationKind
	file        fileID
	isDirectory bool
	from, to    entry
	offset      int64
	length      int64
	data        []byte
}

// Point is a moment in a file system's life: the number of operations before it.
type Point int

// listUnsynced returns the ascending indexes of the operations that a power loss after trace may drop.
// A sync covers only its own file's contents, or its own directory's entries, and nothing that a failed sync has
// covered.
func listUnsynced(trace []operation) (indexes []int) {
	isSynced := map[fileID]bool{0: true}
	for index, op := range slices.Backward(trace) {
		if op.kind == kindSyncAll {
			break
		}
		switch {
		case op.kind == kindSync || op.kind == kindFailedSync:
			isSynced[op.file] = op.kind == kindSync
		case op.kind == kindEntry && (!isSynced[op.from.directory] || !isSynced[op.to.directory]),
			op.kind != kindEntry && !isSynced[op.file]:
			indexes = append(indexes, index)
		}
	}
	slices.Reverse(indexes)
	return indexes
}

// Loss selects what a power loss keeps. The zero value keeps no unsynced operation.
type Loss struct {
	// Seed, if not 0, keeps each unsynced operation or not at random, and tears writes.
	Seed uint64
	// Only, if not 0, keeps just the unsynced operation with that number, counted from 1. Except keeps all but that
	// one.
	Only, Except int
}

// applyLoss returns the operations of trace that survive.
func applyLoss(trace []operation, loss Loss) []operation {
	numbers := map[int]int{}
	for position, index := range listUnsynced(trace) {
		numbers[index] = position + 1
	}
	random := rand.New(rand.NewPCG(loss.Seed, uint64(len(trace))))
	// Operations on one name persist in order, so one that survives keeps the earlier ones.
	isKeptEntry := map[entry]bool{}
	var kept []operation
	for index, op := range slices.Backward(trace) {
		number := numbers[index]
		isKept := number == 0 || number == loss.Only || loss.Except != 0 && number != loss.Except ||
			loss.Seed != 0 && random.IntN(2) == 0
		switch {
		case op.kind == kindEntry && (isKept || isKeptEntry[op.from] || isKeptEntry[op.to]):
			isKeptEntry[op.from], isKeptEntry[op.to] = true, true
			delete(isKeptEntry, entry{})
			kept = append(kept, op)
		case op.kind == kindWrite && number != 0 && loss.Seed != 0 && random.IntN(2) == 0:
			kept = append(kept, tearWrite(op, random)...)
		case isKept:
			kept = append(kept, op)
		}
	}
	slices.Reverse(kept)
	return append(kept, operation{kind: kindSyncAll})
}

// tearWrite keeps about half of the sectors of a write, in up to 8 runs.
func tearWrite(write operation, random *rand.Rand) (parts []operation) {
	runBytes := int64(len(write.data)/8/sectorBytes+1) * sectorBytes
	for offset, data := write.offset, write.data; len(data) > 0; {
		length := min(int64(len(data)), runBytes-offset%sectorBytes)
		if random.IntN(2) == 0 {
			parts = append(parts, operation{kind: kindWrite, file: write.file, offset: offset, data: data[:length]})
		}
		offset, data = offset+length, data[length:]
	}
	return parts
}

// listEntries returns the operation that created each entry that exists after trace.
func listEntries(trace []operation) map[entry]operation {
	entries := map[entry]operation{}
	for _, op := range trace {
		if op.kind == kindEntry {
			delete(entries, op.from)
			entries[op.to] = op
		}
	}
	delete(entries, entry{})
	return entries
}
