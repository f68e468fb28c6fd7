//go:build external

package etcdmirror

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvanne/cutover/internal/cluster/etcd"
	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
	"github.com/zorvanne/cutover/internal/harness/scenario"
	"github.com/zorvanne/cutover/internal/harness/testbed"
	"github.com/zorvanne/cutover/internal/network/fault"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/test/testsite"
	"github.com/zorvanne/cutover/test/testsupport"
)

const (
	// lockCount exceeds the 16 revocations that etcd proposes at a time.
	lockCount = 48
	lockTTL   = 8
	// queueTimeout covers the 7 s after which a member gives up its first revocations, and proposes the next.
	queueTimeout = 10 * time.Second
)

func startProxiedSite(t *testing.T) *wholeSite {
	s := &wholeSite{t: t, directory: t.TempDir()}
	s.Testbed = testsite.Start(t, testbed.Config{
		Directory: s.directory, GatewayCount: 1, Settings: plan.Settings{BakeTime: new(time.Millisecond)},
		Etcd:        &testbed.EtcdPrograms{Source: *sourceBinary, Target: *targetBinary, Etcdutl: *etcdutlBinary},
		ProxiesEtcd: true, Log: t.Logf,
	})
	s.planned, s.monitor = s.Plan.Sites[0], testsite.StartMonitor(t, s.Testbed, nil)
	return s
}

// holdLocks renews lockCount leases with a key each, and returns a function that counts the remaining keys.
func holdLocks(t *testing.T, client *clientv3.Client) (countLocks func() int64) {
	for index := range lockCount {
		lease, err := client.Grant(t.Context(), lockTTL)
		testsupport.RequireNoError(t, err)
		_, err = client.Put(t.Context(), fmt.Sprint("lock/", index), "", clientv3.WithLease(lease.ID))
		testsupport.RequireNoError(t, err)
		go func() {
			for ; t.Context().Err() == nil; time.Sleep(500 * time.Millisecond) {
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				_, _ = client.KeepAliveOnce(ctx, lease.ID)
				cancel()
			}
		}()
	}
	return func() int64 {
		response, err := client.Get(t.Context(), "lock/", clientv3.WithPrefix(), clientv3.WithCountOnly())
		testsupport.RequireNoError(t, err)
		return response.Count
	}
}

// No gateway or bridge takes part here. etcd's own check of its leadership races with its first tick.
func TestResumedLeaderRevokesRenewedLeasesOnPlainEtcd(t *testing.T) {
	t.Parallel()
	s := startProxiedSite(t)
	const attemptCount = 8
	for range attemptCount {
		leader := s.ResolveTarget(t.Context(), s.monitor, scenario.TargetOldLeader, rand.New(rand.NewPCG(1, 0)))
		var followers []string
		for index, member := range s.Select(0, testbed.RoleSource) {
			if member != leader[0] {
				followers = append(followers, s.planned.Source.Endpoints[index])
			}
		}
		countLocks := holdLocks(t, s.connectClient(followers))
		// The leader finds its leases expired before it hears of its successor.
		heal, resume := leader.Partition(fault.AllClasses), leader.Pause()
		time.Sleep((lockTTL + 1) * time.Second)
		countBefore := countLocks()
		resume()
		time.Sleep(700 * time.Millisecond)
		heal()
		for end := time.Now().Add(queueTimeout); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
			if countLocks() < countBefore {
				return
			}
		}
		t.Log("the leader has revoked no lease")
	}
	t.Errorf("no lease was revoked after %d pauses, so the audit must not excuse that", attemptCount)
}

func (s *realSite) newTransition(kind replication.TransitionKind, primary protocol.Side, mode replication.Mode,
) *replication.Command {
	from := s.configuration.Epoch
	return &replication.Command{Transition: &replication.Transition{Kind: kind, From: from,
		To: replication.Configuration{Epoch: from + 1, Primary: clusterNames[primary], Mode: mode}}}
}

func TestHandoverWaitsOnlyForAMemberThatMayHaveLed(t *testing.T) {
	s, _ := startMirroredSite(t, 3)
	target := s.clusters[protocol.Target]
	leader := target.children[target.findLeader()]
	leader.SendSignal(syscall.SIGSTOP)
	promote := s.newTransition(replication.Promote, protocol.Target, replication.ModeSync)
	testsupport.WaitUntil(t, waitTimeout, "the promote names the member", func() bool {
		err := s.director.Execute(t.Context(), protocol.Source, promote)
		if err == nil {
			t.Fatal("the promote has succeeded while a former leader of the target is paused")
		}
		return strings.Contains(err.Error(), "may revoke live leases")
	})
	leader.Kill()
	s.handOver()

	// A member that was idle in this term needs no second answer.
	s.handOver()
	s.handOver()
	source := s.clusters[protocol.Source]
	source.children[(source.findLeader()+1)%3].SendSignal(syscall.SIGSTOP)
	s.runTransition(replication.ForcedRollback, protocol.Source, replication.ModeAsync)
}

