package core

import (
	"math"
	"slices"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
)

// A stock client has no identity that spans its connections. These rules decide, from how clientv3 behaves,
// whether a connection to the source belongs to a client that also has one to a gateway: it dials all its
// endpoints at once, closes them at once, and gives each the same number of calls. See journal/etcd-retire-gate.md.
const (
	// simultaneityTolerance covers a repeated SYN, and the delay of a status.
	simultaneityTolerance = 2 * time.Second
	// maxDialBackoff is the longest that grpc-go waits between two dials: 120 s and 20% of jitter.
	maxDialBackoff = 144 * time.Second
	// minComparableCallCount is the least number of calls whose equality is unlikely to be chance.
	minComparableCallCount = 20
)

// etcdReport is one server's report about one library on one host.
type etcdReport struct {
	replication.HostClients
	// statusAge must be added to each age of the report.
	statusAge time.Duration
}

// etcdReports holds the reports about one library on one host. gateways has an element, possibly zero, for each gateway that answers.
type etcdReports struct {
	nodes, gateways []etcdReport
}

func findMaxCount(reports []etcdReport, getCount func(etcdReport) int64) (count int64) {
	for _, report := range reports {
		count = max(count, getCount(report))
	}
	return count
}

func countConnections(reports []etcdReport) int64 {
	return findMaxCount(reports, func(report etcdReport) int64 { return report.ConnectionCount })
}

// countUnpairedClients returns how many connected clients have no connection to a gateway. One gateway is enough.
func (r etcdReports) countUnpairedClients() int64 {
	unpairedCount := countConnections(r.nodes)
	for _, gateway := range r.gateways {
		unpairedCount = min(unpairedCount, r.countUnpairedOnGateway(gateway))
	}
	return unpairedCount
}

func (r etcdReports) countUnpairedOnGateway(gateway etcdReport) int64 {
	var unpairedCount, redirectedCount int64
	for _, node := range r.nodes {
		// Among many clients some pair always fits, and the npm client dials each endpoint at another time.
		if node.Library != replication.LibraryClientv3 || len(node.Connections) == 0 || len(gateway.Connections) == 0 || r.hasEqualCalls(node) {
			continue
		}
		unpaired, isContradicted := pairConnections(node, gateway)
		if unpairedCount = max(unpairedCount, int64(len(unpaired))); isContradicted {
			return max(1, countConnections(r.nodes)-gateway.ConnectionCount)
		}
		unpaired = slices.DeleteFunc(unpaired, func(connection replication.EtcdConnection) bool { return !connection.WasRedirected })
		redirectedCount = max(redirectedCount, int64(len(unpaired)))
	}
	// A client that was redirected, and whose streams have not come back, has learned of the gateways after its start.
	if !r.hasStream() {
		unpairedCount -= redirectedCount
	}
	return max(0, unpairedCount, countConnections(r.nodes)-gateway.ConnectionCount)
}

func (r etcdReports) hasStream() bool {
	return slices.ContainsFunc(r.nodes, func(node etcdReport) bool { return node.HasStream })
}

// countReturningClients returns how many clients have a stream that has come back to a node, and may still be on the source.
func (r etcdReports) countReturningClients() int64 {
	if !r.hasStream() {
		return 0
	}
	return findMaxCount(r.nodes, func(node etcdReport) int64 { return node.ReturningCount })
}

// isChanceReturnOfNewClient reports whether only clients younger than maxClientAge have a stream on the source, and streams have come back
// to under half of their nodes. Under churn that holds for some host most of the time. Round robin brings a source-only client back to all its nodes.
func (r etcdReports) isChanceReturnOfNewClient(maxClientAge time.Duration) bool {
	returningNodeCount, minConnectionCount := 0, int64(math.MaxInt64)
	for _, node := range r.nodes {
		if node.HasStream && !r.areStreamOwnersYounger(node, maxClientAge) {
			return false
		}
		if node.ReturningCount > 0 {
			returningNodeCount, minConnectionCount = returningNodeCount+1, min(minConnectionCount, node.ConnectionCount)
		}
	}
	// The client may not list a node that has fewer connections of its host.
	listedNodes := slices.DeleteFunc(slices.Clone(r.nodes), func(node etcdReport) bool { return node.ConnectionCount < minConnectionCount })
	return 2*returningNodeCount < len(listedNodes)
}

// hasUnmovedStream reports whether one of a few clients has a stream on the source, or is about to reopen one. A node reports a stream as
// persistent only after many returns. Equal calls show that the clients use the gateways, even if they keep opening new streams.
// It ignores the clients that started less than minClientAge ago.
func (r etcdReports) hasUnmovedStream(minClientAge time.Duration) bool {
	return countConnections(r.nodes) <= replication.MaxListedConnectionCount &&
		slices.ContainsFunc(r.nodes, func(node etcdReport) bool {
			return node.HasStream && node.Library == replication.LibraryClientv3 && !r.hasEqualCalls(node) && !r.areStreamOwnersYounger(node, minClientAge)
		})
}

// areStreamOwnersYounger reports whether the clients with a stream on node started less than age ago.
// A client that only replaces a broken connection dials no gateway with it.
func (r etcdReports) areStreamOwnersYounger(node etcdReport, age time.Duration) bool {
	dialAge := node.StreamDialAge + node.statusAge
	return node.StreamDialAge > 0 && dialAge < age && slices.ContainsFunc(r.gateways, func(gateway etcdReport) bool {
		return slices.ContainsFunc(gateway.Connections, func(connection replication.EtcdConnection) bool {
			return areSimultaneous(dialAge, connection.Age+gateway.statusAge)
		})
	})
}

