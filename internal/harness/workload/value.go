package workload

import (
	"bytes"
	"encoding/binary"
	"math/bits"

	"github.com/zorvanne/cutover/internal/harness/history"
)

// A value is its write ID and then pseudorandom bytes that depend on the ID, the
// key and the length, so any received value can be verified without a lookup.
const (
	minValueBytes = 8
	// The ID is multiplied by an odd constant so that its bytes are incompressible too.
	idMultiplier = 0x9e3779b97f4a7c15
	idInverse    = 0xf1de83e19937733d
)

// wordStream is the wyrand generator.
type wordStream uint64

func newWordStream(scrambledID uint64, key history.Key, length int) wordStream {
	return wordStream(scrambledID ^ uint64(key)*0xd1342543de82ef95 ^ uint64(length)*0xaf251af3b0f025b5)
}

func (s *wordStream) nextWord() uint64 {
	*s += 0xa0761d6478bd642f
	high, low := bits.Mul64(uint64(*s), uint64(*s)^0xe7037ed1a0b428db)
	return high ^ low
}

// fillValue overwrites value, which has at least minValueBytes bytes.
func fillValue(value []byte, id history.OperationID, key history.Key) {
	scrambledID := uint64(id) * idMultiplier
	stream := newWordStream(scrambledID, key, len(value))
	binary.LittleEndian.PutUint64(value, scrambledID)
	for value = value[8:]; len(value) >= 8; value = value[8:] {
		binary.LittleEndian.PutUint64(value, stream.nextWord())
	}
	var tail [8]byte
	binary.LittleEndian.PutUint64(tail[:], stream.nextWord())
	copy(value, tail[:])
}

// verifyValue returns the write ID of value, or history.CorruptValue.
func verifyValue(value []byte, key history.Key) history.OperationID {
	if len(value) < minValueBytes {
		return history.CorruptValue
	}
	scrambledID := binary.LittleEndian.Uint64(value)
	stream := newWordStream(scrambledID, key, len(value))
	var difference uint64
	for value = value[8:]; len(value) >= 8; value = value[8:] {
		difference |= binary.LittleEndian.Uint64(value) ^ stream.nextWord()
	}
	var tail [8]byte
	binary.LittleEndian.PutUint64(tail[:], stream.nextWord())
	if difference != 0 || !bytes.HasPrefix(tail[:], value) {
		return history.CorruptValue
	}
	return history.OperationID(scrambledID * idInverse)
}
