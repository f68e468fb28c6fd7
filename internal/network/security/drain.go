package security

import (
	"net"
	"time"
)

const (
	// drainMargin is how long before an expiry a drain begins at the latest, so that running calls can finish.
	drainMargin = 10 * time.Second
	// minDrainedLifetime bounds the reconnections of a client without a renewal: a shorter connection is not drained.
	minDrainedLifetime = time.Second
)

// drainable is an accepted connection whose protocol can tell the client to use another.
type drainable struct {
	peer *verifiedPeer
	// checkTrust closes the connection if it returns an error.
	checkTrust func() error
	drain      func()
}

// DrainBeforeExpiry makes FollowFiles call drain, repeatedly, from the time at which conn would otherwise be closed for
// an approaching expiry. drain must not block. conn is still closed at its peer's expiry, revocation or loss of its
// authority, and then also while idle, so that no later request is sent on it.
// The handshake of conn must be complete. Call stop when conn has ended. Without a peer's certificate it does nothing.
func DrainBeforeExpiry(conn net.Conn, drain func()) (stop func()) {
	var own *Credentials
	entry := &drainable{drain: drain}
	switch address := conn.RemoteAddr().(type) {
	case peerAddress:
		own, entry.peer, entry.checkTrust = address.conn.own, &address.conn.verified, address.conn.checkTrust
	case etcdPeerAddress:
		own, entry.peer, entry.checkTrust = address.conn.own, address.conn.peer.Load(), address.conn.checkTrust
	}
	if entry.peer == nil {
		return func() {}
	}
	entry.peer.lastsUntilExpiry.Store(true)
	own.drainables.Store(entry, nil)
	return func() { own.drainables.Delete(entry) }
}

func (c *Credentials) checkDrainables() {
	for key := range c.drainables.Range {
		entry := key.(*drainable)
		if entry.checkTrust() == nil && time.Now().After(entry.peer.latest.Load().drainTime) {
			entry.drain()
		}
	}
}

// chooseDrainTime returns deadline, or an earlier time that leaves drainMargin, or half of the time, before expiry.
func chooseDrainTime(deadline, expiry time.Time) time.Time {
	remaining := time.Until(expiry)
	latest := expiry.Add(-min(drainMargin, remaining/2))
	if remaining < minDrainedLifetime || deadline.Before(latest) {
		return deadline
	}
	return latest
}
