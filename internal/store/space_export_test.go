package store

// SetFreeDiskBytes makes the node take the result of getBytes for the free space of its file system.
func (n *Node) SetFreeDiskBytes(getBytes func() int64) { n.space.getFreeDiskBytes.Store(&getBytes) }
