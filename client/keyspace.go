package client

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"

	"github.com/zorvanne/cutover/kv"
)

// ErrKeyspaceMismatch is returned by New if the configured clusters hold different keyspaces, or not Config.Keyspace.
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
		refusal.err = nil
		if notice.Empty {
			refusal.err = kv.NewEmptyClusterError(notice.Cluster)
		}
		if c.router.GetKeyspace() == 0 {
			c.keyspaceOrigin = fmt.Sprintf("cluster %s at %s", notice.Cluster, s.target.Address)
		}
		return nil
	}
	expected := fmt.Sprintf("the client found keyspace %d on %s", c.router.GetKeyspace(), c.keyspaceOrigin)
	if c.config.Keyspace != 0 {
		expected = fmt.Sprintf("the configuration pins keyspace %d", c.config.Keyspace)
	}
	refusal.err = fmt.Errorf("%w: cluster %s at %s holds keyspace %d, but %s",
		ErrKeyspaceMismatch, notice.Cluster, s.target.Address, notice.Keyspace, expected)
	// With a pin, the other cluster may still be the right one. A topology names its keyspace, and may be outdated.
	isAmbiguous := c.config.Keyspace == 0 && s.gateway == nil && s.cluster < len(c.config.Clusters)
	if !c.router.HasStarted() && (isAmbiguous || c.areAllClustersForeign()) {
		c.startErr = refusal.err
	} else if refusal.loggedKeyspace != notice.Keyspace {
		refusal.loggedKeyspace = notice.Keyspace
		logger, err := cmp.Or(c.config.Logger, slog.Default()), refusal.err
		// A handler may block, and the caller holds the mutex.
		c.goroutines.Go(func() { logger.Error("refusing a cluster that holds another keyspace", "error", err) })
	}
	return refusal.err
}

func (c *Client) countForeignClusters() (clusterCount int) {
	for _, refusal := range c.refusals {
		if errors.Is(refusal.err, ErrKeyspaceMismatch) {
			clusterCount++
		}
	}
	return clusterCount
}

func (c *Client) areAllClustersForeign() bool {
	for index, refusal := range c.refusals {
		if c.router.IsInUse(index) && !errors.Is(refusal.err, ErrKeyspaceMismatch) {
			return false
		}
	}
	return true
}

// checkGateway returns an error if the topology of g is that of another keyspace than the client's.
// A client without a keyspace adopts the gateway's, which has compared the clusters for longer.
func (c *Client) checkGateway(g *gatewayConnection, topology *kv.Topology) error {
	if c.router.GetKeyspace() == 0 {
		c.router.PinKeyspace(topology.Keyspace)
		c.keyspaceOrigin = "gateway " + g.address
	}
	if c.router.IsForeignTopology(topology) {
		return fmt.Errorf("%w: it serves keyspace %d, but the client uses keyspace %d",
			ErrKeyspaceMismatch, topology.Keyspace, c.router.GetKeyspace())
	}
	return nil
}
