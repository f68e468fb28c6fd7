package bridge

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/flow/headroom"
	"github.com/zorvanne/cutover/internal/network/fault"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/store/serving"
)

const (
	// maxBatchesInFlight lets reading, sending and the standby's commits overlap.
	maxBatchesInFlight = 16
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
	slots := make(chan struct{}, maxBatchesInFlight)
	group.Go(func() error {
		seedID, after := request.SeedID, request.After
		for resumedAt := time.Now(); ; {
			reply, err := d.from.ReadChanges(ctx, &replication.ReadChangesRequest{SeedID: seedID, After: after, ExtraPageCount: d.getExtraPageCount(headroom.PageInterval), Bridge: d.name})
			if err != nil {
				return err
			}
			if len(reply.Changes) == 0 && d.hasJumpedSince(from) {
				return errors.New("the cluster's revision has jumped, so the stream starts again from the clusters' positions")
			}
			readAt := time.Now()
			batches := append([]replication.ChangeBatch{*reply}, reply.Following...)
			batches[0].Following = nil
			for _, batch := range batches {
				if len(batch.Changes) == 0 {
					continue
				}
				select {
				case <-ctx.Done():
					return ctx.Err()
				case slots <- struct{}{}:
				}
				after = batch.Changes[len(batch.Changes)-1].Position.Sequence
				group.Go(func() error {
					defer func() { <-slots }()
					return d.applyBatch(ctx, &batch, readAt, mailboxes)
				})
				if delay := time.Until(resumedAt.Add(d.getBatchInterval(&batch))); delay > 0 {
					wakeup.Sleep(ctx, delay)
				}
				resumedAt = time.Now()
			}
		}
	})
	return group.Wait()
}

// hasJumpedSince reports whether d.from is on another branch than in earlier. It may then have been restored to before a stream's cursor.
func (d *direction) hasJumpedSince(earlier *replication.Status) bool {
	latest, found := d.from.GetView().GetLatest()
	return found && latest.Control.Lineage.GetCurrent().ID != earlier.Control.Lineage.GetCurrent().ID
}

// getBatchInterval returns the time that batch gets, its read included. It is 0 unless batch is part of a backlog that no write waits for.
func (d *direction) getBatchInterval(batch *replication.ChangeBatch) time.Duration {
	if batch.Gated {
		return 0
	}
	view := d.from.GetView()
	from, found := view.GetLatest()
	if !found || from.Lag < minBacklogLag || from.Position.Sequence <= from.Acknowledged.Sequence {
		return 0
	}
	backlog := headroom.Backlog{ChangeCount: uint64(from.Position.Sequence - from.Acknowledged.Sequence), Age: from.Lag}
	return backlog.GetInterval(len(batch.Changes), replication.GetHeadroom(view.GetFresh()).WithSeedLimit().GetCopyShare(from.DataBytes))
}

type acknowledgement struct {
	*replication.Acknowledgement
	gated bool
}

func (d *direction) applyBatch(ctx context.Context, batch *replication.ChangeBatch, readAt time.Time, mailboxes []chan acknowledgement) error {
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
		keepHighest(mailbox, acknowledgement{applied, batch.Gated})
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
			if sent = next.Position.Sequence; err != nil || !next.gated {
				wakeup.Sleep(ctx, ungatedAcknowledgeInterval)
			}
		}
	}
}
