package consensus

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/consensus/disk"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestIncompleteCopyIsNotRead(t *testing.T) {
	c := newRecordingCluster(t, 1)
	c.writeAndStop()
	c.writeAndStop()
	for name, damage := range map[string]func(directory, lastSegment string) error{
		"no last segment": func(_, lastSegment string) error { return os.Remove(lastSegment) },
		"half of the last segment": func(_, lastSegment string) error {
			contents, _ := os.ReadFile(lastSegment)
			return os.Truncate(lastSegment, int64(len(contents)/2))
		},
		"no record": func(directory, _ string) error {
			return os.Remove(filepath.Join(directory, disk.IdentitiesName))
		},
	} {
		directory := t.TempDir()
		testsupport.RequireNoError(t, os.CopyFS(directory, os.DirFS(c.nodes[0].directory)))
		openCopy := func() error {
			store, _, err := OpenDiskCopy(directory, filepath.Join(t.TempDir(), "copy"))
			if err != nil {
				return err
			}
			return store.Close()
		}
		testsupport.RequireNoError(t, openCopy())
		segments, err := filepath.Glob(filepath.Join(directory, backends[c.format].LogDirectory, "*.log"))
		testsupport.RequireNoError(t, err)
		testsupport.RequireNoError(t, damage(directory, segments[len(segments)-1]))
		if err := openCopy(); err == nil || !strings.Contains(err.Error(), "is incomplete") {
			t.Errorf("%s: OpenDiskCopy returned %v, expected a refusal", name, err)
		}
		testsupport.RequireNoError(t, os.WriteFile(filepath.Join(directory, disk.IdentitiesName), nil, 0o600))
		testsupport.RequireNoError(t, openCopy())
	}
}

func TestNodeWithoutItsMembersRootRejoins(t *testing.T) {
	c := newGrowingCluster(t, codec.V2, 4)
	c.addMember(0, 3, 0, 1, 2, 3)
	c.write(0, 1)
	c.verify()
	process := c.getProcess(1)
	testsupport.WaitUntil(t, testTimeout, "a checkpoint follows the change", func() bool {
		process.RequestCheckpoint()
		return process.GetState().CheckpointIndex >= process.getMembers().Entry.Index
	})
	c.stop(1)
	c.changeStore(1, func(store *disk.Store) error { return store.SaveRoot(membersRootName, disk.Root{}) })
	c.configure([]int{1}, 0, 1, 2, 3)
	c.start(1)
	c.verify()
}
