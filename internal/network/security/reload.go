package security

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/zorvanne/cutover/internal/base/wakeup"
)

// ReloadInterval is the shortest time between two reads of an identity directory.
const ReloadInterval = time.Second

// reloadIfDue reads the files again. Those that are invalid, such as half replaced, leave their last version in use.
func (c *Credentials) reloadIfDue() {
	if !c.reloadMutex.TryLock() {
		return
	}
	defer c.reloadMutex.Unlock()
	if time.Since(c.reloadedAt) < ReloadInterval {
		return
	}
	c.reloadedAt = time.Now()
	err := c.reloadFiles()
	c.reloadErr.Store(&err)
}

// reloadFiles applies each new revocation, whatever is wrong with the other files. The caller holds c.reloadMutex.
func (c *Credentials) reloadFiles() error {
	var inheritedErr error
	previous := c.revocationFile.listed
	listErr := c.revocationFile.reload()
	if c.revocationFile.listed != previous {
		c.revoked.Store(c.revoked.Load().merge(c.revocationFile.listed))
	}
	if inherited := c.inherited.Load(); inherited != nil {
		inheritedErr = inherited.reloadFiles()
		c.revoked.Store(c.revoked.Load().merge(inherited.revoked.Load()))
		inheritedErr = cmp.Or(inheritedErr, c.revoked.Load().checkChain(inherited.keys.Load().chain))
	}
	keys, err := c.readKeys(c.keys.Load())
	if err == nil {
		c.keys.Store(keys)
	}
	if err = errors.Join(listErr, err); err != nil {
		err = fmt.Errorf("identity directory %s: %w", c.directory, err)
	}
	return errors.Join(err, inheritedErr)
}

func (c *Credentials) checkOwnChain(own chain) error {
	identity, err := ReadIdentity(own[0])
	// The leases and the recorded replies of a client with limits are apart from those that it would have without.
	if err == nil &&
		(identity.OmitLimits() != c.identity.OmitLimits() || (identity.Limits == "") != (c.identity.Limits == "")) {
		err = fmt.Errorf("the certificate is for %s, and the process runs as %s until it restarts", identity,
			c.identity)
	}
	return errors.Join(err, c.revoked.Load().checkChain(own))
}

// GetReloadError says why files of the directory are not in use. It is nil for nil.
func (c *Credentials) GetReloadError() error {
	if c == nil {
		return nil
	}
	return *c.reloadErr.Load()
}

// FollowFiles reloads the directory until ctx ends, and logs each change. Without it, only a handshake reloads.
func (c *Credentials) FollowFiles(ctx context.Context, logger *slog.Logger) {
	keys, serverKeys, revoked, problem := c.keys.Load(), c.getServerKeys(), c.revoked.Load(), fmt.Sprint(nil)
	wakeup.RunEvery(ctx, ReloadInterval/2, func() {
		c.reloadIfDue()
		c.checkDrainables()
		if keys != c.keys.Load() || serverKeys != c.getServerKeys() || revoked != c.revoked.Load() {
			keys, serverKeys, revoked = c.keys.Load(), c.getServerKeys(), c.revoked.Load()
			logger.Info("reloaded the identity directory", "expiry", c.GetValidity().End,
				"revoked_count", len(revoked.keys)+len(revoked.serials))
		}
		err := c.GetReloadError()
		if err != nil && err.Error() != problem {
			logger.Warn("kept the previous certificates", "error", err)
		}
		problem = fmt.Sprint(err)
	})
}
