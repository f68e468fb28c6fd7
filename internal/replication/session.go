package replication

import "github.com/zorvanne/cutover/kv"

// SessionState is how a node counts a session.
type SessionState string

// The states. GroupClients describes them.
const (
	SessionActive       SessionState = "active"
	SessionUnresponsive SessionState = "unresponsive"
	SessionIdle         SessionState = "idle"
)

// Session describes one session of a library client on one node.
type Session struct {
	Client     kv.ClientID  `field:"1"`
	Group      string       `field:"2"`
	Identity   string       `field:"3"`
	Address    string       `field:"4"`
	State      SessionState `field:"5"`
	WatchCount int64        `field:"6"`
	// UsesGateway is true if a gateway carries the session.
	UsesGateway bool `field:"7"`
	// FollowsTopology is false for a client that uses only the addresses that it was started with.
	FollowsTopology bool `field:"8"`
}
