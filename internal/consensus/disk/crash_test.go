package disk_test

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"strconv"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/consensus/disk"
	"github.com/zorvanne/cutover/test/testsupport"
)

const (
	crashDirectoryVariable = "CUTOVER_DISK_TEST_DIRECTORY"
	crashBackendVariable   = "CUTOVER_DISK_TEST_BACKEND"
	crashEntryBytes        = 400_000
	checkpointInterval     = 3
)

// TestMain runs the child process of TestKilledProcessLosesNothingSynced.
func TestMain(m *testing.M) {
	if directory := os.Getenv(crashDirectoryVariable); directory != "" {
		for _, backend := range backends {
			if backend.Format.String() == os.Getenv(crashBackendVariable) {
				runCheckpointLoop(childFailer{}, backend, directory)
			}
		}
	}
	os.Exit(m.Run())
}

type childFailer struct{}

func (childFailer) Helper()                                {}
func (childFailer) Fatalf(format string, arguments ...any) { panic(fmt.Sprintf(format, arguments...)) }

// runCheckpointLoop uses a store as a Raft node does, and prints the index of each synced entry.
func runCheckpointLoop(t testsupport.Failer, backend disk.Backend, directory string) {
	store := openStore(t, backend, directory)
	for index := verifyStore(t, store) + 1; ; index++ {
		testsupport.RequireNoError(t,
			store.AppendLog(newHardState(1, index), newEntries(index, index, 1, crashEntryBytes), true))
		_, err := fmt.Println(index)
		testsupport.RequireNoError(t, err)
		if index%checkpointInterval != 0 {
			continue
		}
		chunks := []disk.ChunkID{writeChunk(t, store, newData(index, 50_000))}
		testsupport.RequireNoError(t,
			store.SaveRoot("checkpoint", disk.Root{Data: binary.AppendUvarint(nil, index), Chunks: chunks}))
		store.Release(chunks)
		if index%(10*checkpointInterval) == 0 {
			testsupport.RequireNoError(t, store.ResetLog())
		}
		testsupport.RequireNoError(t, store.TruncateLog(index))
	}
}

// verifyStore checks that the checkpoint and the log have no gap between them, and returns the last index.
func verifyStore(t testsupport.Failer, store *disk.Store) uint64 {
	root, found, err := store.LoadRoot("checkpoint")
	testsupport.RequireNoError(t, err)
	checkpointIndex, _ := binary.Uvarint(root.Data)
	if found {
		requireChunk(t, store, root.Chunks[0], newData(checkpointIndex, 50_000))
	}
	log, err := store.ReadLog()
	testsupport.RequireNoError(t, err)
	first, last := checkpointIndex+1, log.HardState.GetCommit()
	if len(log.Entries) > 0 {
		first = min(first, log.Entries[0].GetIndex())
	}
	requireEntries(t, log.Entries, newEntries(first, last, 1, crashEntryBytes))
	return last
}

func TestKilledProcessLosesNothingSynced(t *testing.T) {
	testsupport.SkipIfShort(t)
	runForEachBackend(t, func(t *testing.T, backend disk.Backend) {
		directory, random := t.TempDir(), rand.New(rand.NewPCG(1, 2))
		for range 8 {
			child := exec.CommandContext(t.Context(), os.Args[0])
			child.Env = append(os.Environ(), crashDirectoryVariable+"="+directory,
				crashBackendVariable+"="+backend.Format.String())
			child.Stderr = os.Stderr
			output, err := child.StdoutPipe()
			testsupport.RequireNoError(t, err)
			testsupport.RequireNoError(t, child.Start())
			var syncedIndex uint64
			remainingCount := 1 + random.IntN(30)
			for lines := bufio.NewScanner(output); lines.Scan(); {
				syncedIndex, err = strconv.ParseUint(lines.Text(), 10, 64)
				testsupport.RequireNoError(t, err)
				remainingCount--
				if remainingCount == 0 {
					time.Sleep(time.Duration(random.IntN(5000)) * time.Microsecond)
					testsupport.RequireNoError(t, child.Process.Kill())
				}
			}
			if err := child.Wait(); child.ProcessState.Exited() {
				t.Fatalf("the child exited before it was killed: %v", err)
			}
			store := openStore(t, backend, directory)
			if last := verifyStore(t, store); last < syncedIndex {
				t.Fatalf("the log ends at index %d, but %d was synced", last, syncedIndex)
			}
			closeStore(t, store)
		}
	})
}
