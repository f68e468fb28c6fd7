package core

import (
	"slices"
	"time"
)

// The servers' statuses are taken at different instants, so a client that starts or exits between two of them appears to have no
// gateway until the next poll. In a large fleet that always holds for some host. See journal/etcd-retire-gate.md.

const (
	// streamMoveTimeout bounds a retire's wait for a client's streams to leave the source. clientv3 tries its next endpoint about every 0.6 s.
	streamMoveTimeout = 10 * time.Second
	// clientStartPeriod is the time in which a new client opens its first streams. It equals the time for which an older one must have none.
	clientStartPeriod = 2500 * time.Millisecond
	// minChurnHostCount is the number of hosts with a client start within streamMoveTimeout from which some
	// client is nearly always too new to have moved its streams, so that waiting for new clients gains nothing.
	minChurnHostCount = 10
)

// hostRecord is what a retire has seen of one host. A host is clear while it has no dependent client.
type hostRecord struct {
	// clearSince is the start of the current clear period, and is zero while the host is not clear.
	clearSince time.Time
	// clearAt is when the oldest status of the latest clear observation arrived.
	clearAt time.Time
	// hasPassed is true once the host has been clear for retireGateDuration, and until clearAt is out of date.
	hasPassed bool
}

// recordObservation updates hasPassed. statusAge is that of the oldest status.
func (r *hostRecord) recordObservation(isClear bool, now time.Time, statusAge time.Duration) {
	if !isClear {
		r.clearSince, r.hasPassed = time.Time{}, r.hasPassed && now.Sub(r.clearAt) <= maxStatusAge
		return
	}
	if r.clearSince.IsZero() {
		r.clearSince = now
	}
	r.clearAt, r.hasPassed = now.Add(-statusAge), r.hasPassed || now.Sub(r.clearSince) >= retireGateDuration
}

// hostEvidence records a host's streams apart from its other signs of a dependent client. Any client that lists the source opens
// some of its new streams there, so streams has to pass only once. Those of a source-only client never leave.
type hostEvidence struct {
	clients, streams hostRecord
	// newStreams is like streams, but includes the clients that started during the retire, and has to pass again for each.
	newStreams hostRecord
}

// checkNewClient reports whether a client that started during the retire may have a stream that has not left the source, and that client's age.
// elapsed is the age of the retire. Clients that start after streamMoveTimeout do not count, which bounds the wait.
func (e *hostEvidence) checkNewClient(reports etcdReports, elapsed time.Duration, now time.Time, statusAge time.Duration) (hasStream bool, age time.Duration) {
	age, found := reports.findNewestClient(elapsed - streamMoveTimeout)
	if !found || age >= elapsed {
		return false, 0
	}
	hasStream = reports.hasUnmovedStream(elapsed - streamMoveTimeout)
	if e.newStreams.hasPassed = e.newStreams.hasPassed && age >= clientStartPeriod; !e.newStreams.hasPassed {
		e.newStreams.recordObservation(!hasStream, now, statusAge)
	}
	return hasStream && !e.newStreams.hasPassed, age
}

func (e *hostEvidence) recordObservation(isDependent, hasStream bool, now time.Time, statusAge time.Duration) {
	e.clients.recordObservation(!isDependent, now, statusAge)
	if !e.streams.hasPassed {
		e.streams.recordObservation(!hasStream, now, statusAge)
	}
}

// hostRecords covers a period in which every tick saw all the source's clients.
type hostRecords struct {
	// byHost holds the hosts that a server has reported, and others stands for all the rest.
	byHost map[etcdHostKey]*hostEvidence
	others hostEvidence
	// hasChurn is true once minChurnHostCount has been reached.
	hasChurn bool
}

// hasRecentMove reports whether some host's streams left the source in the last streamMoveTimeout. Each attempt of a client reaches a
// gateway by chance, so the time until the last host's streams leave grows with the number of hosts, but the interval between two hosts does not.
func (r *hostRecords) hasRecentMove(now time.Time) bool {
	for _, evidence := range r.byHost {
		if evidence.streams.hasPassed && now.Sub(evidence.streams.clearSince) < streamMoveTimeout {
			return true
		}
	}
	return false
}

// findPassedEtcdHosts returns the hosts whose dependent clients are newer than the oldest status that the gate accepts. For streamMoveTimeout,
// from the start of the retire or of a new client, or from the last move of a host's streams, they include pendingCount hosts whose streams have not left the source, for which the retire must wait.
func (t *tick) findPassedEtcdHosts() (passed map[etcdHostKey]bool, pendingCount int) {
	waitDuration := t.measureCondition("etcd streams", t.task.serial)
	if t.checkClientCounts(t.source) != nil || t.source.checkNodesObserved() != nil || t.source.describeUncountedNodes() != "" {
		return nil, 0
	}
	records, elapsed := &t.task.etcdHosts, t.measureCondition("etcd hosts", t.task.serial)
	if elapsed == 0 {
		*records = hostRecords{byHost: map[etcdHostKey]*hostEvidence{}}
	}
	canWait := waitDuration < streamMoveTimeout || waitDuration < 2*streamMoveTimeout && records.hasRecentMove(t.now)
	var statusAge time.Duration
	for _, view := range t.source.views {
		if t.source.isFresh(view) {
			statusAge = max(statusAge, view.Age)
		}
	}
	isDependent, hasStream, isReturning := map[etcdHostKey]bool{}, map[etcdHostKey]bool{}, map[etcdHostKey]bool{}
	// newClientAges has the hosts on which a new client may have a stream.
	newClientAges, churnHostCount := map[etcdHostKey]time.Duration{}, 0
	abandoned := t.listAbandonedEtcdHosts()
	for key, reports := range t.collectEtcdReports() {
		if slices.Contains(abandoned, key.host) {
			continue
		}
		host := describeEtcdHost(key, *reports)
		isDependent[key], hasStream[key] = host.DependentCount > 0 && host.Reason != unmovedStreamReason, reports.hasUnmovedStream(elapsed)
		isReturning[key] = reports.countReturningClients() > 0 && (!records.hasChurn || !reports.isChanceReturnOfNewClient(elapsed))
		if records.byHost[key] == nil {
			records.byHost[key] = new(records.others)
		}
		if hasNewStream, age := records.byHost[key].checkNewClient(*reports, elapsed, t.now, statusAge); hasNewStream {
			newClientAges[key] = age
		}
		if age, found := reports.findNewestClient(0); found && age < streamMoveTimeout {
			churnHostCount++
		}
	}
	if records.hasChurn = records.hasChurn || churnHostCount >= minChurnHostCount; records.hasChurn {
		clear(newClientAges)
	}
	records.others.recordObservation(false, false, t.now, statusAge)
	passed = map[etcdHostKey]bool{}
	for key, evidence := range records.byHost {
		evidence.recordObservation(isDependent[key], hasStream[key], t.now, statusAge)
		// A returning stream counts even if its client is new, or its host has passed.
		isUnmoved := isReturning[key] || hasStream[key] && !evidence.streams.hasPassed
		newClientAge, hasNewStream := newClientAges[key]
		if isUnmoved && canWait || hasNewStream {
			pendingCount++
		}
		passed[key] = evidence.clients.hasPassed && newClientAge < streamMoveTimeout && (!isUnmoved || canWait)
	}
	return passed, pendingCount
}
