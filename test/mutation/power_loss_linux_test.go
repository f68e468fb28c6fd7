//go:build mutation

package mutation

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"
)

func TestPowerLossCatchesRemovalOfEverySync(t *testing.T) {
	_, overlayPath := writeSyncOverlay(t)
	binaryDirectory, arguments := t.TempDir(), []string{"test", "-c", "-vet=off", "-overlay", overlayPath}
	tests := map[crashTest]bool{}
	for _, test := range syncSites {
		tests[test], arguments = true, append(arguments, "../../internal/"+test.directory)
	}
	if output, err := exec.CommandContext(t.Context(), "go",
		append(arguments, "-o", binaryDirectory)...).CombinedOutput(); err != nil {
		t.Fatalf("build the tests: %v\n%s", err, output)
	}
	runTest := func(t *testing.T, test crashTest, removedSite string) ([]byte, error) {
		t.Parallel()
		command := exec.CommandContext(t.Context(),
			filepath.Join(binaryDirectory, filepath.Base(test.directory)+".test"), "-test.run=^"+test.name+"$")
		command.Dir = "../../internal/" + test.directory
		command.Env = append(os.Environ(), "CUTOVER_REMOVED_SYNC="+removedSite)
		return command.CombinedOutput()
	}
	for test := range tests {
		t.Run("unchanged "+test.name, func(t *testing.T) {
			if output, err := runTest(t, test, ""); err != nil {
				t.Fatalf("the test fails with every sync in place: %v\n%s", err, output)
			}
		})
	}
	for site, test := range syncSites {
		t.Run(site, func(t *testing.T) {
			output, err := runTest(t, test, site)
			reported := regexp.MustCompile(`after a power loss.*`).Find(output)
			if err == nil || reported == nil {
				t.Fatalf("%s reported no damage without this sync: %v\n%s", test.name, err, output)
			}
			t.Logf("caught %.200s", reported)
		})
	}
}
