package security

import (
	"crypto/x509"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"
)

// A server ends a connection at a random time in the last 1/expiryWindowDivisor of either end's certificate, or the
// last maxExpiryWindow. Certificates that were issued together would otherwise end all of a site's connections at once.
const (
	expiryWindowDivisor = 12
	maxExpiryWindow     = time.Hour
)

// verifiedPeer is the other end of an established connection.
type verifiedPeer struct {
	presented []*x509.Certificate
	usage     x509.ExtKeyUsage
	// shown is the first to expire of the certificates that a server has shown to the peer. It is nil in a dialer.
	shown *x509.Certificate
	// lastsUntilExpiry disables the deadline, for a dialer and for a connection that is drained instead.
	lastsUntilExpiry atomic.Bool
	// latest is nil until checkTrust has succeeded.
	latest atomic.Pointer[peerVerdict]
}

// peerVerdict records that keys and revoked trust a peer until expiry.
type peerVerdict struct {
	keys    *keySet
	revoked *revocationList
	// The connection ends at deadline, or is drained from drainTime. Neither is later than expiry.
	expiry, deadline, drainTime time.Time
}

// checkTrust returns an error once own would refuse a handshake with the peer's certificate, or soon will for its
// expiry. It costs two comparisons and a reading of the clock unless the files of own have changed.
func (p *verifiedPeer) checkTrust(own *Credentials) error {
	verdict, keys, revoked := p.latest.Load(), own.keys.Load(), own.revoked.Load()
	if verdict == nil || verdict.keys != keys || verdict.revoked != revoked {
		verified, err := keys.verifyChain(p.presented, p.usage)
		if err != nil {
			return err
		}
		if err := revoked.checkChain(verified); err != nil {
			return err
		}
		first := verified.findFirstToExpire()
		next := &peerVerdict{keys: keys, revoked: revoked, expiry: first.NotAfter}
		if verdict != nil && verdict.expiry.Equal(next.expiry) {
			next.deadline, next.drainTime = verdict.deadline, verdict.drainTime
		} else {
			if p.shown != nil && p.shown.NotAfter.Before(first.NotAfter) && time.Now().Before(p.shown.NotAfter) {
				first = p.shown
			}
			next.deadline = chooseDeadline(first)
			next.drainTime = chooseDrainTime(next.deadline, first.NotAfter)
		}
		p.latest.Store(next)
		verdict = next
	}
	end := verdict.deadline
	if p.lastsUntilExpiry.Load() {
		end = verdict.expiry
	}
	if time.Now().After(end) {
		return fmt.Errorf("a certificate of the connection with %.200q expires, so it ended at %s: %w",
			p.presented[0].Subject.CommonName, end.UTC().Format(time.RFC3339), errNeedsHandshake)
	}
	return nil
}

var errNeedsHandshake = errors.New("a new connection must show its renewal")

// chooseDeadline leaves a connection that opens inside the window until the expiry, so none is ended early twice.
func chooseDeadline(certificate *x509.Certificate) time.Time {
	window := min(certificate.NotAfter.Sub(certificate.NotBefore)/expiryWindowDivisor, maxExpiryWindow)
	if window <= 0 || time.Until(certificate.NotAfter) <= window {
		return certificate.NotAfter
	}
	return certificate.NotAfter.Add(-rand.N(window))
}
