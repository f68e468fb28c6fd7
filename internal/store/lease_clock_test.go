package store

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/consensus"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state"
	"github.com/zorvanne/cutover/internal/state/lease"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestLeaseGrantedBeforeTheFirstClockSampleStartsNoGrace(t *testing.T) {
	logger := slog.New(slog.NewTextHandler(t.Output(), nil))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testsupport.RequireNoError(t, err)
	disk, err := consensus.OpenDisk(t.Context(), codec.V1, t.TempDir(), logger)
	testsupport.RequireNoError(t, err)
	defer disk.Close()
	n, err := Open(Config{
		Cluster: "source", Name: "n0", Peers: []consensus.Peer{{Name: "n0", Address: listener.Addr().String()}},
		PeerListener: listener, DialPeer: network.NewDialer(network.ClassPeer), Disk: disk, Logger: logger,
	})
	testsupport.RequireNoError(t, err)
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	tasks.Go(func() { _ = n.raft.Run(ctx) })
	testsupport.WaitUntil(t, time.Minute, "the node has recovered and leads", func() bool {
		return n.raft.GetState().IsLeader && !n.current.Load().isRecovering
	})
	for _, command := range []state.Command{
		{Control: &replication.Command{Init: &replication.InitCommand{Keyspace: 1}}},
		{Request: &kv.Request{ID: kv.RequestID{Writer: 1, Sequence: 1}, Grant: &kv.GrantRequest{TTLSeconds: 60}}},
	} {
		result, err := n.commit(ctx, command, nil)
		if err != nil || result.Error != nil {
			t.Fatalf("%+v returned %v and %v, expected no error", command, err, result.Error)
		}
	}

	tasks.Go(func() { n.runLeaseClock(ctx) })
	testsupport.WaitUntil(t, lease.GraceDuration*4/5, "the lease clock advances before a grace could end", func() bool {
		return n.GetView().LeaseClock >= replication.LeaseTime(time.Millisecond)
	})
}
