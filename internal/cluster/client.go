// Package cluster presents the nodes of one cluster as a single replication
// endpoint, for bridges and the orchestrator.
package cluster

import (
	"cmp"
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/flow/hedge"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/wire"
	"github.com/zorvanne/cutover/kv"
)

const (
	pollInterval = 50 * time.Millisecond
	pollTimeout  = 2 * time.Second
	// retryInterval separates two attempts of a call of the mirror.
	retryInterval = 10 * time.Millisecond
	// scanHedgeDelay is longer than a scan of a full-size store.
	scanHedgeDelay = 10 * time.Second
	// maxExecutorContactAge is the Status.PeerContactAge past which another node is preferred for a promote.
	maxExecutorContactAge = 500 * time.Millisecond
)

// Address locates a cluster.
type Address struct {
	Format    codec.Format
	Endpoints []string
}

// Client calls a cluster: the leader, or another node while the polls show that the leader cannot answer.
type Client struct {
	// PollInterval separates two polls of a node. It may be changed before Run.
	PollInterval time.Duration
	// NewStatusRequest, if set before Run, returns the request of each poll.
	NewStatusRequest func() *replication.StatusRequest
	// OtherCluster, if set, is the client whose idle time each poll reports as StatusRequest.PeerIdleTime.
	OtherCluster atomic.Pointer[Client]
	// PlannedRelays, if set before any call, is the Confirmation.PlannedRelays of a bridge that relays calls to this
	// cluster.
	PlannedRelays string

	address Address
	nodes   []*wire.EndpointClient
	// order lists the nodes by preference. Its writer holds mutex.
	order atomic.Pointer[[]peer]

	mutex      sync.Mutex
	views      []NodeView
	receivedAt []time.Time
	// minRoundTrips holds each node's shortest poll.
	minRoundTrips []time.Duration
}

type peer struct {
	*hedge.Peer[replication.Endpoint]
	index int
	// pollNeeded makes the node's next poll start at once.
	pollNeeded chan struct{}
}

// New returns a client. It connects on first use, and Run closes it.
func New(address Address, dial network.DialFunc) *Client {
	c := &Client{
		PollInterval: pollInterval, address: address, minRoundTrips: make([]time.Duration, len(address.Endpoints)),
	}
	var order []peer
	for index, endpoint := range address.Endpoints {
		c.nodes = append(c.nodes, wire.NewEndpointClient(address.Format, endpoint, c.recordDials(index, dial)))
		c.views = append(c.views, NodeView{Address: endpoint, DialErr: errNotDialed})
		c.receivedAt = append(c.receivedAt, time.Now())
		order = append(order, peer{
			&hedge.Peer[replication.Endpoint]{Destination: c.nodes[index]}, index, make(chan struct{}, 1),
		})
	}
	c.order.Store(&order)
	return c
}

var errNotDialed = errors.New("no dial has finished")

// recordDials returns a dialer that stores each result in the view of the node at index. A nil dial means
// network.DialTCP.
func (c *Client) recordDials(index int, dial network.DialFunc) network.DialFunc {
	if dial == nil {
		dial = network.DialTCP
	}
	return func(ctx context.Context, address string) (net.Conn, error) {
		connection, err := dial(ctx, address)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.views[index].DialErr = err
		return connection, err
	}
}

// Run polls every node's status until ctx ends, and then closes the connections.
func (c *Client) Run(ctx context.Context) {
	var group sync.WaitGroup
	for _, node := range *c.order.Load() {
		group.Go(func() {
			defer c.nodes[node.index].Close()
			ticker := time.NewTicker(c.PollInterval)
			defer ticker.Stop()
			for ctx.Err() == nil {
				c.pollNode(ctx, node.index)
				select {
				case <-node.pollNeeded:
				case <-ctx.Done():
				case <-ticker.C:
				}
			}
		})
	}
	group.Wait()
}

