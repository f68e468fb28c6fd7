package drain

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
)

const (
	// maxListedAddressCount bounds Status.UnmanagedClients.
	maxListedAddressCount = 100
	// summaryLifetime lets all pollers of the status share one pass over the connections.
	summaryLifetime = 100 * time.Millisecond
)

type hostKey struct {
	host    string
	library replication.EtcdLibrary
}

type hostSummary map[hostKey]*replication.HostClients

func (s hostSummary) getClients(host string, library replication.EtcdLibrary) *replication.HostClients {
	key := hostKey{host, library}
	if s[key] == nil {
		s[key] = &replication.HostClients{Host: host, Library: library}
	}
	return s[key]
}

func (s hostSummary) addStreams(c *connection, now time.Time) {
	if len(c.streams) > 0 || c.mayReopenStream(now) {
		used := c.getUsage()
		clients := s.getClients(c.host, used.getLibrary())
		clients.HasStream, clients.StreamDialAge = true, max(clients.StreamDialAge, now.Sub(used.dialedAt))
	}
}

// FillStatus sets the fields of status that describe etcd clients.
func (t *Table) FillStatus(status *replication.Status) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if now := time.Now(); now.Sub(t.summarizedAt) >= summaryLifetime {
		t.summarizedAt = now
		t.hosts, t.addresses = t.summarizeClients(now)
	}
	status.UnmanagedHosts, status.UnmanagedClients, status.IsEtcdBusy = t.hosts, t.addresses, t.Load.IsBusy()
}

func (t *Table) summarizeClients(now time.Time) (hosts []replication.HostClients, addresses []string) {
	summary := hostSummary{}
	for c := range t.connections {
		if t.addToSummary(summary, c, now) && len(addresses) < maxListedAddressCount {
			addresses = append(addresses, c.address)
		}
	}
	if !t.state.Retired {
		t.departures.summarizeDepartures(summary, t.IsGateway, now)
		t.expireReopeningConnections(now)
		for _, c := range t.reopeningConnections {
			summary.addStreams(c, now)
		}
	}
	for _, clients := range summary {
		if clients.ServerAge = now.Sub(t.startedAt); clients.ConnectionCount > replication.MaxListedConnectionCount {
			clients.Connections = nil
		}
		slices.SortFunc(clients.Connections, func(a, b replication.EtcdConnection) int { return cmp.Compare(a.Age, b.Age) })
		hosts = append(hosts, *clients)
	}
	slices.SortFunc(hosts, func(a, b replication.HostClients) int {
		return cmp.Or(cmp.Compare(a.Host, b.Host), cmp.Compare(a.Library, b.Library))
	})
	slices.Sort(addresses)
	return hosts, addresses
}

// addToSummary reports whether c counts as a connection.
func (t *Table) addToSummary(summary hostSummary, c *connection, now time.Time) bool {
	used, isPersistent := c.getUsage(), c.isPersistent(now)
	clients := summary.getClients(c.host, used.getLibrary())
	summary.addStreams(c, now)
	if c.isReturning() || now.Before(used.returningUntil) {
		clients.ReturningCount++
	}
	// The departure of a closing connection, or its replacement, stands for the client.
	if c.isClosing && !isPersistent && !t.state.Retired {
		return false
	}
	if clients.ConnectionCount++; clients.ConnectionCount == 1 || now.Sub(used.dialedAt) < clients.LastDialAge {
		clients.LastDialAge = now.Sub(used.dialedAt)
	}
	if isPersistent {
		clients.PersistentCount++
	}
	clients.RecentCallCount += int64(math.Round(used.getCallWeight(now)))
	if clients.ConnectionCount <= replication.MaxListedConnectionCount {
		clients.Connections = append(clients.Connections, replication.EtcdConnection{
			Address: c.address, Age: now.Sub(used.dialedAt), OriginalAge: now.Sub(used.firstDialedAt), WasRedirected: used.wasRedirected,
		})
	}
	return true
}
