// Package diskv1 is the v1 disk format: write-ahead log files, and a bbolt database
// for chunks and roots, all in frames with a CRC-32C. docs/formats.md describes it.
package diskv1

import (
	"encoding/binary"
	"hash/crc32"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/consensus/disk"
)

// Open opens or creates a v1 data directory.
func Open(directory string) (*disk.Store, error) { return disk.Open(directory, NewBackend()) }

// NewBackend returns the v1 byte formats.
func NewBackend() disk.Backend {
	return disk.Backend{
		Format: codec.V1, Framing: framing{}, LogDirectory: "wal", BlobNames: []string{databaseName},
		OpenBlobs: openDatabase,
	}
}

// A frame header is big-endian: checksum (4 bytes), payload length (4), salt (8).
// The checksum covers everything after itself.
const (
	lengthOffset = 4
	saltOffset   = 8
	headerSize   = 16
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

type framing struct{}

func (framing) GetHeaderSize() int { return headerSize }

func (framing) SealFrame(frame []byte, salt uint64) {
	binary.BigEndian.PutUint32(frame[lengthOffset:], uint32(len(frame)-headerSize))
	binary.BigEndian.PutUint64(frame[saltOffset:], salt)
	binary.BigEndian.PutUint32(frame, crc32.Checksum(frame[lengthOffset:], castagnoli))
}

func (framing) ParseFrame(data []byte, salt uint64) ([]byte, bool) {
	if len(data) < headerSize || binary.BigEndian.Uint64(data[saltOffset:]) != salt {
		return nil, false
	}
	end := headerSize + uint64(binary.BigEndian.Uint32(data[lengthOffset:]))
	if end > uint64(len(data)) || crc32.Checksum(data[lengthOffset:end], castagnoli) != binary.BigEndian.Uint32(data) {
		return nil, false
	}
	return data[headerSize:end:end], true
}
