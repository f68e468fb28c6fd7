package simulation

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state"
	"github.com/zorvanne/cutover/kv"
)

// checker holds the one history that clients may ever see, and fails at the first contradiction.
// It watches every node, so it treats whatever any node has made visible as seen by a client.
type checker struct {
	*scheduler
	// decided holds every decided configuration, entered the one that clusters have reached in each epoch, and
	// newestEpoch the highest of those.
	decided     map[replication.Configuration]bool
	entered     map[replication.Epoch]replication.Configuration
	newestEpoch replication.Epoch
	// overrides maps each configuration that an operator's override has decided to the head at that time.
	overrides map[replication.Configuration]kv.Revision
	// revisions holds each visible revision, and head the latest. They form one chain until something is lost.
	revisions         map[kv.Revision]revisionRecord
	head              kv.Revision
	visibleSequence   replication.Sequence
	visibleCompaction kv.Revision
	// hasLoss is true after a fault that the promises do not cover. mayRewind is true from each such fault until
	// the next revision bump, at rewoundAt, which may leave the chain. From then on every promise holds again, for new
	// clients.
	hasLoss, mayRewind bool
	rewoundAt          kv.Revision
	// mayHaveTwoPrimaries leaves only the check that no revision is reused.
	mayHaveTwoPrimaries bool
	// Clients below firstClient ran before a rewind. lastClient is the latest to start.
	firstClient, lastClient kv.ClientID
	// valueRevisions maps each unique value to its revision, or to 0 if its write was reported as failed.
	valueRevisions map[string]kv.Revision
	assignments    map[groupEpoch]kv.ClusterName
	leasesByKey    map[string]*leaseRecord
	lockHolders    []lockHolder
	// allHolders also has those of forgotten clients. Its first lostHolderCount precede the latest
	// override or restore, so the operator was promised that no later holder overlaps them.
	allHolders      []lockHolder
	lostHolderCount int
}

type groupEpoch struct {
	group string
	epoch kv.GroupEpoch
}

func newChecker(s *scheduler, source kv.ClusterName) *checker {
	return &checker{
		scheduler: s, decided: map[replication.Configuration]bool{{Epoch: 1, Primary: source}: true, {}: true},
		overrides: map[replication.Configuration]kv.Revision{},
		entered:   map[replication.Epoch]replication.Configuration{},
		revisions: map[kv.Revision]revisionRecord{1: {}}, head: 1, valueRevisions: map[string]kv.Revision{},
		assignments: map[groupEpoch]kv.ClusterName{}, leasesByKey: map[string]*leaseRecord{},
	}
}

// checkDecision records next. Only a log that was replaced may have forgotten another decision for its epoch.
func (c *checker) checkDecision(next replication.Configuration, isLogReplaced bool) {
	for earlier := range c.decided {
		if earlier.Epoch == next.Epoch && earlier != next && !isLogReplaced {
			failf("epoch %d has two configurations: %+v and %+v", next.Epoch, earlier, next)
		}
	}
	c.decided[next] = true
}

// allowRewind records a fault that may have destroyed the only copy of a visible change.
func (c *checker) allowRewind() {
	c.hasLoss, c.mayRewind = true, true
	c.forgetClients()
}

// declareLoss records that the operator has ended a history, with an override or a restore.
func (c *checker) declareLoss() { c.lostHolderCount = len(c.allHolders) }

// forgetEpochsAfter drops the epochs that only destroyed disks had entered. An orchestrator that has lost its log may
// decide them again.
func (c *checker) forgetEpochsAfter(survivingEpoch replication.Epoch) {
	maps.DeleteFunc(c.entered, func(epoch replication.Epoch, _ replication.Configuration) bool {
		return epoch > survivingEpoch
	})
}

// forgetClients ends the promises to the running clients, whose writes and leases may be lost.
func (c *checker) forgetClients() {
	c.firstClient, c.lockHolders = c.lastClient+1, nil
	clear(c.leasesByKey)
}

// isPromised reports whether the promises apply to client.
func (c *checker) isPromised(client kv.ClientID) bool {
	return client >= c.firstClient && !c.mayHaveTwoPrimaries
}

