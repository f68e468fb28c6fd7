package drain

import (
	"slices"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
)

// maxListedDialCount bounds HostClients.EndedDialAges, and HostClients.RedialAges.
const maxListedDialCount = 128

// pastDial is a dial whose time no open connection reports as its Age.
type pastDial struct {
	key                  hostKey
	dialedAt, recordedAt time.Time
	// isRedial is true if the connection inherited the Age of a drained one. Otherwise it has ended.
	isRedial bool
}

// dialLog holds up to maxDepartureCount entries of the last replication.RecentCallerPeriod, oldest first. It reads no clock.
type dialLog []pastDial

func (l *dialLog) addDial(entry pastDial) {
	if l.expireDials(entry.recordedAt); len(*l) < maxDepartureCount {
		*l = append(*l, entry)
	}
}

func (l *dialLog) expireDials(now time.Time) {
	for len(*l) > 0 && now.Sub((*l)[0].recordedAt) > replication.RecentCallerPeriod {
		*l = (*l)[1:]
	}
}

func (l *dialLog) summarizeDials(summary hostSummary, now time.Time) {
	l.expireDials(now)
	for _, entry := range slices.Backward(*l) {
		summary.addDial(entry, now)
	}
}

// addDial does nothing unless the summary lists connections of entry.key.
func (s hostSummary) addDial(entry pastDial, now time.Time) {
	clients := s[entry.key]
	if clients == nil || clients.ConnectionCount == 0 || clients.ConnectionCount > replication.MaxListedConnectionCount {
		return
	}
	ages := &clients.EndedDialAges
	if entry.isRedial {
		ages = &clients.RedialAges
	}
	if len(*ages) < maxListedDialCount {
		*ages = append(*ages, now.Sub(entry.dialedAt))
	}
}
