package workload

import (
	"context"
	"fmt"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/client/concurrency"
	"github.com/zorvanne/cutover/internal/harness/history"
	"github.com/zorvanne/cutover/kv"
)

// receiveAll reports whether anything arrived before channel was closed.
func receiveAll[T any](channel <-chan T) (hasReceived bool) {
	for range channel {
		hasReceived = true
	}
	return hasReceived
}

func (d *etcdDriver) grantLease(ctx context.Context, ttl time.Duration) (*grantedLease, error) {
	sentAt := time.Now()
	granted, err := d.etcd.Grant(ctx, int64(ttl/time.Second))
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	startedAt := time.Now()
	renewals, err := d.etcd.KeepAlive(ctx, granted.ID)
	if err != nil {
		cancel()
		return nil, err
	}
	id := kv.LeaseID(granted.ID)
	go func() {
		// clientv3 closes the channel when it gives the lease up, and also if only its first keepalive has timed out.
		for !receiveAll(renewals) && ctx.Err() == nil && time.Since(startedAt) >= history.FirstRenewalTimeout &&
			time.Since(sentAt) < ttl {
			d.actor.writer.RecordFirstRenewalTimeout(d.actor.id, id)
			startedAt = time.Now()
			var err error
			if renewals, err = d.etcd.KeepAlive(ctx, granted.ID); err != nil {
				break
			}
		}
		if ctx.Err() == nil {
			d.actor.replaceLease(id)
		}
	}()
	return &grantedLease{
		id: id, revision: kv.Revision(granted.GetRevision()), abandon: cancel,
		newLock: func(name string) lockHandle {
			return &etcdLock{
				driver: d, lease: id, prefix: kv.Prefix(name + "/"), key: kv.SingleKey(fmt.Sprintf("%s/%x", name, id)),
			}
		},
	}, nil
}

// etcdLock sends the transactions of concurrency.Lock. etcd's own TryLock writes
// a key and deletes it again on conflict, which a history cannot describe.
type etcdLock struct {
	driver      *etcdDriver
	lease       kv.LeaseID
	prefix, key kv.KeyRange
	token       kv.Revision
}

// TryLock implements lockHandle.
func (l *etcdLock) TryLock(ctx context.Context) (token kv.Revision, err error) {
	l.token, err = l.executeIf(ctx, l.prefix, 0, kv.Op{Put: &kv.PutRequest{Key: l.key.Key, Lease: l.lease}},
		concurrency.ErrLocked)
	return l.token, err
}

// Unlock implements lockHandle.
func (l *etcdLock) Unlock(ctx context.Context) (kv.Revision, error) {
	return l.executeIf(ctx, l.key, l.token, kv.Op{Delete: &kv.DeleteRequest{Keys: l.key}}, concurrency.ErrNotHeld)
}

// executeIf executes op if keys have createRevision, and otherwise returns conflict.
func (l *etcdLock) executeIf(
	ctx context.Context, keys kv.KeyRange, createRevision kv.Revision, op kv.Op, conflict error,
) (kv.Revision, error) {
	compare := kv.Compare{Keys: keys, Field: kv.FieldCreateRevision, Number: int64(createRevision)}
	response, err := l.driver.Do(ctx,
		&kv.Request{Op: kv.Op{Txn: &kv.TxnRequest{If: []kv.Compare{compare}, Then: []kv.Op{op}}}})
	if err != nil {
		return 0, err
	}
	if !response.Result.Txn.Succeeded {
		return response.Revision, conflict
	}
	return response.Revision, nil
}

// traceKeepalives is a gRPC interceptor that records clientv3's own renewals.
func (a *actor) traceKeepalives(ctx context.Context, description *grpc.StreamDesc, connection *grpc.ClientConn,
	method string, open grpc.Streamer, options ...grpc.CallOption,
) (grpc.ClientStream, error) {
	stream, err := open(ctx, description, connection, method, options...)
	if err != nil || method != pb.Lease_LeaseKeepAlive_FullMethodName {
		return stream, err
	}
	return &keepaliveStream{ClientStream: stream, actor: a}, nil
}

// keepaliveStream pairs keepalives with their answers, which come in order.
type keepaliveStream struct {
	grpc.ClientStream
	actor *actor

	mutex   sync.Mutex
	pending []func(client.Renewal)
	err     error
}

func (s *keepaliveStream) SendMsg(message any) error {
	s.mutex.Lock()
	// After an error the stream sends nothing.
	if s.err == nil {
		s.pending = append(s.pending, s.actor.traceRenewal(kv.LeaseID(message.(*pb.LeaseKeepAliveRequest).GetID())))
	}
	s.mutex.Unlock()
	return s.ClientStream.SendMsg(message)
}

func (s *keepaliveStream) RecvMsg(message any) error {
	err := s.ClientStream.RecvMsg(message)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.err = err
	if err != nil {
		for _, endTrace := range s.pending {
			endTrace(client.Renewal{Err: err})
		}
		s.pending = nil
		return err
	}
	response := message.(*pb.LeaseKeepAliveResponse)
	renewal := client.Renewal{Revision: kv.Revision(response.GetHeader().GetRevision())}
	if response.GetTTL() <= 0 {
		renewal.Err = kv.ErrLeaseNotFound
	}
	s.pending[0](renewal)
	s.pending = s.pending[1:]
	return nil
}
