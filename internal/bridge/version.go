package bridge

import (
	"context"
	"time"

	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/cluster"
	"github.com/zorvanne/cutover/kv"
)

const versionCheckInterval = 100 * time.Millisecond

// WatchFeatureVersion returns an error once a node of the site needs a newer build, and nil when ctx ends.
// Such a node already refuses this bridge's calls; the error tells the operator why.
func WatchFeatureVersion(ctx context.Context, clusters ...*cluster.Client) error {
	check := versionCheck{supported: map[kv.KeyspaceID]bool{}}
	for wakeup.Sleep(ctx, versionCheckInterval) {
		var nodes []cluster.NodeView
		for _, client := range clusters {
			nodes = append(nodes, client.GetView().Nodes...)
		}
		if err := check.checkNodes(nodes); err != nil {
			return err
		}
	}
	return nil
}

// versionCheck ignores a newer cluster that has only inherited an address of the site.
type versionCheck struct {
	// supported holds each keyspace that this process could have served. The site's is among them.
	supported map[kv.KeyspaceID]bool
}

func (c *versionCheck) checkNodes(nodes []cluster.NodeView) error {
	failures := map[kv.KeyspaceID]error{}
	for _, node := range nodes {
		if node.Status == nil || node.Status.Control.IsVacant() {
			continue
		}
		control := &node.Status.Control
		if err := version.CheckSupported("cluster "+string(node.Status.Cluster), control.FeatureVersion); err != nil {
			failures[control.Link.Keyspace] = err
		} else {
			c.supported[control.Link.Keyspace] = true
		}
	}
	for keyspace, err := range failures {
		if c.supported[keyspace] || len(c.supported) == 0 {
			return err
		}
	}
	return nil
}
