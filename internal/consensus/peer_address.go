package consensus

// Two nodes may know a member under different addresses that both lead to it, so a difference is no reason for a
// refusal. It is logged, on both ends, only while the two have no link.

const addressMismatchMessage = "a node is not at the address that its peer dials; " +
	"start it at that address, or move it with `cutover member replace`, or correct the peer's --peers"

// getAddress returns the address at which this node expects member.
func (t *transport) getAddress(member Peer) string {
	if configured, found := t.node.configured.findPeer(member.Name); found {
		return configured.Address
	}
	return member.Address
}

// checkDialerAddress returns handshake response.ExpectedAddress for a greeting that this node has accepted.
func (t *transport) checkDialerAddress(greeting hello) string {
	members := t.node.getMembers()
	dialer := members.getPeer(greeting.From)
	expected := t.getAddress(dialer)
	opensLink := greeting.From < members.self && greeting.Purpose != purposePoll
	if greeting.Address == "" || greeting.Address == expected || opensLink || t.isConnected(greeting.From) {
		return ""
	}
	t.logAddressMismatch(greeting.From, dialer.Name, greeting.Address, t.node.members.name, expected)
	return expected
}

// logAddressMismatch says that the node called name is at address, and that peerName dials it at expected.
func (t *transport) logAddressMismatch(other nodeID, name, address, peerName, expected string) {
	t.addressLogs[min(other, maxMemberID)].Do(func() {
		t.node.logger.Warn(addressMismatchMessage, "member", name, "address", address, "peer", peerName,
			"dialed_address", expected)
	})
}