// findNewestClient returns the age of the newest listed connection to the source that is at least minAge old.
func (r etcdReports) findNewestClient(minAge time.Duration) (age time.Duration, found bool) {
	for _, node := range r.nodes {
		for _, connection := range node.Connections {
			if dialAge := connection.Age + node.statusAge; dialAge >= minAge && (!found || dialAge < age) {
				age, found = dialAge, true
			}
		}
	}
	return age, found
}

// hasEqualCalls reports whether node and every gateway get many calls, and the same number within a tenth.
func (r etcdReports) hasEqualCalls(node etcdReport) bool {
	return node.RecentCallCount >= minComparableCallCount && !slices.ContainsFunc(r.gateways, func(gateway etcdReport) bool {
		return 10*math.Abs(float64(gateway.RecentCallCount-node.RecentCallCount)) > float64(node.RecentCallCount)
	})
}

// pairConnections returns the connections of node that are left after pairing each with one of gateway.
// isContradicted is true if all were dialed in pairs, but the numbers of calls show that some pair is two clients.
func pairConnections(node, gateway etcdReport) (unpaired []replication.EtcdConnection, isContradicted bool) {
	unpaired, available := slices.Clone(node.Connections), slices.Clone(gateway.Connections)
	removePairs := func(isPair func(onNode, onGateway replication.EtcdConnection) bool) {
		unpaired = slices.DeleteFunc(unpaired, func(onNode replication.EtcdConnection) bool {
			index := slices.IndexFunc(available, func(onGateway replication.EtcdConnection) bool { return isPair(onNode, onGateway) })
			if index >= 0 {
				available = slices.Delete(available, index, index+1)
			}
			return index >= 0
		})
	}
	offset := gateway.statusAge - node.statusAge
	removePairs(func(onNode, onGateway replication.EtcdConnection) bool {
		return areSimultaneous(onNode.Age, onGateway.Age+offset)
	})
	if len(unpaired)+len(available) == 0 {
		return nil, areCallCountsDifferent(node.RecentCallCount, gateway.RecentCallCount)
	}
	removePairs(func(onNode, onGateway replication.EtcdConnection) bool {
		for _, nodeAge := range []time.Duration{onNode.Age, onNode.OriginalAge} {
			for _, gatewayAge := range []time.Duration{onGateway.Age + offset, onGateway.OriginalAge + offset} {
				if areSimultaneous(nodeAge, gatewayAge) || wasWaitingForServer(nodeAge, gatewayAge, gateway.ServerAge+offset) ||
					wasWaitingForServer(gatewayAge, nodeAge, node.ServerAge) {
					return true
				}
			}
		}
		return false
	})
	return unpaired, false
}

func areSimultaneous(age, otherAge time.Duration) bool {
	return (age - otherAge).Abs() <= simultaneityTolerance
}

// wasWaitingForServer reports whether a client that ran before a server started can have opened the connection of dialAge to it.
func wasWaitingForServer(clientAge, dialAge, serverAge time.Duration) bool {
	return clientAge > serverAge && serverAge-dialAge <= maxDialBackoff
}

// areCallCountsDifferent allows for random balancing, because round robin starts at a random endpoint after each redial.
func areCallCountsDifferent(count, otherCount int64) bool {
	difference := math.Abs(float64(count - otherCount))
	return difference > float64(max(count, otherCount))/4 && difference > 3*math.Sqrt(float64(count+otherCount))
}

// findRecentCaller returns the age of the newest connection to the source that
// ended without a sign that its client uses a gateway.
func (r etcdReports) findRecentCaller() (age time.Duration, found bool) {
	var ages []time.Duration
	gatewayCount := countConnections(r.gateways)
	for _, node := range r.nodes {
		if node.Library == replication.LibraryNode && gatewayCount > 0 {
			continue
		}
		for _, closeAge := range node.CloseAges {
			if !node.Library.CanMove() || !r.wasGatewayClosedAt(closeAge+node.statusAge) {
				ages = append(ages, closeAge)
			}
		}
		// A drained client is about to redial, or is paused, or its endpoint's name now resolves to a gateway.
		if node.DrainedCount > 0 && node.ConnectionCount+node.DrainedCount > gatewayCount && !r.wasGatewayUsedSince(node.LastDrainAge+node.statusAge) {
			ages = append(ages, node.LastDrainAge)
		}
	}
	if len(ages) == 0 {
		return 0, false
	}
	return slices.Min(ages), true
}

func (r etcdReports) wasGatewayClosedAt(age time.Duration) bool {
	return slices.ContainsFunc(r.gateways, func(gateway etcdReport) bool {
		return slices.ContainsFunc(gateway.CloseAges, func(closeAge time.Duration) bool { return areSimultaneous(age, closeAge+gateway.statusAge) })
	})
}

// wasGatewayUsedSince reports whether a connection to a gateway was opened or closed within age.
func (r etcdReports) wasGatewayUsedSince(age time.Duration) bool {
	return slices.ContainsFunc(r.gateways, func(gateway etcdReport) bool {
		limit := age + simultaneityTolerance - gateway.statusAge
		return gateway.ConnectionCount > 0 && gateway.LastDialAge <= limit || len(gateway.CloseAges) > 0 && gateway.CloseAges[0] <= limit
	})
}
