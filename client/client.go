// Package client is the Go client of the key-value store. It speaks both protocol
// versions and follows a migration by itself: requests are retried with exactly-once
// effect, watches continue without a gap or a repeat, and leases stay renewed.
package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/zorvanne/cutover/internal/flow/route"
	"github.com/zorvanne/cutover/internal/network/socket"
	"github.com/zorvanne/cutover/kv"
)

// ErrClosed is returned after the client or the watch is closed, or the lease abandoned.
var ErrClosed = errors.New("client, watch or lease is closed")

// Client is a connection to a site. It is safe for concurrent use.
type Client struct {
	id     kv.ClientID
	config Config
	open   openFunc
	// goroutines counts the goroutines that read and write sessions, and renew leases.
	goroutines sync.WaitGroup
	renewals   kv.RenewalSequencer
	// releaseMonitor is the result of socket.MonitorInput.
	releaseMonitor func()

	// mutex guards the fields below, and the client's sessions, calls, watches and leases.
	// It is never held during I/O or a user's callback.
	mutex       sync.Mutex
	closed      bool
	minRevision kv.Revision
	// minSequence is the latest Update.Sequence, which came with Progress minSequenceRevision.
	minSequence         kv.ChangeSequence
	minSequenceRevision kv.Revision

	router    *route.Router
	stepTimer *time.Timer
	// stepAt is when the router needs its next step, and checkAt when the attempts that began after the last one do.
	// stepTimer fires at the earlier, which is timerAt. Each may be zero.
	stepAt, checkAt, timerAt time.Time
	attemptCount             int
	// lastFound is the latest result of findSession, or nil.
	lastFound *session
	sessions  []*session
	gateways  []*gatewayConnection
	// changed signals a change to a session.
	changed signal
	// sessionErr is the latest failure of a session or its dial, and gatewayErr that of a connection to a gateway.
	sessionErr, gatewayErr error
	// incompatible holds the configured endpoints that speak another protocol than configured.
	incompatible map[string]struct{}
	// refusals is indexed by route.Session.Cluster.
	refusals [route.MaxClusterCount]clusterRefusal
	// keyspaceOrigin describes the node whose keyspace the router has pinned.
	keyspaceOrigin string
	// startErr makes New fail.
	startErr error

	writer  writer
	windows [windowCount]creditWindow
	// onCreditReturn is handleCreditReturn, whose method value would cost each call an allocation.
	onCreditReturn func()

	watches     map[*Watch]struct{}
	lastWatchID kv.WatchID

	leases      map[kv.LeaseID]*Lease
	endedGrants endedGrants
	renewTimer  *time.Timer
	// renewAt is when renewTimer fires, or zero.
	renewAt time.Time
	// renewalStall is nil while renewals are answered, and without leases.
	renewalStall *renewalStall
	// maxUploadDelay is the argument of each connection's LimitUploadDelay, or 0 before the first grant.
	maxUploadDelay time.Duration
}

// Status says where a client is connected.
type Status struct {
	// Cluster names the cluster of the active session.
	Cluster kv.ClusterName
	// ClusterIndex is that cluster's index in Config.Clusters, or -1 if that lacks it or there is no active session.
	ClusterIndex int
	// Address is the endpoint of the active session.
	Address string
	// Gateway is the address of the gateway that carries the active session, or empty if that is direct.
	Gateway string
	// Serving is false while that node cannot keep watches current, or has missed a heartbeat.
	Serving bool
	// Assignment names the cluster that the client's group should use.
	Assignment kv.Assignment
	// Keyspace is Config.Keyspace, or else the one that the client found at its start. It uses no cluster that holds
	// another.
	Keyspace kv.KeyspaceID
}

