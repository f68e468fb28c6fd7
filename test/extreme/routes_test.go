//go:build faults

package extreme_test

import (
	"context"
	"math"
	"math/rand/v2"
	"net"
	"strings"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/wire"
	"github.com/zorvanne/cutover/kv"
)

// route is a server, and the protocol in which a client calls it.
type route struct {
	name, address string
	// format is 0 for etcd's API.
	format codec.Format
}

func (r route) String() string { return r.name + " " + r.address }

func (s *site) getLibraryRoute(description plan.Cluster, index int) route {
	return route{description.Version.String(), description.Endpoints[index], description.Version}
}

func (s *site) getGatewayRoute(index int) route {
	return route{name: "gateway", address: s.ListGateways()[index]}
}

// drawRoute returns a route that serves now. One to the standby includes a bridge's relay.
func (g *generator) drawRoute(isStock bool) route {
	// Every draw is made in every phase, so that a seed gives the same actions whatever the timing.
	usesOther, nodeIndex, gatewayIndex := g.random.IntN(2) == 0, g.random.IntN(len(g.Source.Endpoints)),
		g.random.IntN(len(g.Bridges))
	// Until the seed is complete the target serves nothing, and from the move on the source drains its stock clients.
	isSeeded := g.seedID != 0
	switch {
	case isStock && usesOther && !isSeeded:
		g.route = route{name: "etcd API", address: g.Source.Endpoints[nodeIndex]}
	case isStock:
		g.route = g.getGatewayRoute(gatewayIndex)
	case usesOther && isSeeded:
		g.route = g.getLibraryRoute(g.Target, nodeIndex)
	default:
		g.route = g.getLibraryRoute(g.Source, nodeIndex)
	}
	return g.route
}

// caller makes requests on one route.
type caller interface {
	// runTxn returns the number of keys in the reply, and the size of their values.
	runTxn(ctx context.Context, txn *kv.TxnRequest) (keyCount, valueBytes int, err error)
	startWatch(ctx context.Context, keys kv.KeyRange, startRevision kv.Revision) error
	Close()
}

// connectRoute uses network.DialTCP if dial is nil.
func connectRoute(ctx context.Context, r route, dial network.DialFunc) (caller, error) {
	if r.format == 0 {
		stock, err := connectStock([]string{r.address}, dial)
		return stockCaller{stock}, err
	}
	connection, err := wire.DialSession(ctx, r.format, r.address,
		kv.Hello{Client: kv.ClientID(rand.Uint64()), Group: groupName}, dial)
	return &libraryCaller{Connection: connection}, err
}

func isReplyTooLarge(err error) bool {
	if reported, isStatus := status.FromError(err); isStatus {
		return reported.Code() == codes.ResourceExhausted && strings.HasPrefix(reported.Message(), "cutover: ")
	}
	return kv.ConvertError(err).Code == kv.CodeReplyTooLarge
}

// libraryCaller is one connection of the library's protocol, so that the test chooses the node.
type libraryCaller struct {
	*wire.Connection
	mutex       sync.Mutex
	lastWatchID kv.WatchID
}

// runTxn is a new writer each time, as a short-lived client is. Like the library, it repeats the request while the node
// is unavailable.
func (c *libraryCaller) runTxn(ctx context.Context, txn *kv.TxnRequest) (keyCount, valueBytes int, err error) {
	request := &kv.Request{Op: kv.Op{Txn: txn}}
	if request.IsWrite() {
		current, err := c.doWithRetries(ctx, &kv.Request{GetRevision: &kv.RevisionRequest{}})
		if err != nil {
			return 0, 0, err
		}
		request.ID, request.OldestPending, request.Floor = kv.RequestID{
			Writer: kv.WriterID(rand.Uint64() | 1), Sequence: 1,
		}, 1, current.Revision
	}
	response, err := c.doWithRetries(ctx, request)
	if err != nil {
		return 0, 0, err
	}
	for _, result := range response.Result.Txn.Results {
		var pairs []kv.KeyValue
		if result.Range != nil {
			pairs = result.Range.KVs
		} else if result.Delete != nil {
			pairs = result.Delete.Previous
		}
		for _, pair := range pairs {
			keyCount, valueBytes = keyCount+1, valueBytes+len(pair.Value)
		}
	}
	return keyCount, valueBytes, nil
}

