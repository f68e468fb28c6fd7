package authorization

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/zorvanne/cutover/internal/harness/testbed"
	"github.com/zorvanne/cutover/internal/network/security"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/test/testsupport"
)

func (s *site) loadTLSConfig(t *testing.T, name string) *tls.Config {
	directory := s.getIdentityDirectory(name)
	config, err := plan.TLSFiles{
		CA: filepath.Join(directory, security.AuthorityFile), Cert: filepath.Join(directory, security.CertificateFile),
		Key: filepath.Join(directory, security.KeyFile),
	}.LoadClientConfig()
	testsupport.RequireNoError(t, err)
	return config
}

func (s *site) connectEtcd(t *testing.T, address, name string) *clientv3.Client {
	connected, err := clientv3.New(clientv3.Config{
		Endpoints: []string{"https://" + address}, TLS: s.loadTLSConfig(t, name), Logger: zap.NewNop(),
	})
	testsupport.RequireNoError(t, err)
	t.Cleanup(func() { _ = connected.Close() })
	return connected
}

func getError[T any](_ T, err error) error { return err }

func receiveError[T any, Stream interface{ Recv() (T, error) }](stream Stream, err error) error {
	if err != nil {
		return err
	}
	return getError(stream.Recv())
}

func (s *site) checkEtcdPath(t *testing.T, address string) {
	ctx := newContext(t)
	owner, writer := s.connectEtcd(t, address, ownerName), s.connectEtcd(t, address, writerName)
	neighbor, reader := s.connectEtcd(t, address, neighborName), s.connectEtcd(t, address, readerName)
	testsupport.RequireNoError(t, testbed.WaitUntil(ctx, waitTimeout, func(context.Context) error {
		return getError(owner.Get(ctx, secretKey))
	}))
	<-owner.Watch(ctx, "/secrets/", clientv3.WithPrefix(), clientv3.WithCreatedNotify())
	ownWatch := writer.Watch(ctx, "/billing/", clientv3.WithPrefix(), clientv3.WithCreatedNotify())
	<-ownWatch
	foreign, err := neighbor.Grant(ctx, 60)
	testsupport.RequireNoError(t, err)
	own, err := writer.Grant(ctx, 60)
	testsupport.RequireNoError(t, err)
	stored, err := owner.Put(ctx, secretKey, secretValue, clientv3.WithLease(own.ID))
	testsupport.RequireNoError(t, err)

	connection, revision := writer.ActiveConnection(), stored.Header.Revision
	locks, elections := v3lockpb.NewLockClient(connection), v3electionpb.NewElectionClient(connection)
	nested := clientv3.OpTxn(nil, nil, []clientv3.Op{clientv3.OpGet(secretKey)})
	foreignLeader := &v3electionpb.LeaderKey{Key: []byte(secretKey), Rev: revision}
	deniedWatch := <-writer.Watch(ctx, "/secrets/", clientv3.WithPrefix(), clientv3.WithRev(revision))
	for name, err := range map[string]error{
		"get":       getError(writer.Get(ctx, secretKey)),
		"range end": getError(writer.Get(ctx, "/billing/", clientv3.WithFromKey(), clientv3.WithCountOnly())),
		"put":       getError(writer.Put(ctx, "/config/a", "", clientv3.WithPrevKV())),
		"delete":    getError(writer.Delete(ctx, "/", clientv3.WithPrefix())),
		"compare": getError(
			writer.Txn(ctx).If(clientv3.Compare(clientv3.Value(secretKey), "=", secretValue)).Commit()),
		"nested":     getError(writer.Txn(ctx).Else(nested).Commit()),
		"watch":      deniedWatch.Err(),
		"attach":     getError(writer.Put(ctx, "/billing/a", "", clientv3.WithLease(foreign.ID))),
		"revoke":     getError(writer.Revoke(ctx, foreign.ID)),
		"renew":      getError(writer.KeepAliveOnce(ctx, foreign.ID)),
		"inspect":    getError(writer.TimeToLive(ctx, foreign.ID)),
		"lease keys": getError(writer.TimeToLive(ctx, own.ID, clientv3.WithAttachedKeys())),
		"list":       getError(writer.Leases(ctx)),
		"chosen ID":  getError(pb.NewLeaseClient(connection).LeaseGrant(ctx, &pb.LeaseGrantRequest{ID: 7, TTL: 60})),
		"compact":    getError(writer.Compact(ctx, revision)),
		"hash":       getError(pb.NewMaintenanceClient(connection).HashKV(ctx, &pb.HashKVRequest{})),
		"snapshot":   receiveError(pb.NewMaintenanceClient(connection).Snapshot(ctx, &pb.SnapshotRequest{})),
		"lock":       getError(locks.Lock(ctx, &v3lockpb.LockRequest{Name: []byte("/secrets"), Lease: int64(own.ID)})),
		"unlock":     getError(locks.Unlock(ctx, &v3lockpb.UnlockRequest{Key: []byte(secretKey)})),
		"campaign": getError(elections.Campaign(ctx,
			&v3electionpb.CampaignRequest{Name: []byte("/secrets"), Lease: int64(own.ID)})),
		"proclaim": getError(elections.Proclaim(ctx, &v3electionpb.ProclaimRequest{Leader: foreignLeader})),
		"resign":   getError(elections.Resign(ctx, &v3electionpb.ResignRequest{Leader: foreignLeader})),
		"leader":   getError(elections.Leader(ctx, &v3electionpb.LeaderRequest{Name: []byte("/secrets")})),
		"observe":  receiveError(elections.Observe(ctx, &v3electionpb.LeaderRequest{Name: []byte("/secrets")})),

		"the reader's put":   getError(reader.Put(ctx, secretKey, "")),
		"the reader's grant": getError(reader.Grant(ctx, 60)),
	} {
		// clientv3 gives a refused watch only the text.
		if err == nil || !strings.HasSuffix(err.Error(), rpctypes.ErrPermissionDenied.Error()) {
			t.Errorf("%s returned %v; expected a denial", name, err)
		}
	}
	s.checkJSON(t, address)
	read, err := reader.Get(ctx, secretKey)
	if err != nil || string(read.Kvs[0].Value) != secretValue || read.Header.Revision != revision {
		t.Errorf("the reader got %v and %v; expected no change since revision %d", read, err, revision)
	}

	testsupport.RequireNoError(t, getError(owner.Put(ctx, secretKey, secretValue)))
	held, err := locks.Lock(ctx, &v3lockpb.LockRequest{Name: []byte("/billing/lock"), Lease: int64(own.ID)})
	testsupport.RequireNoError(t, err)
	if response := <-ownWatch; len(response.Events) == 0 || string(response.Events[0].Kv.Key) != string(held.Key) {
		t.Errorf("the permitted watch got %+v; expected the key of the lock", response)
	}
	testsupport.RequireNoError(t, errors.Join(
		getError(writer.Get(ctx, "/config/", clientv3.WithPrefix())), getError(writer.KeepAliveOnce(ctx, own.ID)),
		getError(writer.TimeToLive(ctx, own.ID, clientv3.WithAttachedKeys())), getError(reader.Leases(ctx)),
		getError(pb.NewMaintenanceClient(reader.ActiveConnection()).HashKV(ctx, &pb.HashKVRequest{})),
		getError(writer.Revoke(ctx, own.ID)), getError(neighbor.Revoke(ctx, foreign.ID)),
	))
}

