// Package diskv2 is the v2 disk format: log segments, and one file for each chunk
// and root, all in frames with an XXH3 checksum. docs/formats.md describes it.
package diskv2

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/consensus/disk"
)

// Open opens or creates a v2 data directory.
func Open(directory string) (*disk.Store, error) { return disk.Open(directory, NewBackend()) }

// NewBackend returns the v2 byte formats.
func NewBackend() disk.Backend {
	return disk.Backend{
		Format: codec.V2, Framing: framing{}, LogDirectory: "log",
		BlobNames: []string{chunkDirectoryName, rootDirectoryName}, OpenBlobs: openFiles,
	}
}

// A frame header is little-endian: checksum (8 bytes), salt (8), payload length (4).
// The checksum covers everything after itself.
const (
	saltOffset   = 8
	lengthOffset = 16
	headerSize   = 20
)

type framing struct{}

func (framing) GetHeaderSize() int { return headerSize }

func (framing) SealFrame(frame []byte, salt uint64) {
	binary.LittleEndian.PutUint64(frame[saltOffset:], salt)
	binary.LittleEndian.PutUint32(frame[lengthOffset:], uint32(len(frame)-headerSize))
	binary.LittleEndian.PutUint64(frame, xxh3.Hash(frame[saltOffset:]))
}

func (framing) ParseFrame(data []byte, salt uint64) ([]byte, bool) {
	if len(data) < headerSize || binary.LittleEndian.Uint64(data[saltOffset:]) != salt {
		return nil, false
	}
	end := headerSize + uint64(binary.LittleEndian.Uint32(data[lengthOffset:]))
	if end > uint64(len(data)) || xxh3.Hash(data[saltOffset:end]) != binary.LittleEndian.Uint64(data) {
		return nil, false
	}
	return data[headerSize:end:end], true
}
