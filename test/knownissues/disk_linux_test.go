//go:build knownissues

package knownissues_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/zorvanne/cutover/internal/harness/testbed"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

const largeValueBytes = 100_000

// mountDisk mounts an empty file system of sizeMiB at path until the test ends. With MS_REMOUNT it changes the size.
func mountDisk(t *testing.T, path string, sizeMiB int, flags uintptr) {
	testsupport.RequireNoError(t, unix.Mount("tmpfs", path, "tmpfs", flags, fmt.Sprintf("size=%dm", sizeMiB)))
	if flags&unix.MS_REMOUNT == 0 {
		t.Cleanup(func() { testsupport.RequireNoError(t, unix.Unmount(path, unix.MNT_DETACH)) })
	}
}

// fillDisk extends the file at path until its file system has no free block.
func fillDisk(t *testing.T, path string) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	testsupport.RequireNoError(t, err)
	defer file.Close()
	for block := make([]byte, 1<<20); err == nil; {
		_, err = file.Write(block)
	}
	if !errors.Is(err, unix.ENOSPC) {
		t.Fatal(err)
	}
}

func TestFullDisksPreventNoElection(t *testing.T) {
	directory := t.TempDir()
	mountDisk(t, directory, 512, 0)
	s := startSource(t, directory)
	writer, fillerPath := s.openClient(s.Source.Endpoints...), filepath.Join(directory, "filler")
	fillDisk(t, fillerPath)
	testsupport.WaitUntil(t, waitTimeout, "a put fails", func() bool {
		return s.putKey(writer, 2*time.Second, largeValueBytes) != nil
	})
	testsupport.RequireNoError(t, s.readKey(waitTimeout, s.Source.Endpoints...))

	s.testbed.ResolveTarget(t.Context(), s.monitor, "old_leader", nil).Terminate()
	testsupport.RequireNoError(t, s.readKey(waitTimeout, s.Source.Endpoints...))

	testsupport.RequireNoError(t, os.Remove(fillerPath))
	testsupport.WaitUntil(t, waitTimeout, "a put succeeds", func() bool {
		return s.putKey(writer, 2*time.Second, largeValueBytes) == nil
	})
}

func TestFullDisksWithoutAReservePreventNoElection(t *testing.T) {
	directory := t.TempDir()
	mountDisk(t, directory, 512, 0)
	s := startSource(t, directory)
	writer, fillerPath := s.openClient(s.Source.Endpoints...), filepath.Join(directory, "filler")
	// Another program takes every block that the nodes free.
	failureCount := 0
	testsupport.WaitUntil(t, waitTimeout, "three deletes in a row fail", func() bool {
		fillDisk(t, fillerPath)
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		deletion := &kv.DeleteRequest{Keys: kv.SingleKey(strings.Repeat("k", largeValueBytes))}
		failureCount++
		if _, err := writer.Do(ctx, &kv.Request{Op: kv.Op{Delete: deletion}}); err == nil {
			failureCount = 0
		}
		return failureCount == 3
	})

	// If the leader has stepped down already, this stops any node.
	s.testbed.ResolveTarget(t.Context(), s.monitor, "old_leader", rand.New(rand.NewPCG(1, 1))).Terminate()
	err := s.readKey(outageTimeout, s.Source.Endpoints...)

	testsupport.RequireNoError(t, os.Remove(fillerPath))
	testsupport.RequireNoError(t, s.readKey(waitTimeout, s.Source.Endpoints...))
	testsupport.ExpectFailure(t, "bug-full-disks-stop-progress", err != nil,
		"without the leader, a read failed until there was space: %v", err)
}

// The node must catch up every time. It does so in about one attempt of six.
func TestNodeWhoseLogHasFilledItsDiskCatchesUp(t *testing.T) {
	const diskMiB, maxAttemptCount = 10, 12
	var err error
	for attempt := 0; attempt < maxAttemptCount && err == nil && !t.Failed(); attempt++ {
		t.Run(fmt.Sprint(attempt), func(t *testing.T) { err = readAfterFillingTheLog(t, diskMiB) })
	}
	testsupport.ExpectFailure(t, "bug-full-disks-stop-progress", err != nil,
		"the keys need a few bytes, but the node served no read until its disk of %d MiB grew: %v", diskMiB, err)
}

// readAfterFillingTheLog returns the error of a read on a node whose disk is smaller than the compacted history.
func readAfterFillingTheLog(t *testing.T, diskMiB int) error {
	s := startSource(t, "")
	node, endpoint := s.testbed.Select(0, testbed.RoleSource)[:1], s.Source.Endpoints[0]
	restart := node.Kill()
	mountDisk(t, node[0].DataDirectory, diskMiB, 0)
	t.Cleanup(node.Terminate)
	restart()
	testsupport.RequireNoError(t, s.readKey(waitTimeout, endpoint))

	writer := s.openClient(s.Source.Endpoints[1:]...)
	for range 120 {
		testsupport.RequireNoError(t, s.putKey(writer, waitTimeout, largeValueBytes))
	}
	revision, err := writer.Put(t.Context(), testKey, nil)
	testsupport.RequireNoError(t, err)
	testsupport.RequireNoError(t, writer.Compact(t.Context(), revision))
	node.Kill()()
	err = s.readKey(outageTimeout, endpoint)

	mountDisk(t, node[0].DataDirectory, 200, unix.MS_REMOUNT)
	testsupport.RequireNoError(t, s.readKey(waitTimeout, endpoint))
	return err
}