func (s *site) checkJSON(t *testing.T, address string) {
	transport := &http.Transport{TLSClientConfig: s.loadTLSConfig(t, writerName)}
	defer transport.CloseIdleConnections()
	const encodedSecretKey, encodedOwnKey = "L3NlY3JldHMvcGFzc3dvcmQ=", "L2JpbGxpbmcvYQ=="
	for _, call := range []struct {
		method, path, body string
		expectedStatus     int
		expectedText       string
	}{
		{"POST", "/v3/kv/range", `{"key": "` + encodedOwnKey + `"}`, http.StatusOK, "header"},
		{"POST", "/v3/kv/range", `{"key": "` + encodedSecretKey + `"}`, http.StatusForbidden, "permission denied"},
		{"POST", "/v3beta/kv/put", `{"key": "` + encodedSecretKey + `"}`, http.StatusForbidden, "permission denied"},
		{"POST", "/v3/watch", `{"create_request": {"key": "` + encodedSecretKey + `"}}`, http.StatusOK,
			"permission denied"},
		{"POST", "/v3/maintenance/snapshot", `{}`, http.StatusForbidden, "permission denied"},
		{"GET", "/health", "", http.StatusOK, `"health":"true"`},
	} {
		request, err := http.NewRequestWithContext(newContext(t), call.method, "https://"+address+call.path,
			strings.NewReader(call.body))
		testsupport.RequireNoError(t, err)
		response, err := transport.RoundTrip(request)
		testsupport.RequireNoError(t, err)
		// A watch's body does not end, so only its first line is read.
		line, err := bufio.NewReader(response.Body).ReadString('\n')
		_ = response.Body.Close()
		if err != nil && !errors.Is(err, io.EOF) || response.StatusCode != call.expectedStatus ||
			!strings.Contains(line, call.expectedText) {
			t.Errorf("%s %s returned %d, %q and %v; expected %d and %q", call.path, call.body, response.StatusCode,
				line, err, call.expectedStatus, call.expectedText)
		}
	}
}

// checkNarrowing follows the manual's procedure for a change of limits.
func (s *site) checkNarrowing(t *testing.T, address string) {
	ctx, previous := newContext(t), s.connectEtcd(t, address, writerName)
	lease, err := previous.Grant(ctx, 60)
	testsupport.RequireNoError(t, err)
	s.runCerts(t, writerName, "--revoke")
	s.runCerts(t, writerName, "--write", "/billing/eu/")
	narrowed := s.connectEtcd(t, address, writerName)
	testsupport.RequireNoError(t, getError(narrowed.Put(ctx, "/billing/eu/a", "", clientv3.WithLease(lease.ID))))
	if _, err := narrowed.Get(ctx, "/config/a"); !errors.Is(err, rpctypes.ErrPermissionDenied) {
		t.Errorf("a read beyond the new limits returned %v; expected a denial", err)
	}
	testsupport.RequireNoError(t, testbed.WaitUntil(ctx, waitTimeout, func(context.Context) error {
		_, err := pb.NewKVClient(previous.ActiveConnection()).Range(ctx, &pb.RangeRequest{Key: []byte("/config/a")},
			grpc.WaitForReady(false))
		if status.Code(err) != codes.Unavailable {
			//nolint:errorlint // err may be nil
			return fmt.Errorf("a read with the revoked certificate returned %v; expected Unavailable", err)
		}
		return nil
	}))
}
