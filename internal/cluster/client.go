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
	"time"

	"github.com/zorvanne/cutover/internal/codec"
	"github.com/zorvanne/cutover/internal/hedge"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/version"
	"github.com/zorvanne/cutover/internal/wire"
	"github.com/zorvanne/cutover/kv"
)

const (
	pollInterval = 50 * time.Millisecond
	pollTimeout  = 2 * time.Second
	// scanHedgeDelay is longer than a scan of a full-size store.
	scanHedgeDelay = 10 * time.Second
)

// Address locates a cluster.
type Address struct {
	Format    codec.Format
	Endpoints []string
}

// Client calls a cluster: the leader first, then other nodes if that is slow or unavailable.
type Client struct {
	// PollInterval separates two polls of a node. It may be changed before Run.
	PollInterval time.Duration

	nodes []*wire.EndpointClient
	// order lists the nodes by preference.
	order hedge.Ranking[replication.Endpoint]

	mutex      sync.Mutex
	views      []NodeView
	receivedAt []time.Time
	roundTrips []time.Duration
}

// New returns a client. It connects on first use, and Run closes it.
func New(address Address, dial network.DialFunc) *Client {
	c := &Client{PollInterval: pollInterval, roundTrips: make([]time.Duration, len(address.Endpoints))}
	for index, endpoint := range address.Endpoints {
		c.nodes = append(c.nodes, wire.NewEndpointClient(address.Format, endpoint, c.recordDials(index, dial)))
		c.views = append(c.views, NodeView{Address: endpoint, DialErr: errNotDialed})
		c.receivedAt = append(c.receivedAt, time.Now())
	}
	c.updateOrder()
	return c
}

var errNotDialed = errors.New("no dial has finished")

// recordDials returns a dialer that stores each result in the view of the node at index. A nil dial means network.DialTCP.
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
	for index, node := range c.nodes {
		group.Go(func() {
			defer node.Close()
			ticker := time.NewTicker(c.PollInterval)
			defer ticker.Stop()
			for ctx.Err() == nil {
				c.pollNode(ctx, index)
				select {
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
	sentAt := time.Now()
	status, err := c.nodes[index].GetStatus(ctx, &replication.Empty{})
	c.mutex.Lock()
	c.views[index].Err = err
	if err == nil {
		c.views[index].Status, c.receivedAt[index] = status, time.Now()
		c.roundTrips[index] = time.Since(sentAt)
	}
	c.mutex.Unlock()
	c.updateOrder()
}

// updateOrder puts the leader first, then nodes that have a leader, then other fresh nodes.
func (c *Client) updateOrder() {
	view := c.GetView()
	leader, _ := view.GetLeader()
	getRank := func(index int) int {
		switch node := view.Nodes[index]; {
		case !node.IsFresh():
			return 3
		case node.Status == leader:
			return 0
		case node.Status.Leader != "" && !node.Status.Recovering:
			return 1
		}
		return 2
	}
	indexes := make([]int, len(c.nodes))
	for index := range indexes {
		indexes[index] = index
	}
	slices.SortStableFunc(indexes, func(a, b int) int { return cmp.Compare(getRank(a), getRank(b)) })
	order := make([]replication.Endpoint, len(indexes))
	for rank, index := range indexes {
		order[rank] = c.nodes[index]
	}
	c.order.Set(order)
}

// GetView returns the latest status of each node.
func (c *Client) GetView() View {
	c.mutex.Lock()
	defer c.mutex.Unlock()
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
	for index, roundTrip := range c.roundTrips {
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

func call[Q, R any](ctx context.Context, nodes []replication.Endpoint, delay time.Duration,
	method func(replication.Endpoint, context.Context, *Q) (*R, error), request *Q,
) (*R, error) {
	reply, _, err := hedge.Call(ctx, nodes, delay, func(ctx context.Context, node replication.Endpoint) (*R, error) {
		return method(node, ctx, request)
	})
	return reply, err
}

// Confirm implements replication.Relay.
func (c *Client) Confirm(ctx context.Context, request *replication.Empty) (*replication.Confirmation, error) {
	confirmation, err := call(ctx, c.order.Get(), hedge.DefaultDelay, replication.Endpoint.Confirm, request)
	if err == nil {
		confirmation.SupportedVersion = min(confirmation.SupportedVersion, version.Current)
	}
	return confirmation, err
}

// Forward implements replication.Relay.
func (c *Client) Forward(ctx context.Context, request *replication.ForwardRequest) (*kv.Response, error) {
	return hedge.Follow(ctx, &c.order, func(ctx context.Context, node replication.Endpoint) (*kv.Response, error) {
		return node.Forward(ctx, request)
	})
}

// Execute is replication.Endpoint's Execute on any node.
func (c *Client) Execute(ctx context.Context, command *replication.Command) (*replication.Status, error) {
	return call(ctx, c.order.Get(), hedge.DefaultDelay, replication.Endpoint.Execute, command)
}

// ReadChanges is replication.Endpoint's ReadChanges on any node.
func (c *Client) ReadChanges(ctx context.Context, request *replication.ReadChangesRequest) (*replication.ChangeBatch, error) {
	return call(ctx, c.order.Get(), hedge.DefaultDelay, replication.Endpoint.ReadChanges, request)
}

// ApplyChanges is replication.Endpoint's ApplyChanges on any node.
func (c *Client) ApplyChanges(ctx context.Context, batch *replication.ChangeBatch) (*replication.Acknowledgement, error) {
	return call(ctx, c.order.Get(), hedge.DefaultDelay, replication.Endpoint.ApplyChanges, batch)
}

// Scan is replication.Endpoint's Scan on any node. It spares the leader, which is the busiest.
func (c *Client) Scan(ctx context.Context, request *replication.ScanRequest) (*replication.ScanResult, error) {
	order := c.order.Get()
	first := min(1, len(order))
	return call(ctx, slices.Concat(order[first:], order[:first]), scanHedgeDelay, replication.Endpoint.Scan, request)
}
