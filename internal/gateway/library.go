package gateway

import (
	"cmp"
	"maps"
	"net"
	"slices"
	"sync"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

// libraryName is the replication.HostClients.Library of the client library.
const libraryName = "cutover"

// SetSite lets s serve library clients, and must precede Open. They see it as a cluster called name, so a client that lists
// the site's clusters too prefers those. getSite returns the site's newest known state, or nil, and must not block.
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
	// libraryCounts is indexed by host.
	libraryCounts map[string]int64
}

func (c *sessionCounts) addSessions(hello *kv.Hello, delta int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.total += delta
	if hello.Unmanaged {
		return
	}
	if c.libraryCounts == nil {
		c.libraryCounts = map[string]int64{}
	}
	host, _, _ := net.SplitHostPort(hello.Address) // A session of this process has no host.
	c.libraryCounts[host] += int64(delta)
	if c.libraryCounts[host] == 0 {
		delete(c.libraryCounts, host)
	}
}

// CountSessions returns the number of open sessions.
func (s *Service) CountSessions() int {
	s.counts.mutex.Lock()
	defer s.counts.mutex.Unlock()
	return s.counts.total
}

// ListLibraryHosts returns the hosts of the library clients that have a session, sorted.
func (s *Service) ListLibraryHosts() (hosts []replication.HostClients) {
	s.counts.mutex.Lock()
	defer s.counts.mutex.Unlock()
	for _, host := range slices.Sorted(maps.Keys(s.counts.libraryCounts)) {
		hosts = append(hosts, replication.HostClients{Host: host, Library: libraryName, ConnectionCount: s.counts.libraryCounts[host]})
	}
	return hosts
}
