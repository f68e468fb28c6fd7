package backup

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/zorvanne/cutover/internal/base/quote"
	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/cluster"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state/lease"
	"github.com/zorvanne/cutover/kv"
)

const (
	// maxClockSpread is the most that the clocks of the nodes and of this process may differ.
	maxClockSpread = 5 * time.Second
	// minBumpLength separates the revisions of a restore from those of its backup, even if no time has passed.
	minBumpLength = 1 << 16
	// reportedRevisionMargin exceeds the revisions of a second, by which a running party's report may be behind.
	reportedRevisionMargin = 1_000_000
)

// errNoAnswer marks a refusal that may end by itself, as a cluster forms.
var errNoAnswer = errors.New("no answer")

// Options holds the operator's statements, and what the plan says.
type Options struct {
	// Cluster is the expected name of the empty cluster, or "" for any. IsTarget is its role in the plan.
	Cluster  kv.ClusterName
	IsTarget bool
	// Other names the site's other cluster, or is "" if there is none. IsOtherDestroyed states that it will never run
	// with its data again.
	Other            kv.ClusterName
	IsOtherDestroyed bool
	// IsSoleCluster states that no cluster outside the plan will run again.
	IsSoleCluster bool
	// Keyspace is the plan's pin, or 0.
	Keyspace kv.KeyspaceID
	// Reports are those of the parties other than the backup and the two clusters.
	Reports []Report
	// IsImport states that nothing was written after the backup.
	IsImport bool
	// LongestTTL bounds the TTL of every lease of the lost history. 0 means replication.DefaultLongestTTL.
	LongestTTL time.Duration
	// BackupTime, unless zero, replaces the time that the backup records.
	BackupTime time.Time
}

// observation is what the two clusters have reported by now.
type observation struct {
	now        time.Time
	own, other cluster.View
}

// decideRestore returns the new primary's state, or the reason for a refusal.
func decideRestore(a *Archive, options *Options, seen observation) (*decision, error) {
	if options.Keyspace != 0 && a.Keyspace != 0 && a.Keyspace != options.Keyspace {
		return nil, fmt.Errorf("the backup holds keyspace %d, but the plan pins keyspace %d; check the file, or "+
			"change the pin in the plan and in every client", a.Keyspace, options.Keyspace)
	}
	own, err := checkEmpty(seen.own, options.Cluster)
	if err != nil {
		return nil, err
	}
	other, err := checkOther(a, options, seen.other)
	if err != nil {
		return nil, err
	}
	reports := listReports(a, options, other)
	if err := checkPlanIsCurrent(a, options, seen.own, reports); err != nil {
		return nil, err
	}
	now, err := getAgreedTime(seen.now, seen.own)
	if err != nil {
		return nil, err
	}
	takenAt := cmp.Or(options.BackupTime, a.TakenAt)
	if earliest := cmp.Or(takenAt, a.modifiedAt.Add(-maxClockSpread)); now.Before(earliest) {
		return nil,
			fmt.Errorf("the clocks read %s, which precedes the backup of %s; correct the clocks, or pass "+
				"--backup-time if the backup's time is wrong",
				now.UTC().Format(time.RFC3339), cmp.Or(takenAt, a.modifiedAt).UTC().Format(time.RFC3339))
	}
	var parity replication.Epoch
	if options.IsTarget {
		parity = 1
	}
	highestEpoch, highestRevision := a.Epoch, kv.Revision(0)
	var topologyVersion uint64
	for _, report := range reports {
		topologyVersion = max(topologyVersion, report.Control.GetHighestTopologyVersion())
		highestEpoch = max(highestEpoch, report.Control.Configuration.Epoch, report.Control.LaterEpoch)
		highestRevision = max(highestRevision, report.Revision)
	}
	chosen := &decision{
		configuration: replication.Configuration{
			Epoch: replication.GetOverrideEpoch(now, highestEpoch, parity), Primary: own.Cluster,
		},
		keyspace: cmp.Or(a.Keyspace, kv.KeyspaceID(1+rand.Uint64N(math.MaxUint64))),
		seedID: max(replication.SeedID(now.UnixMilli()), own.Control.Link.SeedID, other.Control.Link.SeedID,
			a.header.Control.Link.SeedID),
		record: replication.RestoreRecord{
			UnixMicroseconds: now.UnixMicro(), BackupRevision: a.Revision, IsImport: options.IsImport,
			TopologyVersion: topologyVersion,
		},
	}
	if !takenAt.IsZero() {
		chosen.record.BackupUnixMicroseconds = takenAt.UnixMicro()
	}
	chosen.completeAt = seen.now.Add(replication.GetEpochDelay(now, chosen.configuration.Epoch))
	if !options.IsImport {
		if chosen.longestTTL, err = getLongestTTL(a, options.LongestTTL); err != nil {
			return nil, err
		}
	} else if a.Keyspace == 0 {
		// Stock etcd takes no revision without a write. A cluster of this store does, with each revision bump.
		return chosen, nil
	}
	chosen.bump, err = getBump(a.Revision, getBumpOrigin(a, options.BackupTime, now), now)
	chosen.bump = max(chosen.bump, highestRevision+reportedRevisionMargin)
	return chosen, err
}

