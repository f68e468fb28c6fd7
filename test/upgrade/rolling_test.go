//go:build faults

package upgrade_test

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/cluster"
	"github.com/zorvanne/cutover/internal/harness/testbed"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/wire"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsite"
	"github.com/zorvanne/cutover/test/testsupport"
)

const (
	// noAddedField is the last old revision of an upgrade to a build without that field.
	noAddedField kv.Revision = math.MaxInt64
	// upgradeRoundsDuration covers two of a leader's attempts to raise the feature version.
	upgradeRoundsDuration = 2200 * time.Millisecond
)

func buildNextRelease(t *testing.T) string {
	directory, replacements := t.TempDir(), writeNextRelease(t)
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	testsupport.RequireNoError(t, err)
	overlayPath, binary := filepath.Join(directory, "overlay.json"), filepath.Join(directory, "cutover")
	testsupport.RequireNoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	if output, err := exec.Command("go", "build", "-buildvcs=false", "-overlay", overlayPath, "-o", binary,
		"../../cmd/cutover").CombinedOutput(); err != nil {
		t.Fatalf("build the next release: %v\n%s", err, output)
	}
	return binary
}

func TestRollingUpgrade(t *testing.T) {
	nextBinary := buildNextRelease(t)
	t.Run("migration", func(t *testing.T) {
		t.Parallel()
		upgradeMigration(t, nextBinary)
	})
	for _, format := range formats {
		t.Run("standalone "+format.String(), func(t *testing.T) {
			t.Parallel()
			upgradeStandalone(t, nextBinary, format)
		})
	}
}

func getOwnBinary(t *testing.T) string {
	binary, err := os.Executable()
	testsupport.RequireNoError(t, err)
	return binary
}

// load writes new keys from several clients of this build. No write may fail.
type load struct {
	clients []*client.Client
	stop    func()

	mutex     sync.Mutex
	revisions map[string]kv.Revision
}

func startLoad(t *testing.T, groups []string, clusters ...plan.Cluster) *load {
	ctx, cancel := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	l := &load{revisions: map[string]kv.Revision{}, stop: func() { cancel(); writers.Wait() }}
	for index := range 8 {
		config := client.Config{Group: groups[index%len(groups)]}
		for _, description := range clusters {
			config.Clusters = append(config.Clusters,
				client.Cluster{Protocol: description.Version.String(), Endpoints: description.Endpoints})
		}
		writer, err := client.New(t.Context(), config)
		testsupport.RequireNoError(t, err)
		t.Cleanup(writer.Close)
		l.clients = append(l.clients, writer)
	}
	t.Cleanup(l.stop)
	for index, writer := range l.clients {
		writers.Go(func() {
			for count := 0; ctx.Err() == nil; count++ {
				key := fmt.Sprintf("/load/%d/%d", index, count)
				writeContext, cancelWrite := context.WithTimeout(context.Background(), waitTimeout)
				revision, err := writer.Put(writeContext, key, []byte(key))
				cancelWrite()
				if err != nil {
					t.Errorf("put %s: %v", key, err)
					return
				}
				l.mutex.Lock()
				l.revisions[key] = revision
				l.mutex.Unlock()
				time.Sleep(10 * time.Millisecond)
			}
		})
	}
	return l
}

func (l *load) getWriteCount() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.revisions)
}

func (l *load) waitForWrites(t *testing.T) {
	t.Helper()
	expected := l.getWriteCount() + 30
	testsupport.WaitUntil(t, waitTimeout, "writes succeed", func() bool { return l.getWriteCount() >= expected })
}

