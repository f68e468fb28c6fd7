package gateway_test

import (
	"io"
	"os"
	"sync/atomic"
	"syscall"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/zorvanne/cutover/internal/harness/testbed"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestNodeShutdownFailsNoCall(t *testing.T) {
	const writerCount = 32
	t.Parallel()
	s := startSite(t)
	process := s.testbed.Select(0, testbed.RoleSource)[0]
	testbed.Processes{process}.Kill()
	child, err := testbed.StartChild(os.Args[0], process.Arguments, process.LogPath, func(output io.Reader) {
		_, _ = io.Copy(io.Discard, output)
	})
	testsupport.RequireNoError(t, err)
	t.Cleanup(child.Kill)
	etcd := s.connectEtcd(s.Source.Endpoints[:1])
	s.putKey(etcd, "key", "")
	etcd.SetEndpoints(s.Source.Endpoints[:2]...)

	var writers errgroup.Group
	var hasExited atomic.Bool
	var putCount atomic.Int64
	for range writerCount {
		writers.Go(func() (err error) {
			for err == nil && !hasExited.Load() {
				_, err = etcd.Put(s.ctx, "key", "")
				putCount.Add(1)
			}
			return err
		})
	}
	testsupport.WaitUntil(t, waitTimeout, "the writers run", func() bool { return putCount.Load() > 2*writerCount })
	child.SendSignal(syscall.SIGTERM)
	select {
	case <-child.Exited():
	case <-s.ctx.Done():
		t.Error("the node did not exit after SIGTERM")
	}
	hasExited.Store(true)
	testsupport.RequireNoError(t, writers.Wait())
}
