package disk_test

import (
	"context"
	"errors"
	"log/slog"
	"testing"

	"github.com/zorvanne/cutover/internal/consensus/disk"
	"github.com/zorvanne/cutover/test/crashfs"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestFullDiskFreesUnreferencedChunks(t *testing.T) {
	crashfs.RunIsolated(t, func() {
		for _, backend := range backends {
			w := startWorkload(t, backend, openStep, newAppendStep(1, 2, 1, true))
			for seed := range uint64(12) {
				writeChunk(t, w.store, newData(seed, 500_000))
			}
			testsupport.RequireNoError(t, w.runSteps(newCheckpointStep(1), closeStep))
			w.files.SetFreeBytes(0)
			// The entries take 4 MB of the 6 MB.
			testsupport.RequireNoError(t,
				w.runSteps(openStep, newAppendStep(3, 5600, 2, true), newCheckpointStep(2), closeStep))
			point := w.files.GetPoint()
			testsupport.RequireNoError(t, w.checkCrash(point, w.files.CutPower(point, crashfs.Loss{Seed: 1})))
		}
	})
}

func TestFullDiskRefusesChunksAndDelaysTheLog(t *testing.T) {
	crashfs.RunIsolated(t, func() {
		for _, backend := range backends {
			w := startWorkload(t, backend, openStep, newAppendStep(1, 2, 1, true), newCheckpointStep(1))
			ctx, cancel := context.WithCancel(t.Context())
			w.store.WaitForSpace(ctx, slog.New(slog.DiscardHandler))
			results := make(chan error, 1)
			startBlockedAppend := func(first uint64) {
				w.files.SetFreeBytes(0)
				go func() { results <- w.runSteps(newAppendStep(first, first+2000, 2, true)) }()
				testsupport.WaitUntil(t, testTimeout, "the append waits", func() bool {
					return w.store.IsFull() || len(results) > 0
				})
				if len(results) > 0 {
					t.Fatalf("the append returned %v on a full disk", <-results)
				}
			}
			startBlockedAppend(3)
			w.files.SetFreeBytes(2 << 20)
			if err := <-results; err != nil || w.store.IsFull() {
				t.Fatalf("error = %v and IsFull = %t once there was space", err, w.store.IsFull())
			}
			startBlockedAppend(2004)
			cancel()
			requireError(t, <-results, context.Canceled)
			if _, err := w.store.WriteChunk(t.Context(), newData(1, 1<<20)); !disk.IsFullError(err) ||
				!w.store.IsFull() {
				t.Fatalf("error = %v and IsFull = %t, expected a refused chunk", err, w.store.IsFull())
			}
			point := w.files.GetPoint()
			testsupport.RequireNoError(t,
				errors.Join(w.checkCrash(point, w.files.CutPower(point, crashfs.Loss{})), w.store.Close()))
		}
	})
}

func TestLogEntriesLeaveTheReserveOfARestartAndAVote(t *testing.T) {
	crashfs.RunIsolated(t, func() {
		for _, backend := range backends {
			w := startWorkload(t, backend, openStep, newAppendStep(1, 2, 1, true), newCheckpointStep(1))
			// A write without space fails instead of waiting.
			ctx, cancel := context.WithCancel(t.Context())
			cancel()
			w.files.EnablePreallocation()
			w.store.WaitForSpace(ctx, slog.New(slog.DiscardHandler))
			w.files.SetFreeBytes(0)
			last := uint64(2)
			for w.store.AppendLog(nil, newEntries(last+1, last+100, 1, 700), true) == nil {
				last += 100
			}
			if last == 2 {
				t.Fatal("the reserve took no entry")
			}
			testsupport.RequireNoError(t, w.runSteps(closeStep, openStep))
			w.store.WaitForSpace(ctx, slog.New(slog.DiscardHandler))
			w.files.SetFreeBytes(0)
			testsupport.RequireNoError(t, w.store.SaveRoot("identity", disk.Root{Data: newData(1, 100_000)}))
			w.files.SetFreeBytes(0)
			testsupport.RequireNoError(t, w.store.AppendLog(newHardState(2, 0), nil, true))
			testsupport.RequireNoError(t, w.store.Close())
		}
	})
}
