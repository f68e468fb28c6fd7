package drain

import (
	"math"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
)

// callDecayPeriod is the time in which the weight of a call falls by a factor of e.
const callDecayPeriod = 30 * time.Second

// usage is what one client has done on this server. It passes to the connection that replaces a drained one.
type usage struct {
	// library is empty until the first call on the connection.
	library replication.EtcdLibrary
	// dialedAt, firstDialedAt and wasRedirected are reported in a replication.EtcdConnection.
	dialedAt, firstDialedAt time.Time
	wasRedirected           bool
	// calledAt is zero until the first call. callWeight is the weight of all calls at that time.
	calledAt   time.Time
	callWeight float64
	// returningUntil prolongs the report of isReturning after the counts of ended streams have started again.
	returningUntil time.Time
}

func (u *usage) getLibrary() replication.EtcdLibrary {
	if u.library == "" {
		return replication.LibraryClientv3
	}
	return u.library
}

func (u *usage) recordCall(now time.Time) { u.callWeight, u.calledAt = u.getCallWeight(now)+1, now }

func (u *usage) getCallWeight(now time.Time) float64 {
	return u.callWeight * math.Exp(-max(0, now.Sub(u.calledAt).Seconds())/callDecayPeriod.Seconds())
}