func (c *libraryCaller) doWithRetries(ctx context.Context, request *kv.Request) (*kv.Response, error) {
	for {
		response, err := c.Do(ctx, request)
		if err == nil || kv.ConvertError(err).Code != kv.CodeUnavailable || c.Err() != nil || !sleepBeforeRetry(ctx) {
			return response, err
		}
	}
}

func (c *libraryCaller) startWatch(_ context.Context, keys kv.KeyRange, startRevision kv.Revision) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.lastWatchID++
	return c.Send(&kv.SessionMessage{
		Attach: []kv.WatchRequest{{ID: c.lastWatchID, Keys: keys, StartRevision: startRevision}},
	})
}

func connectStock(endpoints []string, dial network.DialFunc) (*clientv3.Client, error) {
	config := clientv3.Config{Endpoints: endpoints, Logger: zap.NewNop()}
	if dial != nil {
		config.DialOptions = []grpc.DialOption{grpc.WithContextDialer(dial)}
	}
	return clientv3.New(config)
}

type stockCaller struct{ client *clientv3.Client }

func (c stockCaller) Close() { c.client.Close() }

func convertOps(ops []kv.Op) (converted []clientv3.Op) {
	for _, op := range ops {
		switch {
		case op.Put != nil:
			converted = append(converted, clientv3.OpPut(string(op.Put.Key), string(op.Put.Value)))
		case op.Range != nil:
			converted = append(converted,
				clientv3.OpGet(string(op.Range.Keys.Key), clientv3.WithRange(string(op.Range.Keys.End))))
		default:
			converted = append(converted, clientv3.OpDelete(string(op.Delete.Keys.Key),
				clientv3.WithRange(string(op.Delete.Keys.End)), clientv3.WithPrevKV()))
		}
	}
	return converted
}

// runTxn supports only compares of the creation revision, and deletes that return the previous values.
func (c stockCaller) runTxn(ctx context.Context, txn *kv.TxnRequest) (keyCount, valueBytes int, err error) {
	var compares []clientv3.Cmp
	for _, compare := range txn.If {
		compares = append(compares,
			clientv3.Compare(clientv3.CreateRevision(string(compare.Keys.Key)), "=", compare.Number))
	}
	response, err := c.client.Txn(ctx).If(compares...).Then(convertOps(txn.Then)...).Else(
		convertOps(txn.Else)...).Commit()
	if err != nil {
		return 0, 0, err
	}
	for _, result := range response.Responses {
		for _, pair := range append(result.GetResponseRange().GetKvs(),
			result.GetResponseDeleteRange().GetPrevKvs()...) {
			keyCount, valueBytes = keyCount+1, valueBytes+len(pair.Value)
		}
	}
	return keyCount, valueBytes, nil
}

// startWatch gives each watch a stream of its own, as most clients other than clientv3 do.
func (c stockCaller) startWatch(ctx context.Context, keys kv.KeyRange, startRevision kv.Revision) error {
	stream, err := pb.NewWatchClient(c.client.ActiveConnection()).Watch(ctx, grpc.MaxCallRecvMsgSize(math.MaxInt32))
	if err != nil {
		return err
	}
	return stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{
		CreateRequest: &pb.WatchCreateRequest{Key: keys.Key, RangeEnd: keys.End, StartRevision: int64(startRevision)},
	}})
}

// stallingDialer opens connections that stop reading when stalled is closed, as those of a paused process do.
type stallingDialer struct{ stalled chan struct{} }

func (d stallingDialer) dial(ctx context.Context, address string) (net.Conn, error) {
	select {
	case <-d.stalled:
		return nil, net.ErrClosed
	default:
	}
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	c := &stallingConnection{Conn: conn, stalled: d.stalled}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	return c, nil
}

type stallingConnection struct {
	net.Conn
	stalled chan struct{}
	// ctx ends with Close.
	ctx    context.Context
	cancel context.CancelFunc
}

func (c *stallingConnection) Read(buffer []byte) (int, error) {
	select {
	case <-c.stalled:
		<-c.ctx.Done()
		return 0, net.ErrClosed
	default:
		return c.Conn.Read(buffer)
	}
}

func (c *stallingConnection) Close() error {
	c.cancel()
	return c.Conn.Close()
}