// getBumpOrigin returns the takenAt of getBump. A time that is too early would move the revisions ahead of the clock,
// where no later restore outranks them. So a stated time counts only if nothing else can date the backup's revision,
// and so does a recorded one that precedes the backup's own last revision bump.
func getBumpOrigin(a *Archive, stated, now time.Time) time.Time {
	isRecorded := !a.TakenAt.IsZero() && !a.TakenAt.After(now)
	isPlausible := isRecorded && a.TakenAt.UnixMicro() >= int64(a.header.Control.Lineage.GetCurrent().ID)
	switch {
	case !isPlausible && a.Revision <= kv.Revision(now.UnixMicro()):
		return time.Time{}
	case isRecorded && stated.Before(a.TakenAt):
		return a.TakenAt
	}
	return stated
}

// getBump returns a revision above all those of the history that continued from revision at takenAt, which may be
// unknown. That history assigned less than one each microsecond, and its own revision bumps followed the same rule or
// went to the clock.
func getBump(revision kv.Revision, takenAt, now time.Time) (kv.Revision, error) {
	clock := kv.Revision(now.UnixMicro())
	if !takenAt.IsZero() {
		return max(clock, revision+max(minBumpLength, clock-kv.Revision(takenAt.UnixMicro()))), nil
	}
	if revision > clock {
		return 0,
			fmt.Errorf("the clocks read %s, which precedes the backup: its revision %d is the time %s; correct the "+
				"clocks, or, if an earlier clock was wrong, "+
				"pass --backup-time", now.UTC().Format(time.RFC3339), revision,
				time.UnixMicro(int64(revision)).UTC().Format(time.RFC3339))
	}
	return max(clock, revision+minBumpLength), nil
}

func getLongestTTL(a *Archive, stated time.Duration) (time.Duration, error) {
	longestTTL := cmp.Or(stated, replication.DefaultLongestTTL)
	if time.Duration(a.LongestTTLSeconds)*time.Second > longestTTL {
		return 0,
			fmt.Errorf("the backup has a lease with a TTL of %d s, but --longest-ttl is %v; pass the longest TTL "+
				"that any client uses, at least %ds",
				a.LongestTTLSeconds, longestTTL, a.LongestTTLSeconds)
	}
	return max(longestTTL, lease.MinTTLSeconds*time.Second), nil
}

// getAgreedTime returns the latest of the clocks of this process and of the nodes, all of which have answered.
func getAgreedTime(now time.Time, nodes cluster.View) (time.Time, error) {
	earliest, latest := now, now
	for _, node := range nodes.Nodes {
		clock := time.UnixMicro(node.Status.UnixMicroseconds).Add(node.Age)
		if clock.Before(earliest) {
			earliest = clock
		} else if clock.After(latest) {
			latest = clock
		}
		if latest.Sub(earliest) > maxClockSpread {
			return time.Time{},
				fmt.Errorf("the clocks differ by over %v: node %s reads %s, and this machine %s; correct them",
					maxClockSpread, node.Status.Node, clock.UTC().Format(time.RFC3339), now.UTC().Format(time.RFC3339))
		}
	}
	return latest, nil
}

