package upgrade_test

import (
	"encoding/json"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/cli"
	"github.com/zorvanne/cutover/internal/consensus"
	"github.com/zorvanne/cutover/internal/consensus/disk"
	"github.com/zorvanne/cutover/internal/harness/testbed"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/wire"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

const (
	waitTimeout = time.Minute
	// fixtureHost and fixtureDirectory are the values that testdata/generate.sh used.
	fixtureHost      = "127.77.0.1"
	fixtureDirectory = "/tmp/cutover-fixtures/output"
)

func TestMain(m *testing.M) { testsupport.RunTestsOrCommand(m, cli.Main) }

// The releases whose data is in testdata, by the name of their archive.
const (
	firstRelease  = "v0.1.0"
	secondRelease = "feature-version-2"
	thirdRelease  = "v0.2.0"
	fourthRelease = "v0.3.0"
)

func runForEachRelease(t *testing.T, test func(t *testing.T, release string)) {
	t.Parallel()
	for _, release := range []string{firstRelease, secondRelease, thirdRelease, fourthRelease} {
		t.Run(release, func(t *testing.T) { test(t, release) })
	}
}

// extractFixture returns a private copy of one top-level directory of the archive of release.
// A node would recognize that copy, and refuse to trust it, so it records the files as the originals.
func extractFixture(t *testing.T, release, name string) string {
	t.Helper()
	testsupport.SkipIfShort(t)
	directory := t.TempDir()
	if output, err := exec.Command("tar", "-xzf", "testdata/"+release+".tar.gz", "-C", directory,
		"./"+name).CombinedOutput(); err != nil {
		t.Fatalf("extract %s: %v: %s", name, err, output)
	}
	testsupport.RequireNoError(t, filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Base(path) != disk.IdentitiesName {
			return err
		}
		return consensus.AdoptDiskCopy(filepath.Dir(path))
	}))
	return filepath.Join(directory, name)
}

// reserveHost waits until no other test uses the loopback address host, and holds it until this test ends.
func reserveHost(t *testing.T, host string) {
	t.Helper()
	testsupport.WaitUntil(t, 5*waitTimeout, host+" is free", func() bool {
		guard, err := net.Listen("tcp", host+":6999")
		if err == nil {
			t.Cleanup(func() { guard.Close() })
		}
		return err == nil
	})
}

func formatAddress(host string, port int) string { return fmt.Sprintf("%s:%d", host, port) }

type server struct {
	*testbed.Child
	logPath string
}

// startServer starts "cutover serve" of this build.
func startServer(t *testing.T, arguments ...string) server {
	t.Helper()
	return startBinary(t, os.Args[0], arguments...)
}

func startBinary(t *testing.T, binary string, arguments ...string) server {
	t.Helper()
	logPath := filepath.Join(t.TempDir(), "server.log")
	child, err := testbed.StartChild(binary, append([]string{"serve"}, arguments...), logPath, func(output io.Reader) {
		_, _ = io.Copy(io.Discard, output)
	})
	testsupport.RequireNoError(t, err)
	t.Cleanup(func() {
		child.Kill()
		if t.Failed() {
			t.Logf("log of %v:\n%s", arguments, readFile(t, logPath))
		}
	})
	return server{child, logPath}
}

func readFile(t *testing.T, path string) []byte {
	t.Helper()
	data, err := os.ReadFile(path)
	testsupport.RequireNoError(t, err)
	return data
}

func readJSON[T any](t *testing.T, path string) (value T) {
	t.Helper()
	testsupport.RequireNoError(t, json.Unmarshal(readFile(t, path), &value))
	return value
}

// runCommand runs a command of this build, and returns its standard output.
func runCommand(t *testing.T, arguments ...string) []byte {
	t.Helper()
	testsupport.SkipIfShort(t)
	command := exec.CommandContext(t.Context(), os.Args[0], arguments...)
	var errorOutput strings.Builder
	command.Stderr = &errorOutput
	output, err := command.Output()
	if err != nil {
		t.Fatalf("cutover %v: %v\n%s%s", arguments, err, output, &errorOutput)
	}
	return output
}

func requireEqual(t *testing.T, description string, expected, actual any, options ...cmp.Option) {
	t.Helper()
	if difference := cmp.Diff(expected, actual, append(options, cmpopts.EquateEmpty())...); difference != "" {
		t.Fatalf("%s differs (-expected +actual):\n%s", description, difference)
	}
}