func (c *Client) pollNode(ctx context.Context, index int) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	var request *replication.StatusRequest
	if c.NewStatusRequest != nil {
		request = c.NewStatusRequest()
	}
	if other := c.OtherCluster.Load(); other != nil {
		request = cmp.Or(request, &replication.StatusRequest{})
		request.PeerIdleTime = other.getIdleTime()
	}
	sentAt := time.Now()
	status, err := c.nodes[index].GetStatus(ctx, request)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if node, now := &c.views[index], time.Now(); err == nil {
		node.RoundTrip = now.Sub(sentAt)
		c.minRoundTrips[index] = min(cmp.Or(c.minRoundTrips[index], node.RoundTrip), node.RoundTrip)
		// Neither a node's distance nor the time for which it was down is load.
		gap, expectedGap := now.Sub(c.receivedAt[index]), max(c.PollInterval, c.minRoundTrips[index])
		if node.Status == nil || node.Err != nil {
			expectedGap = gap
		}
		node.Status, node.Delay, c.receivedAt[index] = status, updateDelay(node.Delay, gap, expectedGap), now
	}
	c.views[index].Err = err
	c.updateOrder()
}

// getIdleTime returns the positive time since any node last sent anything, or since New.
func (c *Client) getIdleTime() time.Duration {
	c.mutex.Lock()
	idleTime := time.Since(slices.MaxFunc(c.receivedAt, time.Time.Compare))
	c.mutex.Unlock()
	for _, node := range c.nodes {
		idleTime = min(idleTime, time.Since(node.GetLastArrival()))
	}
	return max(idleTime, time.Nanosecond)
}

// updateOrder sorts the nodes by rank. It aborts the calls of a node only if that cannot answer and another can:
// a node that is merely outranked finishes its calls.
func (c *Client) updateOrder() {
	ranks, order := rankNodes(c.copyView()), slices.Clone(*c.order.Load())
	slices.SortStableFunc(order, func(a, b peer) int { return cmp.Compare(ranks[a.index], ranks[b.index]) })
	c.order.Store(&order)
	for _, node := range order {
		if ranks[node.index] > max(ranks[order[0].index], rankFollower) {
			node.Abort()
		}
	}
}

// GetView returns the latest status of each node.
func (c *Client) GetView() View {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.copyView()
}

func (c *Client) copyView() View {
	view := View{Nodes: slices.Clone(c.views)}
	for index := range view.Nodes {
		view.Nodes[index].Age = time.Since(c.receivedAt[index])
	}
	return view
}

// GetRoundTrip returns the shortest latest poll of the nodes that answer, which one busy node does not raise, or 0.
func (c *Client) GetRoundTrip() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var shortest time.Duration
	for index, node := range c.views {
		roundTrip := node.RoundTrip
		if time.Since(c.receivedAt[index]) < pollTimeout && roundTrip > 0 && (shortest == 0 || roundTrip < shortest) {
			shortest = roundTrip
		}
	}
	return shortest
}

// GetNodeCount returns the number of nodes.
func (c *Client) GetNodeCount() int { return len(c.nodes) }

// GetNode returns the node at index in Address.Endpoints.
func (c *Client) GetNode(index int) replication.Endpoint { return c.nodes[index] }

// GetController returns the node at index as the orchestrator sees it.
func (c *Client) GetController(index int) replication.Controller { return c.nodes[index] }

// SetPollInterval sets PollInterval.
func (c *Client) SetPollInterval(interval time.Duration) { c.PollInterval = interval }

type method[Q, R any] = func(replication.Endpoint, context.Context, *Q) (*R, error)

// callOnce makes one attempt at the preferred node. It is for relayed calls, which their sender repeats.
func callOnce[Q, R any](ctx context.Context, c *Client, call method[Q, R], request *Q) (*R, error) {
	node := (*c.order.Load())[0]
	reply, err := hedge.CallPeer(ctx, node.Peer, call, request)
	if errors.Is(err, kv.ErrUnavailable) {
		// If the node has died, the next attempt goes to another.
		wakeup.SendSignal(node.pollNeeded)
	}
	return reply, err
}

