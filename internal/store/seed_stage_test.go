package store

import (
	"log/slog"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/consensus/disk/diskv2"
	"github.com/zorvanne/cutover/internal/state"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestCompletionOfASeedWaitsForAnImageThatIsBeingIndexed(t *testing.T) {
	diskStore, err := diskv2.Open(t.TempDir())
	testsupport.RequireNoError(t, err)
	defer diskStore.Close()
	n := &Node{config: Config{Disk: diskStore, Logger: slog.New(slog.DiscardHandler)}}
	expected := state.NewStandby("target")
	// This is the end of StageSeed for the last chunk.
	n.seed.mutex.Lock()
	time.AfterFunc(100*time.Millisecond, func() {
		defer n.seed.mutex.Unlock()
		n.seed.machine.Store(&stagedMachine{seedID: 1, machine: expected})
	})
	if actual, err := n.takeStagedSeed(1); actual != expected {
		t.Fatalf("the completion got %v, expected the staged image", err)
	}
}
