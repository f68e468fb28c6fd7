package disk_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/consensus/disk"
	"github.com/zorvanne/cutover/test/crashfs"
)

const dataDirectoryName = "parent/data"

// storeState is what a node would learn from a store.
type storeState struct {
	isRefused bool
	term      uint64
	// checkpointIndex and chunk are the contents of the root "checkpoint".
	checkpointIndex uint64
	chunk           []byte
	entries         []*raftpb.Entry
}

// String omits the entries that the checkpoint covers, which may or may not have been dropped.
func (s storeState) String() string {
	if s.isRefused {
		return "refused"
	}
	var text strings.Builder
	fmt.Fprintf(&text, "term %d, checkpoint %d with hash %x, entries", s.term, s.checkpointIndex, xxh3.Hash(s.chunk))
	for _, entry := range s.entries {
		if entry.GetIndex() > s.checkpointIndex {
			fmt.Fprintf(&text, " %d@%d#%x", entry.GetIndex(), entry.GetTerm(), uint16(xxh3.Hash(entry.GetData())))
		}
	}
	return text.String()
}

// openState returns a nil store if the directory needs a newer build.
func openState(directory string, backend disk.Backend) (*disk.Store, storeState, error) {
	store, err := disk.Open(directory, backend)
	if errors.Is(err, disk.ErrWrongVersion) {
		return nil, storeState{isRefused: true}, nil
	} else if err != nil {
		return nil, storeState{}, err
	}
	log, logError := store.ReadLog()
	state := storeState{term: log.HardState.GetTerm(), entries: log.Entries}
	root, found, err := store.LoadRoot("checkpoint")
	if found {
		state.checkpointIndex = uint64(root.Data[0])
		state.chunk, err = store.ReadChunk(root.Chunks[0])
	}
	return store, state, errors.Join(logError, err)
}

func readState(directory string, backend disk.Backend) (storeState, error) {
	store, state, err := openState(directory, backend)
	if store != nil {
		err = errors.Join(err, store.Close())
	}
	return state, err
}

// workload uses a store as a node does, and records which states a crash may leave at each point.
type workload struct {
	files   *crashfs.FileSystem
	backend disk.Backend
	store   *disk.Store
	state   storeState
	history []stateSpan
}

// stateSpan is a state that a crash may leave from start until end, which is -1 until a later state is durable.
type stateSpan struct {
	state      string
	start, end crashfs.Point
}

// step changes w.state to what it will have stored, and then stores that.
type step func(w *workload) (isDurable bool, err error)

func newWorkload(files *crashfs.FileSystem, backend disk.Backend, possibleStates ...string) *workload {
	w := &workload{files: files, backend: backend}
	for _, state := range possibleStates {
		w.history = append(w.history, stateSpan{state: state, end: -1})
	}
	return w
}

func (w *workload) runSteps(steps ...step) error {
	for _, run := range steps {
		start := w.files.GetPoint()
		isDurable, err := run(w)
		for index := range w.history {
			if span := &w.history[index]; isDurable && err == nil && span.end < 0 {
				span.end = w.files.GetPoint()
			}
		}
		w.history = append(w.history, stateSpan{state: w.state.String(), start: start, end: -1})
		if err != nil {
			return err
		}
	}
	return nil
}

func (w *workload) listPossibleStates(point crashfs.Point) (states []string) {
	for _, span := range w.history {
		if span.start <= point && (span.end < 0 || point < span.end) {
			states = append(states, span.state)
		}
	}
	return states
}

func (w *workload) checkState(point crashfs.Point, actual storeState) error {
	if expected := w.listPossibleStates(point); !slices.Contains(expected, actual.String()) {
		return fmt.Errorf("%s state = %q, expected one of %q", w.backend.Format, actual, expected)
	}
	return nil
}

func (w *workload) checkCrash(point crashfs.Point, crashed *crashfs.FileSystem) error {
	state, err := readState(crashed.GetPath(dataDirectoryName), w.backend)
	if err != nil {
		return err
	}
	return w.checkState(point, state)
}

// openStep counts as durable, because a node acts on what it has read.
func openStep(w *workload) (isDurable bool, err error) {
	w.store, w.state, err = openState(w.files.GetPath(dataDirectoryName), w.backend)
	return w.store != nil, err
}

func closeStep(w *workload) (bool, error) { return true, w.store.Close() }

func newAppendStep(first, last, term uint64, sync bool) step {
	return func(w *workload) (bool, error) {
		entries := newEntries(first, last, term, 700)
		kept := slices.DeleteFunc(slices.Clone(w.state.entries), func(entry *raftpb.Entry) bool {
			return entry.GetIndex() >= first
		})
		w.state.term, w.state.entries = term, slices.Concat(kept, entries)
		return sync, w.store.AppendLog(newHardState(term, 0), entries, sync)
	}
}

func newCheckpointStep(index uint64) step {
	return func(w *workload) (bool, error) {
		w.state.checkpointIndex, w.state.chunk = index, newData(index, 40_000)
		id, err := w.store.WriteChunk(context.Background(), w.state.chunk)
		if err != nil {
			return false, err
		}
		defer w.store.Release([]disk.ChunkID{id})
		return true, w.store.SaveRoot("checkpoint", disk.Root{Data: []byte{byte(index)}, Chunks: []disk.ChunkID{id}})
	}
}

func truncateStep(w *workload) (bool, error) {
	return false, w.store.TruncateLog(w.state.checkpointIndex)
}

func resetStep(w *workload) (bool, error) {
	w.state.entries = nil
	return true, w.store.ResetLog()
}

func dropCheckpointStep(w *workload) (bool, error) {
	w.state.checkpointIndex, w.state.chunk = 0, nil
	return true, w.store.SaveRoot("checkpoint", disk.Root{})
}

func raiseVersionStep(w *workload) (bool, error) {
	w.state.isRefused = true
	return true, w.store.RequireVersion(version.Current + 1)
}

// setupSteps leave three segments. mainSteps then use every kind of write, and reuse the dropped segments.
var (
	setupSteps = []step{
		openStep, newAppendStep(1, 2, 1, true), newCheckpointStep(1), newAppendStep(3, 3, 1, false), closeStep,
		openStep, newAppendStep(3, 4, 2, true), closeStep, openStep,
	}
	mainSteps = []step{
		newAppendStep(5, 6, 2, true), newCheckpointStep(4), truncateStep, newAppendStep(7, 7, 3, true),
		newCheckpointStep(6),
		newAppendStep(8, 8, 3, false), resetStep, dropCheckpointStep, newAppendStep(1, 1, 4, true), raiseVersionStep,
	}
)
