package bench

import (
	_ "embed" // for demo.yaml

	"github.com/zorvanne/cutover/internal/harness/scenario"
)

//go:embed demo.yaml
var demoFile []byte

// LoadDemo returns the scenario that `cutover demo` runs.
func LoadDemo() (*scenario.Scenario, error) { return scenario.Parse(demoFile) }
