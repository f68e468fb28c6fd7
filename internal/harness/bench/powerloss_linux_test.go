package bench

import (
	"errors"
	"os"
	"testing"

	"github.com/zorvanne/cutover/test/crashfs"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestPowerLossDropsNothingAfterSyncFilesystem(t *testing.T) {
	crashfs.RunIsolated(t, func() {
		files := crashfs.New(t)
		testsupport.RequireNoError(t,
			errors.Join(os.WriteFile(files.GetPath("earlier"), nil, 0o600), syncFilesystem(files.GetPath(""))))
		if _, err := os.Stat(files.CutPower(files.GetPoint(), crashfs.Loss{}).GetPath("earlier")); err != nil {
			t.Fatal(crashfs.DescribeLoss(files.GetPoint(), crashfs.Loss{}), err)
		}
	})
}
