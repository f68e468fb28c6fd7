package route

import (
	"math/rand/v2"
	"slices"
)

// endpoint is the address of a node or a gateway.
type endpoint struct {
	// id is the index in the client's configuration, or higher for a discovered address.
	id      int
	address string
	// isListed is true if the topology has the address, and wasListed if it ever had.
	isConfigured, isListed, wasListed bool
}

// isCurrent keeps a configured address until a topology has dropped it.
func (e endpoint) isCurrent() bool { return e.isListed || !e.wasListed }

// endpointSet holds addresses in a uniformly random order, which a client keeps for its lifetime. So one of n
// clients prefers each of n addresses, and only the clients that prefer an added or removed address move.
type endpointSet struct {
	all    []endpoint
	nextID int
}

// newEndpointSet takes a permutation of the indexes of addresses.
func newEndpointSet(addresses []string, order []int) endpointSet {
	set := endpointSet{all: make([]endpoint, len(order)), nextID: len(order)}
	for position, index := range order {
		set.all[position] = endpoint{id: index, address: addresses[index], isConfigured: true}
	}
	return set
}

// setListed makes addresses the listed ones, and reports whether that is a change.
func (s *endpointSet) setListed(addresses []string, random *rand.Rand) (hasChanged bool) {
	for index := range s.all {
		e := &s.all[index]
		isListed := slices.Contains(addresses, e.address)
		hasChanged = hasChanged || isListed != e.isListed
		e.isListed, e.wasListed = isListed, e.wasListed || isListed
	}
	s.all = slices.DeleteFunc(s.all, func(e endpoint) bool { return !e.isListed && !e.isConfigured })
	for _, address := range addresses {
		if !s.containsAddress(address) {
			added := endpoint{id: s.nextID, address: address, isListed: true, wasListed: true}
			s.all, hasChanged = slices.Insert(s.all, random.IntN(len(s.all)+1), added), true
			s.nextID++
		}
	}
	return hasChanged
}

func (s *endpointSet) containsAddress(address string) bool {
	return slices.ContainsFunc(s.all, func(e endpoint) bool { return e.address == address })
}

func (s *endpointSet) getAddress(id int) string {
	for _, e := range s.all {
		if e.id == id {
			return e.address
		}
	}
	return ""
}

// appendIDs appends the id of each endpoint that include selects, in the set's order.
func (s *endpointSet) appendIDs(ids []int, include func(endpoint) bool) []int {
	for _, e := range s.all {
		if include(e) {
			ids = append(ids, e.id)
		}
	}
	return ids
}
