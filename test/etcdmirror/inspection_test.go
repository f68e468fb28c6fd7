//go:build external

package etcdmirror

import (
	"context"
	"slices"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/zorvanne/cutover/internal/cluster/etcd"
	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

func (s *realSite) startAdapter() *etcd.Adapter {
	adapter := etcd.NewAdapter(s.describe(), network.DialTCP)
	s.startTasks(1, func(ctx context.Context, _ int) { adapter.Run(ctx) })
	return adapter
}

// requireFailures inspects the site, and compares the names of the failed checks. It accepts no warning.
func requireFailures(t *testing.T, adapter *etcd.Adapter, expected ...string) {
	t.Helper()
	findings, err := adapter.Inspect(t.Context())
	testsupport.RequireNoError(t, err)
	var names []string
	for _, finding := range findings {
		if finding.Remedy != "" || finding.IsWarning {
			names = append(names, finding.Name)
		}
	}
	slices.Sort(names)
	if !slices.Equal(names, expected) || len(findings) == 0 {
		t.Fatalf("the checks %q failed, expected %q: %+v", names, expected, findings)
	}
}

func TestInspectionRefusesWhatCannotBeCarried(t *testing.T) {
	source, target := newRealCluster(t, *sourceBinary, 1), newRealCluster(t, *targetBinary, 1)
	s := &realSite{tb: t, clusters: [2]*realCluster{source, target}}
	source.start("--max-txn-ops", "256")
	adapter := s.startAdapter()
	requireFailures(t, adapter)

	for range 3 {
		_, err := source.direct.Put(t.Context(), "large", strings.Repeat("x", 1<<20))
		testsupport.RequireNoError(t, err)
	}
	_, err := source.direct.Put(t.Context(), protocol.ReservedStart+"own", "value")
	testsupport.RequireNoError(t, err)
	alarm := &pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, MemberID: 1, Alarm: pb.AlarmType_NOSPACE}
	_, err = pb.NewMaintenanceClient(source.direct.ActiveConnection()).Alarm(t.Context(), alarm)
	testsupport.RequireNoError(t, err)
	target.start("--quota-backend-bytes", "2000000", "--max-request-bytes", "1000000", "--auto-compaction-retention",
		"1h")
	testsupport.WaitUntil(t, waitTimeout, "the adapter reaches the target",
		func() bool { return adapter.GetView(protocol.Target).Nodes[0].IsRecent() })
	requireFailures(t, adapter, "alarms", "automatic compaction", "quota", "request limit", "reserved keys",
		"transaction limit")

	_, err = source.direct.UserAdd(t.Context(), "root", "password")
	testsupport.RequireNoError(t, err)
	_, err = source.direct.UserGrantRole(t.Context(), "root", "root")
	testsupport.RequireNoError(t, err)
	_, err = source.direct.AuthEnable(t.Context())
	testsupport.RequireNoError(t, err)
	requireFailures(t, adapter, "authentication")
}

// Two members that were restored from different snapshots form a cluster, and etcd does not notice.
func TestMembersFromDifferentSnapshotsAreRefused(t *testing.T) {
	s := startRealSite(t, 1)
	target := newRealCluster(t, *targetBinary, 2)
	s.clusters[protocol.Target] = target
	s.openSeed()
	var paths []string
	for range target.hosts {
		path, _ := s.saveSnapshot()
		paths = append(paths, path)
	}
	target.restoreSnapshots(paths...)
	adapter := s.startAdapter()
	requireFailures(t, adapter, "members")
	testsupport.WaitUntil(t, waitTimeout, "the adapter reaches the target",
		func() bool { return len(adapter.GetView(protocol.Target).GetRecent()) == 2 })
	if status := adapter.GetView(protocol.Target).Nodes[0].Status; status.Staged.Complete {
		t.Errorf("the member of the replaced snapshot counts as restored: %+v", status)
	}
}

func TestScanFindsADifferentKey(t *testing.T) {
	s := startRealSite(t, 1)
	for chunk := range 10 {
		request := newTxn()
		for index := range 100 {
			request.Success = append(request.Success,
				newPut(string(rune('a'+chunk))+strings.Repeat("k", index), "value", 0))
		}
		_, err := s.gateway.Txn(t.Context(), request)
		testsupport.RequireNoError(t, err)
	}
	s.seedTarget()
	stopBridge := s.startBridge()
	request := &replication.ScanRequest{Revision: kv.Revision(s.waitForMirror())}
	stopBridge()
	adapter := s.startAdapter()
	countDifferences := func() (count int) {
		var results [2]*replication.ScanResult
		for _, side := range sides {
			var err error
			results[side], err = adapter.Scan(t.Context(), side, 0, request)
			testsupport.RequireNoError(t, err)
			if results[side].KeyCount != 1000 {
				t.Fatalf("the %s has %d keys, expected 1000", side, results[side].KeyCount)
			}
		}
		for bucket, hash := range results[0].BucketHashes {
			if hash != results[1].BucketHashes[bucket] {
				count++
			}
		}
		return count
	}
	if count := countDifferences(); count != 0 {
		t.Errorf("%d buckets of a mirrored copy differ", count)
	}
	for _, side := range sides {
		_, err := s.clusters[side].direct.Put(t.Context(), "j", side.String())
		testsupport.RequireNoError(t, err)
	}
	request.Revision++
	if count := countDifferences(); count != 1 {
		t.Errorf("%d buckets differ after one different write, expected 1", count)
	}
}

// A follower of etcd 3.4 would panic at a proposal that is meant for its leader.
func TestPeersInAnotherOrderAreRefused(t *testing.T) {
	s := &realSite{
		tb: t, clusters: [2]*realCluster{newRealCluster(t, *sourceBinary, 2), newRealCluster(t, *targetBinary, 1)},
	}
	s.clusters[protocol.Source].start()
	site := s.describe()
	slices.Reverse(site.Source.Peers)
	adapter := etcd.NewAdapter(site, network.DialTCP)
	s.startTasks(1, func(ctx context.Context, _ int) { adapter.Run(ctx) })
	requireFailures(t, adapter, "peers")

	connections, err := etcd.OpenSite(site, network.DialTCP)
	testsupport.RequireNoError(t, err)
	defer connections.Close()
	transport, err := connections.NewTransport(protocol.Source)
	testsupport.RequireNoError(t, err)
	testsupport.WaitUntil(t, waitTimeout, "the transport refuses the leader's address", func() bool {
		state, err := connections.ReadState(t.Context(), protocol.Source, 0)
		if err == nil {
			err = transport.Revoke(t.Context(), state.Term, []int64{1})
		}
		return err != nil && strings.Contains(err.Error(), "must be the advertised addresses")
	})
}

func TestFirstSeedIsRefusedByTheInspection(t *testing.T) {
	s := startWholeSite(t, false, false)
	_, err := s.connectClient(s.planned.Source.Endpoints).Put(t.Context(), protocol.ReservedStart+"own", "value")
	testsupport.RequireNoError(t, err)
	if output, err := s.tryCommand("seed"); err == nil || !strings.Contains(output, "reserved keys") {
		t.Errorf("seed returned %v and %q, expected a refusal that names the reserved key", err, output)
	}
	if epoch := s.newEpochReader(protocol.Source)(); epoch.Seed != 0 {
		t.Errorf("the source is at the epoch %+v, expected no seed", epoch)
	}
}
