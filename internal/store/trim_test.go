package store_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestCompactedHistoryLeavesTheDiskAndTheNewBaseSurvivesRestart(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "source", codec.V2, false)
	earlyRevision := c.do(newPut("early", "value")).Revision
	// This exceeds the log between two checkpoints.
	value, lateRevision := strings.Repeat("x", 1<<20), kv.Revision(0)
	for range 81 {
		lateRevision = c.do(newPut("late", value)).Revision
	}
	testsupport.WaitUntil(t, testTimeout, "the first node has a checkpoint", func() bool {
		return c.nodes[0].GetRaftState().CheckpointIndex > 0
	})
	paths, err := filepath.Glob(filepath.Join(c.nodes[0].directory, "chunks", "*.chunk"))
	testsupport.RequireNoError(t, err)
	// Only a new base frees a history chunk, and no other chunk is this large.
	paths = slices.DeleteFunc(paths, func(path string) bool {
		info, err := os.Stat(path)
		return err != nil || info.Size() < int64(len(value))
	})

	c.do(&kv.Request{Compact: &kv.CompactRequest{Revision: lateRevision}})
	testsupport.WaitUntil(t, testTimeout, "a history chunk is deleted", func() bool {
		return slices.ContainsFunc(paths, func(path string) bool {
			_, err := os.Stat(path)
			return os.IsNotExist(err)
		})
	})
	c.stopAll()
	c.startAll()
	c.requireValue("early", "value", earlyRevision)
	c.requireValue("late", value, lateRevision)
}
