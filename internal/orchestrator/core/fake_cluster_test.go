package core

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/flow/headroom"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

const (
	fakeSeedDuration = 600 * time.Millisecond
	// fakeFallbackDelay is how long clients stay on a cluster that is down.
	fakeFallbackDelay = 500 * time.Millisecond
)

// fakeCluster is five nodes that share one state. Its keyspace is a list of writes.
type fakeCluster struct {
	plan.Cluster
	control  replication.Control
	instance replication.InstanceID
	// log holds every change; a position is an index into it, plus one.
	log []replication.Change
	// acknowledgedCount is how much of log the standby is known to hold.
	acknowledgedCount int
	pinnedSeed        replication.SeedID
	seedStarted       time.Time
	lastContact       time.Time
	lastRelayFrame    time.Time
	pollDelay         time.Duration
	// behindSince is when the standby last held all of log.
	behindSince time.Time
	term        uint64
	leaderIndex int

	// The fields below are faults and measurements that tests set.
	down, hidden, refusesPromote, failsScans, hung bool
	deadNodeCount                                  int
	electionEnd                                    time.Time
	corruptKey                                     string
	unmanagedClients                               []string
	freeDiskBytes, expiredLeaseCount, failedCount  int64
	// sustainedLatency follows writeLatency once they have differed for 5 s, as a median of 9 s does.
	writeLatency, sustainedLatency time.Duration
	sustainedAt                    time.Time
	// losesConfirms fails only this cluster's own Confirm calls, and losesRelays also its pings. The mirror continues.
	losesConfirms, losesRelays bool
	delaysTakeovers            bool
	// pollErr is the error of each poll and dial.
	pollErr error
	// The last hiddenNodeCount nodes answer no poll. They run unless they are among the last deadNodeCount.
	hiddenNodeCount int
	// clientNodeIndex is the node that has every session.
	clientNodeIndex int
	// unplannedNodes names running nodes that have no endpoint in the plan.
	unplannedNodes []string
	// modifyStatus, if not nil, alters each status before it is reported.
	modifyStatus func(*replication.Status)
}

func (c *fakeCluster) isAvailable(now time.Time) bool {
	return !c.down && c.deadNodeCount < 3 && !now.Before(c.electionEnd)
}

func (c *fakeCluster) startElection(end time.Time) {
	c.electionEnd, c.term, c.leaderIndex = end, c.term+1, (c.leaderIndex+1)%2
}

func (c *fakeCluster) eraseDisks() {
	c.control, c.log, c.pinnedSeed, c.corruptKey = replication.Control{}, nil, 0, ""
}

func (c *fakeCluster) applyChange(change replication.Change) {
	c.log = append(c.log, change)
	if change.Route != nil {
		c.control.Routes = c.control.Routes.With(*change.Route)
	}
	if next := change.Configuration; next != nil {
		c.control.Configuration = *next
		if next.Mode == replication.ModeStandalone {
			c.control.Link.State, c.control.Routes = replication.LinkNone,
				c.control.Routes.Collapse(next.Primary, next.Epoch)
		}
	}
}

