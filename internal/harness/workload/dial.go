package workload

import (
	"context"
	"maps"
	"math"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/zorvanne/cutover/internal/harness/scenario"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/plan"
)

// LoopbackClients holds the addresses from which clients connect to a server on their own machine.
var LoopbackClients = netip.MustParsePrefix("127.1.0.0/16")

// getSubnetIndex returns the third byte of the loopback addresses of a group's clients.
// It is 0 unless they are stock clients, which a gateway can tell apart only by their addresses.
func getSubnetIndex(load *scenario.Scenario, group string) byte {
	number := 1 + slices.Index(load.GroupNames, group)
	if load.Groups[group].Client != scenario.ClientEtcd || load.Groups[group].IsDirect || number > math.MaxUint8 {
		return 0
	}
	return byte(number)
}

// ListEtcdGroups returns the plan's rules that give each group of local stock clients its own route.
func ListEtcdGroups(load *scenario.Scenario) (rules []plan.EtcdGroup) {
	for _, name := range load.GroupNames {
		subnet := LoopbackClients.Addr().As4()
		subnet[2] = getSubnetIndex(load, name)
		if subnet[2] != 0 && load.GatewayCount > 0 {
			prefix := netip.PrefixFrom(netip.AddrFrom4(subnet), 24)
			rules = append(rules, plan.EtcdGroup{Group: name, Networks: []string{prefix.String()}})
		}
	}
	return rules
}

// listGateways returns the dedicated gateways that are the only servers of a group's clients, if any.
func (r *siteRecorder) listGateways(group string) []string {
	if r.load.Groups[group].IsDirect {
		return nil
	}
	return r.site.ListDedicatedGateways()
}

// dialCounter counts dials by Unix second. Its zero value is ready to use.
type dialCounter struct {
	mutex  sync.Mutex
	counts map[int64]int64
}

func (c *dialCounter) addDial() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.counts == nil {
		c.counts = map[int64]int64{}
	}
	c.counts[time.Now().Unix()]++
}

func (c *dialCounter) getCounts() map[int64]int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return maps.Clone(c.counts)
}

// newDialer returns the dialer of a client of group. It counts the dials that bypass the group's gateways,
// unless an event on the client keeps it from reaching them.
func (a *actor) newDialer(group string) network.DialFunc {
	dial, gateways := a.faults.gate.WrapDialer(newHostDialer(getSubnetIndex(a.load, group))), a.listGateways(group)
	return func(ctx context.Context, address string) (net.Conn, error) {
		if len(gateways) > 0 && !slices.Contains(gateways, address) && !a.faults.isExcused(time.Now()) {
			a.bypassingDials.addDial()
		}
		return dial(ctx, address)
	}
}

// newHostDialer returns a dialer that connects to loopback addresses from one random loopback
// address, as if from one of many client machines. From a single one, the kernel's search for
// a free port becomes linear at about 14,000 connections to a node, and takes most of the CPU.
func newHostDialer(subnetIndex byte) network.DialFunc {
	host := LoopbackClients.Addr().As4()
	host[2], host[3] = subnetIndex, 1+rand.N[byte](250)
	return func(ctx context.Context, address string) (net.Conn, error) {
		var dialer net.Dialer
		if destination, err := netip.ParseAddrPort(address); err == nil && destination.Addr().Is4() &&
			destination.Addr().IsLoopback() {
			dialer.LocalAddr = &net.TCPAddr{IP: host[:]}
			dialer.Control = deferPortSelection
		}
		return dialer.DialContext(ctx, "tcp", address)
	}
}

// deferPortSelection lets connect choose the local port, so that destinations can share one.
func deferPortSelection(_, _ string, connection syscall.RawConn) error {
	var optionErr error
	if err := connection.Control(func(descriptor uintptr) {
		optionErr = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
	}); err != nil {
		return err
	}
	return optionErr
}
