package client_test

import (
	"fmt"
	"testing"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/client/internal/clienttest"
	"github.com/zorvanne/cutover/kv"
)

// BenchmarkMove moves one client between the clusters. The figures include the mock nodes.
func BenchmarkMove(b *testing.B) {
	for _, watchCount := range []int{10, 1000, 10_000} {
		b.Run(fmt.Sprint("watches=", watchCount), func(b *testing.B) {
			site := clienttest.StartSite(b)
			site.SetLinked(true)
			c := clienttest.StartClient(b, site.GetConfig())
			for i := range watchCount {
				if _, err := c.Watch(b.Context(), kv.SingleKey(fmt.Sprint(i)),
					client.WatchOptions{StartRevision: 2}); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportAllocs()
			for cluster := clienttest.Target; b.Loop(); cluster = 1 - cluster {
				site.Assign(cluster)
				for c.GetStatus().ClusterIndex != cluster {
					if _, err := c.GetRevision(b.Context()); err != nil {
						b.Fatal(err)
					}
				}
			}
		})
	}
}
