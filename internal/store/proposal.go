package store

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/zorvanne/cutover/internal/state"
)

// reproposeDelay is how often a waiting command checks whether its proposal was lost.
const reproposeDelay = 300 * time.Millisecond

// errRoleChanged tells the caller to decide again where its request goes.
var errRoleChanged = errors.New("the node's role changed")

// proposalTable holds the callers that wait for a command's result.
type proposalTable struct {
	mutex sync.Mutex
	// nextToken starts at random, so that tokens of other nodes and of earlier runs do not match.
	nextToken uint64
	waiters   map[uint64]*proposal
	// Attempts are numbered. lastAttempt was made at attemptedAt, and appliedAttempt is the highest applied.
	lastAttempt, appliedAttempt uint64
	attemptedAt                 time.Time
}

type proposal struct {
	result chan state.Result
	// attempt is the number of the latest attempt.
	attempt uint64
}

// beginAttempt reports whether p should be proposed now. Unless force is set, that needs
// evidence of a loss, because repeating proposals that are merely queued makes the queue grow without end.
// A node's proposals are applied in order, so the evidence is a later one that was applied. If there is no
// later one to wait for, one caller repeats its own.
func (t *proposalTable) beginAttempt(p *proposal, now time.Time, force bool) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !force && t.appliedAttempt < p.attempt && now.Sub(t.attemptedAt) < reproposeDelay {
		return false
	}
	t.lastAttempt++
	p.attempt, t.attemptedAt = t.lastAttempt, now
	return true
}

func (t *proposalTable) add() (uint64, *proposal) {
	p := &proposal{result: make(chan state.Result, 1)}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.waiters == nil {
		t.waiters = map[uint64]*proposal{}
	}
	t.nextToken++
	t.waiters[t.nextToken] = p
	return t.nextToken, p
}

func (t *proposalTable) remove(token uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.waiters, token)
}

func (t *proposalTable) hasWaiter(token uint64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.waiters[token] != nil
}

func (t *proposalTable) deliver(commands []state.Command, results []state.Result) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for i := range commands {
		if waiter, found := t.waiters[commands[i].Token]; found {
			delete(t.waiters, commands[i].Token)
			t.appliedAttempt = max(t.appliedAttempt, waiter.attempt)
			waiter.result <- results[i]
		}
	}
}

// commit proposes command, which must be idempotent, until this node applies it.
// It returns errRoleChanged if abort is closed first.
func (n *Node) commit(ctx context.Context, command state.Command, abort <-chan struct{}) (state.Result, error) {
	token, waiter := n.proposals.add()
	defer n.proposals.remove(token)
	command.Token = token
	encoded := state.EncodeCommand(n.format, command)
	timer := time.NewTimer(reproposeDelay)
	defer timer.Stop()
	var leaderChanged <-chan struct{}
	for force := true; ; timer.Reset(reproposeDelay) {
		if n.proposals.beginAttempt(waiter, time.Now(), force) {
			leaderChanged = n.raft.GetState().LeaderChanged
			if err := n.raft.Propose(ctx, encoded); err != nil {
				return state.Result{}, err
			}
		}
		select {
		case applied := <-waiter.result:
			return applied, nil
		case <-abort:
			return state.Result{}, errRoleChanged
		case <-ctx.Done():
			return state.Result{}, ctx.Err()
		case <-leaderChanged:
			force = true
		case <-timer.C:
			force = false
		}
	}
}

// waitUntilReleased waits until result may leave the cluster. It returns
// errRoleChanged if it never will, because a forced rollback discarded it.
func (n *Node) waitUntilReleased(ctx context.Context, result state.Result) error {
	if n.current.Load().GetRelease(result) == state.ReleaseDone {
		return nil
	}
	for {
		released := n.releases.subscribe(result.Sequence)
		switch n.current.Load().GetRelease(result) {
		case state.ReleaseDone:
			return nil
		case state.ReleaseAbandoned:
			return errRoleChanged
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-released:
		}
	}
}
