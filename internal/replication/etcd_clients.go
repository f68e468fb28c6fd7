package replication

import "time"

// EtcdLibrary identifies the library of a stock etcd client. A library without a constant has the first word of its user agent.
type EtcdLibrary string

// The libraries that use several endpoints, and reopen a stream that ends with Unavailable.
const (
	// LibraryClientv3 is also assumed of a connection that has made no call: clientv3 dials every endpoint at its start.
	LibraryClientv3 EtcdLibrary = "clientv3"
	// LibraryNode is the npm package etcd3, which dials an endpoint at its first call there.
	LibraryNode EtcdLibrary = "npm etcd3"
)

// MinClientv3TTLSeconds is the shortest TTL that clientv3 is granted. It renews 0.5 s after a third of the TTL, takes 0.5 s to reopen
// a stream, and gives up one TTL after the last answer. With the 2 s for which a migration step may stall, it needs 4.5 s.
const MinClientv3TTLSeconds = 5

// CanMove reports whether the library is known to continue on another endpoint.
func (l EtcdLibrary) CanMove() bool { return l == LibraryClientv3 || l == LibraryNode }

const (
	// RecentCallerPeriod is for how long a server reports a stock etcd client after its connection has ended.
	RecentCallerPeriod = 5 * time.Minute
	// MaxListedConnectionCount bounds HostClients.Connections.
	MaxListedConnectionCount = 8
)

// HostClients describes the stock etcd clients of one library on one host, as one node or gateway sees them.
// Each age is the time since an event, so that no two clocks are compared.
type HostClients struct {
	Host    string      `field:"1" json:"host"`
	Library EtcdLibrary `field:"4" json:"library"`
	// ConnectionCount omits a connection that the drain is closing, unless it is persistent.
	ConnectionCount int64 `field:"2" json:"connection_count"`
	// PersistentCount counts the connections with a stream that the drain cannot move, or that keeps coming back.
	PersistentCount int64 `field:"3" json:"persistent_count"`
	// ReturningCount counts the connections to which a stream has come back a few times. It may have moved to a gateway since.
	ReturningCount int64 `field:"14" json:"returning_count"`
	// HasStream is true if a stream is open, or may be about to reopen.
	HasStream bool `field:"5" json:"has_stream"`
	// StreamDialAge is the Age of the oldest connection with such a stream. It is 0 if the server's release does not report it.
	StreamDialAge time.Duration `field:"13" json:"stream_dial_age_ns"`
	// Connections is empty if ConnectionCount exceeds MaxListedConnectionCount.
	Connections []EtcdConnection `field:"6" json:"connections"`
	// RecentCallCount counts the calls of those connections, each with a weight that decays exponentially.
	RecentCallCount int64 `field:"7" json:"recent_call_count"`

	// CloseAges tells when clients closed connections, newest first and at most one a second. A node lists
	// only the connections that made a call and were not replaced.
	CloseAges []time.Duration `field:"8" json:"close_ages_ns"`
	// DrainedCount counts the connections that made a call, were closed by the drain and were not replaced.
	// LastDrainAge tells when the last of them was closed.
	DrainedCount int64         `field:"9" json:"drained_count"`
	LastDrainAge time.Duration `field:"10" json:"last_drain_age_ns"`
	// LastDialAge tells when the newest of the connections was opened, if there is one.
	LastDialAge time.Duration `field:"11" json:"last_dial_age_ns"`
	// ServerAge tells when the server began to accept connections.
	ServerAge time.Duration `field:"12" json:"server_age_ns"`
}

// EtcdConnection describes one connection of a stock etcd client.
type EtcdConnection struct {
	Address string `field:"1" json:"address"`
	// Age tells when the connection was opened. One that replaces a drained connection keeps its Age.
	Age time.Duration `field:"2" json:"age_ns"`
	// OriginalAge exceeds Age if the connection followed one that broke, so that it may belong to the same client.
	OriginalAge time.Duration `field:"3" json:"original_age_ns"`
	// WasRedirected is true if the client has asked for the member list, or the drain has ended one of its streams.
	WasRedirected bool `field:"4" json:"was_redirected"`
}

// EtcdMember names the node or bridge that serves etcd's API at Address.
type EtcdMember struct {
	Address string `field:"1"`
	Name    string `field:"2"`
}
