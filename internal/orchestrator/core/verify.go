package core

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

const (
	// ScanTimeout bounds one Scan call.
	ScanTimeout = 2 * time.Minute
	// maxScanAttemptCount is how often a comparison starts before it counts as unable to run.
	maxScanAttemptCount = 5
	// maxVerificationLag replaces gates.max_lag once a verification has begun. Its own reads cause a lag, and a scan
	// waits for its revision.
	maxVerificationLag = 30 * time.Second
	// maxListedBucketCount bounds the differing buckets whose keys are fetched.
	maxListedBucketCount = 16
)

// verdict is the result of a verification. If compared is false, it could not run.
type verdict struct {
	compared, passed bool
	message          string
}

// verification compares the two clusters at one revision: first the hashes of
// all buckets, and then, if some differ, the keys of those buckets.
type verification struct {
	seed         replication.SeedID
	inspection   inspection
	attemptCount int
	// request is nil between attempts.
	request *replication.ScanRequest
	started time.Time
	scans   [2]scan
	// differingBucketCount is nonzero once the first round has found a difference.
	differingBucketCount int
	verdict              *verdict
}

type scan struct {
	id        CommandID
	nodeIndex int
	result    *replication.ScanResult
	err       error
}

func (v *verification) receiveResult(result Result) {
	v.inspection.receiveResult(result)
	for role := range v.scans {
		if pending := &v.scans[role]; pending.id == result.ID && pending.result == nil {
			pending.result, pending.err = result.Scan, result.Err
		}
	}
}

// advanceVerification starts or continues the verification of the current seed,
// and returns its verdict once there is one. The caller has checked the mirror.
func (t *tick) advanceVerification() *verdict {
	if seed := t.primary.getLink().SeedID; t.verification == nil || t.verification.seed != seed {
		t.verification = &verification{seed: seed}
	}
	v := t.verification
	if v.verdict != nil {
		return v.verdict
	}
	// The standby's settings are known only now that it runs.
	if _, failed, isDone := t.inspectClusters(&v.inspection); !isDone || failed != nil {
		if failed != nil {
			v.verdict = &verdict{message: fmt.Sprintf("%s; to correct that: %s", failed.reason, failed.next)}
		}
		return v.verdict
	}
	if v.request == nil {
		v.attemptCount++
		t.startScans(&replication.ScanRequest{Revision: t.primary.latest.Visible.Revision})
		return nil
	}
	source, target := v.scans[RoleSource].result, v.scans[RoleTarget].result
	switch problem := cmp.Or(t.findScanProblem(t.source), t.findScanProblem(t.target)); {
	case problem != "" && v.differingBucketCount > 0:
		v.reportMismatch("the keys could not be listed: " + problem)
	case problem != "" && v.attemptCount >= maxScanAttemptCount:
		v.verdict = &verdict{
			message: fmt.Sprintf("the comparison could not run in %d attempts: %s", v.attemptCount, problem),
		}
	case problem != "":
		if t.now.Sub(v.started) >= resendInterval {
			v.request = nil
		}
	case source == nil || target == nil:
	case v.differingBucketCount > 0:
		v.reportMismatch(formatList(t.listDifferingKeys(source.Keys, target.Keys)))
	default:
		t.compareBuckets(source, target)
	}
	return v.verdict
}

// startScans asks one node of each cluster. It prefers followers, which a scan
// slows without delaying commits, and takes another node in each attempt.
func (t *tick) startScans(request *replication.ScanRequest) {
	v := t.verification
	v.request, v.started = request, t.now
	for _, cluster := range []*observedCluster{t.source, t.target} {
		var followers, leaders []int
		for index, view := range cluster.views {
			switch {
			case cluster.describeNodeProblem(view) != "":
			case view.Status.IsLeader:
				leaders = append(leaders, index)
			default:
				followers = append(followers, index)
			}
		}
		candidates := slices.Concat(followers, leaders)
		nodeIndex := candidates[(v.attemptCount-1)%len(candidates)]
		id := t.sendCommand(Command{Cluster: cluster.role, Scan: request, NodeIndex: nodeIndex})
		v.scans[cluster.role] = scan{id: id, nodeIndex: nodeIndex}
	}
}

