package testbed

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
)

const (
	firstPort     = 8192
	portBlockSize = 64
	portBlocks    = (1<<16 - firstPort) / portBlockSize
	// The ephemeral range is left out, so an outgoing connection cannot take the port of a process that is being
	// restarted.
	ephemeralRangePath = "/proc/sys/net/ipv4/ip_local_port_range"
)

// listBlockBases returns the first port of each block that lies outside ephemeralRange, in random order.
func listBlockBases(ephemeralRange string) ([]int, error) {
	var first, last int
	if _, err := fmt.Sscan(ephemeralRange, &first, &last); err != nil {
		return nil, fmt.Errorf("parse %s: %w", ephemeralRangePath, err)
	}
	var bases []int
	for _, block := range rand.Perm(portBlocks) {
		if base := firstPort + block*portBlockSize; base+portBlockSize <= first || base > last {
			bases = append(bases, base)
		}
	}
	return bases, nil
}

// portAllocator hands out loopback addresses from blocks. It owns a block by
// listening on its first port, which excludes other testbeds.
type portAllocator struct {
	guards []net.Listener
	free   []string
}

func (a *portAllocator) reserveAddresses(count int) error {
	ephemeralRange, err := os.ReadFile(ephemeralRangePath)
	if err != nil {
		return err
	}
	bases, err := listBlockBases(string(ephemeralRange))
	if err != nil {
		return err
	}
	for _, base := range bases {
		if len(a.free) >= count {
			return nil
		}
		a.tryBlock(base)
	}
	return fmt.Errorf("fewer than %d loopback ports are free from %d up and outside the range in %s", count, firstPort,
		ephemeralRangePath)
}

func (a *portAllocator) tryBlock(base int) {
	guard, err := net.Listen("tcp", formatAddress(base))
	if err != nil {
		return
	}
	var addresses []string
	for port := base + 1; port < base+portBlockSize; port++ {
		// A background topology holds no guard, so its block is recognized by its listeners.
		listener, err := net.Listen("tcp", formatAddress(port))
		if err != nil {
			guard.Close()
			return
		}
		listener.Close()
		addresses = append(addresses, formatAddress(port))
	}
	a.guards = append(a.guards, guard)
	a.free = append(a.free, addresses...)
}

func formatAddress(port int) string { return fmt.Sprintf("127.0.0.1:%d", port) }

func (a *portAllocator) takeAddress() string {
	address := a.free[0]
	a.free = a.free[1:]
	return address
}

func (a *portAllocator) releaseBlocks() {
	for _, guard := range a.guards {
		guard.Close()
	}
}

// ReserveAddresses returns at least count loopback addresses, which no other testbed takes until release is called.
func ReserveAddresses(count int) (addresses []string, release func(), err error) {
	var allocator portAllocator
	if err := allocator.reserveAddresses(count); err != nil {
		allocator.releaseBlocks()
		return nil, nil, err
	}
	return allocator.free, allocator.releaseBlocks, nil
}
