package gateway

import (
	"cmp"
	"net"
	"slices"
	"sync"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

// These are the replication.HostClients.Library of the client library, and of a node that forwards its clients.
const (
	libraryName   = "cutover"
	forwarderName = "forwarding node"
)

// SetSite lets s serve library clients, and must precede Open. They see it as a cluster called name, so a client that
// lists the site's clusters too prefers those. getSite returns the site's newest known state, or nil, and must not
// block.
func (s *Service) SetSite(name kv.ClusterName, getSite func() *replication.Control) {
	s.name, s.getSite = name, getSite
}

// getNotice gives a client the assignment of its own group, whose fence then applies to its relayed writes.
func (s *Service) getNotice(hello *kv.Hello, isServing bool, keyspace kv.KeyspaceID) kv.Notice {
	notice := kv.Notice{Cluster: s.name, Serving: isServing, Keyspace: keyspace}
	if site := s.getSite(); site != nil {
		notice.Assignment = site.Routes.Get(cmp.Or(hello.Group, kv.DefaultGroup)).GetAssignment(hello.Client)
		notice.Linked = site.Configuration.Mode != replication.ModeStandalone
		notice.ClusterEpoch = uint64(site.Configuration.Epoch)
	}
	return notice
}

// sessionCounts counts open sessions. The zero value is ready to use.
type sessionCounts struct {
	mutex sync.Mutex
	total int
	// byHost has keys without a ConnectionCount.
	byHost map[replication.HostClients]int64
}

func (c *sessionCounts) addSessions(hello *kv.Hello, delta int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.total += delta
	if hello.IsMonitor {
		return
	}
	key := replication.HostClients{Library: libraryName}
	if hello.Unmanaged {
		if !hello.IsPoolSession() {
			return
		}
		key.Library = forwarderName
	}
	if c.byHost == nil {
		c.byHost = map[replication.HostClients]int64{}
	}
	key.Host, _, _ = net.SplitHostPort(hello.Address) // A session of this process has no host.
	c.byHost[key] += int64(delta)
	if c.byHost[key] == 0 {
		delete(c.byHost, key)
	}
}

// CountSessions returns the number of open sessions.
func (s *Service) CountSessions() int {
	s.counts.mutex.Lock()
	defer s.counts.mutex.Unlock()
	return s.counts.total
}

// ListLibraryHosts returns the hosts of the library clients that have a session, sorted.
func (s *Service) ListLibraryHosts() []replication.HostClients {
	return s.counts.listHosts(libraryName)
}

func (c *sessionCounts) listHosts(library replication.EtcdLibrary) (hosts []replication.HostClients) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for clients, sessionCount := range c.byHost {
		if clients.Library == library {
			clients.ConnectionCount = sessionCount
			hosts = append(hosts, clients)
		}
	}
	slices.SortFunc(hosts, func(a, b replication.HostClients) int { return cmp.Compare(a.Host, b.Host) })
	return hosts
}
