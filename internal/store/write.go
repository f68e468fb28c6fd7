package store

import (
	"container/list"
	"context"
	"errors"
	"math"
	"sync"
	"time"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/flow/admission"
	"github.com/zorvanne/cutover/internal/flow/headroom"
	"github.com/zorvanne/cutover/internal/network/fault"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state"
	"github.com/zorvanne/cutover/internal/store/serving"
	"github.com/zorvanne/cutover/kv"
)

// write executes a write or a renewal on whichever cluster is the primary.
func (n *Node) write(ctx context.Context, request *kv.Request, senderEpoch replication.Epoch) (*kv.Response, error) {
	if request.Renew == nil {
		defer n.writes.remove(n.writes.add())
	}
	needsMinRevision := request.Renew == nil && request.ID.Writer == 0
	if needsMinRevision {
		entry := n.ownWrites.add()
		defer n.ownWrites.remove(entry)
		request = new(*request)
		request.ID = kv.RequestID{Writer: n.ownWriter, Sequence: entry.Value.(pendingWrite).sequence}
		request.OldestPending = n.ownWrites.getOldest().sequence
		request.FloorSequence = 0
	}
	attempt := serving.Attempt{Request: request, SenderEpoch: senderEpoch}
	for isRetry := false; ; isRetry = true {
		v := n.current.Load()
		step := attempt.BeginWrite(v.View)
		// The first copy that leaves this node fixes the minimum revision of all retries.
		if needsMinRevision && (step.Action == serving.Propose || step.Action == serving.Forward) {
			if err := v.CheckLeasedPut(request.Op.Put, kv.CodeLockDelay); err != nil {
				return nil, err
			}
			if err := n.raiseMinRevision(ctx, request); err != nil {
				return nil, err
			}
			needsMinRevision = false
		}
		switch response, err := n.runAttempt(ctx, v, &attempt, step); {
		case isRetry && errors.Is(err, kv.ErrOverloaded):
			// The caller would take this as proof of no effect, but the primary has shed only the latest copy.
			if !wakeup.Sleep(ctx, admission.RetryDelay) {
				return nil, ctx.Err()
			}
		case !errors.Is(err, errRoleChanged):
			return response, err
		}
	}
}

// raiseMinRevision raises the minimum revision of request to serving.GetWriteMinRevision, once that is known.
func (n *Node) raiseMinRevision(ctx context.Context, request *kv.Request) error {
	for {
		v := n.current.Load()
		if minRevision, isKnown := serving.GetWriteMinRevision(v.View); isKnown {
			if minRevision.Revision >= request.Floor {
				request.Floor, request.FloorSequence = minRevision.Revision, kv.ChangeSequence(minRevision.Sequence)
			}
			return nil
		}
		if _, err := n.waitForConfirmation(ctx, v, false); err != nil {
			return err
		}
	}
}

func (n *Node) writeLocally(ctx context.Context, v *view, request *kv.Request) (*kv.Response, error) {
	if err := v.CheckLeasedPut(request.Op.Put, kv.CodeOverloaded); err != nil {
		return nil, err
	}
	command := n.newWriteCommand(v.View, request)
	if isEtcdMigrationWrite(ctx, request) {
		command.MaxDatabaseBytes = math.MaxInt64
	}
	result, err := n.commitWrite(ctx, v, command)
	if err != nil {
		return nil, err
	}
	if err := n.current.Load().checkReplyIsCertain(request, result.Response); err != nil {
		return nil, err
	}
	return result.Response, nil
}

// commitWrite commits command on the primary of v, and returns its result or its error once that is visible.
func (n *Node) commitWrite(ctx context.Context, v *view, command state.Command) (state.Result, error) {
	dropRefusedValues(&command)
	result, err := n.commit(ctx, command, v.role.Done())
	if err != nil {
		return state.Result{}, err
	}
	n.explainRefusals(v.View, &command, &result)
	if result.Error != nil && result.Error.Code == kv.CodeRefused {
		return state.Result{}, errRoleChanged
	}
	if v.Local.NeedsAcknowledgement {
		fault.Reach(PointAwaitingVisibility)
	}
	if err := n.waitUntilVisible(ctx, result); err != nil {
		return state.Result{}, err
	}
	if result.Error != nil {
		return state.Result{}, result.Error
	}
	return result, nil
}

// pendingList numbers writes and tracks those in progress. The zero value is ready to use.
type pendingList struct {
	mutex        sync.Mutex
	lastSequence kv.RequestSequence
	writes       list.List
	// longest is the longest duration of a write that ended since takeLongest.
	longest time.Duration
	// ended describes the writes that ended since takeSample.
	ended headroom.Sample
}

type pendingWrite struct {
	sequence  kv.RequestSequence
	startedAt time.Time
}

func (p *pendingList) add() *list.Element {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.lastSequence++
	return p.writes.PushBack(pendingWrite{p.lastSequence, time.Now()})
}

func (p *pendingList) remove(entry *list.Element) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	duration := time.Since(p.writes.Remove(entry).(pendingWrite).startedAt)
	p.longest = max(p.longest, duration)
	p.ended = headroom.Sample{Total: p.ended.Total + duration, Count: p.ended.Count + 1}
}

func (p *pendingList) takeSample() (sample headroom.Sample) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	sample, p.ended = p.ended, headroom.Sample{}
	return sample
}

// getOldest returns the oldest write in progress, or a zero value.
func (p *pendingList) getOldest() pendingWrite {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if front := p.writes.Front(); front != nil {
		return front.Value.(pendingWrite)
	}
	return pendingWrite{}
}

// takeLongest returns the longest wait of any write since the previous call, finished or not.
func (p *pendingList) takeLongest() time.Duration {
	oldest := p.getOldest()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	longest := p.longest
	p.longest = 0
	if oldest.sequence != 0 {
		longest = max(longest, time.Since(oldest.startedAt))
	}
	return longest
}
