package consensus

// GetInstance returns the id that the cluster drew when it formed, or 0 until this node has joined it.
func (n *Node) GetInstance() uint64 {
	n.reporter.mutex.Lock()
	defer n.reporter.mutex.Unlock()
	return uint64(n.reporter.identity.Instance)
}