// checkReplicas reads each node's own copy. It must hold exactly the acknowledged writes: without the suffix
// up to lastOldRevision at least, and with it from one later revision on, which is the same on every node.
func (l *load) checkReplicas(t *testing.T, lastOldRevision kv.Revision, clusters ...plan.Cluster) {
	l.stop()
	var lastRevision, firstNewRevision kv.Revision
	for _, revision := range l.revisions {
		lastRevision = max(lastRevision, revision)
	}
	for _, description := range clusters {
		for _, address := range description.Endpoints {
			connection, err := wire.DialSession(t.Context(), description.Version, address, kv.Hello{Client: 1}, nil)
			testsupport.RequireNoError(t, err)
			response, err := connection.Do(t.Context(), &kv.Request{
				Op: kv.Op{
					Range: &kv.RangeRequest{
						Keys: kv.KeyRange{Key: []byte("/load/"), End: []byte("/load0")}, SortBy: kv.FieldModRevision,
					},
				},
				Monotonic: true, Floor: lastRevision,
			})
			connection.Close()
			testsupport.RequireNoError(t, err)
			requireEqual(t, "the key count of "+address, len(l.revisions), len(response.Result.Range.KVs))
			for _, pair := range response.Result.Range.KVs {
				expected := string(pair.Key)
				if firstNewRevision == 0 && pair.ModRevision > lastOldRevision && string(pair.Value) != expected {
					firstNewRevision = pair.ModRevision
				}
				if firstNewRevision != 0 && pair.ModRevision >= firstNewRevision {
					expected += valueSuffix
				}
				if string(pair.Value) != expected || pair.ModRevision != l.revisions[string(pair.Key)] {
					t.Fatalf("node %s holds %q at revision %d, expected %q at %d", address, pair.Value,
						pair.ModRevision, expected, l.revisions[string(pair.Key)])
				}
			}
		}
	}
	if firstNewRevision == 0 && lastOldRevision != noAddedField {
		t.Fatal("the added field never took effect")
	}
	t.Logf("%d writes; the added field took effect at revision %d of %d", len(l.revisions), firstNewRevision,
		lastRevision)
}

// waitForNodes waits until each node has a leader and has caught up, and its status satisfies condition.
func waitForNodes(
	t *testing.T, description string, condition func(*replication.Status) bool, clusters ...plan.Cluster,
) {
	t.Helper()
	for _, planned := range clusters {
		for _, address := range planned.Endpoints {
			waitForStatusAt(t, planned.Version, address, description, func(status *replication.Status) bool {
				return status.Leader != "" && condition(status)
			})
		}
	}
}

func waitForVersion(t *testing.T, expected version.Number, clusters ...plan.Cluster) (revision kv.Revision) {
	t.Helper()
	waitForNodes(t, fmt.Sprintf("is at feature version %d", expected), func(status *replication.Status) bool {
		revision = max(revision, status.Position.Revision)
		return status.Control.GetFeatureVersion() == expected
	}, clusters...)
	return revision
}

// requireNoUpgrade gives the leader time to raise the version wrongly, and returns a revision from before any raise.
func requireNoUpgrade(t *testing.T, clusters ...plan.Cluster) kv.Revision {
	t.Helper()
	time.Sleep(upgradeRoundsDuration)
	return waitForVersion(t, version.Current, clusters...)
}

func waitForLogText(t *testing.T, path, text string) {
	t.Helper()
	testsupport.WaitUntil(t, waitTimeout, path+" holds "+text, func() bool {
		return strings.Contains(string(readFile(t, path)), text)
	})
}

func upgradeStandalone(t *testing.T, nextBinary string, format codec.Format) {
	host, directory, oldBinary := fmt.Sprintf("127.77.7.%d", format), t.TempDir(), getOwnBinary(t)
	reserveHost(t, host)
	standalone := plan.Cluster{Version: format}
	var peers []string
	for index := range 3 {
		standalone.Endpoints = append(standalone.Endpoints, formatAddress(host, 7100+index))
		peers = append(peers, fmt.Sprintf("n%d=%s", index, formatAddress(host, 7200+index)))
	}
	listArguments := func(index int) []string {
		name := fmt.Sprint("n", index)
		return []string{
			"node", "--version", format.String(), "--cluster", "standalone", "--name", name,
			"--data-dir", filepath.Join(directory, name), "--listen", standalone.Endpoints[index], "--peers",
			strings.Join(peers, ","),
		}
	}
	servers := make([]server, len(peers))
	for index := range servers {
		servers[index] = startBinary(t, oldBinary, listArguments(index)...)
	}
	waitForVersion(t, version.Version2, standalone)
	_, err := cluster.Initialize(t.Context(), cluster.Address{Format: format, Endpoints: standalone.Endpoints},
		network.DialTCP)
	testsupport.RequireNoError(t, err)
	waitForVersion(t, version.Current, standalone)
	writes := startLoad(t, []string{"group"}, standalone)
	replaceNode := func(index int, binary string) {
		servers[index].Kill()
		servers[index] = startBinary(t, binary, listArguments(index)...)
		waitForNodes(t, "has a leader", func(*replication.Status) bool { return true }, standalone)
		writes.waitForWrites(t)
	}

	replaceNode(0, nextBinary)
	replaceNode(1, nextBinary)
	// Until the version is raised, a node may return to the older build.
	replaceNode(0, oldBinary)
	replaceNode(2, nextBinary)
	requireNoUpgrade(t, standalone)
	// A node that is down may return with the older build.
	servers[0].Kill()
	lastOldRevision := requireNoUpgrade(t, plan.Cluster{Version: format, Endpoints: standalone.Endpoints[1:]})
	replaceNode(0, nextBinary)
	waitForVersion(t, nextVersion, standalone)
	writes.waitForWrites(t)

	waitForLogText(t, servers[0].logPath, "raised the feature version")
	servers[0].Kill()
	requireRefusal(t, listArguments(0), "a newer release wrote it")
	testsupport.RequireNoError(t, os.RemoveAll(filepath.Join(directory, "n0")))
	servers[0] = startBinary(t, oldBinary, listArguments(0)...)
	waitForLogText(t, servers[0].logPath, "node n0 supports only feature version")
	replaceNode(0, nextBinary)
	writes.checkReplicas(t, lastOldRevision, standalone)
}

