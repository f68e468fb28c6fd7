package store

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/zorvanne/cutover/internal/state"
	"github.com/zorvanne/cutover/internal/store/serving"
	"github.com/zorvanne/cutover/kv"
)

// errRoleChanged tells the caller to decide again where its request goes.
var errRoleChanged = errors.New("the node's role changed")

// maxRepeatedBytes is the size of the largest request that is repeated without evidence of its loss.
const maxRepeatedBytes = 16 << 10

// proposalTable holds the callers that wait for a command's result. Each attempt has its own token,
// so that the first copy of a repeated command says nothing about the proposals that followed it.
type proposalTable struct {
	mutex sync.Mutex
	// nextToken starts at random, so that tokens of other nodes and of earlier runs do not match.
	nextToken uint64
	waiters   map[uint64]attempt
	// Attempts are numbered. lastAttempt was made at attemptedAt, and appliedAttempt is the highest applied.
	lastAttempt, appliedAttempt uint64
	attemptedAt                 time.Time
}

type attempt struct {
	proposal *proposal
	number   uint64
	// isProbe marks an empty command. Once it is applied, an earlier attempt that was not has been lost.
	isProbe bool
}

type proposal struct {
	result chan state.Result
	tokens []uint64
	// lastAttempt is the highest number of an attempt that may precede this proposal's latest one in the log.
	lastAttempt uint64
	isLarge     bool
}

func newProposal() *proposal { return &proposal{result: make(chan state.Result, 1)} }

// beginAttempt returns a token if p should be proposed now. Unless force is set, that needs
// evidence of a loss, because repeating proposals that are merely queued makes the queue grow without end.
// A node's proposals are applied in order, so the evidence is a later one that was applied. If there is no
// later one to wait for, one caller repeats its own, or proposes a probe if its own is large.
func (t *proposalTable) beginAttempt(p *proposal, now time.Time, force bool) (token uint64, isDue, isProbe bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	isNeeded := force || t.appliedAttempt > p.lastAttempt
	if !isNeeded && now.Sub(t.attemptedAt) < serving.ReproposeDelay || len(p.result) > 0 {
		return 0, false, false
	}
	if t.waiters == nil {
		t.waiters = map[uint64]attempt{}
	}
	t.nextToken++
	t.lastAttempt++
	isProbe = !isNeeded && p.isLarge
	t.waiters[t.nextToken], t.attemptedAt = attempt{p, t.lastAttempt, isProbe}, now
	p.tokens = append(p.tokens, t.nextToken)
	if !isProbe {
		p.lastAttempt = t.lastAttempt
	}
	return t.nextToken, true, isProbe
}

// endAttempt follows the Propose of an attempt. Those that began meanwhile may have overtaken it while it was encoded.
func (t *proposalTable) endAttempt(p *proposal) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	p.lastAttempt = t.lastAttempt
}

func (t *proposalTable) remove(p *proposal) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.removeLocked(p)
}

func (t *proposalTable) removeLocked(p *proposal) {
	for _, token := range p.tokens {
		delete(t.waiters, token)
	}
}

func (t *proposalTable) hasWaiter(token uint64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.waiters[token].proposal != nil
}

func (t *proposalTable) deliver(commands []state.Command, results []state.Result) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for i := range commands {
		if waiter, found := t.waiters[commands[i].Token]; found {
			t.appliedAttempt = max(t.appliedAttempt, waiter.number)
			if !waiter.isProbe {
				t.removeLocked(waiter.proposal)
				waiter.proposal.result <- results[i]
			}
		}
	}
}

func isTooLargeToRepeat(command *state.Command) bool {
	size := 0
	if command.Request != nil {
		size = command.Request.GetSize()
	}
	for _, write := range command.Writes {
		size += write.GetSize()
	}
	return size > maxRepeatedBytes
}