// node is the only node of a cluster. Its peer port follows port.
type node struct {
	format                   codec.Format
	cluster, directory, host string
	port                     int
}

func (n node) getAddress() string { return formatAddress(n.host, n.port) }

func (n node) listArguments() []string {
	return []string{
		"node", "--version", n.format.String(), "--cluster", n.cluster, "--name", "n1", "--data-dir", n.directory,
		"--listen", n.getAddress(), "--peers", "n1=" + formatAddress(n.host, n.port+1),
	}
}

func (n node) start(t *testing.T) server { return startServer(t, n.listArguments()...) }

func (n node) waitForStatus(
	t *testing.T, description string, condition func(*replication.Status) bool,
) *replication.Status {
	t.Helper()
	return waitForStatusAt(t, n.format, n.getAddress(), description, condition)
}

// waitForStatusAt waits until the node at address has caught up, and its status satisfies condition.
func waitForStatusAt(
	t *testing.T, format codec.Format, address, description string, condition func(*replication.Status) bool,
) (status *replication.Status) {
	t.Helper()
	client := wire.NewEndpointClient(format, address, nil)
	defer client.Close()
	testsupport.WaitUntil(t, waitTimeout, "node "+address+" "+description, func() bool {
		var err error
		status, err = client.GetStatus(t.Context(), nil)
		return err == nil && !status.Recovering && condition(status)
	})
	return status
}

func (n node) waitUntilServing(t *testing.T) *replication.Status {
	t.Helper()
	return n.waitForStatus(t, "serves", func(status *replication.Status) bool { return status.Serving })
}

func (n node) openSession(t *testing.T) *wire.Connection {
	t.Helper()
	n.waitUntilServing(t)
	connection, err := wire.DialSession(t.Context(), n.format, n.getAddress(), kv.Hello{Client: 1}, nil)
	testsupport.RequireNoError(t, err)
	return connection
}

// exchange is a request to the release, and its result.
type exchange struct {
	Request  *kv.Request
	Response *kv.Response
	Error    *kv.Error
}

// checkExchanges repeats the fixture's requests: each write, which must get its recorded reply and
// have no effect, then a read of all keys at each revision, and of each lease.
func (n node) checkExchanges(t *testing.T, fixture string) {
	t.Helper()
	connection := n.openSession(t)
	defer connection.Close()
	var count int
	for line := range strings.Lines(string(readFile(t, filepath.Join(fixture, "exchanges.jsonl")))) {
		count++
		var expected exchange
		testsupport.RequireNoError(t, json.Unmarshal([]byte(line), &expected))
		response, err := connection.Do(t.Context(), expected.Request)
		description := fmt.Sprintf("exchange %d on cluster %s", count, n.cluster)
		if err != nil {
			requireEqual(t, description, convertToFields(expected.Error), convertToFields(kv.ConvertError(err)))
			continue
		}
		if !expected.Request.IsWrite() && expected.Response != nil {
			// A restarted cluster may be at a higher revision, and its leases have aged.
			if response.Revision < expected.Response.Revision {
				t.Fatalf("%s is at revision %d, expected at least %d", description, response.Revision,
					expected.Response.Revision)
			}
			response.Revision, response.Result.Revision = expected.Response.Revision, expected.Response.Result.Revision
		}
		requireEqual(t, description, expected.Response, response, cmp.FilterPath(
			func(path cmp.Path) bool { return path.Last().String() == ".RemainingSeconds" },
			cmp.Comparer(func(a, b int64) bool { return max(a-b, b-a) < 600 })))
	}
	if count < 50 {
		t.Fatalf("the fixture has only %d exchanges", count)
	}
}

// convertToFields returns the parts of err that a program may depend on.
func convertToFields(err *kv.Error) []any {
	if err == nil {
		return nil
	}
	return []any{err.Code, err.CompactRevision}
}

// putKey writes a key outside the range that the exchanges read.
func (n node) putKey(t *testing.T, key string) {
	t.Helper()
	runCommand(t, "kv", "put", key, "value", "--endpoints", n.getAddress(), "--protocol", n.format.String())
}

func (n node) requireKey(t *testing.T, key string) {
	t.Helper()
	value := runCommand(t, "kv", "get", key, "--endpoints", n.getAddress(), "--protocol", n.format.String())
	requireEqual(t, "the value of "+key, "value", strings.TrimSpace(string(value)))
}
