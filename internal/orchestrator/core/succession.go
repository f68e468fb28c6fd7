package core

import (
	"slices"
	"time"
)

const (
	// ReplicaPollInterval separates two polls of a node by each replica.
	ReplicaPollInterval = 200 * time.Millisecond
	// reachQueryInterval separates two queries of a leader, unless its count of reachable clusters falls.
	reachQueryInterval = time.Second
	// maxOfferStatusAge is less than the outage after which the leader can miss a status for maxStatusAge.
	maxOfferStatusAge = maxStatusAge - ReplicaPollInterval - 20*time.Millisecond
)

// Reach is a replica's count of the clusters that give it a quorum of statuses. The replicas exchange it
// through their log, but it is no part of State. The leader sends a query, and a replica that reaches more sends an
// offer.
type Reach struct {
	Replica string `json:"replica"`
	// Term and Serial identify a query. An offer repeats them.
	Term         Term   `json:"term"`
	Serial       uint64 `json:"serial"`
	IsOffer      bool   `json:"is_offer,omitempty"`
	ClusterCount int    `json:"cluster_count"`
}

// SuccessionInput is everything that a Succession's tick depends on.
type SuccessionInput struct {
	Now      time.Time
	Term     Term
	IsLeader bool
	State    State
	// Observations holds this replica's own observation of each site.
	Observations map[string]Observation
	// Query and Offer are the latest of each in the log.
	Query, Offer Reach
}

// SuccessionOutput is what the driver must do after a tick.
type SuccessionOutput struct {
	// Reach is to be proposed to the log. It may be lost.
	Reach *Reach
	// Successor names the replica to transfer the leadership to, or is empty.
	Successor string
}

// Succession moves the leadership to a replica that reaches more clusters than the leader. Each transfer raises
// the leader's count, so transfers cannot loop, and a cluster that is down causes none. See
// journal/orchestrator-succession.md.
type Succession struct {
	// Replica is this replica's name.
	Replica string

	// query is the latest that this replica sent or saw, at queryTime. isOpen is true until it is answered or obsolete.
	query     Reach
	queryTime time.Time
	isOpen    bool
	// reachableAtQuery holds the clusters that a follower reached at queryTime.
	reachableAtQuery []clusterKey
}

type clusterKey struct {
	site string
	role Role
}

// Tick advances s. Call it on every replica, every 20 to 50 ms.
func (s *Succession) Tick(input SuccessionInput) SuccessionOutput {
	if input.IsLeader {
		return s.tickLeader(input)
	}
	return s.tickFollower(input)
}

func (s *Succession) tickLeader(input SuccessionInput) SuccessionOutput {
	reachable, total := input.listReachableClusters(maxStatusAge)
	count, offer := len(reachable), input.Offer
	switch {
	case count == total:
		s.isOpen = false
	case s.query.Term != input.Term || input.Now.Sub(s.queryTime) >= reachQueryInterval || count < s.query.ClusterCount:
		s.query = Reach{Replica: s.Replica, Term: input.Term, Serial: s.query.Serial + 1, ClusterCount: count}
		s.queryTime, s.isOpen = input.Now, true
		return SuccessionOutput{Reach: new(s.query)}
	case s.isOpen && offer.Term == s.query.Term && offer.Serial == s.query.Serial:
		s.isOpen = false
		if offer.ClusterCount > count {
			return SuccessionOutput{Successor: offer.Replica}
		}
	}
	return SuccessionOutput{}
}

// tickFollower counts a cluster only if it answers both before and after the query. Otherwise
// one that has just stopped or started, and that the replicas poll at different times, would count.
func (s *Succession) tickFollower(input SuccessionInput) SuccessionOutput {
	if input.Query != s.query && input.Query.Term == input.Term {
		s.query, s.queryTime, s.isOpen = input.Query, input.Now, true
		s.reachableAtQuery, _ = input.listReachableClusters(maxOfferStatusAge)
	}
	queryAge := input.Now.Sub(s.queryTime)
	if !s.isOpen || s.query.Term != input.Term || queryAge == 0 || queryAge > maxStatusAge {
		return SuccessionOutput{}
	}
	reachable, _ := input.listReachableClusters(queryAge)
	count := len(slices.DeleteFunc(reachable, func(key clusterKey) bool {
		return !slices.Contains(s.reachableAtQuery, key)
	}))
	if count <= s.query.ClusterCount {
		return SuccessionOutput{}
	}
	s.isOpen = false
	return SuccessionOutput{
		Reach: &Reach{
			Replica: s.Replica, Term: s.query.Term, Serial: s.query.Serial, IsOffer: true, ClusterCount: count,
		},
	}
}

// listReachableClusters counts the clusters of the sites that are not idle, and returns those with a quorum of statuses
// up to maxAge old.
func (i SuccessionInput) listReachableClusters(maxAge time.Duration) (reachable []clusterKey, total int) {
	for name, site := range i.State.Sites {
		if site.isIdle() {
			continue
		}
		for _, cluster := range []*observedCluster{
			{Cluster: site.Site.Source, role: RoleSource}, {Cluster: site.Site.Target, role: RoleTarget},
		} {
			answeredCount := 0
			for _, view := range i.Observations[name][cluster.role] {
				if cluster.isRecent(view) && view.Age <= maxAge {
					answeredCount++
				}
			}
			total++
			if answeredCount >= cluster.getQuorumSize() {
				reachable = append(reachable, clusterKey{name, cluster.role})
			}
		}
	}
	return reachable, total
}
