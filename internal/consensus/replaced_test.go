package consensus

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/consensus/disk"
	"github.com/zorvanne/cutover/test/testsupport"
)

// lowerCommitIndex leaves a stopped node's disk as after a power loss that preceded the record of any later commit index.
func (c *testCluster) lowerCommitIndex(index int, commitIndex uint64) {
	c.modifyStoredState(index, func(store *disk.Store, stored storedState) error {
		return store.AppendLog(&raftpb.HardState{Term: &stored.term, Vote: &stored.vote, Commit: &commitIndex}, nil, true)
	})
}

// listReplacedIDs returns the commands that a node has saved with saveReplacedEntries.
func (c *testCluster) listReplacedIDs(index int) (ids []uint64) {
	paths, err := filepath.Glob(filepath.Join(c.nodes[index].directory, "replaced-*.jsonl"))
	testsupport.RequireNoError(c.t, err)
	for _, path := range paths {
		contents, err := os.ReadFile(path)
		testsupport.RequireNoError(c.t, err)
		for line := range bytes.Lines(contents) {
			var command replacedCommand
			testsupport.RequireNoError(c.t, json.Unmarshal(line, &command))
			ids = append(ids, binary.BigEndian.Uint64(command.Data))
		}
	}
	return ids
}

func TestLostEntryWithoutStoredCommitIndexIsSaved(t *testing.T) {
	t.Parallel()
	for _, replacement := range []string{"entries", "checkpoint"} {
		t.Run(replacement, func(t *testing.T) {
			c := newRecordingCluster(t, 5)
			c.startAll()
			c.write(4, 1)
			c.verify()
			commitIndex := c.getProcess(4).GetState().CommitIndex
			c.stopAll()
			var backups [4]string
			for index := range backups {
				backups[index] = c.copyDirectory(index)
			}
			c.startAll()
			lostID, lostIndex := c.writeDurably(4)
			c.stopAll()
			c.lowerCommitIndex(4, commitIndex)
			for index, backup := range backups {
				c.restoreDirectory(index, backup)
			}
			c.startRestored(len(backups), replacement == "checkpoint", lostIndex+1)
			c.start(4)
			c.waitForRecovery(4)
			c.verify()
			testsupport.WaitUntil(t, testTimeout, "the disk has the leader's log", func() bool {
				term, last := c.getProcess(4).storage.getPosition()
				return last.Term == term
			})
			if ids := c.listReplacedIDs(4); !slices.Contains(ids, lostID) {
				t.Fatalf("the node saved the commands %v, expected %d among them", ids, lostID)
			}
		})
	}
}

func TestOnlyEntriesBeforeAFreshTermArePossiblyLost(t *testing.T) {
	const commitIndex, ordinaryTerm, freshTerm = 1, 3, 1000
	newEntry := func(index, term uint64, data string) *raftpb.Entry {
		return &raftpb.Entry{Index: &index, Term: &term, Data: []byte(data)}
	}
	storage := newLogStorage(3, func() entryID { return entryID{} })
	testsupport.RequireNoError(t, storage.appendEntries([]*raftpb.Entry{newEntry(1, 1, "a"), newEntry(2, 1, "b"), newEntry(3, 2, ""), newEntry(4, 2, "c")}))
	for name, test := range map[string]struct {
		index, term uint64
		isSnapshot  bool
		expected    []uint64
	}{
		"append":                     {index: 5, term: freshTerm},
		"conflict after an election": {index: 3, term: ordinaryTerm},
		"conflict after a restart":   {index: 3, term: freshTerm, expected: []uint64{4}},
		"snapshot after an election": {index: 9, term: ordinaryTerm, isSnapshot: true},
		"snapshot after a restart":   {index: 9, term: freshTerm, isSnapshot: true, expected: []uint64{2, 4}},
	} {
		message := &raftpb.Message{Entries: []*raftpb.Entry{newEntry(test.index, test.term, "")}}
		if test.isSnapshot {
			message = &raftpb.Message{Snapshot: newSnapshot(entryID{Term: test.term, Index: test.index}, 3)}
		}
		var actual []uint64
		for _, entry := range storage.listPossiblyLost(message, commitIndex, test.term) {
			actual = append(actual, entry.GetIndex())
		}
		if !slices.Equal(actual, test.expected) {
			t.Errorf("%s: listPossiblyLost returned the indexes %v, expected %v", name, actual, test.expected)
		}
	}
}

// See journal/bug-replaced-entries-fill-disk.md.
func TestKnownIssueReplacedEntriesAccumulate(t *testing.T) {
	const restartCount = 20
	c := newTestCluster(t, codec.V2, 3)
	n := openFirstNode(t, c)
	for index := range uint64(restartCount) {
		data := c.format.Marshal(&commandBatch{Commands: [][]byte{binary.BigEndian.AppendUint64(nil, index)}})
		testsupport.RequireNoError(t, n.saveReplacedEntries([]*raftpb.Entry{{Index: &index, Term: &index, Data: data}}))
	}
	if count := len(c.listReplacedIDs(0)); count != restartCount {
		t.Fatalf("%d of %d saved entries remain, although each may be an only copy", count, restartCount)
	}
	t.Skip("expected failure: nothing bounds the files of replaced entries")
}
