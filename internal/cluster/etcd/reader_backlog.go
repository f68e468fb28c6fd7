package etcd

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/zorvanne/cutover/internal/base/wakeup"
)

// For a lagging watch, etcd decodes every event from the watch's revision to the current one, and applies no write
// meanwhile. That takes about 1 s for a million events. See journal/etcd-backlog.md.
const (
	// maxLeaderBacklog is the most revisions that the member which takes the writes may scan, if another can.
	maxLeaderBacklog = 4 * catchUpRevisionCount
	// maxWatchedBacklog is the most revisions that a mirror reads by watches, whose work is quadratic.
	maxWatchedBacklog = 4 * maxWatchCount * catchUpRevisionCount
	// snapshotBytesPerRevision is the price at which a mirror prefers a snapshot for a shorter backlog too, whose
	// revisions may hold many events each.
	snapshotBytesPerRevision = 16 << 10
	// slowScanTimeout is how long a mirror waits for the first revision of watches, before it uses a snapshot instead.
	slowScanTimeout = time.Second
	// maxScanDuration bounds the wait for a member that runs, but whose store does not answer.
	maxScanDuration = time.Minute
)

// readBacklog reads one round of the revisions through that of header, which selected has sent. It prefers a follower.
func (r *historyReader) readBacklog(ctx context.Context, selected *member, header *pb.ResponseHeader) (err error) {
	for _, candidate := range append(r.client.listOtherMembers(selected), selected) {
		var isUsed bool
		if isUsed, err = r.readBacklogFrom(ctx, candidate, header); isUsed {
			break
		}
	}
	return err
}

// readBacklogFrom returns false, and the reason, if candidate is not fit for the round.
func (r *historyReader) readBacklogFrom(ctx context.Context, candidate *member, header *pb.ResponseHeader,
) (isUsed bool, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() { cancel(candidate.waitForFailure(ctx, r.client.memberSet)) }()
	round := r.newMemberReader(ctx, candidate)
	round.readTimeout = maxScanDuration
	if r.keys != nil && round.mayOmitDeletes {
		return false, errNoProgress
	}
	own, err := round.readHead(0)
	if err != nil {
		return false, err
	}
	// A member that is cut off, or still applies a backlog of its own, would leave most of the work to the next round.
	if own.ClusterId != header.ClusterId || own.Revision-r.after < (header.Revision-r.after)/2 {
		return false, fmt.Errorf("etcd member %s has revision %d of cluster %x, expected about %d of cluster %x",
			candidate.address, own.Revision, own.ClusterId, header.Revision, header.ClusterId)
	}
	if err = round.readThrough(own.Revision); err != nil && ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	return true, err
}

// readThrough queues some or all of the revisions through head, which the member has.
func (r *memberReader) readThrough(head int64) error {
	if r.keys != nil {
		return r.watchRange(head)
	}
	if !r.mayUseSnapshot || !r.client.snapshotBackoff.isOver() {
		return r.watchAllKeys(head, head)
	}
	if _, err := r.readHead(r.after); errors.Is(err, rpctypes.ErrGRPCCompacted) {
		return r.watchAllKeys(r.after, head) // etcd answers with the first revision that it has.
	}
	if r.hasSlowScan || head-r.after > min(r.status.DbSize/snapshotBytesPerRevision, maxWatchedBacklog) {
		r.hasSlowScan = false
		return r.readSnapshotAndSpool(head)
	}
	return r.watchUnlessSlow(head)
}

// watchUnlessSlow is watchAllKeys, except that it gives up and sets hasSlowScan if the first scan takes too long.
func (r *memberReader) watchUnlessSlow(head int64) error {
	ctx, cancel := context.WithCancel(r.ctx)
	defer cancel()
	timer, timed := time.AfterFunc(slowScanTimeout, cancel), *r
	defer timer.Stop()
	timed.ctx, timed.scanTimer = ctx, timer
	err := timed.watchAllKeys(head, head)
	if r.hasSlowScan = err != nil && ctx.Err() != nil && r.ctx.Err() == nil; r.hasSlowScan {
		return nil
	}
	return err
}

// listOtherMembers returns the members that have ever answered, except for excluded, with the usable ones first. The
// order is the reverse of selectMember's, so that a scan spares the member which would take the calls next.
func (s *memberSet) listOtherMembers(excluded *member) []*member {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var usable, unusable []*member
	for _, candidate := range slices.Backward(s.members) {
		switch {
		case candidate == excluded || candidate.status == nil:
		case candidate.isUsable(time.Now()):
			usable = append(usable, candidate)
		default:
			unusable = append(unusable, candidate)
		}
	}
	return append(usable, unusable...)
}

// waitForFailure returns once the member does not answer, or ctx has ended. The probes of members cannot tell, because
// a scan stalls them too, and a reader that moved on would stall each member in turn. MemberList needs no lock of the
// store.
func (m *member) waitForFailure(ctx context.Context, members *memberSet) error {
	for start := time.Now(); ; {
		callContext, cancel := context.WithTimeout(ctx, callTimeout)
		_, err := pb.NewClusterClient(m).MemberList(callContext, &pb.MemberListRequest{})
		cancel()
		if err != nil && !isRefusal(err) {
			return fmt.Errorf("read the history of etcd member %s: %w", m.address, err)
		}
		members.mutex.Lock()
		stallDuration := min(time.Since(m.confirmedTime), time.Since(start))
		members.mutex.Unlock()
		if stallDuration > maxScanDuration {
			return fmt.Errorf("etcd member %s has answered no linearizable read for %s", m.address, maxScanDuration)
		}
		if !wakeup.Sleep(ctx, probeInterval) {
			return ctx.Err()
		}
	}
}
