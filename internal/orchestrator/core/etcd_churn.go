package core

import "time"

// The servers' statuses are taken at different instants, so a client that starts or exits between two of them appears to have no
// gateway until the next poll. In a large fleet that always holds for some host. See journal/etcd-retire-gate.md.

// hostRecord is what a retire has seen of one host. A host is clear while it has no dependent client.
type hostRecord struct {
	// clearSince is the start of the current clear period, and is zero while the host is not clear.
	clearSince time.Time
	// clearAt is when the oldest status of the latest clear observation arrived.
	clearAt time.Time
	// hasPassed is true once the host has been clear for retireGateDuration, and until clearAt is out of date.
	hasPassed bool
}

// recordObservation reports whether the host has passed and its latest clear observation is still fresh. statusAge is that of the oldest status.
func (r *hostRecord) recordObservation(isClear bool, now time.Time, statusAge time.Duration) bool {
	if !isClear {
		r.clearSince, r.hasPassed = time.Time{}, r.hasPassed && now.Sub(r.clearAt) <= maxStatusAge
		return r.hasPassed
	}
	if r.clearSince.IsZero() {
		r.clearSince = now
	}
	r.clearAt, r.hasPassed = now.Add(-statusAge), r.hasPassed || now.Sub(r.clearSince) >= retireGateDuration
	return r.hasPassed
}

// hostRecords covers a period in which every tick saw all the source's clients.
type hostRecords struct {
	// byHost holds the hosts that have had a dependent client, and others stands for all the rest.
	byHost map[etcdHostKey]*hostRecord
	others hostRecord
}

// findPassedEtcdHosts returns the hosts whose dependent clients are newer than the oldest status that the gate accepts.
func (t *tick) findPassedEtcdHosts() map[etcdHostKey]bool {
	if t.checkClientCounts(t.source) != nil || t.source.checkNodesObserved() != nil || t.source.describeUncountedNodes() != "" {
		return nil
	}
	records := &t.task.etcdHosts
	if t.measureCondition("etcd hosts", t.task.serial) == 0 {
		*records = hostRecords{byHost: map[etcdHostKey]*hostRecord{}}
	}
	var statusAge time.Duration
	for _, view := range t.source.views {
		if t.source.isFresh(view) {
			statusAge = max(statusAge, view.Age)
		}
	}
	isDependent, passed := map[etcdHostKey]bool{}, map[etcdHostKey]bool{}
	for _, host := range t.listBlockingEtcdHosts() {
		key := etcdHostKey{host.Host, host.Library}
		if isDependent[key] = true; records.byHost[key] == nil {
			records.byHost[key] = new(records.others)
		}
	}
	records.others.recordObservation(true, t.now, statusAge)
	for key, record := range records.byHost {
		passed[key] = record.recordObservation(!isDependent[key], t.now, statusAge)
	}
	return passed
}
