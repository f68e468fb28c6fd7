package etcd

import (
	"context"
	"errors"
	"time"

	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
)

// errNoMigrationID is why a gateway does not serve a source that has no epoch, if its plan has no id.
var errNoMigrationID = errors.New("the plan has no migration id; run cutover init, and restart with the id in the plan")

// observedSide is what a gateway knows of one cluster.
type observedSide struct {
	// state is the latest that was read.
	state protocol.State
	// isPolled is true once a read has ended, even with an error.
	isPolled bool
	// failureCount counts the reads that failed or went back. The cluster may have restarted from older data at each,
	// so it serves only while verifiedCount is equal.
	failureCount, verifiedCount int
	// isSearched is true while the cluster lacks reserved keys that no repair can restore.
	isSearched bool
	// problem says why the cluster may not serve although it answers.
	problem error
}

// PollEpoch looks for a new epoch on side until ctx ends. A gateway needs one such task for each side.
func (g *Gateway) PollEpoch(ctx context.Context, side protocol.Side) {
	for {
		g.pollSide(ctx, side)
		if g.Clock.Sleep(ctx, idleInterval) != nil {
			return
		}
	}
}

// pollSide ignores errors, because the next poll repeats whatever has failed.
func (g *Gateway) pollSide(ctx context.Context, side protocol.Side) {
	state, _ := g.observeState(ctx, side, 0)
	g.mutex.Lock()
	observed := &g.sides[side]
	if state.Revision == 0 {
		observed.failureCount++
	}
	observed.isPolled, observed.isSearched = true, observed.isSearched && state.LacksKeys
	known, hasEpoch := *observed, g.hasEpoch
	g.mutex.Unlock()
	switch {
	case state.LacksKeys && !known.isSearched:
		err := g.repairKeys(ctx, side, state.Revision)
		g.mutex.Lock()
		defer g.mutex.Unlock()
		observed.isSearched = errors.Is(err, errNoEarlierKeys)
	case state.Revision != 0 && (!hasEpoch || known.verifiedCount != known.failureCount):
		g.verifySide(ctx, state, known.failureCount)
	}
}

// verifySide lets the cluster of state serve if no witness contradicts it. The gateway's first epoch comes from here.
func (g *Gateway) verifySide(ctx context.Context, state protocol.State, failureCount int) {
	side := state.Side
	g.mutex.Lock()
	other, hasEpoch, own := g.sides[side.GetOther()], g.hasEpoch, g.getWitness()
	g.mutex.Unlock()
	witness, err := other.state.GetWitness(), error(nil)
	if state.CanServe() && !hasEpoch {
		if !other.isPolled || !hasStandby(state, other.state) {
			return
		}
		if other.state.Epoch.Tenure == state.Epoch.Tenure {
			witness, _ = g.readWitness(ctx, other.state) // A standby that has just failed proves less.
		}
	}
	if state.CanServe() {
		state, err = g.verifyHistory(ctx, side, witness, own)
	}
	if err != nil {
		return
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.sides[side].verifiedCount = failureCount
	if !g.hasEpoch && state.CanServe() && hasStandby(state, other.state) {
		g.epoch, g.hasEpoch, g.epochTime = protocol.InheritEpoch(side, state.Epoch), true, g.Clock.GetTime()
	}
}

// hasStandby is false for a primary in sync mode whose link the other cluster does not show. It may be a former
// primary, which keeps its epoch, and it could release nothing anyway.
func hasStandby(state, other protocol.State) bool {
	return !state.Epoch.IsSync() || other.Cursor.Link == state.Epoch.Link
}

// getWitness needs g.mutex.
func (g *Gateway) getWitness() protocol.Witness {
	return protocol.Witness{Epoch: g.epoch, Revision: g.GetVisibleRevision(), Event: g.lastEvent}
}

// recordEvent keeps an event of revision, which clients may see, for the gateway's witness.
func (g *Gateway) recordEvent(revision protocol.Revision) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if event := revision.GetLastEvent(); event.GetKv().GetModRevision() > g.lastEvent.GetKv().GetModRevision() {
		g.lastEvent = event
	}
}

// GetEpoch returns the epoch that the gateway follows.
func (g *Gateway) GetEpoch() protocol.Epoch {
	epoch, _ := g.findEpoch()
	return epoch
}

func (g *Gateway) getLastState(side protocol.Side) protocol.State {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.sides[side].state
}

func (g *Gateway) getEpochAge() time.Duration {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.Clock.GetTime() - g.epochTime
}

// GetProblem returns why the primary of GetEpoch may not serve although it has answered, or nil.
func (g *Gateway) GetProblem() error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.sides[g.epoch.Primary].problem
}

// findEpoch finds none while the primary's history is unverified.
func (g *Gateway) findEpoch() (_ protocol.Epoch, found bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	primary := &g.sides[g.epoch.Primary]
	return g.epoch, g.hasEpoch && primary.verifiedCount == primary.failureCount
}

// observeState also fails, with the state, if the cluster is foreign or reverted.
func (g *Gateway) observeState(ctx context.Context, side protocol.Side, leaseID int64) (protocol.State, error) {
	g.mutex.Lock()
	own, other := g.getWitness(), g.sides[side.GetOther()].state.GetWitness()
	g.mutex.Unlock()
	state, err := g.ReadState(ctx, side, leaseID)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	observed := &g.sides[side]
	if err != nil {
		return protocol.State{}, err
	}
	observed.state, observed.problem = state, state.CheckOwn()
	switch {
	case state.IsBehind(own) || state.IsBehind(other):
		observed.failureCount++
		observed.problem = protocol.ErrReverted
	case state.Epoch.Number == 0 && g.Migration == 0:
		observed.problem = errNoMigrationID
	}
	state.Epoch = protocol.InheritEpoch(side, state.Epoch)
	if g.hasEpoch && observed.problem == nil && state.IsPrimary() && state.Epoch.Number > g.epoch.Number {
		g.epoch, g.epochTime = state.Epoch, g.Clock.GetTime()
	}
	return state, observed.problem
}

// checkRevision reports whether a response of side has reached minRevision, which was visible before its request.
func (g *Gateway) checkRevision(side protocol.Side, revision, minRevision int64) bool {
	if revision < minRevision {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		g.sides[side].failureCount++
	}
	return revision >= minRevision
}
