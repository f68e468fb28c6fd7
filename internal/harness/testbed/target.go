package testbed

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/zorvanne/cutover/internal/cluster"
	"github.com/zorvanne/cutover/internal/harness/scenario"
)

// electionTimeout is how long ResolveTarget waits for a leader before it picks any replica.
const electionTimeout = 2 * time.Second

// ResolveTarget returns the processes of the first site that an event target
// names now. For cluster_link they are the bridges, and for gateway_link one gateway.
// The result is empty if all candidates have been terminated.
func (t *Testbed) ResolveTarget(ctx context.Context, monitor *Monitor, target string, random *rand.Rand) Processes {
	source, destination, orchestrators := t.Select(0, RoleSource), t.Select(0, RoleTarget),
		t.Select(0, RoleOrchestrator)
	site := monitor.Sites[0]
	findSourceLeader, findTargetLeader := newLeaderFinder(site, RoleSource), newLeaderFinder(site, RoleTarget)
	var selected Processes
	switch target {
	case scenario.TargetOldLeader:
		selected = source.selectLeader(ctx, findSourceLeader, random)
	case scenario.TargetOldFollower:
		selected = source.selectFollower(ctx, findSourceLeader, random)
	case scenario.TargetOldCluster:
		selected = source
	case scenario.TargetNewLeader:
		selected = destination.selectLeader(ctx, findTargetLeader, random)
	case scenario.TargetNewFollower:
		selected = destination.selectFollower(ctx, findTargetLeader, random)
	case scenario.TargetNewCluster:
		selected = destination
	case scenario.TargetOrchestrator:
		selected = orchestrators.selectLeader(ctx, func(ctx context.Context) (int, error) {
			index, _, err := monitor.Orchestrator.FindLeader(ctx)
			return index, err
		}, random)
	case scenario.TargetOrchestratorCluster:
		selected = orchestrators
	case scenario.TargetMirror:
		selected = t.Select(0, RoleBridge).selectMirroringBridge(random, site.GetView(RoleSource),
			site.GetView(RoleTarget))
	case scenario.TargetClusterLink:
		selected = t.Select(0, RoleBridge)
	case scenario.TargetOneGateway, scenario.TargetGatewayLink:
		selected = t.Select(0, RoleGateway).selectAny(random)
	case scenario.TargetAllGateways:
		selected = t.Select(0, RoleGateway)
	case scenario.TargetAllProcesses:
		all := t.Select(0, RoleSource, RoleTarget, RoleBridge, RoleGateway, RoleOrchestrator)
		selected = slices.DeleteFunc(all, (*Process).IsDeferred)
	}
	return slices.DeleteFunc(selected, (*Process).IsTerminated)
}

// leaderFinder returns the index of a Raft group's leader.
type leaderFinder func(context.Context) (int, error)

var errNoLeader = errors.New("no leader")

func newLeaderFinder(site SiteMonitor, role Role) leaderFinder {
	return func(context.Context) (int, error) {
		view := site.GetView(role)
		leader, found := view.GetLeader()
		if !found {
			return 0, errNoLeader
		}
		return slices.IndexFunc(view.Nodes, func(node cluster.NodeView) bool {
			return node.Status != nil && node.Status.Node == leader.Node
		}), nil
	}
}

func (processes Processes) selectLeader(ctx context.Context, findLeader leaderFinder, random *rand.Rand) Processes {
	if !slices.ContainsFunc(processes, (*Process).IsHealthy) {
		return processes.selectAny(random)
	}
	var index int
	err := WaitUntil(ctx, electionTimeout, func(ctx context.Context) (err error) {
		// The last status of a leader that another event has just hit is out of date.
		if index, err = findLeader(ctx); err == nil && !processes[index].IsHealthy() {
			return errNoLeader
		}
		return err
	})
	if err != nil {
		return processes.selectAny(random)
	}
	return Processes{processes[index]}
}

func (processes Processes) selectFollower(ctx context.Context, findLeader leaderFinder, random *rand.Rand) Processes {
	followers := slices.Clone(processes)
	if index, err := findLeader(ctx); err == nil {
		followers = slices.Delete(followers, index, index+1)
	}
	return followers.selectAny(random)
}

// selectMirroringBridge picks the healthy bridge that a node reports as mirroring, or else any.
func (processes Processes) selectMirroringBridge(random *rand.Rand, views ...cluster.View) Processes {
	for _, view := range views {
		for _, status := range view.GetRecent() {
			for _, bridge := range processes {
				// A process is named after its site and its bridge.
				if strings.HasSuffix(bridge.Name, "-"+status.MirroringBridge) && bridge.IsHealthy() {
					return Processes{bridge}
				}
			}
		}
	}
	return processes.selectAny(random)
}

// selectAny picks one process, a healthy one if there is any.
func (processes Processes) selectAny(random *rand.Rand) Processes {
	candidates := slices.DeleteFunc(slices.Clone(processes), func(p *Process) bool { return !p.IsHealthy() })
	if len(candidates) == 0 {
		candidates = processes
	}
	return Processes{candidates[random.IntN(len(candidates))]}
}
