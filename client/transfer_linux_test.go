package client_test

import (
	"context"
	"net"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/zorvanne/cutover/client/internal/clienttest"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestKernelQueuesLittleAheadOfARenewal(t *testing.T) {
	config := clienttest.StartSite(t).GetConfig()
	var once sync.Once
	descriptors := make(chan int, 1)
	config.Clusters = config.Clusters[:1]
	config.Clusters[0].Endpoints = config.Clusters[0].Endpoints[:1]
	config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		connection, err := (&net.Dialer{}).DialContext(ctx, "tcp", address)
		if err != nil {
			return nil, err
		}
		raw, err := connection.(*net.TCPConn).SyscallConn()
		if err != nil {
			return nil, err
		}
		return connection, raw.Control(func(descriptor uintptr) {
			once.Do(func() {
				duplicate, _ := unix.Dup(int(descriptor)) // GetsockoptInt reports a failure.
				descriptors <- duplicate
			})
		})
	}
	clienttest.StartClient(t, config)
	descriptor := <-descriptors
	defer func() { _ = unix.Close(descriptor) }()
	limit, err := unix.GetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT)
	testsupport.RequireNoError(t, err)
	if limit <= 0 || limit > 128<<10 {
		t.Errorf("TCP_NOTSENT_LOWAT is %d, expected a limit of at most 128 KiB", limit)
	}
}
