package crashfs

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/zorvanne/cutover/test/testsupport"
)

const (
	// isolatedVariable is set in the child process of RunIsolated.
	isolatedVariable = "CUTOVER_CRASHFS_TEST"
	// bypassMarker, as a call's unused sixth argument, lets the handler's own calls pass the filter.
	bypassMarker = 0x63757476
)

// mounts maps the root of each open FileSystem to it.
var mounts sync.Map

// RunIsolated runs body, the whole of a top-level test, in a child process whose file
// modifications are intercepted. A seccomp filter cannot be removed, and would slow other tests.
// body must start no process.
func RunIsolated(t *testing.T, body func()) {
	testsupport.SkipIfShort(t)
	if os.Getenv(isolatedVariable) == t.Name() {
		if errno := startInterception(); errno != 0 {
			testsupport.SkipUnsupported(t, "seccomp user notification needs Linux 5.19: %v", errno)
		}
		body()
		return
	}
	t.Parallel()
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$", "-test.v", "-test.timeout=3m")
	child.Env = append(os.Environ(), isolatedVariable+"="+t.Name())
	output, err := child.CombinedOutput()
	switch {
	case err != nil:
		t.Fatalf("child process: %v\n%s", err, output)
	case bytes.Contains(output, []byte("--- SKIP")):
		testsupport.SkipUnsupported(t, "the child process skipped a test:\n%s", output)
	case !bytes.Contains(output, []byte("--- PASS: "+t.Name()+" ")):
		t.Fatalf("the child process did not run the test:\n%s", output)
	}
}

// systemCall is struct seccomp_notif, and callResult struct seccomp_notif_resp.
type systemCall struct {
	id        uint64
	_, _      uint32
	number    int32
	_         uint32
	_         uint64
	arguments [6]uint64
}

type callResult struct {
	id           uint64
	value        int64
	negatedErrno int32
	flags        uint32
}

// newFilter selects the calls that modify files, and those of openat that may.
func newFilter() []unix.SockFilter {
	const (
		load, jumpIfEqual, jumpIfAnySet = unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, unix.BPF_JMP | unix.BPF_JEQ,
			unix.BPF_JMP | unix.BPF_JSET
		// The low half of a little-endian argument in struct seccomp_data.
		thirdArgument, sixthArgument = 16 + 2*8, 16 + 5*8
	)
	notify, allow := unix.SockFilter{Code: unix.BPF_RET, K: unix.SECCOMP_RET_USER_NOTIF},
		unix.SockFilter{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW}
	filter := []unix.SockFilter{
		{Code: load, K: sixthArgument}, {Code: jumpIfEqual, K: bypassMarker, Jf: 1}, allow, {Code: load},
	}
	for _, number := range []uint32{unix.SYS_FSYNC, unix.SYS_FDATASYNC, unix.SYS_SYNCFS, unix.SYS_PWRITE64,
		unix.SYS_FTRUNCATE, unix.SYS_TRUNCATE,
		unix.SYS_FALLOCATE, unix.SYS_MKDIRAT, unix.SYS_RENAMEAT, unix.SYS_LINKAT, unix.SYS_UNLINKAT} {
		filter = append(filter, unix.SockFilter{Code: jumpIfEqual, K: number, Jf: 1}, notify)
	}
	return append(filter, unix.SockFilter{Code: jumpIfEqual, K: unix.SYS_OPENAT, Jf: 3},
		unix.SockFilter{Code: load, K: thirdArgument},
		unix.SockFilter{Code: jumpIfAnySet, K: unix.O_CREAT | unix.O_TRUNC, Jf: 1}, notify, allow)
}

// startInterception installs the filter on every thread, and handles its calls until the process ends.
func startInterception() unix.Errno {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if _, _, errno := unix.Syscall6(unix.SYS_PRCTL, unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0, 0); errno != 0 {
		return errno
	}
	filter := newFilter()
	// Without WAIT_KILLABLE_RECV, a preemption signal would restart a call that the handler has executed.
	const flags = unix.SECCOMP_FILTER_FLAG_NEW_LISTENER | unix.SECCOMP_FILTER_FLAG_TSYNC |
		unix.SECCOMP_FILTER_FLAG_TSYNC_ESRCH | unix.SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV
	listener, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, flags,
		uintptr(unsafe.Pointer(&unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]})))
	if errno == 0 {
		go handleCalls(listener)
	}
	return errno
}

func handleCalls(listener uintptr) {
	for {
		var call systemCall
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, listener, unix.SECCOMP_IOCTL_NOTIF_RECV,
			uintptr(unsafe.Pointer(&call))); errno != 0 {
			continue // A signal has interrupted this call or the intercepted one, which restarts.
		}
		result := callResult{id: call.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}
		path := call.getPath()
		if f := findMount(path); f != nil {
			value, errno := f.handleCall(&call, path)
			result = callResult{id: call.id, value: int64(value), negatedErrno: -int32(errno)}
		}
		for errno := unix.EINTR; errno == unix.EINTR; {
			_, _, errno = unix.Syscall(unix.SYS_IOCTL, listener, unix.SECCOMP_IOCTL_NOTIF_SEND,
				uintptr(unsafe.Pointer(&result)))
		}
	}
}

func findMount(path string) *FileSystem {
	for ; len(path) > 1; path = filepath.Dir(path) {
		if f, found := mounts.Load(path); found {
			return f.(*FileSystem)
		}
	}
	return nil
}

// execute makes the call for its thread, whose descriptors and memory the handler shares.
func (c *systemCall) execute() (uintptr, unix.Errno) {
	a := c.arguments
	result, _, errno := unix.Syscall6(uintptr(c.number), uintptr(a[0]), uintptr(a[1]), uintptr(a[2]), uintptr(a[3]),
		uintptr(a[4]), bypassMarker)
	return result, errno
}

// getPath returns the file that the call modifies, or "" if that has been deleted.
func (c *systemCall) getPath() string {
	switch c.number {
	case unix.SYS_TRUNCATE:
		return readPath(c.arguments[0])
	case unix.SYS_OPENAT, unix.SYS_MKDIRAT, unix.SYS_RENAMEAT, unix.SYS_LINKAT, unix.SYS_UNLINKAT:
		return c.resolvePath(0)
	}
	return getDescriptorPath(c.arguments[0])
}

// resolvePath joins the directory descriptor and the path that start at argument index.
func (c *systemCall) resolvePath(index int) string {
	path := readPath(c.arguments[index+1])
	if filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(getDescriptorPath(c.arguments[index]), path)
}

func getDescriptorPath(descriptor uint64) string {
	path, err := os.Readlink(fmt.Sprint("/proc/self/fd/", int32(descriptor)))
	if err != nil || strings.HasSuffix(path, " (deleted)") {
		return ""
	}
	return path
}

func readPath(address uint64) string {
	return filepath.Clean(unix.ByteSliceToString(readMemory(address, unix.PathMax)))
}

// readMemory returns up to length bytes of this process's memory.
func readMemory(address uint64, length int) []byte {
	data := make([]byte, length+1)
	local := unix.Iovec{Base: &data[0]}
	local.SetLen(length)
	count, err := unix.ProcessVMReadv(os.Getpid(), []unix.Iovec{local},
		[]unix.RemoteIovec{{Base: uintptr(address), Len: length}}, 0)
	if err != nil {
		panic(fmt.Sprintf("read %d bytes at address %#x: %v", length, address, err))
	}
	return data[:count]
}
