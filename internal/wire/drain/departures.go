package drain

import (
	"slices"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
)

const (
	// redialPeriod is for how long the next connection of a host counts as the replacement of one that ended.
	redialPeriod = 10 * time.Second
	// closeAgeResolution is the least difference between two entries of HostClients.CloseAges.
	closeAgeResolution = time.Second
	// maxDepartureCount bounds a departureLog. A full log records nothing until entries expire.
	maxDepartureCount = 1 << 17
)

// departure is a connection that has ended, or that the drain is closing.
type departure struct {
	usage
	time                  time.Time
	isDrained, isReplaced bool
}

// departureLog remembers the connections that ended in the last replication.RecentCallerPeriod, because
// their clients may call again. It does no I/O and reads no clock. The zero value is empty.
type departureLog struct {
	// byHost holds each host's departures, oldest first.
	byHost    map[string][]departure
	count     int
	expiredAt time.Time
}

func (l *departureLog) addDeparture(host string, entry departure) {
	if l.expireDepartures(entry.time); l.count == maxDepartureCount {
		return
	}
	if l.byHost == nil {
		l.byHost = map[string][]departure{}
	}
	l.byHost[host] = append(l.byHost[host], entry)
	l.count++
}

// takeUsage returns the initial usage of a connection that host opens now.
func (l *departureLog) takeUsage(host string, now time.Time) usage {
	initial, entries := usage{dialedAt: now, firstDialedAt: now}, l.byHost[host]
	for index := len(entries) - 1; index >= 0 && now.Sub(entries[index].time) < redialPeriod; index-- {
		entry := &entries[index]
		// Another library does not redial, so the new connection would be some other client's.
		if entry.isReplaced || !entry.getLibrary().CanMove() {
			continue
		}
		if initial.firstDialedAt, initial.calledAt = entry.firstDialedAt, entry.calledAt; entry.isDrained {
			initial = entry.usage
			initial.library = ""
		}
		entry.isReplaced = true
		// One replaced entry a second is enough for a gateway's CloseAges, and keeps this search short.
		if index > 0 && entries[index-1].isReplaced && entry.time.Sub(entries[index-1].time) < closeAgeResolution {
			l.byHost[host] = slices.Delete(entries, index, index+1)
			l.count--
		}
		break
	}
	return initial
}

// expireDepartures makes at most one pass a second.
func (l *departureLog) expireDepartures(now time.Time) {
	if now.Sub(l.expiredAt) < time.Second {
		return
	}
	l.expiredAt = now
	for host, entries := range l.byHost {
		kept := slices.DeleteFunc(entries, func(entry departure) bool { return now.Sub(entry.time) > replication.RecentCallerPeriod })
		l.count -= len(entries) - len(kept)
		if l.byHost[host] = kept; len(kept) == 0 {
			delete(l.byHost, host)
		}
	}
}

// summarizeDepartures adds the departures to summary. It omits those that did no call or were replaced, unless includesAll is true.
func (l *departureLog) summarizeDepartures(summary hostSummary, includesAll bool, now time.Time) {
	l.expireDepartures(now)
	for host, entries := range l.byHost {
		for _, entry := range slices.Backward(entries) {
			if !includesAll && (entry.isReplaced || entry.calledAt.IsZero()) {
				continue
			}
			clients, age := summary.getClients(host, entry.getLibrary()), now.Sub(entry.time)
			if entry.isDrained {
				if clients.DrainedCount++; clients.DrainedCount == 1 {
					clients.LastDrainAge = age
				}
			} else if count := len(clients.CloseAges); count == 0 || age-clients.CloseAges[count-1] >= closeAgeResolution {
				clients.CloseAges = append(clients.CloseAges, age)
			}
		}
	}
}
