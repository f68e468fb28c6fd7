package etcd

import (
	"context"
	"errors"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
)

// stalledStandby takes no call until stallEnd, and then has no reserved key. It is also its primary's unused Reader.
type stalledStandby struct {
	timedStandby
	Reader
	stallEnd time.Duration
}

func (s *stalledStandby) OpenMirrorReader(context.Context, int64) Reader { return s }

func (s *stalledStandby) Close() {}

func (s *stalledStandby) Txn(context.Context, *pb.TxnRequest) (*pb.TxnResponse, error) {
	if s.now < s.stallEnd {
		return nil, ErrNotSent
	}
	empty := &pb.ResponseOp{Response: &pb.ResponseOp_ResponseRange{ResponseRange: &pb.RangeResponse{}}}
	return &pb.TxnResponse{Header: newScriptedHeader(), Responses: []*pb.ResponseOp{empty, empty}}, nil
}

func TestMirrorKeepsItsReaderThroughAShortStallOfTheStandby(t *testing.T) {
	for stallEnd, expectsTimeout := range map[time.Duration]bool{5 * time.Second: false, time.Hour: true} {
		standby, reportCount := &stalledStandby{timedStandby: timedStandby{end: time.Minute}, stallEnd: stallEnd}, 0
		bridge := &Bridge{Site: Site{Clusters: [2]Cluster{standby, standby}, Clock: standby},
			ReportError: func(protocol.Side, error) { reportCount++ }}
		err := bridge.sendReplays(t.Context(), protocol.Target, &protocol.Mirror{}, true)
		if expectedEnd := min(stallEnd, standbyRetryTimeout); errors.Is(err, ErrNotSent) != expectsTimeout ||
			standby.now != expectedEnd || reportCount == 0 {
			t.Errorf("in a stall of %v the mirror returned %v after %v and %d reports, expected %v", stallEnd, err,
				standby.now, reportCount, expectedEnd)
		}
	}
}
