package workload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/kv"
)

const (
	// progressInterval keeps the resume revision of idle watches ahead of compaction, as an application must with etcd.
	progressInterval = 5 * time.Second
	// shedRetryDelay is the mean wait before a shed request is repeated.
	shedRetryDelay = time.Second
	// finalProgressInterval applies at the end of the run.
	finalProgressInterval = 100 * time.Millisecond
)

var errWatchClosed = errors.New("clientv3 closed the watch channel")

// etcdDriver sends requests through a clientv3 client with default settings. It repeats only one that was shed.
type etcdDriver struct {
	actor *actor
	etcd  *clientv3.Client
	// progressRequestedAt is in Unix nanoseconds.
	progressRequestedAt atomic.Int64
	startProgress       sync.Once
}

// connectEtcd starts a clientv3 client, which closes when a.ctx ends. It lists the dedicated gateways of group,
// or else the source and all gateways.
func (a *actor) connectEtcd(_ context.Context, group string) error {
	dial, endpoints := a.credentials.WrapDialer(a.newDialer(group)), a.listGateways(group)
	if len(endpoints) == 0 {
		endpoints = slices.Concat(a.site.Source.Endpoints, a.site.ListGateways())
	}
	d := &etcdDriver{actor: a}
	// Only a site of etcd clusters has these files. Its clients use standard TLS.
	tlsConfig, err := a.site.Source.TLS.LoadClientConfig(a.site.GatewayTLS.CA)
	if err != nil {
		return err
	}
	if a.site.IsEtcd() {
		dial = a.newDialer(group)
	}
	d.etcd, err = clientv3.New(clientv3.Config{
		Endpoints: endpoints, TLS: tlsConfig, Context: a.ctx, Logger: zap.NewNop(),
		DialOptions: []grpc.DialOption{
			grpc.WithContextDialer(dial), grpc.WithChainStreamInterceptor(a.traceKeepalives),
		},
	})
	if err != nil {
		return err
	}
	context.AfterFunc(a.ctx, func() { _ = d.etcd.Close() })
	a.setDriver(d)
	return nil
}

// getStatus returns false: the client does not know which node is behind an endpoint.
func (d *etcdDriver) getStatus() (client.Status, bool) { return client.Status{}, false }

// Do sends the operations that the workload uses. Every read is linearizable, because the client has no minimum
// revision.
func (d *etcdDriver) Do(ctx context.Context, request *kv.Request) (*kv.Response, error) {
	return SendToEtcd(ctx, d.etcd, request)
}

// SendToEtcd sends one of the workload's operations, a compaction or a request for the revision.
func SendToEtcd(ctx context.Context, etcd clientv3.KV, request *kv.Request) (*kv.Response, error) {
	op := request.Op
	switch {
	case request.Compact != nil:
		_, err := etcd.Compact(ctx, int64(request.Compact.Revision))
		return &kv.Response{}, convertEtcdError(err)
	case request.GetRevision != nil:
		op = kv.Op{Range: &kv.RangeRequest{Keys: kv.SingleKey("/")}}
	}
	reply, err := repeatWhileShed(ctx, func() (clientv3.OpResponse, error) { return etcd.Do(ctx, convertToEtcdOp(op)) })
	if err != nil {
		return nil, convertEtcdError(err)
	}
	var header *pb.ResponseHeader
	var result kv.OpResult
	switch {
	case reply.Get() != nil:
		header, result.Range = reply.Get().Header, &kv.RangeResponse{More: reply.Get().More}
		for _, pair := range reply.Get().Kvs {
			result.Range.KVs = append(result.Range.KVs, convertEtcdKeyValue(pair))
		}
	case reply.Put() != nil:
		header = reply.Put().Header
	case reply.Del() != nil:
		header, result.Delete = reply.Del().Header, &kv.DeleteResponse{DeletedCount: reply.Del().Deleted}
	default:
		header, result.Txn = reply.Txn().Header, convertEtcdTxn((*pb.TxnResponse)(reply.Txn()))
	}
	return &kv.Response{Revision: kv.Revision(header.GetRevision()), Result: result}, nil
}

// repeatWhileShed relies on "too many requests" meaning no effect. If it did not, the checker would find a duplicate
// write.
func repeatWhileShed[T any](ctx context.Context, send func() (T, error)) (T, error) {
	for {
		response, err := send()
		if !errors.Is(err, rpctypes.ErrTooManyRequests) || !wakeup.Sleep(ctx, shedRetryDelay/2+rand.N(shedRetryDelay)) {
			return response, err
		}
	}
}

func convertToEtcdOp(op kv.Op) clientv3.Op {
	switch {
	case op.Range != nil:
		return clientv3.OpGet(string(op.Range.Keys.Key),
			clientv3.WithRange(string(op.Range.Keys.End)), clientv3.WithLimit(op.Range.Limit),
			clientv3.WithRev(int64(op.Range.Revision)))
	case op.Put != nil:
		return clientv3.OpPut(string(op.Put.Key), string(op.Put.Value),
			clientv3.WithLease(clientv3.LeaseID(op.Put.Lease)))
	case op.Delete != nil:
		return clientv3.OpDelete(string(op.Delete.Keys.Key), clientv3.WithRange(string(op.Delete.Keys.End)))
	}
	var compares []clientv3.Cmp
	for _, compare := range op.Txn.If {
		field := clientv3.ModRevision(string(compare.Keys.Key))
		if compare.Field == kv.FieldCreateRevision {
			field = clientv3.CreateRevision(string(compare.Keys.Key))
		}
		compares = append(compares, clientv3.Compare(field.WithRange(string(compare.Keys.End)), "=", compare.Number))
	}
	var ops []clientv3.Op
	for _, child := range op.Txn.Then {
		ops = append(ops, convertToEtcdOp(child))
	}
	return clientv3.OpTxn(compares, ops, nil)
}

