package consensus

import "github.com/zorvanne/cutover/internal/base/version"

// GetSupportedVersion returns the lowest version among the builds of all members, or 0 while one is not connected.
func (n *Node) GetSupportedVersion() version.Number {
	lowest := version.Current
	for _, peer := range n.getMembers().listOthers() {
		if !n.transport.isConnected(peer) {
			return 0
		}
		for _, kind := range []purpose{purposeControl, purposeData} {
			if c := n.transport.getLink(peer, kind).current.Load(); c != nil {
				lowest = min(lowest, c.peerVersion)
			} else if kind == purposeControl {
				return 0
			}
		}
	}
	return lowest
}

// checkPeerVersion refuses a peer whose build could not interpret this node's log.
func (n *Node) checkPeerVersion(peer nodeID, supported version.Number) error {
	return version.CheckPeer("node "+n.getMembers().getPeer(peer).Name, supported, n.disk.GetRequiredVersion())
}