// loadedSite is a whole site under load, whose processes can be replaced with another build.
type loadedSite struct {
	steps                                    site
	clusters                                 []plan.Cluster
	writes                                   *load
	sources, targets, bridges, orchestrators testbed.Processes
	replaceProcesses                         func(binary string, processes ...*testbed.Process)
}

func startLoadedSite(t *testing.T, firstBinary string) *loadedSite {
	directory := t.TempDir()
	// A restarted process runs the build that this link names at that time.
	link := filepath.Join(t.TempDir(), "cutover")
	testsupport.RequireNoError(t, os.Symlink(firstBinary, link))
	groups := []string{"first", "second"}
	bed := testsite.Start(t, testbed.Config{Binary: link, Directory: directory, Groups: groups})
	monitor := testsite.StartMonitor(t, bed, nil)
	steps, clusters := site{planPath: filepath.Join(directory, testbed.PlanFile)},
		[]plan.Cluster{bed.Plan.Sites[0].Source, bed.Plan.Sites[0].Target}
	s := &loadedSite{
		steps: steps, clusters: clusters, writes: startLoad(t, groups, clusters...),
		sources: bed.Select(0, testbed.RoleSource), targets: bed.Select(0, testbed.RoleTarget),
		bridges: bed.Select(0, testbed.RoleBridge), orchestrators: bed.Select(0, testbed.RoleOrchestrator),
	}
	s.replaceProcesses = func(binary string, processes ...*testbed.Process) {
		testsupport.RequireNoError(t, os.Remove(link))
		testsupport.RequireNoError(t, os.Symlink(binary, link))
		for _, process := range processes {
			restart := testbed.Processes{process}.Kill()
			restart()
			waitForNodes(t, "serves", func(status *replication.Status) bool { return status.Serving }, s.clusters...)
			testsupport.RequireNoError(t, monitor.WaitUntilReady(t.Context()))
			s.writes.waitForWrites(t)
		}
	}
	return s
}

func upgradeMigration(t *testing.T, nextBinary string) {
	oldBinary := getOwnBinary(t)
	s := startLoadedSite(t, oldBinary)
	steps, clusters, writes, replaceProcesses := s.steps, s.clusters, s.writes, s.replaceProcesses
	sources, targets, bridges := s.sources, s.targets, s.bridges

	steps.runStep(t, "seed")
	replaceProcesses(nextBinary, bridges[0], sources[0], targets[0], sources[1], targets[1])
	steps.runStep(t, "move", "first")
	steps.runStep(t, "promote")
	replaceProcesses(nextBinary, s.orchestrators...)
	replaceProcesses(nextBinary, sources[2], targets[2], sources[3], targets[3], targets[4], bridges[1])
	steps.runStep(t, "verify")
	// One node of the standby is enough to hold the version, and so is one bridge.
	requireNoUpgrade(t, clusters...)
	replaceProcesses(oldBinary, bridges[1])
	replaceProcesses(nextBinary, sources[4])
	lastOldRevision := requireNoUpgrade(t, clusters...)
	replaceProcesses(nextBinary, bridges[1])
	waitForVersion(t, nextVersion, clusters...)
	writes.waitForWrites(t)

	restartBridge := bridges[1:].Kill()
	requireRefusal(t, bridges[1].Arguments[1:], "upgrade this process")
	restartBridge()
	steps.runStep(t, "rollback", "all")
	writes.waitForWrites(t)
	// Any automatic recovery would have taken another epoch or seed.
	waitForNodes(t, "has had only the ordered epochs and seed", func(status *replication.Status) bool {
		return status.Control.Configuration.Epoch == 4 && status.Control.Link.SeedID == 1 &&
			status.BuildVersion == nextVersion
	}, clusters...)
	writes.checkReplicas(t, lastOldRevision, clusters...)
}
