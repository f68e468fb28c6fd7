package store

// CountApplyLockRequests returns the length of the apply lock's queue.
func (n *Node) CountApplyLockRequests() int {
	n.applyLock.mutex.Lock()
	defer n.applyLock.mutex.Unlock()
	return len(n.applyLock.queue)
}

// ApplyLockTimeout is applyLockTimeout.
const ApplyLockTimeout = applyLockTimeout
