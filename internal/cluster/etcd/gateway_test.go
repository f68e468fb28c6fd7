package etcd

import (
	"context"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
)

// scriptedSource is a primary in async mode that gets one revision for each Read. Revision syncRevision starts sync
// mode, and its standby never answers.
type scriptedSource struct {
	Cluster
	revision, syncRevision int64
	stateReadCount         int
}

func (s *scriptedSource) getEpochPair() *mvccpb.KeyValue {
	epoch := protocol.Epoch{Number: 1, Mode: protocol.ModeAsync}
	if s.revision >= s.syncRevision {
		epoch = protocol.Epoch{Number: 2, Mode: protocol.ModeSync}
	}
	value, _ := binary.Append(nil, binary.BigEndian, epoch)
	return &mvccpb.KeyValue{Key: []byte(protocol.ReservedStart + "epoch"), Value: value}
}

func (s *scriptedSource) Txn(context.Context, *pb.TxnRequest) (*pb.TxnResponse, error) {
	s.stateReadCount++
	read := &pb.RangeResponse{Kvs: []*mvccpb.KeyValue{s.getEpochPair()}}
	return &pb.TxnResponse{Header: &pb.ResponseHeader{Revision: s.revision},
		Responses: []*pb.ResponseOp{{Response: &pb.ResponseOp_ResponseRange{ResponseRange: read}}}}, nil
}

func (s *scriptedSource) OpenWatch(context.Context, int64, bool) Reader { return s }

func (s *scriptedSource) Read(context.Context, time.Duration) ([]protocol.Revision, error) {
	s.revision++
	pair := &mvccpb.KeyValue{Key: []byte("key")}
	if s.revision == s.syncRevision {
		pair = s.getEpochPair()
	}
	return []protocol.Revision{{Number: s.revision, Events: []*mvccpb.Event{{Kv: pair}}}}, nil
}

func (s *scriptedSource) Close() {}

// unresponsiveStandby ends the test's watch when the gateway asks it for a release.
type unresponsiveStandby struct {
	Cluster
	cancel context.CancelFunc
}

func (s unresponsiveStandby) Txn(context.Context, *pb.TxnRequest) (*pb.TxnResponse, error) {
	s.cancel()
	return nil, ErrNotSent
}

// The simulation's gateways learn of sync mode from their polls, long before a takeover could follow it.
func TestWatchFindsSyncModeWithoutPolls(t *testing.T) {
	for syncRevision, expected := range map[int64][]int64{2: nil, 6: {2, 3, 4, 5}} {
		ctx, cancel := context.WithCancel(t.Context())
		source := &scriptedSource{revision: 1, syncRevision: syncRevision}
		gateway := &Gateway{
			Site: Site{Clusters: [2]Cluster{source, unresponsiveStandby{cancel: cancel}}, Clock: SystemClock{}},
		}
		gateway.hasEpoch = true
		if _, err := gateway.observeState(ctx, protocol.Source, 0); err != nil {
			t.Fatal(err)
		}
		if syncRevision == 2 {
			source.revision = 2 // The watch starts after the change.
		}
		var delivered []int64
		_ = gateway.Watch(ctx, source.revision, false, func(revisions []protocol.Revision) {
			delivered = append(delivered, revisions[0].Number)
			if len(delivered) > 10 {
				cancel()
			}
		})
		cancel()
		if !slices.Equal(delivered, expected) || source.stateReadCount > 4 {
			t.Errorf("sync mode from revision %d: delivered %v with %d reads of the state, expected %v with at most 4",
				syncRevision, delivered, source.stateReadCount, expected)
		}
	}
}
