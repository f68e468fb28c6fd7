package proxy_test

import (
	"errors"
	"syscall"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/flow/budget"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/wire"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

func dialStandby(t *testing.T, address string, onChange func()) *wire.Gateway {
	t.Helper()
	connection, err := wire.DialStandbyGateway(newContext(t), address, nil, onChange)
	testsupport.RequireNoError(t, err)
	t.Cleanup(connection.Close)
	return connection
}

func TestStandbyConnectionGetsHeartbeatsFromItsFirstSessionOn(t *testing.T) {
	t.Parallel()
	node := startNode(t, codec.V2)
	gateway := startGateway(t, node)
	changes := make(chan struct{}, 64)
	standby, active := dialStandby(t, gateway.address, func() {
		changes <- struct{}{}
	}), dialGateway(t, gateway.address, nil)
	waitUntil(t, "the gateway serves", func() bool { return !active.GetState().IsCutOff })
	for len(changes) > 0 {
		<-changes
	}
	standby.RequestState()
	waitUntil(t, "the gateway has answered", func() bool { return len(changes) > 0 })
	waitForHeartbeats := func(connection *wire.Gateway) {
		for range 2 {
			previous := time.Now()
			waitUntil(t, "a heartbeat has arrived", func() bool { return connection.GetLastArrival().After(previous) })
		}
	}
	// A changed state may still be on its way.
	waitForHeartbeats(active)
	answeredAt := time.Now()
	waitForHeartbeats(active)
	if status := gateway.GetStatus(); standby.GetLastArrival().After(answeredAt) || status.ClientCount != 1 ||
		status.StandbyCount != 1 {
		t.Errorf("the standby connection got a heartbeat, or the status is %+v; expected one connection of each kind",
			status)
	}
	session, _ := openSession(t, standby, node, kv.Hello{})
	requireEcho(t, session, []byte("value"))
	waitForHeartbeats(standby)
	if status := gateway.GetStatus(); status.ClientCount != 2 || status.StandbyCount != 0 {
		t.Errorf("the status is %+v; expected two clients", status)
	}
}

func TestEvictionAndDrainCloseOnlyStandbyConnections(t *testing.T) {
	t.Parallel()
	node := startNode(t, codec.V2)
	gateway := startGateway(t, node)
	activated := dialStandby(t, gateway.address, func() {})
	session, _ := openSession(t, activated, node, kv.Hello{})
	evicted := dialStandby(t, gateway.address, func() {})
	gateway.EvictStandby()
	gateway.EvictStandby()
	waitUntil(t, "the standby connection is evicted", func() bool { return evicted.Err() != nil })
	requireEcho(t, session, []byte("value"))
	activated.Close()
	drained := dialStandby(t, gateway.address, func() {})
	gateway.Drain(newContext(t))
	waitUntil(t, "the standby connection is closed", func() bool { return drained.Err() != nil })
}

// The test is not parallel, because it lowers the descriptor limit of the process while it opens the listener.
func TestFullListenerReplacesOnlyStandbyConnections(t *testing.T) {
	const descriptorCount, maxConnectionCount = 384, 256
	node := startNode(t, codec.V2)
	var original syscall.Rlimit
	testsupport.RequireNoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &original))
	testsupport.RequireNoError(t,
		syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: descriptorCount, Max: original.Max}))
	listener, err := network.ClassClient.Listen("127.0.0.1:0")
	testsupport.RequireNoError(t, errors.Join(err, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &original)))
	gateway := startGatewayOn(t, listener, budget.DefaultLimits, newConfig(node))
	session, _ := openSession(t, dialStandby(t, gateway.address, func() {}), node, kv.Hello{})
	for range maxConnectionCount - 1 {
		dialStandby(t, gateway.address, func() {})
	}
	dialGateway(t, gateway.address, nil)
	waitUntil(t, "a standby connection is replaced", func() bool {
		return gateway.CountStandbys() < maxConnectionCount-1
	})
	requireEcho(t, session, []byte("value"))
}