// checkEmpty returns the leader's status if nodes are all the nodes of one cluster that holds nothing.
func checkEmpty(nodes cluster.View, expectedName kv.ClusterName) (*replication.Status, error) {
	var names []string
	for _, status := range nodes.GetRecent() {
		switch control := &status.Control; {
		case expectedName != "" && status.Cluster != expectedName:
			return nil, fmt.Errorf("node %s belongs to cluster %s, expected %s", status.Node, status.Cluster,
				expectedName)
		case !control.IsVacant():
			return nil,
				fmt.Errorf("cluster %s already holds keyspace %d at revision %d; a restore needs nodes with empty "+
					"data directories",
					status.Cluster, control.Link.Keyspace, status.Position.Revision)
		case status.BuildVersion < version.Current:
			return nil, fmt.Errorf("node %s supports only feature version %d, expected %d; upgrade it", status.Node,
				status.BuildVersion, version.Current)
		case slices.Contains(names, status.Node):
			return nil, fmt.Errorf("two endpoints lead to a node named %s", status.Node)
		}
		names = append(names, status.Node)
	}
	for _, node := range nodes.Nodes {
		if !node.IsRecent() {
			return nil, fmt.Errorf("%w from %s, and every node must run: %w", errNoAnswer, node.Address,
				cmp.Or(node.Err, node.DialErr, errors.New("timeout")))
		}
	}
	leader, hasLeader := nodes.GetLeader()
	for _, status := range nodes.GetRecent() {
		if !hasLeader || status.Recovering || status.Instance != leader.Instance ||
			len(status.ConnectedPeers) < len(names)-1 {
			return nil, fmt.Errorf("%w: node %s has not formed a cluster with the others, and every node must run",
				errNoAnswer, status.Node)
		}
		if index := slices.IndexFunc(status.ConnectedPeers, func(peer string) bool {
			return !slices.Contains(names, peer)
		}); index >= 0 {
			return nil, fmt.Errorf("the endpoints omit node %s of cluster %s; list every node",
				status.ConnectedPeers[index], status.Cluster)
		}
	}
	return leader, nil
}

// checkOther passes if the other cluster is not the primary, and holds nothing that the backup lacks. It returns its
// status, or a zero one.
func checkOther(a *Archive, options *Options, nodes cluster.View) (*replication.Status, error) {
	status, isHealthy := nodes.GetLatest()
	// A gateway that has inherited a node's address names no cluster.
	recent := slices.DeleteFunc(nodes.GetRecent(), func(node *replication.Status) bool { return node.Cluster == "" })
	name := options.Other
	if name == "" || options.IsOtherDestroyed && len(recent) == 0 {
		return &replication.Status{}, nil
	}
	if !isHealthy || status.Recovering || len(recent) < nodes.GetQuorumSize() {
		return nil, fmt.Errorf("%w from a quorum of cluster %s, which may be the primary "+
			"(%d of its %d nodes answer); start it, or stop all its nodes for good and pass --destroyed %s",
			errNoAnswer, name, len(recent), len(nodes.Nodes), quote.FormatShellWord(string(name)))
	}
	control := &status.Control
	switch {
	case status.Cluster != name:
		return nil, fmt.Errorf("the endpoints of cluster %s lead to cluster %s", name, status.Cluster)
	case control.ClaimsAuthority(name):
		return nil,
			fmt.Errorf("cluster %s is the primary of epoch %d, and a restore would make a second one; `cutover "+
				"seed` copies its data to an empty cluster",
				name, control.Configuration.Epoch)
	case control.IsRestoring():
		return nil, fmt.Errorf("cluster %s %s", name, replication.UnfinishedRestoreAdvice)
	case !control.HoldsCopy():
		return status, nil
	case control.Link.Keyspace != a.Keyspace:
		return nil, fmt.Errorf("cluster %s holds keyspace %d, which is not that of the backup", name,
			control.Link.Keyspace)
	}
	if loss, found := status.GetCopy().FindLossByLineage(a.certain); found {
		return nil,
			fmt.Errorf("cluster %s holds changes after revision %d, up to revision %d, that the backup lacks; "+
				"`cutover recover --primary %[4]s` keeps them; "+
				"to lose them, stop its nodes for good and pass --destroyed %[4]s", name, loss.After,
				loss.Through.Revision,
				quote.FormatShellWord(string(name)))
	}
	for _, node := range recent {
		if node.BuildVersion < version.Version4 {
			return nil, fmt.Errorf("node %s of cluster %s cannot be fenced: it supports only feature version %d, "+
				"expected %d; upgrade it", node.Node, name, node.BuildVersion, version.Version4)
		}
	}
	return status, nil
}
