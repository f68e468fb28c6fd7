package socket

import (
	"errors"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// pollInterval separates two polls while sockets keep becoming ready.
	pollInterval = time.Millisecond
	// maxPollEvents is the size of one poll.
	maxPollEvents = 256
	// maxEmptyPollCount is the number of polls without an event after which the poller blocks.
	maxEmptyPollCount = 4
	// maxIdleReaderCount workers of Readers last as long as the poller, or each poll would grow new stacks.
	maxIdleReaderCount = 8
)

// poller watches sockets in place of the runtime's poller, which has two defects at thousands of sockets:
// it wakes a thread for each message, and a saturated process reads at most 128 sockets in 10 ms, those of its
// Raft peers included. See journal/overload.md.
type poller struct {
	// socketSet is the epoll instance of the sockets.
	socketSet int
	// wakeSet is an epoll instance that the runtime watches. It holds socketSet, armed only while
	// the poller blocks, so that a message wakes no thread at other times.
	wakeSet *os.File
	// peerSet is the epoll instance of the sockets of MarkPeer. The runtime watches it, so their messages wait for no
	// interval. But it does so only on an idle processor, or every 10 ms, so each poll of socketSet includes peerSet.
	peerSet int

	mutex sync.Mutex
	// sockets is indexed by descriptor.
	sockets []*polledSocket
}

// runningPoller is nil until getPoller has succeeded.
var runningPoller atomic.Pointer[poller]

// getPoller returns the process's poller, whose goroutine runs until the process ends.
var getPoller = sync.OnceValues(func() (*poller, error) {
	socketSet, socketErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	wakeSet, wakeErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	peerSet, peerErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	err := errors.Join(socketErr, wakeErr, peerErr, unix.SetNonblock(wakeSet, true), unix.SetNonblock(peerSet, true),
		unix.EpollCtl(wakeSet, unix.EPOLL_CTL_ADD, socketSet, &unix.EpollEvent{Events: unix.EPOLLONESHOT}))
	if err != nil {
		_, _, _ = unix.Close(socketSet), unix.Close(wakeSet), unix.Close(peerSet)
		return nil, err
	}
	p := &poller{socketSet: socketSet, peerSet: peerSet, wakeSet: os.NewFile(uintptr(wakeSet), "epoll")}
	runningPoller.Store(p)
	Readers.SetMaxIdleCount(maxIdleReaderCount)
	go p.run()
	go p.watchPeers()
	return p, nil
})

// open makes s a polled duplicate of descriptor.
func (s *polledSocket) open(descriptor uintptr, isPeer bool) error {
	p, err := getPoller()
	if err != nil {
		return err
	}
	duplicate, err := unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return err
	}
	set := p.socketSet
	if isPeer {
		set = p.peerSet
	}
	s.descriptor, s.release = duplicate, func(descriptor int) { p.removeSocket(set, descriptor) }
	s.reads.ready.Initialize()
	s.reads.ready.SetPool(&Readers)
	s.writes.ready.Initialize()
	p.mutex.Lock()
	p.sockets = append(p.sockets, make([]*polledSocket, max(0, duplicate+1-len(p.sockets)))...)
	p.sockets[duplicate] = s
	p.mutex.Unlock()
	event := unix.EpollEvent{
		Events: unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(duplicate),
	}
	if err := unix.EpollCtl(set, unix.EPOLL_CTL_ADD, duplicate, &event); err != nil {
		s.release(duplicate)
		return err
	}
	return nil
}

// removeSocket closes descriptor. An event that is still in flight may reach the
// next socket with that number, which then makes one system call in vain.
func (p *poller) removeSocket(set, descriptor int) {
	p.mutex.Lock()
	p.sockets[descriptor] = nil
	p.mutex.Unlock()
	// A child process holds the socket open between its fork and its exec.
	_ = unix.EpollCtl(set, unix.EPOLL_CTL_DEL, descriptor, nil)
	_ = unix.Close(descriptor)
}

func (p *poller) run() {
	events := make([]unix.EpollEvent, maxPollEvents)
	for emptyCount := 0; ; {
		emptyCount++
		if p.drainSet(p.socketSet, events) > 0 {
			emptyCount = 0
		}
		// The goroutine that became runnable last runs first.
		p.drainSet(p.peerSet, events)
		if emptyCount < maxEmptyPollCount {
			time.Sleep(pollInterval)
		} else {
			p.waitForEvent(events[:1])
		}
	}
}

// drainSet dispatches all events of set, and returns their number. A yield between two polls would limit
// the process to maxPollEvents reads in each pass of its run queue, while its sends have no limit.
func (p *poller) drainSet(set int, events []unix.EpollEvent) (totalCount int) {
	for count := len(events); count == len(events); totalCount += count {
		count = p.dispatchEvents(set, events)
	}
	return totalCount
}

// dispatchPolledInput wakes the readers of all polled sockets that have input.
func dispatchPolledInput() {
	if p := runningPoller.Load(); p != nil {
		var events [maxPollEvents]unix.EpollEvent
		p.drainSet(p.socketSet, events[:])
		p.drainSet(p.peerSet, events[:])
	}
}

func (p *poller) watchPeers() {
	events := make([]unix.EpollEvent, maxPollEvents)
	raw, _ := os.NewFile(uintptr(p.peerSet), "epoll").SyscallConn()
	_ = raw.Read(func(uintptr) bool {
		p.drainSet(p.peerSet, events)
		return false
	})
}

// pollEvents fills events without blocking, and returns their number.
func pollEvents(set uintptr, events []unix.EpollEvent) int {
	count, _, errno := syscall.RawSyscall6(unix.SYS_EPOLL_PWAIT, set, uintptr(unsafe.Pointer(&events[0])),
		uintptr(len(events)), 0, 0, 0)
	if errno != 0 {
		return 0
	}
	return int(count)
}

// dispatchEvents wakes the callers of the ready sockets of set, and returns the number of those. events is a buffer.
func (p *poller) dispatchEvents(set int, events []unix.EpollEvent) int {
	events = events[:pollEvents(uintptr(set), events)]
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, event := range events {
		if s := p.sockets[event.Fd]; s != nil {
			s.handleEvent(event.Events&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0,
				event.Events&unix.EPOLLIN != 0)
		}
	}
	return len(events)
}

// waitForEvent blocks until socketSet has an event. Its calls cannot fail, because no set is ever closed.
func (p *poller) waitForEvent(events []unix.EpollEvent) {
	raw, _ := p.wakeSet.SyscallConn()
	_ = raw.Control(func(wakeSet uintptr) {
		_ = unix.EpollCtl(int(wakeSet), unix.EPOLL_CTL_MOD, p.socketSet,
			&unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT})
	})
	_ = raw.Read(func(wakeSet uintptr) bool { return pollEvents(wakeSet, events) > 0 })
}
