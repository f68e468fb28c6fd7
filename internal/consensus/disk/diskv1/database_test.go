package diskv1

import (
	"bytes"
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"go.etcd.io/bbolt"

	"github.com/zorvanne/cutover/internal/consensus/disk"
	"github.com/zorvanne/cutover/test/testsupport"
)

func newFrame(id disk.ChunkID) []byte { return bytes.Repeat([]byte{byte(id)}, 3*pageSize/2) }

// newDatabaseImage returns a file that holds chunk 2 and some free pages, and the IDs of its used pages.
func newDatabaseImage(t *testing.T) (image []byte, usedPages []int) {
	directory := t.TempDir()
	blobs, err := openDatabase(directory)
	testsupport.RequireNoError(t, err)
	testsupport.RequireNoError(t, errors.Join(blobs.WriteChunk(1, newFrame(1)), blobs.WriteChunk(2, newFrame(2)),
		blobs.DeleteChunks([]disk.ChunkID{1})))
	testsupport.RequireNoError(t, blobs.(*database).runRead(func(tx *bbolt.Tx) error {
		for id := 2; id < int(tx.Size()/pageSize); id++ {
			page, err := tx.Page(id)
			testsupport.RequireNoError(t, err)
			if page.Type != "free" {
				usedPages, id = append(usedPages, id), id+page.OverflowCount
			}
		}
		image, err = os.ReadFile(filepath.Join(directory, "chunks.db"))
		image = image[:tx.Size()]
		return err
	}))
	testsupport.RequireNoError(t, blobs.Close())
	return image, usedPages
}

// useDatabase returns the first error of a sequence that reads, writes and deletes.
func useDatabase(t *testing.T, directory string) error {
	blobs, err := openDatabase(directory)
	if err != nil {
		return err
	}
	defer func() { testsupport.RequireNoError(t, blobs.Close()) }()
	if _, err := blobs.ListChunks(); err != nil {
		return err
	}
	if _, err := blobs.ReadChunk(2); err != nil {
		return err
	}
	if err := blobs.WriteChunk(3, newFrame(3)); err != nil {
		return err
	}
	if err := blobs.DeleteChunks([]disk.ChunkID{2}); err != nil {
		return err
	}
	frame, err := blobs.ReadChunk(3)
	if err == nil && !bytes.Equal(frame, newFrame(3)) {
		return errors.New("chunk 3 differs from what was written")
	}
	return err
}

func TestDamagedPageHeadersNeverCrashTheProcess(t *testing.T) {
	image, usedPages := newDatabaseImage(t)
	directory, corruptCount := t.TempDir(), 0
	for _, page := range usedPages {
		for offset := range 48 {
			damaged := bytes.Clone(image)
			damaged[page*pageSize+offset] ^= 0xff
			testsupport.RequireNoError(t, os.WriteFile(filepath.Join(directory, "chunks.db"), damaged, 0o600))
			if err := useDatabase(t, directory); errors.Is(err, disk.ErrCorrupt) {
				corruptCount++
			} else if err != nil {
				t.Errorf("page %d, offset %d: error = %v, expected none or ErrCorrupt", page, offset, err)
			}
		}
	}
	if corruptCount == 0 {
		t.Fatal("no damage was detected")
	}
}

func TestDamagedMetaPageIsCorruption(t *testing.T) {
	image, _ := newDatabaseImage(t)
	directory := t.TempDir()
	for metaPage := range metaPageCount {
		for offset := metaOffset; offset < metaChecksumOffset+8; offset += 3 {
			damaged := bytes.Clone(image)
			damaged[metaPage*pageSize+offset] ^= 1
			testsupport.RequireNoError(t, os.WriteFile(filepath.Join(directory, "chunks.db"), damaged, 0o600))
			if err := useDatabase(t, directory); !errors.Is(err, disk.ErrCorrupt) {
				t.Fatalf("meta page %d, offset %d: error = %v, expected ErrCorrupt", metaPage, offset, err)
			}
		}
	}
}

func TestBranchPageThatRefersToItselfIsCorruption(t *testing.T) {
	directory := t.TempDir()
	blobs, err := openDatabase(directory)
	testsupport.RequireNoError(t, err)
	for id := range disk.ChunkID(32) {
		testsupport.RequireNoError(t, blobs.WriteChunk(id, newFrame(id)[:pageSize/8]))
	}
	var branchIDs []int
	testsupport.RequireNoError(t, blobs.(*database).runRead(func(tx *bbolt.Tx) error {
		for id := metaPageCount; id < int(tx.Size()/pageSize); id++ {
			if page, err := tx.Page(id); err == nil && page.Type == "branch" {
				branchIDs = append(branchIDs, id)
			}
		}
		return nil
	}))
	testsupport.RequireNoError(t, blobs.Close())
	if len(branchIDs) == 0 {
		t.Fatal("the database has no branch page")
	}
	path := filepath.Join(directory, "chunks.db")
	image, err := os.ReadFile(path)
	testsupport.RequireNoError(t, err)
	testsupport.RequireNoError(t, useDatabase(t, directory))

	const firstChildOffset = 24
	binary.NativeEndian.PutUint64(image[branchIDs[0]*pageSize+firstChildOffset:], uint64(branchIDs[0]))
	testsupport.RequireNoError(t, os.WriteFile(path, image, 0o600))
	// A read through that page would never return.
	if blobs, err = openDatabase(directory); !errors.Is(err, disk.ErrCorrupt) {
		t.Errorf("error = %v, expected ErrCorrupt", err)
	}
	if err == nil {
		testsupport.RequireNoError(t, blobs.Close())
	}
}
