//go:build mutation

package mutation

import (
	"os/exec"
	"regexp"
	"testing"
)

func TestSimulationCatchesEveryMutation(t *testing.T) { requireCaught(t, "../simulation", mutations) }

func TestOverloadSimulationCatchesEveryMutation(t *testing.T) {
	requireCaught(t, "../../client/internal/overload", overloadMutations)
}

// requireCaught runs the tests of the package in directory with each mutation in turn.
func requireCaught(t *testing.T, directory string, mutations []mutation) {
	for _, m := range mutations {
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			output, err := exec.CommandContext(t.Context(), "go", "test", "-overlay", writeOverlay(t, m), "-vet=off", "-count=1",
				"-skip", "TestSeedIsDeterministic", directory).CombinedOutput()
			if err == nil {
				t.Fatalf("the simulation passed with %q replaced by %q in %s", m.original, m.replacement, m.file)
			}
			reported := regexp.MustCompile(`: at .*(` + m.violation + `).*`).Find(output)
			if reported == nil {
				t.Fatalf("the run failed without reporting %q: %v\n%s", m.violation, err, output)
			}
			t.Logf("caught%.300s", reported)
		})
	}
}
