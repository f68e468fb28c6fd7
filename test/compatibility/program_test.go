//go:build external

package compatibility

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/zorvanne/cutover/internal/harness/testbed"
	"github.com/zorvanne/cutover/test/testsite"
	"github.com/zorvanne/cutover/test/testsupport"
)

// program is an external process that ends with the test.
type program struct {
	*testbed.Child
	name, logPath string

	mutex sync.Mutex
	lines []string
}

func startProgram(t testing.TB, binary string, arguments ...string) *program {
	t.Helper()
	p := &program{name: filepath.Base(binary), logPath: filepath.Join(t.TempDir(), "stderr.log")}
	var err error
	p.Child, err = testbed.StartChild(binary, arguments, p.logPath, func(output io.Reader) {
		for scanner := bufio.NewScanner(output); scanner.Scan(); {
			p.mutex.Lock()
			p.lines = append(p.lines, scanner.Text())
			p.mutex.Unlock()
		}
	})
	testsupport.RequireNoError(t, err)
	t.Cleanup(p.Kill)
	return p
}

// getOutput returns the lines of standard output so far.
func (p *program) getOutput() []string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.Clone(p.lines)
}

// checkRunning returns an error with the end of the program's log if it has exited.
func (p *program) checkRunning() error {
	select {
	case <-p.Exited():
		return p.DescribeExit(p.name)
	default:
		return nil
	}
}

// reportOnFailure fails the test if the program has exited. After a failure it logs the program's exit status and
// the end of its log. It kills the program first, because a crash closes the connections before the exit is known.
func (p *program) reportOnFailure(t testing.TB) {
	t.Helper()
	if !t.Failed() {
		testsupport.RequireNoError(t, p.checkRunning())
		return
	}
	p.Kill()
	t.Logf("after the test's SIGKILL: %v", p.DescribeExit(p.name))
}

// reserveAddress returns a loopback address that no other testbed uses.
func (s *site) reserveAddress(name string) string {
	address, err := s.testbed.AddDebugAddress(name)
	testsupport.RequireNoError(s.t, err)
	return address
}

func (p *program) waitForLines(t *testing.T, count int) {
	t.Helper()
	waitUntil(t, func(context.Context) error {
		if output := p.getOutput(); len(output) < count {
			testsupport.RequireNoError(t, p.checkRunning())
			return fmt.Errorf("%s printed %q, expected %d lines", p.name, output, count)
		}
		return nil
	})
}

// startEtcd starts a stock etcd cluster of one member, and returns it with its client address.
func (s *site) startEtcd() (*program, string) {
	address, peerURL := s.reserveAddress("etcd"), "http://"+s.reserveAddress("etcd-peer")
	return startProgram(s.t, testsite.FindTool(s.t, "etcd"), "--data-dir", s.t.TempDir(),
		"--listen-client-urls", "http://"+address, "--advertise-client-urls", "http://"+address,
		"--listen-peer-urls", peerURL, "--initial-advertise-peer-urls", peerURL, "--initial-cluster",
		"default="+peerURL), address
}