func (c *checker) checkAssignment(group string, assignment kv.Assignment) {
	key := groupEpoch{group, assignment.Epoch}
	if earlier, found := c.assignments[key]; found && earlier != assignment.Cluster && !c.hasLoss {
		failf("group %s has two clusters at group epoch %d: %s and %s", group, assignment.Epoch, earlier,
			assignment.Cluster)
	}
	c.assignments[key] = assignment.Cluster
}

// checkCommit checks the step of a cluster's committed state from before to after.
func (c *checker) checkCommit(command *state.Command, before, after *state.View) {
	configuration := after.Control.Configuration
	if after.Control.Phase == replication.PhaseDiverged {
		failf("cluster %s diverged after %+v", after.Name, after.Position)
	}
	if earlier, found := c.entered[configuration.Epoch]; !c.decided[configuration] ||
		found && earlier != configuration && !c.hasLoss {
		failf("cluster %s entered %+v, which is undecided or differs from %+v", after.Name, configuration, earlier)
	}
	c.entered[configuration.Epoch] = configuration
	if head, isOverride := c.overrides[configuration]; isOverride && configuration.Primary == after.Name &&
		configuration != before.Control.Configuration {
		delete(c.overrides, configuration)
		if c.head != head {
			c.allowRewind() // The previous primary has made visible more since the decision.
		}
		c.declareLoss()
	}
	madeChange := after.Position != before.Position &&
		(command.Request != nil || command.Writes != nil || command.Tick != nil)
	if madeChange && configuration.Primary != after.Name {
		failf("two primaries: cluster %s made change %d in %+v", after.Name, after.Position.Sequence, configuration)
	}
	if request := command.Request; madeChange && request != nil && request.GroupEpoch != 0 {
		if route := before.Control.Routes.Get(request.Group); request.GroupEpoch < route.Epoch {
			failf("write %+v of group epoch %d passed the fence of %+v", request.ID, request.GroupEpoch, route)
		}
	}
	if command.Writes != nil {
		checkBatchFence(command.Writes, before, after)
	}
	c.newestEpoch = max(c.newestEpoch, configuration.Epoch)
	if after.IsAuthoritative() && configuration.Epoch == c.newestEpoch && !c.mayRewind && !c.mayHaveTwoPrimaries &&
		after.Position.Revision >= c.rewoundAt &&
		(after.Position.Sequence < c.visibleSequence || after.GetCompaction() < c.visibleCompaction) {
		failf("visible state was discarded: the primary %s is at sequence %d and compaction %d, but clients saw "+
			"%d and %d",
			after.Name, after.Position.Sequence, after.GetCompaction(), c.visibleSequence, c.visibleCompaction)
	}
}

// checkErasure checks a seed's erasure of a cluster that has made visible up to revision.
func (c *checker) checkErasure(cluster kv.ClusterName, revision kv.Revision) {
	if revision != 0 && !c.isAncestor(revision, c.head) && !c.mayHaveTwoPrimaries {
		failf("a seed erases revision %d, which only cluster %s holds", revision, cluster)
	}
}

func (c *checker) recordValue(value []byte, revision kv.Revision) {
	writer, _, _ := strings.Cut(string(value), "/")
	client, _ := strconv.ParseUint(writer, 10, 64)
	if earlier, found := c.valueRevisions[string(value)]; found && earlier != revision &&
		c.isPromised(kv.ClientID(client)) {
		failf("write %s has two outcomes: revisions %d and %d (0 is a reported failure)", value, earlier, revision)
	}
	c.valueRevisions[string(value)] = revision
}

// operation is a client's request, over all its attempts.
type operation struct {
	request *kv.Request
	// minRevision is the oldest revision that a reply may have.
	minRevision kv.Revision
}

func (c *checker) beginOperation(request *kv.Request) operation {
	if request.Monotonic {
		return operation{request, request.Floor}
	}
	return operation{request, c.head}
}

