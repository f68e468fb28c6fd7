package diskv1

import (
	"go.etcd.io/bbolt"

	"github.com/zorvanne/cutover/internal/consensus/disk"
)

const (
	// reservedPageCount free pages keep their blocks, because a deletion is a commit that needs pages.
	// bbolt allocates the lowest ones first.
	reservedPageCount = 16
	// pageHeadBytes of every page keep their block. Tx.Page reads them through the mapping,
	// and a file system in memory would have to allocate a block for that.
	pageHeadBytes = 4 << 10
)

// ReleaseSpace punches holes in the free pages, because bbolt never shrinks its file.
func (d *database) ReleaseSpace() error {
	if !d.hasUnreleasedPages.Swap(false) {
		return nil
	}
	// A running transaction may still read a page that is listed as free, or be about to allocate one.
	d.transactionMutex.Lock()
	defer d.transactionMutex.Unlock()
	return d.recoverCorruption(func() error {
		return d.bolt.View(func(tx *bbolt.Tx) error {
			freeCount := 0
			for id := metaPageCount; id < int(tx.Size()/pageSize); id++ {
				page, err := tx.Page(id)
				if err != nil {
					return err
				}
				if page.Type != "free" {
					id += page.OverflowCount
				} else if freeCount++; freeCount > reservedPageCount {
					disk.PunchHole(d.file, int64(id)*pageSize+pageHeadBytes, pageSize-pageHeadBytes)
				}
			}
			// A failed commit leaves its pages after the last one.
			info, err := d.file.Stat()
			if err == nil && info.Size() > tx.Size() {
				disk.PunchHole(d.file, tx.Size(), info.Size()-tx.Size())
			}
			return err
		})
	})
}
