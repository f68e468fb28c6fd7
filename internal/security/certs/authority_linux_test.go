package certs_test

import (
	"bytes"
	"encoding/binary"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/zorvanne/cutover/internal/security/certs"
	"github.com/zorvanne/cutover/internal/testsupport"
)

// inotify reports no fsync, so the test observes the open of the directory that one needs.
func TestDirectoryIsSyncedAfterEachFile(t *testing.T) {
	root := t.TempDir()
	directory := certs.GetDirectory(root, node)
	testsupport.RequireNoError(t, os.MkdirAll(directory, 0o700))
	descriptor, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	testsupport.RequireNoError(t, err)
	defer unix.Close(descriptor)
	_, err = unix.InotifyAddWatch(descriptor, directory, unix.IN_CREATE|unix.IN_MOVED_TO|unix.IN_OPEN)
	testsupport.RequireNoError(t, err)
	_, err = issueNode(root)
	testsupport.RequireNoError(t, err)

	events := make([]byte, 16<<10)
	byteCount, err := unix.Read(descriptor, events)
	testsupport.RequireNoError(t, err)
	var actual []string
	for events = events[:byteCount]; len(events) > 0; {
		mask, end := binary.NativeEndian.Uint32(events[4:]), unix.SizeofInotifyEvent+binary.NativeEndian.Uint32(events[12:])
		name := string(bytes.TrimRight(events[unix.SizeofInotifyEvent:end], "\x00"))
		if name == "" {
			actual = append(actual, "sync")
		} else if mask&unix.IN_OPEN == 0 && filepath.Ext(name) != name {
			actual = append(actual, name)
		}
		events = events[end:]
	}
	if expected := []string{"tls.key", "sync", "ca.crt", "sync", "tls.crt", "sync"}; !slices.Equal(actual, expected) {
		t.Fatalf("directory events = %q, expected %q", actual, expected)
	}
}