func (c *checker) checkReply(o operation, response *kv.Response, err *kv.Error) {
	put := o.request.Op.Put
	if txn := o.request.Op.Txn; txn != nil {
		put = txn.Then[0].Put
	}
	switch {
	case err != nil && err.Code != kv.CodeLeaseNotFound && (err.Code != kv.CodeLockDelay || !c.hasLoss) &&
		(err.Code != kv.CodeCompacted || o.request.Compact == nil):
		failf("request %+v failed: %v", o.request, err)
	case err == nil && response.Revision < o.minRevision:
		failf("stale reply to %+v: revision %d, although revision %d was seen before it was sent", o.request,
			response.Revision, o.minRevision)
	case err == nil && !c.isVisible(response.Revision):
		failf("the reply to %+v has revision %d, which no node has exposed", o.request, response.Revision)
	case put != nil && (err != nil || response.Result.Txn != nil && !response.Result.Txn.Succeeded):
		c.recordValue(put.Value, 0)
	case put != nil && c.valueRevisions[string(put.Value)] != response.Revision:
		failf("write %s was acknowledged at revision %d, but the history has it at %d", put.Value, response.Revision,
			c.valueRevisions[string(put.Value)])
	case o.request.Op.Range != nil:
		if expected := c.listPairs(response.Revision); !slices.EqualFunc(expected, response.Result.Range.KVs,
			isSamePair) {
			failf("the read at revision %d differs from the history:\n%s", response.Revision,
				cmp.Diff(expected, response.Result.Range.KVs))
		}
	}
}

func (c *checker) isVisible(revision kv.Revision) bool {
	_, found := c.revisions[revision]
	return found
}

// leaseRecord is what the holder of a lease was promised.
type leaseRecord struct {
	id     kv.LeaseID
	holder kv.ClientID
	// clockSample is that of the reply that the holder received last.
	clockSample kv.LeaseClockSample
	// validUntil is the send time of the latest acknowledged grant or renewal, plus the TTL.
	validUntil time.Duration
	// endedAt is when the end of the lease first became visible, or 0.
	endedAt time.Duration
	// revoked is true once the holder has asked to end the lease.
	revoked bool
}

func (l *leaseRecord) getKey() string { return fmt.Sprint("lease/", l.id) }

func (c *checker) checkLeaseEnd(l *leaseRecord) {
	if c.isPromised(l.holder) && l.endedAt != 0 && !l.revoked && l.endedAt < l.validUntil {
		failf("lease %d expired early: at %v, although it was valid until %v", l.id, l.endedAt, l.validUntil)
	}
}

func (c *checker) addLease(holder kv.ClientID, id kv.LeaseID, validUntil time.Duration) *leaseRecord {
	lease := &leaseRecord{id: id, holder: holder, validUntil: validUntil}
	c.leasesByKey[lease.getKey()] = lease
	return lease
}

func (c *checker) recordRenewal(lease *leaseRecord, validUntil time.Duration) {
	lease.validUntil = max(lease.validUntil, validUntil)
	c.checkLeaseEnd(lease)
}

func (c *checker) recordLeaseEnd(lease *leaseRecord) {
	if lease.endedAt == 0 {
		lease.endedAt = c.Now
	}
	c.checkLeaseEnd(lease)
}

type lockHolder struct {
	lease *leaseRecord
	token kv.Revision
}

// recordLockHolder checks that of any two holders, the one with the lower token no longer counts on its lease.
func (c *checker) recordLockHolder(lease *leaseRecord, token kv.Revision) {
	next := lockHolder{lease, token}
	c.allHolders = append(c.allHolders, next)
	if !c.isPromised(lease.holder) {
		return
	}
	for _, lost := range c.allHolders[:c.lostHolderCount] {
		if !c.mayRewind && (token <= lost.token || !lost.lease.revoked && c.Now < lost.lease.validUntil) {
			failf("two lock holders after a lost history: lease %d with token %d, and lease %d with token %d",
				lost.lease.id, lost.token, lease.id, token)
		}
	}
	for _, other := range c.lockHolders {
		earlier := other
		if token < other.token {
			earlier = next
		}
		if token == other.token || !earlier.lease.revoked && c.Now < earlier.lease.validUntil {
			failf("two lock holders: lease %d with token %d, and lease %d with token %d", other.lease.id, other.token,
				lease.id, token)
		}
	}
	c.lockHolders = append(c.lockHolders, next)
}
