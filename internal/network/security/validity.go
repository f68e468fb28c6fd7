package security

import (
	"cmp"
	"slices"
	"time"
)

// Validity is the period of a certificate, or of the first of its authorities to expire.
type Validity struct {
	Identity   Identity
	Start, End time.Time
}

func (c chain) getValidity() Validity {
	identity, _ := ReadIdentity(c[0]) // A certificate without one completes no handshake.
	first := c.findFirstToExpire()
	return Validity{Identity: identity, Start: first.NotBefore, End: first.NotAfter}
}

// GetValidity describes the process's own certificate, or an inherited one that expires sooner.
func (c *Credentials) GetValidity() Validity {
	own, shown := c.keys.Load().chain.getValidity(), c.getServerKeys().chain.getValidity()
	if shown.End.Before(own.End) {
		return shown
	}
	return own
}

// ListValidities describes the process's own certificate and those of its recent peers, in order of expiry.
// It returns nil for nil.
func (c *Credentials) ListValidities() (validities []Validity) {
	if c == nil {
		return nil
	}
	keys := c.keys.Load()
	keys.mutex.Lock()
	defer keys.mutex.Unlock()
	for _, verified := range keys.verified {
		validities = append(validities, verified.getValidity())
	}
	slices.SortFunc(validities, func(a, b Validity) int {
		return cmp.Or(a.End.Compare(b.End), cmp.Compare(a.Identity.String(), b.Identity.String()))
	})
	return validities
}
