package bridge

import (
	"context"
	"errors"
	"iter"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/flow/headroom"
	"github.com/zorvanne/cutover/internal/network/fault"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/store/serving"
)

const (
	// maxBatchesInFlight lets reading, sending and the standby's commits overlap.
	maxBatchesInFlight = 16
	// A batch of a backlog is sent in backlogPartCount parts, spread over its interval. All nodes of the standby log a
	// part at once, and the primary's log syncs may wait behind that. See journal/disk-bursts-in-a-seed.md.
	backlogPartCount = 4
	// ungatedAcknowledgeInterval spaces acknowledgements that no reply waits for.
	ungatedAcknowledgeInterval = 20 * time.Millisecond
	acknowledgeTimeout         = time.Second
	// minBacklogLag is above the lag at which a standby stops serving, so no client waits for a backlog.
	minBacklogLag = serving.MaxLag + 100*time.Millisecond
)

// mirrorChanges copies the changes that d.from makes, until either cluster refuses the stream.
// Both directions always run, so a promote or rollback needs no action here.
func (d *direction) mirrorChanges(ctx context.Context, from, to *replication.Status) error {
	request, err := replication.GetMirrorStart(from, to)
	if request == nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	mailboxes := make([]chan acknowledgement, d.from.GetNodeCount())
	for index := range mailboxes {
		mailboxes[index] = make(chan acknowledgement, 1)
		group.Go(func() error { return sendAcknowledgements(ctx, d.from.GetNode(index), mailboxes[index]) })
	}
	// A whole batch takes backlogPartCount slots.
	slots := semaphore.NewWeighted(maxBatchesInFlight * backlogPartCount)
	group.Go(func() error {
		seedID, after := request.SeedID, request.After
		var pace backlogPace
		for {
			reply, err := d.from.ReadChanges(ctx, &replication.ReadChangesRequest{
				SeedID: seedID, After: after, ExtraPageCount: d.getExtraPageCount(headroom.PageInterval),
				Bridge: d.name,
			})
			if err != nil {
				return err
			}
			if len(reply.Changes) == 0 && d.hasBumpedSince(from) {
				return errors.New(
					"the cluster's revision has been bumped, so the stream starts again from the clusters' positions")
			}
			readAt := time.Now()
			for _, batch := range append([]replication.ChangeBatch{*reply}, reply.Following...) {
				for part, slotCount := range pace.spreadBatch(ctx, &batch, d.getBatchInterval(&batch)) {
					if err := slots.Acquire(ctx, slotCount); err != nil {
						return err
					}
					after = part.Changes[len(part.Changes)-1].Position.Sequence
					group.Go(func() error {
						defer slots.Release(slotCount)
						return d.applyBatch(ctx, part, readAt, mailboxes)
					})
				}
			}
		}
	})
	return group.Wait()
}

// backlogPace spaces the parts of consecutive batches. The zero value is ready to use.
type backlogPace struct {
	// dueAt is when the next part may be sent.
	dueAt time.Time
}

// spreadBatch yields each part of batch when it is due, with its share of backlogPartCount slots. With an interval of 0
// it yields the whole batch at once. A late read takes its time from interval, so it does not lower the rate.
func (p *backlogPace) spreadBatch(
	ctx context.Context, batch *replication.ChangeBatch, interval time.Duration,
) iter.Seq2[*replication.ChangeBatch, int64] {
	return func(yield func(*replication.ChangeBatch, int64) bool) {
		partCount := backlogPartCount
		if interval == 0 {
			partCount, p.dueAt = 1, time.Time{}
		}
		parts := batch.Split(partCount)
		if p.dueAt.IsZero() {
			p.dueAt = time.Now()
		}
		for _, part := range parts {
			if delay := time.Until(p.dueAt); delay > 0 {
				wakeup.Sleep(ctx, delay)
			}
			if !yield(part, int64(backlogPartCount/len(parts))) {
				return
			}
			p.dueAt = p.dueAt.Add(interval / time.Duration(len(parts)))
		}
		if now := time.Now(); p.dueAt.Before(now) {
			p.dueAt = now
		}
	}
}

// hasBumpedSince reports whether d.from is on another branch than in earlier. It may then have been restored to before
// a stream's cursor.
func (d *direction) hasBumpedSince(earlier *replication.Status) bool {
	latest, found := d.from.GetView().GetLatest()
	return found && latest.Control.Lineage.GetCurrent().ID != earlier.Control.Lineage.GetCurrent().ID
}

// getBatchInterval returns the time that batch gets, its read included. It is 0 unless batch is part of a backlog that
// no write waits for.
func (d *direction) getBatchInterval(batch *replication.ChangeBatch) time.Duration {
	if batch.NeedsAcknowledgement {
		return 0
	}
	view := d.from.GetView()
	from, found := view.GetLatest()
	if !found || from.Lag < minBacklogLag || from.Position.Sequence <= from.Acknowledged.Sequence {
		return 0
	}
	backlog := headroom.Backlog{ChangeCount: uint64(from.Position.Sequence - from.Acknowledged.Sequence), Age: from.Lag}
	return backlog.GetInterval(len(batch.Changes),
		replication.GetHeadroom(view.GetRecent()).WithSeedLimit().GetCopyShare(from.DataBytes))
}

type acknowledgement struct {
	*replication.Acknowledgement
	needsAcknowledgement bool
}

func (d *direction) applyBatch(
	ctx context.Context, batch *replication.ChangeBatch, readAt time.Time, mailboxes []chan acknowledgement,
) error {
	changesEpoch := slices.ContainsFunc(batch.Changes, func(change replication.Change) bool {
		return change.Configuration != nil
	})
	if changesEpoch {
		fault.Reach(PointEpochChangeRead)
	}
	applied, err := d.to.ApplyChanges(ctx, batch)
	if err != nil {
		return err
	}
	if changesEpoch {
		fault.Reach(PointEpochChangeApplied)
	}
	for _, mailbox := range mailboxes {
		keepHighest(mailbox, acknowledgement{applied, batch.NeedsAcknowledgement})
	}
	if d.observeLag != nil {
		d.observeLag(len(batch.Changes), time.Since(readAt))
	}
	return nil
}

// keepHighest leaves the higher of next and the mailbox's content in it, without blocking.
func keepHighest(mailbox chan acknowledgement, next acknowledgement) {
	for {
		select {
		case mailbox <- next:
			return
		case waiting := <-mailbox:
			if waiting.Position.Sequence > next.Position.Sequence {
				next = waiting
			}
		}
	}
}

// sendAcknowledgements tells one node how far the standby is. Every node is told
// directly, because each releases its own clients' replies.
func sendAcknowledgements(ctx context.Context, node replication.Endpoint, mailbox <-chan acknowledgement) error {
	var sent replication.Sequence
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case next := <-mailbox:
			if next.Position.Sequence <= sent {
				continue
			}
			callContext, cancel := context.WithTimeout(ctx, acknowledgeTimeout)
			// The node's own probes make up for an acknowledgement that is lost.
			_, err := node.Acknowledge(callContext, next.Acknowledgement)
			cancel()
			sent = next.Position.Sequence
			if err != nil || !next.needsAcknowledgement {
				wakeup.Sleep(ctx, ungatedAcknowledgeInterval)
			}
		}
	}
}
