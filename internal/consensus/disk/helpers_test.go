package disk_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/zorvanne/cutover/internal/consensus/disk"
	"github.com/zorvanne/cutover/internal/consensus/disk/diskv1"
	"github.com/zorvanne/cutover/internal/consensus/disk/diskv2"
	"github.com/zorvanne/cutover/test/testsupport"
)

var backends = []disk.Backend{diskv1.NewBackend(), diskv2.NewBackend()}

const testTimeout = 30 * time.Second

func runForEachBackend(t *testing.T, test func(t *testing.T, backend disk.Backend)) {
	for _, backend := range backends {
		t.Run(backend.Format.String(), func(t *testing.T) { test(t, backend) })
	}
}

func requireError(t testsupport.Failer, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error = %v, expected %v", err, expected)
	}
}

func openStore(t testsupport.Failer, backend disk.Backend, directory string) *disk.Store {
	t.Helper()
	store, err := disk.Open(directory, backend)
	testsupport.RequireNoError(t, err)
	return store
}

func closeStore(t testsupport.Failer, store *disk.Store) {
	t.Helper()
	testsupport.RequireNoError(t, store.Close())
}

// recoverLog opens directory, reads its log and closes it.
func recoverLog(backend disk.Backend, directory string) (disk.Log, error) {
	store, err := disk.Open(directory, backend)
	if err != nil {
		return disk.Log{}, err
	}
	log, err := store.ReadLog()
	return log, errors.Join(err, store.Close())
}

// copyDirectory returns a copy of an open store's directory, as a process crash would leave it.
func copyDirectory(t *testing.T, directory string) string {
	t.Helper()
	destination := t.TempDir()
	testsupport.RequireNoError(t, os.CopyFS(destination, os.DirFS(directory)))
	return destination
}

func newData(seed uint64, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8), byte(seed >> 16)}).Read(data)
	return data
}

func newEntries(first, last, term uint64, size int) (entries []*raftpb.Entry) {
	for index := first; index <= last; index++ {
		entries = append(entries, &raftpb.Entry{
			Index: new(index), Term: new(term), Type: new(raftpb.EntryType(index % 3)),
			Data: newData(index+term<<16, size),
		})
	}
	return entries
}

func newHardState(term, commit uint64) *raftpb.HardState {
	return &raftpb.HardState{Term: new(term), Vote: new(term + 100), Commit: new(commit)}
}

func requireEntries(t testsupport.Failer, actual, expected []*raftpb.Entry) {
	t.Helper()
	if !slices.EqualFunc(actual, expected, func(a, b *raftpb.Entry) bool {
		return a.GetIndex() == b.GetIndex() && a.GetTerm() == b.GetTerm() && a.GetType() == b.GetType() &&
			bytes.Equal(a.GetData(), b.GetData())
	}) {
		t.Fatalf("recovered %d entries that differ from the %d expected", len(actual), len(expected))
	}
}

func requireHardState(t testsupport.Failer, actual, expected *raftpb.HardState) {
	t.Helper()
	if actual.GetTerm() != expected.GetTerm() || actual.GetVote() != expected.GetVote() ||
		actual.GetCommit() != expected.GetCommit() {
		t.Fatalf("hard state = %v, expected %v", actual, expected)
	}
}

func listLogFiles(t testsupport.Failer, backend disk.Backend, directory, suffix string) []string {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(directory, backend.LogDirectory, "*"+suffix))
	testsupport.RequireNoError(t, err)
	return paths
}

func readFile(t testsupport.Failer, path string) []byte {
	t.Helper()
	data, err := os.ReadFile(path)
	testsupport.RequireNoError(t, err)
	return data
}

func writeFile(t testsupport.Failer, path string, data []byte) {
	t.Helper()
	testsupport.RequireNoError(t, os.WriteFile(path, data, 0o600))
}

func flipBit(data []byte, offset int) []byte {
	flipped := bytes.Clone(data)
	flipped[offset] ^= 1 << (offset % 8)
	return flipped
}
