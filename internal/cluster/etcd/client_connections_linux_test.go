package etcd

import (
	"context"
	"net"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sys/unix"

	"github.com/zorvanne/cutover/test/testsupport"
)

// dropInput makes the kernel discard every packet for connection, as a machine without power would.
func dropInput(t *testing.T, connection net.Conn) {
	raw, err := connection.(*net.TCPConn).SyscallConn()
	testsupport.RequireNoError(t, err)
	filter := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	testsupport.RequireNoError(t, raw.Control(func(descriptor uintptr) {
		err = unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &filter)
	}))
	testsupport.RequireNoError(t, err)
}

// The kernel's defaults would keep the busy connection for 15 minutes, and the idle one for 150 s.
func TestUnacknowledgedConnectionsAreReplaced(t *testing.T) {
	t.Parallel()
	member, client := startLeaseMember(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	watch, err := pb.NewWatchClient(client.members[0]).Watch(ctx)
	testsupport.RequireNoError(t, err)
	dropInput(t, member.getConnection(t, "watch"))
	dropped := member.getConnection(t, "read")
	dropInput(t, dropped)
	if _, err := watch.Recv(); ctx.Err() != nil {
		t.Errorf("the idle watch ended with %v, expected the loss of its connection", err)
	}
	testsupport.WaitUntil(t, time.Minute, "a probe has succeeded on a new connection", func() bool {
		return member.getConnection(t, "read") != dropped && client.GetStatus() != nil
	})
}
