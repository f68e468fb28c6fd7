package bridge

import (
	"context"
	"time"

	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/cluster"
)

const versionCheckInterval = 100 * time.Millisecond

// WatchFeatureVersion returns an error once a node needs a newer build, and nil when ctx ends.
// Such a node already refuses this bridge's calls; the error tells the operator why.
func WatchFeatureVersion(ctx context.Context, clusters ...*cluster.Client) error {
	for wakeup.Sleep(ctx, versionCheckInterval) {
		for _, client := range clusters {
			for _, node := range client.GetView().Nodes {
				if node.Status == nil {
					continue
				}
				if err := version.CheckSupported("cluster "+string(node.Status.Cluster),
					node.Status.Control.FeatureVersion); err != nil {
					return err
				}
			}
		}
	}
	return nil
}
