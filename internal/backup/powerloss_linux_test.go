package backup

import (
	"fmt"
	"io"
	"testing"

	"github.com/zorvanne/cutover/internal/base/snapshot"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/crashfs"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestPowerLossLeavesOneCompleteBackup(t *testing.T) {
	crashfs.RunIsolated(t, func() {
		files := crashfs.New(t)
		saveRevision := func(revision kv.Revision) crashfs.Point {
			_, err := Save(files.GetPath("site.db"), func(output io.Writer) error {
				return snapshot.Write(output,
					snapshot.Contents{Revision: revision, ScanEvents: func(func(*kv.Event) error) error {
						return nil
					}})
			})
			testsupport.RequireNoError(t, err)
			return files.GetPoint()
		}
		start, end := saveRevision(5), saveRevision(6)
		files.CheckPowerLosses(start, func(point crashfs.Point, crashed *crashfs.FileSystem) error {
			a, err := Open(crashed.GetPath("site.db"))
			if err != nil {
				return err
			}
			defer a.Close()
			if point == end && a.Revision != 6 {
				return fmt.Errorf("the backup has revision %d, expected 6", a.Revision)
			}
			return nil
		})
	})
}