func (c *fakeCluster) executeCommand(command *replication.Command) error {
	isPrimary, current := c.control.IsPrimary(c.Name), c.control.Configuration
	switch transition, update, seed := command.Transition, command.Route, command.OpenLink; {
	case command.Topology != nil:
		if command.Topology.Version > c.control.Topology.Version {
			c.control.Topology = *command.Topology
		}
	case command.Registration != nil:
		c.control.RegisteredEpoch = command.Registration.Epoch
	case command.Resume != 0:
		c.control.Restart = replication.Restart{}
	case command.Compare != nil:
		c.control.Comparison = replication.Comparison{
			End: command.Compare.End, Match: replication.MatchEqual, RestartID: c.control.Restart.ID,
		}
	case command.Discard != nil && c.control.IsRestoring():
		c.eraseDisks()
	case command.Fence != nil:
		if c.control.HoldsCopy() && command.Fence.Configuration == current {
			c.control.Phase, c.control.Link.State, c.control.LaterEpoch = replication.PhaseFenced,
				replication.LinkBroken, command.Fence.LaterEpoch
		}
	case transition != nil && c.control.Phase == replication.PhaseReady && current.Epoch >= transition.To.Epoch:
	case transition != nil && transition.Kind == replication.Promote && c.refusesPromote:
		return kv.NewError(kv.CodeRefused, "the standby is far behind")
	case transition != nil && transition.Kind == replication.Takeover && c.delaysTakeovers:
		return kv.ErrUnavailable
	case transition != nil:
		if err := c.control.CheckTransition(c.Name, *transition); err != nil {
			return err
		}
		if !isPrimary {
			c.control.Phase, c.control.Restart, c.control.LaterEpoch = replication.PhaseReady, replication.Restart{}, 0
			c.control.Link.State, c.control.Routes = replication.LinkBroken,
				c.control.Routes.Reset(c.Name, transition.To.Epoch)
		}
		c.applyChange(replication.Change{Epoch: current.Epoch, Configuration: &transition.To})
	case !isPrimary:
		return kv.ErrRefused
	case update != nil:
		route := c.control.Routes.Get(update.Group)
		if update.ClusterEpoch != current.Epoch || update.GroupEpoch != route.Epoch {
			return kv.ErrRefused
		}
		c.applyChange(replication.Change{Epoch: current.Epoch, Route: new(route.Advance(*update))})
	case seed.Link.SeedID <= c.control.Link.SeedID:
	case seed.Configuration != current || current.Mode != replication.ModeAsync:
		return kv.ErrRefused
	default:
		link := seed.Link
		link.State, link.Keyspace = replication.LinkSeeding, cmp.Or(c.control.Link.Keyspace, link.Keyspace)
		c.control.Link, c.pinnedSeed = link, link.SeedID
	}
	return nil
}

func (c *fakeCluster) scanKeys(request *replication.ScanRequest) (*replication.ScanResult, error) {
	if c.failsScans {
		return nil, kv.NewCompactedError(request.Revision, request.Revision+1)
	}
	result := &replication.ScanResult{KeyCount: 1, BucketHashes: make([]uint64, replication.ScanBucketCount)}
	if c.corruptKey != "" {
		result.BucketHashes[7] = 1
		if slices.Contains(request.ListBuckets, 7) {
			result.Keys = []replication.KeyHash{{Key: []byte(c.corruptKey), Hash: 1}}
		}
	}
	return result, nil
}

// fakeSite is two clusters, the bridges between them, and their clients.
type fakeSite struct {
	plan.Site
	source, target *fakeCluster
	// linkDown cuts all traffic between the clusters, and mirrorStalled only the changes.
	linkDown, mirrorStalled bool
	// groupSizes counts the responsive clients. stuckCounts adds ones that never leave the source.
	groupSizes, stuckCounts map[string]int64
	// acknowledged holds the writes that a client saw succeed, by sequence.
	acknowledged     map[int]replication.Digest
	writeCount       replication.Digest
	lastAcknowledged time.Time
	lastStallEnd     time.Time
	// longestWriteGap is the longest time without an acknowledged write.
	longestWriteGap time.Duration
	views           Observation
}

func newFakeSite(site plan.Site, now time.Time) *fakeSite {
	newCluster := func(cluster plan.Cluster) *fakeCluster {
		return &fakeCluster{
			Cluster: cluster, instance: replication.InstanceID(xxh3.HashString(cluster.Endpoints[0])), term: 1,
			lastContact: now, lastRelayFrame: now, behindSince: now, freeDiskBytes: 1 << 30,
		}
	}
	s := &fakeSite{
		Site: site, source: newCluster(site.Source), target: newCluster(site.Target), lastAcknowledged: now,
		groupSizes: map[string]int64{"billing": 10_000, "routing": 20}, stuckCounts: map[string]int64{},
		acknowledged: map[int]replication.Digest{},
	}
	s.source.control = replication.Control{
		Phase: replication.PhaseReady, Routes: replication.NewRoutes(site.Source.Name, 1),
		Link:          replication.Link{Keyspace: 7},
		Configuration: replication.Configuration{Epoch: 1, Primary: site.Source.Name}, FeatureVersion: version.Current,
	}
	return s
}

