//go:build faults

package upgrade_test

import (
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/wire"
	"github.com/zorvanne/cutover/test/testsupport"
)

// previousRelease is one from which a rolling upgrade must work.
type previousRelease struct {
	commit  string
	version version.Number
}

var (
	releaseV020 = previousRelease{"537afa7", version.Version3}
	releaseV030 = previousRelease{"b7bb8a53", version.Version4}
)

// runForEachPreviousRelease runs the releases one after the other.
func runForEachPreviousRelease(t *testing.T, test func(*testing.T, previousRelease)) {
	for _, release := range []previousRelease{releaseV030, releaseV020} {
		t.Run(release.commit, func(t *testing.T) { test(t, release) })
	}
}

func runProgram(t *testing.T, directory, program string, arguments ...string) string {
	t.Helper()
	command := exec.CommandContext(t.Context(), program, arguments...)
	command.Dir = directory
	output, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("%s %v: %v\n%s", program, arguments, err, output)
	}
	return strings.TrimSpace(string(output))
}

func buildPreviousRelease(t *testing.T, release previousRelease) string {
	if exec.CommandContext(t.Context(), "git", "cat-file", "-e", release.commit+"^{commit}").Run() != nil {
		testsupport.SkipUnsupported(t, "this checkout lacks commit %s; run git fetch --unshallow", release.commit)
	}
	directory := t.TempDir()
	runProgram(t, "../..", "git", "archive", "--output", filepath.Join(directory, "source.tar"), release.commit)
	runProgram(t, directory, "tar", "-xf", "source.tar")
	runProgram(t, directory, "go", "build", "-buildvcs=false", "./cmd/cutover")
	return filepath.Join(directory, "cutover")
}

func TestRollingUpgradeFromThePreviousReleaseInSyncMode(t *testing.T) {
	runForEachPreviousRelease(t, upgradeInSyncMode)
}

func upgradeInSyncMode(t *testing.T, release previousRelease) {
	previousBinary := buildPreviousRelease(t, release)
	s := startLoadedSite(t, previousBinary)
	runPrevious := func(arguments ...string) string {
		return runProgram(t, ".", previousBinary, slices.Insert(arguments, 1, "--plan", s.steps.planPath)...)
	}
	// The kv commands use the previous release's client library, on either cluster.
	checkPreviousLibrary := func(value string) {
		for _, group := range []string{"first", "second"} {
			runPrevious("kv", "put", "--group", group, "/previous/"+group, value)
			requireEqual(t, "the value", value, runPrevious("kv", "get", "--group", group, "/previous/"+group))
			runPrevious("kv", "lock", "--group", group, "/previous/lock", "--", "true")
		}
	}
	runPrevious("seed")
	runPrevious("move", "first")
	runPrevious("promote")

	processes := slices.Concat(s.targets[:2], s.sources[:3], s.bridges[:1], s.orchestrators, s.targets[2:],
		s.bridges[1:], s.sources[3:])
	for index, process := range processes {
		if index == len(processes)-1 {
			time.Sleep(upgradeRoundsDuration)
			waitForVersion(t, release.version, s.clusters...)
		}
		s.replaceProcesses(getOwnBinary(t), process)
		checkPreviousLibrary(process.Name)
	}
	waitForVersion(t, version.Current, s.clusters...)
	checkPreviousLibrary("upgraded")
	runPrevious("verify")
	s.steps.runStep(t, "rollback", "all")
	s.writes.waitForWrites(t)
	waitForNodes(t, "has had only the ordered epochs", func(status *replication.Status) bool {
		return status.Control.Configuration.Epoch == 4
	}, s.clusters...)
	s.writes.checkReplicas(t, noAddedField, s.clusters...)
}

func TestRollingUpgradeWithoutALinkWaitsForTheBridges(t *testing.T) {
	runForEachPreviousRelease(t, upgradeWithoutALink)
}

func upgradeWithoutALink(t *testing.T, release previousRelease) {
	previousBinary := buildPreviousRelease(t, release)
	s := startLoadedSite(t, previousBinary)
	if release == releaseV020 {
		requireLimitedClientIsRefused(t, previousBinary)
		requireOverrideIsRefused(t, s)
	}
	migration, err := plan.Load(s.steps.planPath)
	testsupport.RequireNoError(t, err)
	testsupport.WaitUntil(t, waitTimeout, "the last bridge's gateway has its sessions", func() bool {
		client := wire.NewEndpointClient(codec.V1, migration.Sites[0].Bridges[1].Gateway, nil)
		defer client.Close()
		_, err := client.GetStatus(t.Context(), nil)
		return err == nil
	})
	// The target is empty, and does not serve.
	s.clusters = s.clusters[:1]
	s.replaceProcesses(getOwnBinary(t), slices.Concat(s.sources, s.bridges[:1])...)
	time.Sleep(upgradeRoundsDuration)
	waitForVersion(t, release.version, s.clusters...)
	s.replaceProcesses(getOwnBinary(t), s.bridges[1])
	waitForVersion(t, version.Current, s.clusters...)
	s.writes.checkReplicas(t, noAddedField, s.clusters...)
}

// requireOverrideIsRefused expects processes of v0.2.0, which would delay no lock.
func requireOverrideIsRefused(t *testing.T, s *loadedSite) {
	source := s.clusters[0]
	command := exec.CommandContext(t.Context(), getOwnBinary(t), "recover", "--primary", string(source.Name), "--plan",
		s.steps.planPath)
	output, err := command.CombinedOutput()
	if err == nil || !strings.Contains(string(output), "upgrade its replicas") {
		t.Errorf("recover returned %v and %q; expected a refusal that names the upgrade", err, output)
	}
	client := wire.NewEndpointClient(source.Version, source.Endpoints[0], nil)
	defer client.Close()
	_, err = client.Execute(t.Context(), &replication.Command{Transition: &replication.Transition{
		Kind: replication.Takeover, To: replication.Configuration{Epoch: 100, Primary: source.Name},
		LongestTTL: time.Minute,
	}})
	if err == nil {
		t.Error("a node of the previous release executed an override")
	}
}