// findScanProblem says why the scan of cluster will give no usable result, or returns "".
func (t *tick) findScanProblem(cluster *observedCluster) string {
	v := t.verification
	pending := v.scans[cluster.role]
	view := cluster.views[pending.nodeIndex]
	switch {
	case pending.err != nil:
		return fmt.Sprintf("scan of %s at revision %d: %v", view.Address, v.request.Revision, pending.err)
	case pending.result != nil && v.differingBucketCount == 0 &&
		len(pending.result.BucketHashes) != replication.ScanBucketCount:
		return fmt.Sprintf("%s returned %d buckets, expected %d", view.Address, len(pending.result.BucketHashes),
			replication.ScanBucketCount)
	case pending.result != nil:
		return ""
	case t.now.Sub(v.started) > ScanTimeout:
		return fmt.Sprintf("%s did not finish the scan in %s", view.Address, ScanTimeout)
	case cluster.isRecent(view) && !view.Status.Serving && view.Status.Visible.Revision < v.request.Revision:
		return fmt.Sprintf("%s is not serving and has not reached revision %d", view.Address, v.request.Revision)
	}
	return cluster.describeNodeProblem(view)
}

func (t *tick) compareBuckets(source, target *replication.ScanResult) {
	v := t.verification
	var buckets []uint32
	for bucket := range uint32(replication.ScanBucketCount) {
		if source.BucketHashes[bucket] != target.BucketHashes[bucket] {
			buckets = append(buckets, bucket)
		}
	}
	v.differingBucketCount = len(buckets)
	switch {
	case len(buckets) > 0:
		t.startScans(&replication.ScanRequest{
			Revision: v.request.Revision, ListBuckets: buckets[:min(len(buckets), maxListedBucketCount)],
		})
	case source.KeyCount != target.KeyCount:
		v.reportMismatch(fmt.Sprintf("cluster %s has %d keys and %s has %d", t.source.Name, source.KeyCount,
			t.target.Name, target.KeyCount))
	default:
		message := fmt.Sprintf("verified: %d keys are identical at revision %d", source.KeyCount, v.request.Revision)
		v.verdict = &verdict{compared: true, passed: true, message: message}
	}
}

func (v *verification) reportMismatch(details string) {
	v.verdict = &verdict{compared: true,
		message: fmt.Sprintf("the clusters differ at revision %d in %d of %d key buckets, expected 0: %s",
			v.request.Revision, v.differingBucketCount, replication.ScanBucketCount, details)}
}

func (t *tick) listDifferingKeys(source, target []replication.KeyHash) []string {
	targetHashes := make(map[string]uint64, len(target))
	for _, key := range target {
		targetHashes[string(key.Key)] = key.Hash
	}
	var differences []string
	describeMissing := func(key string, cluster kv.ClusterName) string {
		return fmt.Sprintf("%s is missing on %s", strconv.Quote(key), cluster)
	}
	for _, key := range source {
		if hash, found := targetHashes[string(key.Key)]; !found {
			differences = append(differences, describeMissing(string(key.Key), t.target.Name))
		} else if hash != key.Hash {
			differences = append(differences, strconv.Quote(string(key.Key))+" differs")
		}
		delete(targetHashes, string(key.Key))
	}
	for key := range targetHashes {
		differences = append(differences, describeMissing(key, t.source.Name))
	}
	slices.Sort(differences)
	return differences
}

func (t *tick) recordVerdict(result *verdict) {
	t.next.VerifiedSeed, t.next.MismatchedSeed = 0, t.verification.seed
	if result.passed {
		t.next.VerifiedSeed, t.next.MismatchedSeed = t.verification.seed, 0
	}
	t.decide(DecisionVerified, "%s", result.message)
}

func (t *tick) runVerify() {
	if t.isRetired() {
		t.finishTask("%s, so nothing was compared", retiredNote)
		return
	}
	failed := t.checkMirror()
	if t.verification != nil && t.getLag() < maxVerificationLag {
		failed = cmp.Or(t.checkClusters(), t.checkCopy(), t.checkContact())
	}
	if failed != nil {
		t.blockTask(failed)
		return
	}
	result := t.advanceVerification()
	switch {
	case result == nil:
		t.reportActivity("verifying: comparing all keys of both clusters")
	case result.passed:
		t.finishTask("%s", result.message)
		t.recordVerdict(result)
	case result.compared:
		t.endOperation(OutcomeInterrupted, result.message+"; next: "+commandSeed)
		t.recordVerdict(result)
	default:
		t.endOperation(OutcomeInterrupted, result.message+"; next: cutover verify")
	}
}