// callUntilAvailable repeats callOnce. Only one copy is ever in flight.
func callUntilAvailable[Q, R any](ctx context.Context, c *Client, call method[Q, R], request *Q) (*R, error) {
	for {
		if reply, err := callOnce(ctx, c, call, request); !errors.Is(err, kv.ErrUnavailable) ||
			!wakeup.Sleep(ctx, retryInterval) {
			return reply, err
		}
	}
}

// callAny tries every node. It is for rare calls, and needs no polls.
func callAny[Q, R any](
	ctx context.Context, order []peer, delay time.Duration, call method[Q, R], request *Q,
) (*R, error) {
	reply, _, err := hedge.Call(ctx, order, delay, func(ctx context.Context, node peer) (*R, error) {
		return call(node.Destination, ctx, request)
	})
	return reply, err
}

// Confirm implements replication.Relay.
func (c *Client) Confirm(ctx context.Context, request *replication.Empty) (*replication.Confirmation, error) {
	confirmation, err := callOnce(ctx, c, replication.Endpoint.Confirm, request)
	if err == nil {
		confirmation.SupportedVersion = min(confirmation.SupportedVersion, version.Current)
		confirmation.PlannedRelays = c.PlannedRelays
	}
	return confirmation, err
}

// Forward implements replication.Relay.
func (c *Client) Forward(ctx context.Context, request *replication.ForwardRequest) (*kv.Response, error) {
	return callOnce(ctx, c, replication.Endpoint.Forward, request)
}

// ForwardWrites implements replication.Relay.
func (c *Client) ForwardWrites(ctx context.Context, batch *replication.WriteBatch) (*replication.WriteResults, error) {
	return callOnce(ctx, c, replication.Endpoint.ForwardWrites, batch)
}

// Execute is replication.Endpoint's Execute on any node.
func (c *Client) Execute(ctx context.Context, command *replication.Command) (*replication.Status, error) {
	return callAny(ctx, c.listExecutors(command), hedge.DefaultDelay, replication.Endpoint.Execute, command)
}

// listExecutors returns the nodes in the order in which to try command. A node that does not reach the other cluster
// refuses a promote.
func (c *Client) listExecutors(command *replication.Command) []peer {
	order := *c.order.Load()
	if command.Transition == nil || command.Transition.Kind != replication.Promote {
		return order
	}
	view := c.GetView()
	index := max(0, slices.IndexFunc(order, func(candidate peer) bool {
		node := view.Nodes[candidate.index]
		return node.IsRecent() && node.Status.Control.Link.IsRetaining() &&
			node.Status.PeerContactAge <= maxExecutorContactAge
	}))
	return slices.Concat(order[index:], order[:index])
}

// ReadChanges is replication.Endpoint's ReadChanges on the preferred node.
func (c *Client) ReadChanges(
	ctx context.Context, request *replication.ReadChangesRequest,
) (*replication.ChangeBatch, error) {
	return callUntilAvailable(ctx, c, replication.Endpoint.ReadChanges, request)
}

// ApplyChanges is replication.Endpoint's ApplyChanges on the preferred node.
func (c *Client) ApplyChanges(
	ctx context.Context, batch *replication.ChangeBatch,
) (*replication.Acknowledgement, error) {
	return callUntilAvailable(ctx, c, replication.Endpoint.ApplyChanges, batch)
}

// Scan is replication.Endpoint's Scan on any node. It spares the leader, which is the busiest.
func (c *Client) Scan(ctx context.Context, request *replication.ScanRequest) (*replication.ScanResult, error) {
	order := *c.order.Load()
	return callAny(ctx, slices.Concat(order[1:], order[:1]), scanHedgeDelay, replication.Endpoint.Scan, request)
}
