// Package testsite starts the real processes of a test, and ends them with it.
package testsite

import (
	"cmp"
	"os"
	"path/filepath"
	"testing"

	"github.com/zorvanne/cutover/internal/harness/testbed"
	"github.com/zorvanne/cutover/internal/network/security"
	"github.com/zorvanne/cutover/test/testsupport"
)

// Start starts a topology, or skips the test if the flag -short is set. A process that exits by itself fails the test.
// config defaults to one site in a temporary directory, and to the test binary; see testsupport.RunTestsOrCommand.
func Start(tb testing.TB, config testbed.Config) *testbed.Testbed {
	tb.Helper()
	testsupport.SkipIfShort(tb)
	config.Binary, config.SiteCount = cmp.Or(config.Binary, os.Args[0]), cmp.Or(config.SiteCount, 1)
	if config.Directory == "" {
		config.Directory = tb.TempDir()
	}
	bed, err := testbed.Start(config, func(err error) { tb.Errorf("a process failed: %v", err) })
	testsupport.RequireNoError(tb, err)
	tb.Cleanup(func() { testsupport.RequireNoError(tb, bed.Close()) })
	return bed
}

// StartMonitor returns once every process of bed serves. credentials are an operator's, or nil for plaintext.
func StartMonitor(tb testing.TB, bed *testbed.Testbed, credentials *security.Credentials) *testbed.Monitor {
	tb.Helper()
	monitor := testbed.StartMonitor(bed.Plan, credentials)
	tb.Cleanup(monitor.Close)
	testsupport.RequireNoError(tb, monitor.WaitUntilReady(tb.Context()))
	return monitor
}

// FindTool returns the absolute path of a file that .ci/install-tools puts in bin/, for a package in test/.
func FindTool(tb testing.TB, name string) string {
	tb.Helper()
	path, err := filepath.Abs(filepath.Join("..", "..", "bin", name))
	testsupport.RequireNoError(tb, err)
	if _, err := os.Stat(path); err != nil {
		tb.Fatalf("%v; run .ci/install-tools", err)
	}
	return path
}
