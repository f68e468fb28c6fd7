package state

import (
	"errors"
	"fmt"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state/dedup"
	"github.com/zorvanne/cutover/internal/state/lease"
	"github.com/zorvanne/cutover/internal/state/mvcc"
	"github.com/zorvanne/cutover/kv"
)

// The sections of an image, in order. They are the values of SeedCursor.Section.
const (
	SectionBase uint8 = iota
	SectionHistory
	SectionLeases
	SectionWriters
	SectionReplies
	SectionChanges
	sectionEnd
)

const (
	chunkBytes       = replication.PageBytes
	chunkRecordCount = 32 << 10
)

// Image is a machine's state at one position, for a seed or a checkpoint.
// It is safe for concurrent use and stays valid while the machine moves on.
type Image struct {
	Header replication.Header
	Local  Local

	releasePin func()
	keys       *mvcc.Store
	listLeases func() []replication.Lease
	replies    dedup.Snapshot
	retained   changeLog
}

// Capture returns an image of the machine, with the history that it holds. It copies no key, lease or reply.
func (m *Machine) Capture() *Image {
	for {
		// Pinning fails if a concurrent Trim has raised the lower bound since it was read.
		if image, err := m.captureAt(m.keys.GetHistoryLowerBound()); err == nil {
			return image
		}
	}
}

// captureSeed returns the state that a standby starts from. Its history lower bound
// depends only on replicated state, so every replica captures the same image.
func (m *Machine) captureSeed() *Image {
	image, err := m.captureAt(max(1, m.compaction-1))
	if err != nil {
		panic(fmt.Sprintf("history lower bound is past compaction revision %d: %v", m.compaction, err))
	}
	image.Header.Control.Link.State = replication.LinkFollowing
	image.Local = NewSeedLocal(&image.Header)
	return image
}

// NewSeedLocal returns the local state of a cluster that was just seeded with header.
func NewSeedLocal(header *replication.Header) Local {
	return Local{Origin: header.Control.Link.SeedID, Acknowledged: header.Position}
}

func (m *Machine) captureAt(lowerBound kv.Revision) (*Image, error) {
	release, err := m.keys.Pin(lowerBound)
	if err != nil {
		return nil, err
	}
	return &Image{
		Header: replication.Header{
			Control: m.control, Position: m.position, Digest: m.getDigest(), HistoryLowerBound: lowerBound,
			Compaction: m.compaction, LeaseClock: m.leases.GetClock(),
			WriterHorizon: m.replies.GetHorizon().Revision, WriterHorizonSequence: m.replies.GetHorizon().Sequence,
			Gaps: m.keys.GetGaps(lowerBound), NextGap: m.keys.GetAnnouncedGap(),
		},
		Local: m.local, releasePin: release,
		keys: m.keys, listLeases: m.leases.Capture(), replies: m.replies.Capture(), retained: m.retained,
	}, nil
}

// Release lets the machine trim the history that the image needs. It is idempotent.
func (i *Image) Release() { i.releasePin() }

// ReleaseThrough lets the machine trim the history up to revision. SectionBase and that history are then unreadable.
// It must not run concurrently with Release.
func (i *Image) ReleaseThrough(revision kv.Revision) error {
	release, err := i.keys.Pin(revision)
	if err != nil {
		return err
	}
	i.Release()
	i.releasePin = release
	return nil
}

// ReadChunk returns the chunk at cursor, which holds records of cursor.Section only
// and may be empty. In the history section, cursor.Offset is the last revision already read whole.
func (i *Image) ReadChunk(cursor replication.SeedCursor) (*replication.SeedChunk, error) {
	result := &replication.SeedChunk{Next: cursor}
	chunk, next := &result.Chunk, &result.Next
	next.ChunkIndex++
	if cursor.ChunkIndex == 0 {
		chunk.Header = &i.Header
	}
	if cursor.Offset < 0 || cursor.EventCount < 0 || cursor.Section >= sectionEnd {
		return nil, kv.NewError(kv.CodeInvalidRequest,
			"seed cursor has invalid section %d, offset %d or event count %d", cursor.Section, cursor.Offset,
			cursor.EventCount)
	}
	var err error
	offset, recordCount, sectionDone := int(cursor.Offset), 0, false
	switch cursor.Section {
	case SectionBase:
		chunk.Base, next.Key, err = i.keys.ScanKeys(i.Header.HistoryLowerBound, cursor.Key, chunkBytes)
		sectionDone = next.Key == nil
	case SectionHistory:
		history := mvcc.HistoryCursor{
			Revision: max(kv.Revision(cursor.Offset), i.Header.HistoryLowerBound), EventCount: cursor.EventCount,
		}
		chunk.History, history, err = i.keys.ScanEvents(history, i.Header.Position.Revision, chunkBytes)
		chunk.ContinuesRevision = cursor.EventCount > 0
		next.Offset, next.EventCount, sectionDone = int64(history.Revision), history.EventCount,
			history.Revision >= i.Header.Position.Revision
	case SectionLeases:
		chunk.Leases = getRecordPage(i.listLeases(), offset)
		recordCount, sectionDone = len(chunk.Leases), len(chunk.Leases) < chunkRecordCount
	case SectionWriters:
		chunk.Writers = getRecordPage(i.replies.ListWriters(), offset)
		recordCount, sectionDone = len(chunk.Writers), len(chunk.Writers) < chunkRecordCount
	case SectionReplies:
		chunk.Replies = i.replies.GetReplyPage(offset, replication.ReplyPageBytes)
		recordCount, sectionDone = len(chunk.Replies), len(chunk.Replies) == 0
	case SectionChanges:
		chunk.Changes = i.ReadChanges(i.Local.Acknowledged.Sequence+replication.Sequence(offset), i.retained.last)
		recordCount, sectionDone = len(chunk.Changes), len(chunk.Changes) == 0
	}
	if err != nil {
		return nil, err
	}
	next.Offset += int64(recordCount)
	if sectionDone {
		*next = replication.SeedCursor{ChunkIndex: next.ChunkIndex, Section: cursor.Section + 1}
	}
	result.Last = next.Section == sectionEnd
	return result, nil
}

