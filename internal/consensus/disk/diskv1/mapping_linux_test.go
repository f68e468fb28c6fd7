package diskv1

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/zorvanne/cutover/internal/consensus/disk"
	"github.com/zorvanne/cutover/test/testsupport"
)

// measureResidentBytes returns the resident size of bbolt's mapping.
func measureResidentBytes(t *testing.T, blobs disk.Blobs) int {
	mappings, err := os.ReadFile("/proc/self/smaps")
	testsupport.RequireNoError(t, err)
	_, fields, _ := strings.Cut(string(mappings), fmt.Sprintf("\n%08x-", blobs.(*database).bolt.Info().Data))
	_, value, _ := strings.Cut(fields, "\nRss:")
	var kibibyteCount int
	_, err = fmt.Sscan(value, &kibibyteCount)
	testsupport.RequireNoError(t, err)
	return kibibyteCount << 10
}

func TestChunksDoNotStayResident(t *testing.T) {
	const chunkCount, chunkBytes = 64, 256 << 10
	// A deletion touches one page of each chunk, so the limit is below that.
	const maxResidentBytes = chunkCount * pageSize / 2
	newChunk := func(id disk.ChunkID) []byte { return bytes.Repeat([]byte{byte(id)}, chunkBytes) }
	directory := t.TempDir()
	blobs, err := openDatabase(directory)
	testsupport.RequireNoError(t, err)
	var ids []disk.ChunkID
	for id := range disk.ChunkID(chunkCount) {
		testsupport.RequireNoError(t, blobs.WriteChunk(id, newChunk(id)))
		ids = append(ids, id)
	}
	checkResidentBytes := func(operation string) {
		t.Helper()
		if actual := measureResidentBytes(t, blobs); actual > maxResidentBytes {
			t.Errorf("%d bytes of chunks.db are resident after %s; expected at most %d", actual, operation,
				maxResidentBytes)
		}
	}

	closeErr := blobs.Close()
	blobs, err = openDatabase(directory)
	testsupport.RequireNoError(t, errors.Join(closeErr, err))
	defer func() { testsupport.RequireNoError(t, blobs.Close()) }()
	checkResidentBytes("openDatabase")

	for _, id := range ids {
		frame, err := blobs.ReadChunk(id)
		testsupport.RequireNoError(t, err)
		if !bytes.Equal(frame, newChunk(id)) {
			t.Fatalf("chunk %d differs from what was written", id)
		}
	}
	checkResidentBytes("ReadChunk")

	testsupport.RequireNoError(t, blobs.DeleteChunks(ids))
	checkResidentBytes("DeleteChunks")
}
