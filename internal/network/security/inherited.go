package security

import (
	"time"
)

// Inherit makes the listeners of c show the certificate in directory, whose identity must match expected, in place of
// c's own. It also follows that directory's RevocationFile. The authorities of c still decide who may connect.
func (c *Credentials) Inherit(directory string, expected Identity) error {
	inherited, err := Load(directory, expected)
	if err != nil {
		return err
	}
	c.reloadMutex.Lock()
	defer c.reloadMutex.Unlock()
	c.inherited.Store(inherited)
	c.reloadedAt = time.Now()
	return c.reloadFiles()
}

// getServerKeys returns the keys whose certificate a listener shows.
func (c *Credentials) getServerKeys() *keySet {
	if inherited := c.inherited.Load(); inherited != nil {
		return inherited.keys.Load()
	}
	return c.keys.Load()
}