// GetRetainedRange returns the first and the last sequence of SectionChanges, or 0 and 0 if that is empty.
func (i *Image) GetRetainedRange() (first, last replication.Sequence) {
	return i.retained.first, i.retained.last
}

// ReadChanges returns the first page of the retained changes in (after, through], as a chunk holds them.
func (i *Image) ReadChanges(after, through replication.Sequence) []replication.Change {
	// The events are in the history section, so a page of this size usually encodes to less than a chunk.
	changes, _ := i.retained.readPage(after, through, replication.ReplyPageBytes)
	return changes
}

func getRecordPage[T any](records []T, offset int) []T {
	if offset >= len(records) {
		return nil
	}
	return records[offset:min(len(records), offset+chunkRecordCount)]
}

// Loader builds a Machine from the chunks of an image.
type Loader struct {
	machine *Machine
	keys    *mvcc.Loader
	digest  replication.Digest
	nextGap *replication.Gap
	// retainedRevision is that of the last retained change that was added.
	retainedRevision kv.Revision
}

// NewLoader starts loading an image whose base chunks are at header.HistoryLowerBound.
func NewLoader(name kv.ClusterName, header *replication.Header, local Local) *Loader {
	return &Loader{
		machine: &Machine{
			name: name, control: header.Control, position: header.Position, compaction: header.Compaction, local: local,
			leases: lease.NewTable(header.LeaseClock),
			replies: dedup.NewTable(replication.Position{
				Sequence: header.WriterHorizonSequence, Revision: header.WriterHorizon,
			}),
		},
		keys:   mvcc.NewLoader(header.HistoryLowerBound, header.Gaps...),
		digest: header.Digest, nextGap: header.NextGap, retainedRevision: local.Acknowledged.Revision,
	}
}

// SetStepRunner makes runSteps build the index of the keys, which otherwise takes every processor.
func (l *Loader) SetStepRunner(runSteps mvcc.StepRunner) { l.keys.RunSteps = runSteps }

// Add loads the next chunk.
func (l *Loader) Add(chunk *replication.Chunk) error {
	add, err := l.Prepare(chunk)
	if err != nil {
		return err
	}
	return add()
}

// Prepare does the part of Add that is safe for concurrent use, and returns the rest.
func (l *Loader) Prepare(chunk *replication.Chunk) (add func() error, err error) {
	page, err := l.keys.CopyPage(chunk.Base, chunk.History)
	return func() error { return l.addPrepared(chunk, page) }, err
}

func (l *Loader) addPrepared(chunk *replication.Chunk, page *mvcc.Page) error {
	if len(chunk.Base)+len(chunk.History) > 0 {
		if l.machine.keys != nil {
			return errors.New("a chunk of keys or history follows the retained changes")
		}
		if err := l.keys.AddPage(page, chunk.ContinuesRevision); err != nil {
			return err
		}
	}
	for _, stored := range chunk.Leases {
		l.machine.leases.Put(stored)
	}
	for _, writer := range chunk.Writers {
		l.machine.replies.PutWriter(writer)
	}
	for index := range chunk.Replies {
		l.machine.replies.PutReply(&chunk.Replies[index])
	}
	return l.addChanges(chunk.Changes)
}

// addChanges retains changes, which follow all of the history.
func (l *Loader) addChanges(changes []replication.Change) error {
	m := l.machine
	for _, change := range changes {
		l.finishKeys()
		if change.Position.Revision > l.retainedRevision && !change.OmitsEvents {
			var err error
			if change.Events, _, err = m.keys.ScanHistory(l.retainedRevision, change.Position.Revision,
				chunkBytes); err != nil {
				return fmt.Errorf("restore the events of change %d: %w", change.Position.Sequence, err)
			}
		}
		l.retainedRevision = change.Position.Revision
		m.retainChange(&change)
	}
	return nil
}

func (l *Loader) finishKeys() {
	if l.machine.keys == nil {
		l.machine.keys = l.keys.Finish()
	}
}

// Finish returns the machine, after checking its revision and digest against the header.
func (l *Loader) Finish() (*Machine, error) {
	m := l.machine
	l.finishKeys()
	if m.control.Phase == replication.PhaseReady &&
		(m.keys.GetRevision() != m.position.Revision || m.getDigest() != l.digest) {
		return nil, fmt.Errorf("image has revision %d and digest %x, but its header says %d and %x",
			m.keys.GetRevision(), m.getDigest(), m.position.Revision, l.digest)
	}
	if l.nextGap != nil {
		m.keys.AnnounceGap(*l.nextGap)
	}
	return m, nil
}
