package workload

import (
	"cmp"
	"math"
	"slices"

	"github.com/zorvanne/cutover/internal/harness/scenario"
)

// MaxShardThreadCount is the most threads that a generator process should run Go code on.
const MaxShardThreadCount = 4

const (
	// With one thread, a collection during a burst of connections saturates a shard.
	minShardThreadCount      = 2
	preferredClientsPerShard = 500
	// A process may hold 20,000 descriptors.
	socketsPerShard = 16_000
	// A library client holds the most sockets during a move, or while it changes its gateway.
	// A stock client holds one for each endpoint.
	directClientSockets, gatewayClientSockets, directEtcdClientSockets = 4, 2, 8

	// Smaller processes are late less often, but each costs about 1 GB. So only the first few are kept that small.
	clientsPerSmallShard, maxSmallShardCount = 4000, 12

	clientsPerThread = 1250
	watchesPerShard  = 200_000
	ratePerThread    = 2000
	ratePerShard     = MaxShardThreadCount * ratePerThread
	// From busyClientRate requests a second on, a client's state stays in the cache and its requests share
	// system calls. Each then counts as busyRequestCost; see journal/generator-sizing.md.
	busyClientRate, busyRequestCost = 500, 0.4
)

// Share selects the clients of one shard: those of Groups are numbered in sequence,
// and the shard runs each whose number modulo Count is Index.
type Share struct {
	Groups       []string
	Index, Count int
	// ThreadCount applies to a generator that the harness starts.
	ThreadCount int
}

// pool is a set of groups that share generator processes.
type pool struct {
	groups                               []string
	clientCount, socketCount, watchCount float64
	// rate is weighted by the cost of the requests. overloadRate is the rate during the highest overload, or 0.
	rate, overloadRate float64
}

// listPools gives each group with an overload a pool of its own, and all other groups one more. Within a process,
// a backlog would delay the other groups through the scheduler, the collector and the client library's pacing.
func listPools(load *scenario.Scenario) []*pool {
	pools := []*pool{{}}
	for _, name := range load.GroupNames {
		multiplier, isOverloaded := load.GetOverloadMultiplier(name)
		p := pools[0]
		if isOverloaded {
			p = &pool{}
			pools = append(pools, p)
		}
		p.addGroup(name, load.Groups[name], load.GatewayCount)
		p.overloadRate = multiplier * p.rate
	}
	return slices.DeleteFunc(pools, func(p *pool) bool { return len(p.groups) == 0 })
}

func (p *pool) addGroup(name string, group *scenario.Group, gatewayCount scenario.Count) {
	p.groups = append(p.groups, name)
	p.clientCount += float64(group.ClientCount)
	p.socketCount += float64(group.ClientCount * countClientSockets(group, gatewayCount))
	for _, watch := range group.Watches {
		p.watchCount += float64(watch.WatchCount)
	}
	rate := 0.0
	for _, operation := range group.Operations {
		rate += operation.Rate
	}
	if group.Client == scenario.ClientLibrary && rate >= busyClientRate*float64(group.ClientCount) {
		rate *= busyRequestCost
	}
	p.rate += rate
}

func countClientSockets(group *scenario.Group, gatewayCount scenario.Count) scenario.Count {
	switch isDirect := gatewayCount == 0 || group.IsDirect; {
	case group.Client == scenario.ClientEtcd && isDirect:
		return directEtcdClientSockets + gatewayCount
	case group.Client == scenario.ClientEtcd:
		return gatewayCount
	case isDirect:
		return directClientSockets
	}
	return gatewayClientSockets
}

// getRequiredShards returns the fractional number of shards that the pool needs outside an overload.
func (p *pool) getRequiredShards() float64 {
	smallShardCount := min(p.clientCount/clientsPerSmallShard, maxSmallShardCount)
	return max(smallShardCount, p.socketCount/socketsPerShard, p.watchCount/watchesPerShard, p.rate/ratePerShard)
}

// countShards returns how many generator processes the pool needs. If coreCount
// allows, they are smaller, so that a herd of clients is not limited by one process.
// The threads of all shards take about half of coreCount unless the rate needs more, because
// idle threads cost wake-ups.
func (p *pool) countShards(coreCount int) (shardCount, threadCount int) {
	preferred := min(max(p.clientCount/preferredClientsPerShard, p.overloadRate/ratePerShard),
		float64(coreCount/MaxShardThreadCount))
	shardCount = int(math.Ceil(min(max(p.getRequiredShards(), preferred), p.clientCount)))
	requiredThreads := max(max(p.rate, p.overloadRate)/ratePerThread, p.clientCount/clientsPerThread)
	if coreCount/2/shardCount <= minShardThreadCount && requiredThreads <= float64(shardCount*minShardThreadCount) {
		return shardCount, minShardThreadCount
	}
	// With three threads the collector has none of its own, and interrupts all of them.
	return shardCount, MaxShardThreadCount
}

func (p *pool) appendShares(shares []Share, shardCount, threadCount int) []Share {
	for index := range shardCount {
		shares = append(shares, Share{Groups: p.groups, Index: index, Count: shardCount, ThreadCount: threadCount})
	}
	return shares
}

// PlanShares returns one share for each generator process that a site of load needs on coreCount cores.
func PlanShares(load *scenario.Scenario, coreCount int) (shares []Share) {
	pools := listPools(load)
	for _, p := range pools {
		shardCount, threadCount := p.countShards(coreCount / len(pools))
		shares = p.appendShares(shares, shardCount, threadCount)
	}
	return shares
}

// GetMinShardCount returns the fewest generators for one site of load that DivideShares accepts.
func GetMinShardCount(load *scenario.Scenario) int { return len(listPools(load)) }

// DivideShares divides a site of load among shardCount generators. Each pool gets one, then those
// that it needs outside an overload, and the rest in proportion to its need during one.
func DivideShares(load *scenario.Scenario, shardCount int) (shares []Share) {
	pools := listPools(load)
	counts := map[*pool]int{}
	getShortage := func(p *pool) float64 { return max(1, p.getRequiredShards()/float64(1+counts[p])) }
	getPeakLoad := func(p *pool) float64 {
		return max(p.getRequiredShards(), p.overloadRate/ratePerShard) / float64(1+counts[p])
	}
	for range shardCount - len(pools) {
		counts[slices.MaxFunc(pools, func(a, b *pool) int {
			return cmp.Or(cmp.Compare(getShortage(a), getShortage(b)), cmp.Compare(getPeakLoad(a), getPeakLoad(b)))
		})]++
	}
	for _, p := range pools {
		shares = p.appendShares(shares, 1+counts[p], MaxShardThreadCount)
	}
	return shares
}
