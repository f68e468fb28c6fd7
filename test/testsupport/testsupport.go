// Package testsupport holds the helpers that the tests of several packages share. It imports
// no other package of this module, so any test can import it without a cycle.
package testsupport

import (
	"os"
	"runtime/debug"
	"strings"
	"testing"
	"time"
)

const (
	pollInterval = 2 * time.Millisecond
	// requireSupportVariable, if not empty, makes SkipUnsupported fail.
	requireSupportVariable = "CUTOVER_TEST_REQUIRE_SUPPORT"
)

// Failer is the part of testing.TB that rapid.T also has.
type Failer interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

// RequireNoError fails the test and stops it if err is not nil.
func RequireNoError(t Failer, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("unexpected error: %v", err)
	}
}

// SkipUnsupported skips a test that this machine cannot run. In CI, which sets requireSupportVariable, it fails the
// test.
func SkipUnsupported(tb testing.TB, format string, arguments ...any) {
	tb.Helper()
	if os.Getenv(requireSupportVariable) != "" {
		tb.Fatalf(requireSupportVariable+" is set, but "+format, arguments...)
	}
	tb.Skipf(format, arguments...)
}

// WaitUntil polls condition until it returns true. After timeout it fails the test with description.
func WaitUntil(t Failer, timeout time.Duration, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(timeout); !condition(); time.Sleep(pollInterval) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out after %v waiting until %s", timeout, description)
		}
	}
}

// RunTestsOrCommand is the TestMain of a test binary that starts itself as the cutover binary. If the first
// argument is a subcommand, it exits with the result of runCommand, which is cli.Main. Otherwise it runs the tests.
func RunTestsOrCommand(m *testing.M, runCommand func(arguments []string) int) {
	if len(os.Args) > 1 && !strings.HasPrefix(os.Args[1], "-") {
		os.Exit(runCommand(os.Args[1:]))
	}
	os.Exit(m.Run())
}

// RunSimulations is the TestMain of a package of simulations. Their live heap is so small that the default setting
// would spend a third of the CPU time in the garbage collector.
func RunSimulations(m *testing.M) {
	debug.SetGCPercent(500)
	os.Exit(m.Run())
}
