package disk

import (
	"fmt"

	"github.com/zorvanne/cutover/internal/base/codec"
)

// Backend supplies the byte formats of one version.
type Backend struct {
	// Format encodes log records and roots.
	Format  codec.Format
	Framing Framing
	// LogDirectory is the subdirectory that holds the log segments.
	LogDirectory string
	// BlobNames are the entries of the data directory that hold chunks and roots.
	BlobNames []string
	// OpenBlobs opens or creates the chunk and root storage in the data directory.
	OpenBlobs func(directory string) (Blobs, error)
}

// Framing adds a length and a checksum to a payload. A frame is valid only for the
// salt that it was sealed with, which exposes stale and misdirected writes.
type Framing interface {
	// GetHeaderSize returns the number of bytes that precede a payload.
	GetHeaderSize() int
	// SealFrame fills in the header at the start of frame; the rest is the payload.
	SealFrame(frame []byte, salt uint64)
	// ParseFrame returns the payload of the frame at the start of data, if it is valid.
	ParseFrame(data []byte, salt uint64) (payload []byte, valid bool)
}

// Blobs stores framed chunks and roots. Its methods may run concurrently.
// Missing or damaged data is reported as ErrCorrupt. A failed write may be repeated, unless it returns the result of
// MarkPermanent.
type Blobs interface {
	// WriteChunk returns once frame has reached the device, and does not retain it.
	// The chunk need not survive a crash until the next WriteRoot.
	WriteChunk(id ChunkID, frame []byte) error
	ReadChunk(id ChunkID) ([]byte, error)
	// DeleteChunks ignores missing chunks and need not be durable.
	DeleteChunks(ids []ChunkID) error
	// ReleaseSpace returns the space of deleted and failed chunks to the file system.
	ReleaseSpace() error
	ListChunks() ([]ChunkID, error)
	// WriteRoot makes all written chunks durable, and then replaces the root
	// atomically and durably. A nil frame deletes the root.
	WriteRoot(name string, frame []byte) error
	ReadRoots() (map[string][]byte, error)
	Close() error
}

// sealMessage overwrites buffer with a frame that holds *pointerToStruct.
func (b *Backend) sealMessage(buffer []byte, pointerToStruct any, salt uint64) []byte {
	frame := b.Format.Append(b.startFrame(buffer), pointerToStruct)
	b.Framing.SealFrame(frame, salt)
	return frame
}

// startFrame overwrites buffer with an empty frame header.
func (b *Backend) startFrame(buffer []byte) []byte {
	return append(buffer[:0], make([]byte, b.Framing.GetHeaderSize())...)
}

// parseMessage decodes the frame at the start of data and returns its size, or 0 if it is invalid.
func (b *Backend) parseMessage(data []byte, pointerToStruct any, salt uint64) (frameSize int, err error) {
	payload, valid := b.Framing.ParseFrame(data, salt)
	if !valid {
		return 0, nil
	}
	if err := b.Format.Unmarshal(payload, pointerToStruct); err != nil {
		return 0, fmt.Errorf("%w: %w", ErrUndecodable, err)
	}
	return b.Framing.GetHeaderSize() + len(payload), nil
}
