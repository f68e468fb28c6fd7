package drain

import (
	"slices"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
)

const (
	// redialPeriod is for how long the next connection of a host counts as the replacement of any that ended.
	// Later it replaces only one that was drained or lasted longer than that, whose client may have been paused or cut off.
	redialPeriod = 10 * time.Second
	// promptRedialPeriod exceeds the time that a running client takes to replace a drained connection.
	promptRedialPeriod = 250 * time.Millisecond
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
	// isVoluntary is true if the client closed the connection. Only a prompt dial replaces it, as after a proxy's close.
	isVoluntary bool
	// isClosedByClient is true also on a gateway, and for a connection without a call.
	isClosedByClient bool
}

// isExitedJob reports whether the client closed a short connection and has not promptly redialed.
func (d *departure) isExitedJob(now time.Time) bool {
	return d.isClosedByClient && d.time.Sub(d.dialedAt) < redialPeriod && now.Sub(d.time) >= promptRedialPeriod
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

// findReplacedIndex returns the index of the entry that a connection replaces if it is opened now, or -1.
// A recently drained entry has priority, because its client is known to redial.
func findReplacedIndex(entries []departure, now time.Time) int {
	replacedIndex := -1
	for index, entry := range slices.Backward(entries) {
		isRecent := now.Sub(entry.time) < redialPeriod
		switch {
		case !isRecent && replacedIndex >= 0:
			return replacedIndex
		// Another library does not redial, so the new connection would be some other client's.
		case entry.isReplaced || !entry.getLibrary().CanMove() || !isRecent && !entry.isDrained && entry.time.Sub(entry.dialedAt) < redialPeriod:
		case entry.isVoluntary && now.Sub(entry.time) >= promptRedialPeriod:
		case entry.isDrained:
			return index
		case replacedIndex < 0:
			replacedIndex = index
		}
	}
	return replacedIndex
}

// takeUsage returns the initial usage of a connection that host opens now.
func (l *departureLog) takeUsage(host string, now time.Time) usage {
	initial, entries := usage{dialedAt: now, firstDialedAt: now}, l.byHost[host]
	index := findReplacedIndex(entries, now)
	if index < 0 {
		return initial
	}
	entry := &entries[index]
	initial.firstDialedAt, initial.calledAt, initial.wasRedirected = entry.firstDialedAt, entry.calledAt, entry.wasRedirected
	if entry.isExitedJob(now) {
		// A series of jobs would otherwise pass the first one's dial time to an unrelated client.
		initial.firstDialedAt = now
	}
	if entry.isDrained && now.Sub(entry.time) < redialPeriod {
		initial = entry.usage
		initial.library = ""
	}
	entry.isReplaced = true
	// One replaced entry a second is enough for a gateway's CloseAges, and keeps this search short.
	if index > 0 && entries[index-1].isReplaced && entry.time.Sub(entries[index-1].time) < closeAgeResolution {
		l.byHost[host] = slices.Delete(entries, index, index+1)
		l.count--
	}
	return initial
}

// isRedialDue reports whether a client of host is about to replace a drained connection.
func (l *departureLog) isRedialDue(host string, now time.Time) bool {
	for _, entry := range slices.Backward(l.byHost[host]) {
		if now.Sub(entry.time) >= promptRedialPeriod {
			break
		}
		if entry.isDrained && !entry.isReplaced {
			return true
		}
	}
	return false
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
			// The npm client redials only when it next selects this server, so no connection may exist to report returningUntil.
			if entry.isDrained && entry.library == replication.LibraryNode && now.Before(entry.returningUntil) {
				clients := summary.getClients(host, entry.library)
				clients.ReturningCount = max(clients.ReturningCount, 1)
			}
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
