package bench

import (
	_ "embed" // for the scenario files

	"github.com/zorvanne/cutover/internal/harness/scenario"
)

//go:embed demo.yaml
var demoFile []byte

//go:embed demo_etcd.yaml
var etcdDemoFile []byte

// LoadDemo returns the scenario that `cutover demo` runs.
func LoadDemo() (*scenario.Scenario, error) { return scenario.Parse(demoFile) }

// LoadEtcdDemo returns the scenario that `cutover demo --etcd` runs.
func LoadEtcdDemo() (*scenario.Scenario, error) { return scenario.Parse(etcdDemoFile) }
