package disk

import (
	"os"
	"path/filepath"
	"sync"
)

const (
	// ReserveName is a file without contents. Its blocks are freed when other files have filled the disk.
	ReserveName = "reserved-space"
	// The reserve takes one in diskPerReservedByte of the file system, and at most maxReserveBytes.
	maxReserveBytes     = 8 << 20
	diskPerReservedByte = 32
	// A write without space frees one step of it at a time.
	reserveStepCount = 32
	// Log entries leave electionStepCount steps, so that the node can still restart, vote and save its membership.
	electionStepCount = 8
)

// spaceReserve is the state of the file ReserveName. It needs no sync, because a start measures it again.
type spaceReserve struct {
	mutex     sync.Mutex
	path      string
	stepBytes int64
}

func (s *Store) initializeReserve() {
	s.space.reserve.path = filepath.Join(s.directory, ReserveName)
	s.space.reserve.stepBytes = min(s.GetCapacityBytes()/diskPerReservedByte, maxReserveBytes) / reserveStepCount
}

func (r *spaceReserve) getSize() int64 {
	info, err := os.Stat(r.path)
	if err != nil {
		return 0
	}
	return info.Size()
}

// releaseStep frees one step unless only keptStepCount are left, and reports whether it did.
func (r *spaceReserve) releaseStep(keptStepCount int64) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	size, keptBytes := r.getSize(), keptStepCount*r.stepBytes
	return r.stepBytes > 0 && size > keptBytes && os.Truncate(r.path, max(keptBytes, size-r.stepBytes)) == nil
}

// refill restores the reserve if as much space again stays free. A failure leaves that to a later call.
func (r *spaceReserve) refill(getFreeBytes func() int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	fullBytes := reserveStepCount * r.stepBytes
	if missingBytes := fullBytes - r.getSize(); missingBytes <= 0 || getFreeBytes() < missingBytes+fullBytes {
		return
	}
	if file, err := os.OpenFile(r.path, os.O_WRONLY|os.O_CREATE, 0o600); err == nil {
		allocateBlocks(file, fullBytes)
		_ = file.Close()
	}
}

// HasLogReserve reports whether a log entry that finds the disk full can still free a step of the reserve.
func (s *Store) HasLogReserve() bool {
	reserve := &s.space.reserve
	return reserve.stepBytes > 0 && reserve.getSize() > electionStepCount*reserve.stepBytes
}