// convertEtcdTxn keeps what the history records: the branch taken, and the counts of deleted keys.
func convertEtcdTxn(response *pb.TxnResponse) *kv.TxnResponse {
	converted := &kv.TxnResponse{Succeeded: response.GetSucceeded()}
	for _, child := range response.GetResponses() {
		if deletion := child.GetResponseDeleteRange(); deletion != nil {
			converted.Results = append(converted.Results,
				kv.OpResult{Delete: &kv.DeleteResponse{DeletedCount: deletion.GetDeleted()}})
		} else if nested := child.GetResponseTxn(); nested != nil {
			converted.Results = append(converted.Results, kv.OpResult{Txn: convertEtcdTxn(nested)})
		}
	}
	return converted
}

func convertEtcdKeyValue(pair *mvccpb.KeyValue) kv.KeyValue {
	return kv.KeyValue{
		Key: pair.GetKey(), Value: pair.GetValue(), Version: pair.GetVersion(), Lease: kv.LeaseID(pair.GetLease()),
		CreateRevision: kv.Revision(pair.GetCreateRevision()), ModRevision: kv.Revision(pair.GetModRevision()),
	}
}

// convertEtcdError leaves other errors as they are, which makes their outcome unknown.
func convertEtcdError(err error) error {
	switch {
	case errors.Is(err, rpctypes.ErrLeaseNotFound):
		return kv.ErrLeaseNotFound
	case errors.Is(err, rpctypes.ErrCompacted):
		return kv.ErrCompacted
	}
	return err
}

func (d *etcdDriver) openWatch(
	ctx context.Context, keys kv.KeyRange, start kv.Revision, onReady func(),
) (watchHandle, error) {
	ctx, cancel := context.WithCancel(ctx)
	w := &etcdWatch{driver: d, cancel: cancel, cursor: start - 1}
	responses := d.etcd.Watch(ctx, string(keys.Key), clientv3.WithRange(string(keys.End)),
		clientv3.WithRev(int64(start)))
	go w.receiveResponses(responses, onReady)
	d.startProgress.Do(func() {
		go func() {
			for wakeup.Sleep(d.actor.ctx, progressInterval) {
				d.requestProgress()
			}
		}()
	})
	return w, nil
}

func (d *etcdDriver) requestProgress() {
	now := time.Now().UnixNano()
	if previous := d.progressRequestedAt.Load(); time.Duration(now-previous) >= finalProgressInterval &&
		d.progressRequestedAt.CompareAndSwap(previous, now) {
		// The call blocks while the stream reconnects, and a later one replaces it if it fails.
		go func() { _ = d.etcd.RequestProgress(d.actor.ctx) }()
	}
}

// etcdWatch buffers a watch channel. It drops no event, so the checker sees any that clientv3 repeats.
type etcdWatch struct {
	driver *etcdDriver
	cancel context.CancelFunc

	mutex  sync.Mutex
	events []kv.Event
	// cursor is the revision through which events have been received.
	cursor kv.Revision
	err    error
}

func (w *etcdWatch) receiveResponses(responses clientv3.WatchChan, onReady func()) {
	defer w.cancel()
	var err error
	for response := range responses {
		err = response.Err()
		w.mutex.Lock()
		if response.IsProgressNotify() {
			w.cursor = kv.Revision(response.Header.GetRevision())
		}
		for _, event := range response.Events {
			converted := kv.Event{KV: convertEtcdKeyValue(event.Kv)}
			if event.Type == clientv3.EventTypeDelete {
				converted.Type = kv.EventDelete
			}
			w.events, w.cursor = append(w.events, converted), converted.KV.ModRevision
		}
		w.mutex.Unlock()
		if len(response.Events) > 0 {
			onReady()
		}
	}
	w.mutex.Lock()
	w.err = fmt.Errorf("watch at revision %d: %w", w.cursor, cmp.Or(convertEtcdError(err), errWatchClosed))
	w.mutex.Unlock()
	onReady()
}

// Poll implements watchHandle.
func (w *etcdWatch) Poll() ([]kv.Event, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	events := w.events
	w.events = nil
	if len(events) > 0 {
		return events, nil
	}
	return nil, w.err
}

// WaitCaughtUp returns at once: clientv3 has waited for the creation, and etcd's API reports no more.
func (w *etcdWatch) WaitCaughtUp(context.Context) error { return nil }

// finishThrough cancels a finished watch: while one starts past the current revision, its stream gets no progress.
func (w *etcdWatch) finishThrough(revision kv.Revision) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.events) > 0 || w.cursor < revision {
		w.driver.requestProgress()
		return false
	}
	w.cancel()
	return true
}
