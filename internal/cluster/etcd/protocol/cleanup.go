package protocol

// The cleanup follows a retire or a cancel. It ends in ModeTransparent, in which every lease of the primary can be
// renewed, so that cluster must have no lease that has ended for its holder, and no delayed proposal may grant or
// revoke one later. etcd cannot make either conditional on a key, but Raft drops a proposal of an earlier term. See
// journal/bugs/bug-late-grant-revives-lease.md.

// UnfencedTerm is the lowest term of a cluster that executes each proposal at most once, and so needs no other term.
const UnfencedTerm = 1<<53 - 1

// planCleanup returns the next step of a primary whose decided mode is standalone, and which has not finished.
func (s State) planCleanup() *Step {
	switch epoch := s.Epoch; {
	case epoch.Mode == ModeTransparent:
		step := newStep(s, WorkDeleteAnchors, ModeTransparent)
		step.Next.MayHaveAnchors = false
		return step
	case !epoch.MayHaveEndedLeases:
		return newStep(s, WorkNone, ModeTransparent)
	case epoch.FencedTerm == 0:
		step := newStep(s, WorkNone, ModeStandalone)
		step.Next.FencedTerm = s.Term
		return step
	case epoch.IsRevoking:
		step := newStep(s, WorkAwaitRevocations, ModeStandalone)
		step.Next.IsRevoking = false
		return step
	}
	step := newStep(s, WorkAwaitTerm|WorkEndUnanchoredLeases, ModeTransparent)
	step.Next.MayHaveEndedLeases, step.Next.FencedTerm = false, 0
	return step
}

// PlanRevocation returns the step that lets the bridges revoke the leases with a tombstone, in term.
func (s State) PlanRevocation(term uint64) *Step {
	step := newStep(s, WorkNone, ModeStandalone)
	step.Next.FencedTerm, step.Next.IsRevoking = max(term, s.Epoch.FencedTerm), true
	return step
}

// IsInFencedTerm reports whether the cleanup waits for a bridge: to revoke if Epoch.IsRevoking, and else to end the
// term.
func (s State) IsInFencedTerm() bool {
	return s.Epoch.FencedTerm != 0 && s.Term <= s.Epoch.FencedTerm && (s.Epoch.IsRevoking || s.Term < UnfencedTerm)
}