func (s *fakeSite) getCluster(role Role) *fakeCluster {
	return []*fakeCluster{s.source, s.target}[role]
}

// getNewest returns the cluster with the highest epoch.
func (s *fakeSite) getNewest() *fakeCluster {
	if s.target.control.Phase == replication.PhaseReady &&
		s.target.control.Configuration.Epoch > s.source.control.Configuration.Epoch ||
		s.source.control.Phase != replication.PhaseReady || s.target.control.IsPrimary(s.target.Name) &&
		s.target.control.Configuration == s.source.control.Configuration {
		return s.target
	}
	return s.source
}

func (s *fakeSite) advanceTime(now time.Time) {
	connected := !s.linkDown && s.source.isAvailable(now) && s.target.isAvailable(now)
	for _, pair := range [][2]*fakeCluster{{s.source, s.target}, {s.target, s.source}} {
		from, to := pair[0], pair[1]
		isPrimary := from.control.IsPrimary(from.Name)
		if isPrimary && from.isAvailable(now) && !from.hung {
			s.writeCount++
			from.applyChange(replication.Change{Epoch: from.control.Configuration.Epoch, Digest: s.writeCount})
		}
		if connected && !from.losesConfirms && !from.losesRelays || from.control.Link.State == replication.LinkNone {
			from.lastContact = now
		}
		if !s.linkDown && !from.losesRelays || from.lastContact.Equal(now) {
			from.lastRelayFrame = now
		}
		confirmed := connected && !s.mirrorStalled && s.runBridge(from, to, now)
		if confirmed || !isPrimary || !from.control.Link.IsRetaining() {
			from.behindSince = now
		}
		if isPrimary && from.isAvailable(now) && !from.hung &&
			(confirmed || from.control.Configuration.Mode != replication.ModeSync) {
			s.acknowledged[len(from.log)-1] = s.writeCount
			if now.Sub(s.lastAcknowledged) > StallTimeout/2 {
				s.lastStallEnd = now
			}
			s.longestWriteGap, s.lastAcknowledged = max(s.longestWriteGap, now.Sub(s.lastAcknowledged)), now
		}
	}
}

// runBridge seeds or mirrors in one direction, and reports whether to now holds all changes of from.
func (s *fakeSite) runBridge(from, to *fakeCluster, now time.Time) bool {
	link, configuration := from.control.Link, from.control.Configuration
	if link.State == replication.LinkSeeding && from.control.IsPrimary(from.Name) && from.pinnedSeed == link.SeedID {
		if to.control.Link.SeedID < link.SeedID && to.control.Configuration.Epoch <= configuration.Epoch {
			to.eraseDisks()
			to.control, to.seedStarted = replication.Control{
				Phase: replication.PhaseSeeding, Configuration: configuration, Link: link,
			}, now
		}
		if to.control.Phase == replication.PhaseSeeding && to.control.Link.SeedID == link.SeedID &&
			now.Sub(to.seedStarted) >= fakeSeedDuration {
			from.control.Link.State, from.pinnedSeed = replication.LinkFollowing, 0
			to.control, to.log = from.control, slices.Clone(from.log)
			from.acknowledgedCount, to.acknowledgedCount = len(to.log), len(to.log)
		}
	}
	follows := func() bool {
		return from.control.Link.State == replication.LinkFollowing &&
			to.control.Link.State == replication.LinkFollowing && to.control.Link.SeedID == link.SeedID &&
			to.control.Phase == replication.PhaseReady && !to.control.IsPrimary(to.Name)
	}
	for follows() && len(to.log) >= from.acknowledgedCount && len(to.log) < len(from.log) &&
		from.log[len(to.log)].Epoch == to.control.Configuration.Epoch {
		to.applyChange(from.log[len(to.log)])
		from.acknowledgedCount, to.acknowledgedCount = len(to.log), len(to.log)
	}
	return follows() && len(to.log) == len(from.log)
}