// revokeOnSource grants a lease and revokes it on the source, which is the standby. It returns the grant's start.
func revokeOnSource(t *testing.T, ttl time.Duration) (*realSite, time.Time) {
	s, _ := startMirroredSite(t, 1)
	s.handOver()
	start := time.Now()
	lease := s.grantLease(protocol.Lease{TTL: int64(ttl.Seconds())})
	_, err := s.clusters[protocol.Source].direct.Revoke(t.Context(), clientv3.LeaseID(lease.ID))
	testsupport.RequireNoError(t, err)
	s.director = &etcd.Director{Site: s.director.Site} // It cannot tell this revocation from a former leader's.
	return s, start
}

func TestTakeoverOutlastsALeaseThatTheSourceHasRevoked(t *testing.T) {
	const ttl = 5 * time.Second
	s, start := revokeOnSource(t, ttl)
	s.runTransition(replication.ForcedRollback, protocol.Source, replication.ModeAsync)
	if elapsed := time.Since(start); elapsed < ttl {
		t.Errorf("the source serves without the lease %v after its grant, expected at least %v", elapsed, ttl)
	}
}

func TestTakeoverIsRefusedAfterACompactedRevocation(t *testing.T) {
	s, _ := revokeOnSource(t, 20*time.Second)
	source := s.clusters[protocol.Source]
	_, err := source.direct.Compact(t.Context(), s.readState(protocol.Source).Revision)
	testsupport.RequireNoError(t, err)

	err = s.director.Execute(t.Context(), protocol.Source,
		s.newTransition(replication.ForcedRollback, protocol.Source, replication.ModeAsync))
	_, arguments, hasRemedy := strings.Cut(fmt.Sprint(err), "etcdctl put ")
	if !hasRemedy || s.readState(protocol.Source).IsPrimary() {
		t.Fatalf("the takeover returned %v, expected a refusal with a remedy", err)
	}

	key, err := exec.CommandContext(t.Context(), "bash", "-c", "printf %s "+arguments).Output()
	testsupport.RequireNoError(t, err)
	_, err = source.direct.Put(t.Context(), string(key), "")
	testsupport.RequireNoError(t, err)
	s.runTransition(replication.ForcedRollback, protocol.Source, replication.ModeAsync)
	if response, err := source.direct.Get(t.Context(), string(key)); err != nil || response.Count != 0 {
		t.Errorf("the read of %q returned %v and error %v, expected no key", key, response, err)
	}
}

func TestTakeoverRevertsAMisplacedReplay(t *testing.T) {
	s, stopBridge := startMirroredSite(t, 1)
	s.handOver()
	lease := s.grantLease(protocol.Lease{TTL: 600})
	_, err := s.gateway.Txn(t.Context(), newTxn(newPut("deleted", "kept", lease.ID)))
	testsupport.RequireNoError(t, err)
	stopBridge()
	source, target := s.clusters[protocol.Source], s.clusters[protocol.Target]
	written, err := target.direct.Txn(t.Context()).If(clientv3.Compare(clientv3.Version("compared"), "=", 0)).
		Then(clientv3.OpPut("created", "wrong"), clientv3.OpDelete("deleted")).Commit()
	testsupport.RequireNoError(t, err)

	// The stray revision arrives between the bridge's read and its proposal.
	mirror, err := protocol.NewMirror(s.readState(protocol.Target), s.readState(protocol.Source))
	testsupport.RequireNoError(t, err)
	reader := s.director.Clusters[protocol.Target].OpenReader(t.Context(), written.Header.Revision-1)
	defer reader.Close()
	revisions, err := reader.Read(t.Context(), waitTimeout)
	testsupport.RequireNoError(t, errors.Join(err, mirror.Add(revisions[0], nil)))
	_, err = source.direct.Put(t.Context(), "compared", "direct")
	testsupport.RequireNoError(t, err)
	misplaced, err := s.director.Clusters[protocol.Source].Txn(t.Context(), mirror.TakeBatch(0)[0].Transaction)
	if err != nil || !misplaced.Succeeded {
		t.Fatalf("the replay returned %v and error %v, expected it to apply", misplaced, err)
	}

	s.runTransition(replication.ForcedRollback, protocol.Source, replication.ModeAsync)

	response, err := s.gateway.Txn(t.Context(), newTxn(newRange(allKeys, allKeys)))
	testsupport.RequireNoError(t, err)
	var actual []string
	for _, pair := range response.Responses[0].GetResponseRange().Kvs {
		actual = append(actual, fmt.Sprintf("%s=%s %x", pair.Key, pair.Value, pair.Lease))
	}
	if expected := fmt.Sprintf("[compared=direct 0 deleted=kept %x]", lease.ID); fmt.Sprint(actual) != expected {
		t.Errorf("the keys are %v, expected %s", actual, expected)
	}
	_, err = source.direct.Get(t.Context(), "created", clientv3.WithRev(misplaced.Header.Revision))
	if !errors.Is(err, rpctypes.ErrCompacted) {
		t.Errorf("a read of the misplaced revision returned %v, expected %v", err, rpctypes.ErrCompacted)
	}
}
