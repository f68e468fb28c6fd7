package client

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"

	"github.com/zorvanne/cutover/kv"
)

// ErrKeyspaceMismatch is returned by New if the configured clusters hold different keyspaces.
var ErrKeyspaceMismatch = errors.New("the endpoints hold different keyspaces")

// clusterRefusal is why the client does not use a cluster that answers.
type clusterRefusal struct {
	// err is nil if the cluster's latest Notice gave no reason.
	err error
	// loggedKeyspace keeps each redial from repeating a log line.
	loggedKeyspace kv.KeyspaceID
}

// checkNotice returns an error if the node of s holds another keyspace than the client's.
func (c *Client) checkNotice(s *session, notice kv.Notice) error {
	refusal := &c.refusals[s.cluster]
	if !c.router.IsForeign(notice) {
		if refusal.err = nil; notice.Empty {
			refusal.err = kv.NewEmptyClusterError(notice.Cluster)
		}
		if c.router.GetKeyspace() == 0 {
			c.keyspaceOrigin = fmt.Sprintf("cluster %s at %s", notice.Cluster, s.address)
		}
		return nil
	}
	refusal.err = fmt.Errorf("%w: cluster %s at %s holds keyspace %d, but the client found keyspace %d on %s",
		ErrKeyspaceMismatch, notice.Cluster, s.address, notice.Keyspace, c.router.GetKeyspace(), c.keyspaceOrigin)
	if !c.router.HasStarted() {
		c.startErr = refusal.err
	} else if refusal.loggedKeyspace != notice.Keyspace {
		refusal.loggedKeyspace = notice.Keyspace
		logger, err := cmp.Or(c.config.Logger, slog.Default()), refusal.err
		// A handler may block, and the caller holds the mutex.
		c.goroutines.Go(func() { logger.Error("refusing a cluster that holds another keyspace", "error", err) })
	}
	return refusal.err
}