// countClients places the clients of group by the newest route, or on the cluster that is up.
func (s *fakeSite) countClients(cluster *fakeCluster, group string, now time.Time) int64 {
	route, size := s.getNewest().control.Routes.Get(group), s.groupSizes[group]
	moved := size * int64(route.Admitted) / replication.FullAdmission
	onSource := size - moved
	if route.Home == s.target.Name {
		onSource = moved
	}
	if s.target.down && now.Sub(s.source.lastContact) > fakeFallbackDelay {
		onSource = size
	}
	if s.source.down && now.Sub(s.target.lastContact) > fakeFallbackDelay {
		onSource = 0
	}
	if cluster == s.source {
		return onSource + s.stuckCounts[group]
	}
	return size - onSource
}

// pollNodes ages the views by elapsed and refreshes those of the nodes that answer.
func (s *fakeSite) pollNodes(now time.Time, elapsed time.Duration, refresh bool) {
	for role := range s.views[:RoleGateway] {
		cluster := s.getCluster(Role(role))
		views := make([]NodeView, len(cluster.Endpoints))
		copy(views, s.views[role])
		for index, address := range cluster.Endpoints {
			views[index].Address = address
			views[index].Age += elapsed
			views[index].Delay = cluster.pollDelay
			views[index].Err, views[index].DialErr = cluster.pollErr, cluster.pollErr
			if refresh && !cluster.down && !cluster.hidden &&
				index < len(views)-max(cluster.deadNodeCount, cluster.hiddenNodeCount) {
				views[index].Status, views[index].Age = s.getStatus(cluster, index, now), 0
			}
		}
		s.views[role] = views
	}
}

func (s *fakeSite) getStatus(c *fakeCluster, index int, now time.Time) *replication.Status {
	if c.writeLatency == c.sustainedLatency || now.Sub(c.sustainedAt) >= 5*time.Second {
		c.sustainedLatency, c.sustainedAt = c.writeLatency, now
	}
	position := replication.Position{Sequence: replication.Sequence(len(c.log)), Revision: kv.Revision(len(c.log) + 1)}
	status := &replication.Status{
		Cluster: c.Name, Node: fmt.Sprint("n", index), Version: c.Version.String(), Term: c.term, Instance: c.instance,
		BuildVersion: version.Current,
		IsLeader:     index == c.leaderIndex && c.isAvailable(now), Serving: c.isAvailable(now),
		Control: c.control, Position: position, Visible: position,
		Acknowledged: replication.Position{
			Sequence: replication.Sequence(c.acknowledgedCount), Revision: kv.Revision(c.acknowledgedCount + 1),
		},
		PeerContactAge: now.Sub(c.lastContact), RelayIdleTime: now.Sub(c.lastRelayFrame), Lag: now.Sub(c.behindSince),
		WriteLatency: c.writeLatency,
		Headroom: headroom.Reading{
			Latency: c.writeLatency, Limit: 40 * time.Millisecond, Sustained: c.sustainedLatency,
		},
		KeyCount: 1, LeaseCount: 60, DataBytes: 1 << 20, FreeDiskBytes: c.freeDiskBytes, PinnedSeed: c.pinnedSeed,
		ExpiredLeaseCount: c.expiredLeaseCount, FailedRequestCount: c.failedCount,
	}
	if c.isAvailable(now) {
		status.Leader = fmt.Sprint("n", c.leaderIndex)
	}
	status.ConnectedPeers = slices.Clone(c.unplannedNodes)
	for peer := range len(c.Endpoints) - c.deadNodeCount {
		if peer != index {
			status.ConnectedPeers = append(status.ConnectedPeers, fmt.Sprint("n", peer))
		}
	}
	if index == c.clientNodeIndex {
		status.UnmanagedClients = c.unmanagedClients
		if len(c.unmanagedClients) > 0 {
			status.UnmanagedHosts = []replication.HostClients{{
				Host: "127.0.0.1", Library: replication.LibraryClientv3,
				ConnectionCount: int64(len(c.unmanagedClients)),
			}}
		}
		for _, group := range slices.Sorted(maps.Keys(s.groupSizes)) {
			count := s.countClients(c, group, now)
			status.Groups = append(status.Groups,
				replication.GroupClients{Group: group, ActiveCount: count, WatchCount: 10 * count})
		}
	}
	if c.modifyStatus != nil {
		c.modifyStatus(status)
	}
	return status
}
