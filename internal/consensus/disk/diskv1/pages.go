package diskv1

import (
	"encoding/binary"
	"errors"
	"hash/fnv"
	"io"

	"go.etcd.io/bbolt"

	"github.com/zorvanne/cutover/internal/consensus/disk"
)

// bbolt's meta record follows the page header, and ends with the FNV-1a checksum of its other fields.
const (
	metaOffset         = 16
	metaChecksumOffset = 72
)

// A page's header has its element count. Each element of a branch page follows, and ends with a child's page ID.
const (
	elementCountOffset = 10
	pageHeaderSize     = 16
	branchElementSize  = 16
	childIDOffset      = 8
)

// checkMetaPages requires both meta records to be valid. With one damaged, bbolt uses the other,
// which may undo the last commit. A record fits one sector, so a power loss does not tear it.
func (d *database) checkMetaPages() error {
	contents := make([]byte, metaChecksumOffset+8)
	for id := range metaPageCount {
		if _, err := d.file.ReadAt(contents, int64(id)*pageSize); err != nil {
			return err
		}
		checksum := fnv.New64a()
		_, _ = checksum.Write(contents[metaOffset:metaChecksumOffset]) // a hash never fails
		if checksum.Sum64() != binary.NativeEndian.Uint64(contents[metaChecksumOffset:]) {
			return disk.NewCorruptError("meta page %d of chunks.db has an invalid checksum", id)
		}
	}
	return nil
}

// checkPages verifies that the used and the free pages partition the file. bbolt checksums
// neither its page headers nor its free list, and damage there would surface only when a
// later write overwrote live data. Tx.Check cannot be used: it runs on a goroutine where
// a read outside the file ends the process.
func (d *database) checkPages(tx *bbolt.Tx) error {
	if err := d.checkMetaPages(); err != nil {
		return err
	}
	pageCount, freeCount := int(tx.Size()/pageSize), 0
	// usedEnd is the page that follows the last used page and its overflow pages.
	usedEnd := metaPageCount
	contents, tree := make([]byte, pageSize), pageTree{isNode: make([]bool, pageCount), parentIDs: map[uint64]uint64{}}
	for id := metaPageCount; id < pageCount; id++ {
		// Reading in order also fills the page cache, which bbolt's mapping does without readahead.
		if _, err := d.file.ReadAt(contents, int64(id)*pageSize); errors.Is(err, io.EOF) {
			return disk.NewCorruptError("chunks.db ends before page %d of %d", id, pageCount)
		} else if err != nil {
			return err
		}
		page, err := tx.Page(id)
		switch {
		case err != nil:
			return err
		case page.Type == "free" && id < usedEnd:
			return disk.NewCorruptError("page %d of chunks.db is both used and free", id)
		case page.Type == "free":
			freeCount++
		case id < usedEnd:
		case binary.NativeEndian.Uint64(contents) != uint64(id):
			return disk.NewCorruptError("page %d of chunks.db has the ID %d", id, binary.NativeEndian.Uint64(contents))
		case page.Type != "leaf" && page.Type != "branch" &&
			page.Type != "freelist", page.OverflowCount >= pageCount-id:
			return disk.NewCorruptError("page %d of chunks.db has type %s and %d overflow pages", id, page.Type,
				page.OverflowCount)
		default:
			usedEnd = id + 1 + page.OverflowCount
			tree.isNode[id] = page.Type != "freelist"
			if page.Type == "branch" {
				if err := tree.addBranch(uint64(id), contents); err != nil {
					return err
				}
			}
		}
	}
	if listedCount := tx.DB().Stats().FreePageN; listedCount != freeCount {
		return disk.NewCorruptError("the free list of chunks.db has %d pages, of which %d are in the file", listedCount,
			freeCount)
	}
	return tree.checkParents()
}

// pageTree holds the references of branch pages. bbolt follows a cycle of them until the process has no memory left.
type pageTree struct {
	// isNode is true at the ID of each used leaf or branch page.
	isNode    []bool
	parentIDs map[uint64]uint64
}

func (t pageTree) addBranch(id uint64, contents []byte) error {
	count := int(binary.NativeEndian.Uint16(contents[elementCountOffset:]))
	if pageHeaderSize+count*branchElementSize > len(contents) {
		return disk.NewCorruptError("branch page %d of chunks.db has %d elements", id, count)
	}
	for index := range count {
		childID := binary.NativeEndian.Uint64(contents[pageHeaderSize+index*branchElementSize+childIDOffset:])
		if _, hasParent := t.parentIDs[childID]; hasParent {
			return disk.NewCorruptError("page %d of chunks.db has two parents", childID)
		}
		t.parentIDs[childID] = id
	}
	return nil
}

// checkParents requires each child to be a used page from which the parents lead to a root.
func (t pageTree) checkParents() error {
	// Every branch page has at least two children, so a deeper tree would not fit a file.
	const maxDepth = 64
	for childID := range t.parentIDs {
		if childID >= uint64(len(t.isNode)) || !t.isNode[childID] {
			return disk.NewCorruptError("a branch page of chunks.db refers to the unused page %d", childID)
		}
		for id, hasParent, depth := childID, true, 0; hasParent; depth++ {
			if depth > maxDepth {
				return disk.NewCorruptError("the parents of page %d of chunks.db form a cycle", childID)
			}
			id, hasParent = t.parentIDs[id]
		}
	}
	return nil
}
