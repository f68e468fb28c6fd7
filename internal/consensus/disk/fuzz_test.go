package disk_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/zorvanne/cutover/internal/consensus/disk"
	"github.com/zorvanne/cutover/test/testsupport"
)

func sealFrame(backend disk.Backend, payload []byte, salt uint64) []byte {
	frame := append(make([]byte, backend.Framing.GetHeaderSize()), payload...)
	backend.Framing.SealFrame(frame, salt)
	return frame
}

func FuzzParseFrame(f *testing.F) {
	for _, backend := range backends {
		f.Add(sealFrame(backend, []byte("payload"), 7), uint64(7))
	}
	f.Fuzz(func(t *testing.T, data []byte, salt uint64) {
		for _, backend := range backends {
			if payload, valid := backend.Framing.ParseFrame(data, salt); valid &&
				!bytes.HasPrefix(data, sealFrame(backend, payload, salt)) {
				t.Fatalf("%s accepted a frame that SealFrame does not produce", backend.Format)
			}
			frame := sealFrame(backend, data, salt)
			if payload, valid := backend.Framing.ParseFrame(frame, salt); !valid || !bytes.Equal(payload, data) {
				t.Fatalf("%s rejected or changed its own frame", backend.Format)
			}
			if _, valid := backend.Framing.ParseFrame(frame, salt+1); valid {
				t.Fatalf("%s accepted a frame with another salt", backend.Format)
			}
		}
	})
}

// FuzzReplaySegment seals its inputs, so that they pass the checksums and reach the record decoder.
func FuzzReplaySegment(f *testing.F) {
	type entry struct {
		Index uint64 `field:"1"`
		Term  uint64 `field:"2"`
	}
	type record struct {
		SyncedSize int64 `field:"1"`
		State      *struct {
			Term uint64 `field:"1"`
		} `field:"2"`
		Entries []entry `field:"3"`
	}
	for _, backend := range backends {
		seed := backend.Format.Append(nil, &record{SyncedSize: 900, Entries: []entry{{5, 1}, {6, 1}, {2, 2}, {9, 2}}})
		f.Add(backend.Format.Append(nil, &struct{}{}), seed, []byte("torn"))
	}
	f.Fuzz(func(t *testing.T, header, payload, garbage []byte) {
		for _, backend := range backends {
			directory := t.TempDir()
			closeStore(t, openStore(t, backend, directory))
			frame := sealFrame(backend, payload, 0)
			segment := bytes.Join([][]byte{sealFrame(backend, header, 1), frame, garbage, frame}, nil)
			testsupport.RequireNoError(t,
				os.WriteFile(filepath.Join(directory, backend.LogDirectory, "0000000000000001.log"), segment, 0o600))
			log, err := recoverLog(backend, directory)
			if err != nil && !errors.Is(err, disk.ErrCorrupt) && !errors.Is(err, disk.ErrUndecodable) {
				t.Fatalf("error = %v, expected none, ErrCorrupt or ErrUndecodable", err)
			}
			for i, entry := range log.Entries {
				if entry.GetIndex() != log.Entries[0].GetIndex()+uint64(i) {
					t.Fatalf("entry %d has index %d, but the first has %d", i, entry.GetIndex(),
						log.Entries[0].GetIndex())
				}
			}
		}
	})
}
