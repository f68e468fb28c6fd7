package store

import "github.com/zorvanne/cutover/internal/replication"

// listSessions leaves out the servers' own sessions, and those of stock clients.
func (n *Node) listSessions() (sessions []replication.Session) {
	n.sessions.visitSessions(func(string) bool { return true }, func(s *session) {
		described := replication.Session{
			Client: s.hello.Client, Group: s.hello.Group, Identity: s.hello.Identity, Address: s.hello.Address,
			WatchCount: s.tally[tallyWatches], UsesGateway: s.hello.IsMultiplexed,
			FollowsTopology: s.hello.Topology.NextVersion > 0,
		}
		switch {
		case s.hello.IsPoolSession():
			return
		case s.tally[tallyActive] > 0:
			described.State = replication.SessionActive
		case s.tally[tallyUnresponsive] > 0:
			described.State = replication.SessionUnresponsive
		case s.tally[tallyIdle] > 0:
			described.State = replication.SessionIdle
		default:
			return
		}
		sessions = append(sessions, described)
	})
	return sessions
}
