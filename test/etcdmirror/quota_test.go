//go:build external

package etcdmirror

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"syscall"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/zorvanne/cutover/internal/cluster/etcd"
	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/test/testsupport"
)

// startFullSource returns a site whose source has files of over twice its quota.
func startFullSource(t *testing.T) *realSite {
	s := startRealSite(t, 3)
	source := s.clusters[protocol.Source]
	for index := range 5 {
		_, err := source.direct.Put(t.Context(), fmt.Sprint("key", index), strings.Repeat("v", 1<<20))
		testsupport.RequireNoError(t, err)
	}
	for _, child := range source.children {
		child.Kill()
	}
	source.start("--quota-backend-bytes", fmt.Sprint(2<<20))
	return s
}

func TestFullEtcdTakesAStepAndNoOtherPut(t *testing.T) {
	s := startFullSource(t)
	source, before := s.clusters[protocol.Source], s.readState(protocol.Source)
	stop := s.startTasks(4, func(ctx context.Context, _ int) {
		for ctx.Err() == nil {
			_, _ = source.direct.Put(ctx, "other", "value")
		}
	})
	for generation := range replication.Generation(3) {
		s.runStep("raise the generation", func(ctx context.Context) error {
			return s.director.AcceptGeneration(ctx, protocol.Source, generation+1)
		})
	}
	stop()
	if after := s.readState(protocol.Source); after.Epoch.Generation != 3 || after.Revision != before.Revision+3 {
		t.Errorf("three steps led from %+v to %+v, expected generation 3 and three revisions", before, after)
	}
	alarms, err := source.direct.AlarmList(t.Context())
	if err != nil || len(alarms.Alarms) == 0 {
		t.Errorf("the alarms are %v with error %v, expected NOSPACE", alarms, err)
	}
}

func TestFullEtcdStaysFrozen(t *testing.T) {
	s := startFullSource(t)
	source := s.clusters[protocol.Source]
	_, err := pb.NewMaintenanceClient(source.direct.ActiveConnection()).Alarm(t.Context(),
		&pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, MemberID: 1, Alarm: pb.AlarmType_CORRUPT})
	testsupport.RequireNoError(t, err)
	s.readState(protocol.Source)
	if err := s.director.AcceptGeneration(t.Context(), protocol.Source, 1); !errors.Is(err, rpctypes.ErrGRPCCorrupt) {
		t.Errorf("the step returned %v, expected %v", err, rpctypes.ErrGRPCCorrupt)
	}
}

func TestFullEtcdTakesAStepWithoutItsPeerAddresses(t *testing.T) {
	site := startFullSource(t).describe()
	connections, err := etcd.OpenSite(site, func(ctx context.Context, address string) (net.Conn, error) {
		if slices.Contains(site.Source.Peers, address) {
			return nil, syscall.ECONNREFUSED
		}
		return network.DialTCP(ctx, address)
	})
	testsupport.RequireNoError(t, err)
	defer connections.Close()
	err = (&etcd.Director{Site: connections.Site}).AcceptGeneration(t.Context(), protocol.Source, 1)
	testsupport.ExpectFailure(t, "etcd-full-clusters", err != nil, "the step returned %v", err)
}
