package route

import (
	"fmt"
	"testing"
	"time"
)

// BenchmarkStep measures the router's part of each update that a settled client receives during a migration.
func BenchmarkStep(b *testing.B) {
	for _, gatewayCount := range []int{0, 20} {
		b.Run(fmt.Sprint("gateways=", gatewayCount), func(b *testing.B) {
			m := newSiteModel(b, 1, gatewayCount)
			m.beginMigration(m.clusters[0], newModelCluster("b", "v2"))
			m.startClient(nil, m.clusters[0].describe(""), m.clusters[1].describe(""))
			m.runFor(time.Minute)
			b.ReportAllocs()
			for b.Loop() {
				m.router.HandleMessage(m.now, m.router.GetActive().ID)
				m.router.Step(m.now)
			}
		})
	}
}
