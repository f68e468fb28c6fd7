package history

import (
	"os"
	"strings"
	"testing"

	"github.com/zorvanne/cutover/internal/consensus/disk"
	"github.com/zorvanne/cutover/test/crashfs"
	"github.com/zorvanne/cutover/test/testsupport"
)

// What a power loss drops is what the kernel would otherwise write back at once.
func TestPowerLossDropsOnlyTheLastBlocks(t *testing.T) {
	crashfs.RunIsolated(t, func() {
		files := crashfs.New(t)
		writer, err := NewWriter(files.GetPath(""), 0)
		testsupport.RequireNoError(t, err)
		testsupport.RequireNoError(t, disk.SyncDirectory(files.GetPath("")))
		for range 3 * blocksPerSync * blockBytes / 1000 {
			writer.RecordAnomaly(0, strings.Repeat("x", 1000))
		}
		testsupport.RequireNoError(t, writer.Close())
		info, err := os.Stat(getShardPath(files.CutPower(files.GetPoint(), crashfs.Loss{}).GetPath(""), 0))
		testsupport.RequireNoError(t, err)
		if expected := int64(2 * blocksPerSync * blockBytes); info.Size() < expected {
			t.Fatal(crashfs.DescribeLoss(files.GetPoint(), crashfs.Loss{}), "size =", info.Size(), "expected at least",
				expected)
		}
	})
}