// commit proposes command, which must be idempotent, until this node applies it and is not recovering.
// It returns errRoleChanged if abort is closed first.
func (n *Node) commit(ctx context.Context, command state.Command, abort <-chan struct{}) (state.Result, error) {
	waiter := newProposal()
	waiter.isLarge = isTooLargeToRepeat(&command)
	defer n.proposals.remove(waiter)
	timer := time.NewTimer(serving.ReproposeDelay)
	defer timer.Stop()
	// leaderTerm is that of the leader that got the latest attempt, or 0 while the attempt waits for one.
	var leaderTerm uint64
	for isFirst, isOverdue := true, false; ; isFirst = false {
		raft := n.raft.GetState()
		force := isFirst || raft.Leader != "" && leaderTerm != 0 && raft.Term != leaderTerm
		if raft.Leader != "" {
			leaderTerm = raft.Term
		}
		if force || isOverdue {
			if err := n.attemptProposal(ctx, waiter, command, force); err != nil {
				return state.Result{}, err
			}
			timer.Reset(serving.ReproposeDelay)
		}
		select {
		case applied := <-waiter.result:
			return applied, n.waitUntilRecovered(ctx)
		case <-abort:
			return state.Result{}, errRoleChanged
		case <-ctx.Done():
			return state.Result{}, ctx.Err()
		case <-raft.LeaderChanged:
			isOverdue = false
		case <-timer.C:
			isOverdue = true
		}
	}
}

func (n *Node) attemptProposal(ctx context.Context, p *proposal, command state.Command, force bool) error {
	token, isDue, isProbe := n.proposals.beginAttempt(p, time.Now(), force)
	if !isDue {
		return nil
	}
	if isProbe {
		// Every version applies it without effect.
		command = state.Command{}
	} else {
		defer n.proposals.endAttempt(p)
	}
	command.Token = token
	return n.raft.Propose(ctx, state.EncodeCommand(n.format, command))
}

// waitUntilRecovered returns once the current view is not view.isRecovering.
func (n *Node) waitUntilRecovered(ctx context.Context) error {
	for n.current.Load().isRecovering {
		if changed := n.visible.subscribe(); n.current.Load().isRecovering {
			if err := waitForSignal(ctx, changed, 0); err != nil {
				return err
			}
		}
	}
	return nil
}

// getVisibility is GetVisibility, but holds every result while the node is recovering.
func (v *view) getVisibility(result state.Result) state.Visibility {
	if v.isRecovering {
		return state.VisibilityPending
	}
	return v.GetVisibility(result)
}

// checkReplyIsCertain returns kv.CodeUnknownOutcome if request may have acquired a lock at an uncertain revision.
// A lost history may have given that number to another holder as its fencing token.
func (v *view) checkReplyIsCertain(request *kv.Request, response *kv.Response) error {
	if request.Op.Txn == nil || v.Keys.CheckCertain(response.Revision) == nil || !hasLeasedPut(request.Op) {
		return nil
	}
	return kv.NewError(kv.CodeUnknownOutcome,
		"cluster %s restarted during the transaction, and its revision %d is uncertain; read the keys to learn the "+
			"outcome", v.Name, response.Revision)
}

func hasLeasedPut(op kv.Op) bool {
	if op.Txn != nil {
		return slices.ContainsFunc(op.Txn.Then, hasLeasedPut) || slices.ContainsFunc(op.Txn.Else, hasLeasedPut)
	}
	return op.Put != nil && op.Put.Lease != 0
}

// waitUntilVisible waits until result may leave the cluster. It returns
// errRoleChanged if it never will, because a forced rollback discarded it.
func (n *Node) waitUntilVisible(ctx context.Context, result state.Result) error {
	if n.current.Load().getVisibility(result) == state.VisibilityDone {
		return nil
	}
	for {
		visible := n.releases.subscribe(result.Sequence)
		switch n.current.Load().getVisibility(result) {
		case state.VisibilityDone:
			return nil
		case state.VisibilityAbandoned:
			return errRoleChanged
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-visible:
		}
	}
}