// New returns a client once it has a session on a node that holds data. It tries
// every endpoint until ctx ends. ctx has no effect after New returns.
// The error matches ErrKeyspaceMismatch if the clusters answer with different keyspaces, or, with
// Config.Keyspace, if one answers with another and none with that.
func New(ctx context.Context, config Config) (*Client, error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	c := &Client{
		id:       kv.ClientID(rand.Uint64() | 1<<63),
		config:   config,
		router:   config.newRouter(),
		writer:   writer{id: kv.WriterID(rand.Uint64() | 1)},
		renewals: kv.RenewalSequencer{Writer: kv.WriterID(rand.Uint64() | 1)},
		watches:  map[*Watch]struct{}{},
		leases:   map[kv.LeaseID]*Lease{},
	}
	c.open, c.releaseMonitor = c.config.dialNode, socket.MonitorInput()
	c.onCreditReturn = c.handleCreditReturn

	var err error
	c.mutex.Lock()
	c.stepTimer = time.AfterFunc(time.Hour, c.handleStepTimer)
	c.stepRouter(time.Now())
	for err == nil && c.startErr == nil && c.router.GetActive() == nil {
		if len(c.incompatible) == config.countEndpoints() {
			err = cmp.Or(c.sessionErr, c.gatewayErr)
		} else if c.changed.wait(ctx, &c.mutex) != nil {
			err = fmt.Errorf("no endpoint is serving: %w", c.explainWait(ctx.Err()))
			if c.countForeignClusters() > 0 || errors.Is(c.gatewayErr, ErrKeyspaceMismatch) {
				err = fmt.Errorf("%w: %w", ErrKeyspaceMismatch, err)
			}
		}
	}
	err = cmp.Or(c.startErr, err)
	c.mutex.Unlock()
	// The store refuses a write whose minimum revision is too old to deduplicate. The session's first update normally
	// sets the minimum revision.
	if err == nil && c.GetFloor() == 0 {
		_, err = c.Do(ctx, &kv.Request{GetRevision: &kv.RevisionRequest{}, Monotonic: true})
	}
	if err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

func (c *Client) recordIncompatible(address string) {
	if c.incompatible == nil {
		c.incompatible = map[string]struct{}{}
	}
	c.incompatible[address] = struct{}{}
}

// Close ends the client's connections, requests, watches and lease renewals.
// It revokes no lease, so they expire after their TTL. No callback runs after it
// returns, and it must not be called from one.
func (c *Client) Close() {
	c.mutex.Lock()
	if !c.closed {
		var ended []*Watch
		c.closed = true
		c.stepTimer.Stop()
		c.releaseMonitor()
		if c.renewTimer != nil {
			c.renewTimer.Stop()
		}
		for len(c.sessions) > 0 {
			c.removeSession(c.sessions[0])
		}
		for len(c.gateways) > 0 {
			c.removeGateway(c.gateways[0])
		}
		for watch := range c.watches {
			c.endWatch(watch, ErrClosed)
			ended = append(ended, watch)
		}
		for _, lease := range c.leases {
			lease.end(ErrClosed)
		}
		c.changed.broadcast()
		// A concurrent Close must wait for these callbacks too.
		c.goroutines.Go(func() { notifyWatches(ended) })
	}
	c.mutex.Unlock()
	c.goroutines.Wait()
}

// GetID returns the random ID that nodes know this client by.
func (c *Client) GetID() kv.ClientID { return c.id }

// GetFloor returns the highest revision that the client has seen. No later read is older.
func (c *Client) GetFloor() kv.Revision {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.minRevision
}

// GetStatus returns where the client is connected.
func (c *Client) GetStatus() Status {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	status := Status{ClusterIndex: -1, Assignment: c.router.GetAssignment(), Keyspace: c.router.GetKeyspace()}
	if active := c.router.GetActive(); active != nil && !c.closed {
		status.Cluster, status.ClusterIndex, status.Serving = active.Notice.Cluster,
			c.router.GetConfiguredIndex(active), active.IsServing()
		s := c.findSession(active.ID)
		status.Address = s.target.Address
		if s.gateway != nil {
			status.Gateway = s.gateway.address
		}
	}
	return status
}

// explainWait adds the reasons to refuse a cluster and the latest connection failure to err, as text only.
func (c *Client) explainWait(err error) error {
	for _, refusal := range c.refusals {
		if refusal.err != nil {
			err = fmt.Errorf("%w (%s)", err, refusal.err.Error())
		}
	}
	if c.gatewayErr != nil {
		err = fmt.Errorf("%w (%s)", err, c.gatewayErr.Error())
	}
	if c.sessionErr == nil || errors.Is(c.sessionErr, ErrKeyspaceMismatch) {
		return err
	}
	return fmt.Errorf("%w (last connection error: %s)", err, c.sessionErr.Error())
}
