// Package muxserver is the accepting side of the protocol of package mux.
package muxserver

import (
	"cmp"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/base/hoststat"
	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/flow/budget"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/wire/mux"
	"github.com/zorvanne/cutover/kv"
)

const (
	refusalLogInterval = time.Second
	// maxIdleWorkerCount bounds the goroutines that wait for a call.
	maxIdleWorkerCount = 512
	// tasksPerProcessor calls start in one pass of the run queue. It is several times what package
	// admission lets run in one, so that a backlog waits in its fair queue and not in the order of arrival.
	tasksPerProcessor = 128
)

// Server serves the connections of one listener.
type Server struct {
	format  codec.Format
	backend Backend
	// batchService is backend.Service, or nil.
	batchService kv.BatchService
	batches      batchTable
	workers      wakeup.Pool

	heartbeats Heartbeats

	maxClientCount int64
	clientCount    atomic.Int64
	refusedCount   atomic.Int64
	refusalLog     rate.Sometimes
	// multiplexerCount counts the multiplexed connections, and multiplexedCount the sessions of all of them.
	multiplexerCount, multiplexedCount atomic.Int64

	cpuMeter    hoststat.CPUMeter
	budgets     *budget.Set
	evictionLog rate.Sometimes
}

// NewServer returns a server whose payloads have the given format.
func NewServer(format codec.Format, backend Backend) *Server {
	s := &Server{format: format, backend: backend, maxClientCount: network.GetMaxClientCount()}
	s.batchService, _ = backend.Service.(kv.BatchService)
	s.batches.open = map[batchKey]*batch{}
	s.refusalLog.First, s.refusalLog.Interval = 1, refusalLogInterval
	s.evictionLog.First, s.evictionLog.Interval = 1, refusalLogInterval
	s.budgets = cmp.Or(backend.Budgets, budget.ProcessSet)
	s.workers.MaxIdleCount, s.workers.MaxBurstCount = maxIdleWorkerCount, tasksPerProcessor*runtime.GOMAXPROCS(0)
	return s
}

func (s *Server) getCapacity() replication.Capacity {
	connectionCount := s.clientCount.Load()
	if s.backend.Proxy != nil {
		// A standby connection gives way to any other.
		connectionCount -= s.backend.Proxy.CountStandbys()
	}
	return replication.Capacity{
		ConnectionCount: connectionCount, MaxConnectionCount: s.maxClientCount,
		Millicores: s.cpuMeter.GetMillicores(), MaxMillicores: 1000 * int64(runtime.GOMAXPROCS(0)),
	}
}

// startTask runs the task of a call, or of a batch of calls.
func (s *Server) startTask(task wakeup.Task, method mux.Method) {
	if method.IsUrgent() {
		s.workers.StartUrgentTask(task)
	} else {
		s.workers.StartTask(task)
	}
}

// Close waits for the backend calls to end. Every connection must have ended.
func (s *Server) Close() {
	s.heartbeats.Close()
	s.workers.Close()
}

// Serve runs the connection of peer. It calls onEnd once transport is closed and the connection's
// calls are cancelled. It returns after that, or as soon as the reader of a session parks.
func (s *Server) Serve(transport mux.Transport, peer Peer, onEnd func()) {
	c := &connection{server: s, transport: transport}
	c.root.connection, c.root.peer = c, peer
	c.outbox.Initialize(transport)
	c.closeTimer = time.AfterFunc(mux.HandshakeTimeout, transport.Close)
	c.resumeReading = func() {
		if err := c.readMessages(); err != nil {
			c.end(err)
			onEnd()
		}
	}
	c.resumeReading()
}
