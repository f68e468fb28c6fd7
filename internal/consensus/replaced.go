package consensus

import (
	"encoding/json"
	"fmt"
	"io"
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// A node that has not recorded an entry's commit cannot tell an entry that a restore has lost from one that was never committed.
// It must rejoin unaided in the second case, so in both it saves the entry to a file before the leader's log replaces it.

// replacedCommand is one line of that file.
type replacedCommand struct {
	Index uint64 `json:"index"`
	Term  uint64 `json:"term"`
	// Request is the result of Config.DecodeRequest for Data.
	Request any    `json:"request,omitempty"`
	Data    []byte `json:"data"`
}

// listPossiblyLost returns the entries with commands that the storage message removes from the log, and that a lost history
// may have committed. A restore is followed by a fresh term, so an ordinary change of leader to currentTerm yields none.
// A snapshot does not show which entries after commitIndex it includes, so all of them count.
func (s *logStorage) listPossiblyLost(message *raftpb.Message, commitIndex, currentTerm uint64) []*raftpb.Entry {
	lastIndex, _ := s.LastIndex() // MemoryStorage never fails here
	firstRemovedIndex := lastIndex + 1
	if message.GetSnapshot() != nil {
		firstRemovedIndex = commitIndex + 1
	} else if entries := message.GetEntries(); len(entries) > 0 {
		firstRemovedIndex = entries[0].GetIndex()
	}
	if firstRemovedIndex > lastIndex {
		return nil
	}
	removed, _ := s.Entries(firstRemovedIndex, lastIndex+1, math.MaxUint64) // only committed entries are compacted
	return slices.DeleteFunc(slices.Clone(removed), func(entry *raftpb.Entry) bool {
		return len(entry.GetData()) == 0 || !isFreshStep(entry.GetTerm(), currentTerm)
	})
}

// saveReplacedEntries makes a non-empty result of listPossiblyLost durable. Equal file names imply equal entries.
func (n *Node) saveReplacedEntries(entries []*raftpb.Entry) error {
	last := getEntryID(entries[len(entries)-1])
	name := fmt.Sprintf("replaced-%d-%d-%d.jsonl", last.Term, entries[0].GetIndex(), last.Index)
	if err := n.disk.SaveFile(name, func(output io.Writer) error { return n.encodeReplacedEntries(output, entries) }); err != nil {
		return fmt.Errorf("save the replaced entries to %s: %w", name, err)
	}
	n.logger.Warn("saved log entries that the leader replaces; if the other nodes were restored from a backup, "+
		"this file in the data directory may be the only copy of acknowledged writes, and otherwise it can be deleted", "file", name, "entry_count", len(entries))
	return nil
}

func (n *Node) encodeReplacedEntries(output io.Writer, entries []*raftpb.Entry) error {
	encoder := json.NewEncoder(output)
	for _, entry := range entries {
		var batch commandBatch
		if err := n.format.Unmarshal(entry.GetData(), &batch); err != nil {
			return fmt.Errorf("decode the entry at index %d: %w", entry.GetIndex(), err)
		}
		for _, command := range batch.Commands {
			line := replacedCommand{Index: entry.GetIndex(), Term: entry.GetTerm(), Data: command}
			if n.decodeRequest != nil {
				line.Request = n.decodeRequest(command)
			}
			if err := encoder.Encode(line); err != nil {
				return err
			}
		}
	}
	return nil
}
