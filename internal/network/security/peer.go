package security

import (
	"crypto/x509"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"
)

// A connection ends at a random time in the last 1/expiryWindowDivisor of its peer's certificate, or the last
// maxExpiryWindow. Certificates that were issued together would otherwise end all of a site's connections at once.
const (
	expiryWindowDivisor = 12
	maxExpiryWindow     = time.Hour
)

// verifiedPeer is the other end of an established connection.
type verifiedPeer struct {
	presented []*x509.Certificate
	usage     x509.ExtKeyUsage
	// latest is nil until checkTrust has succeeded.
	latest atomic.Pointer[peerVerdict]
}

// peerVerdict records that keys and revoked trust a peer until expiry.
type peerVerdict struct {
	keys    *keySet
	revoked *revocationList
	// The connection ends at deadline, which is no later than expiry.
	expiry, deadline time.Time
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
		next := &peerVerdict{keys: keys, revoked: revoked, expiry: first.NotAfter, deadline: chooseDeadline(first)}
		if verdict != nil && verdict.expiry.Equal(next.expiry) {
			next.deadline = verdict.deadline
		}
		p.latest.Store(next)
		verdict = next
	}
	if time.Now().After(verdict.deadline) {
		return fmt.Errorf("the certificate of %.200q expires at %s: %w", p.presented[0].Subject.CommonName,
			verdict.expiry.UTC().Format(time.RFC3339), errNeedsHandshake)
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
