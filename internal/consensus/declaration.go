package consensus

import (
	"context"
	"errors"
	"fmt"
	"slices"
)

// An operator ends the wait for a missing member by declaring it destroyed. One poll then counts it as an empty disk.
// If the declaration was wrong, that member may hold the only copy of acknowledged writes without knowing that they
// were committed. So every member remembers the declaration, and the declared one rejoins only with an empty log.

var (
	errDeclaredDestroyed = errors.New("an operator has declared this member destroyed, and its cluster has continued " +
		"without it; its data directory may hold the only copy of acknowledged writes, so keep a copy, " +
		"and start the node with an empty one")
	errMemberAnswers = errors.New("a member that answers is not destroyed")
)

// Declaration is an operator's statement that the disks of Members are lost.
type Declaration struct {
	Members []string `json:"members"`
	// UnixMicroseconds is when the operator made it. Every node must get the same value.
	UnixMicroseconds uint64 `json:"unix_microseconds"`
}

// declarationTable holds, at nodeID-1, a number that rises each time that member is declared destroyed.
// It is nil until the first declaration, and is replaced, never modified. Every report and envelope carries it.
type declarationTable []uint64

func (t declarationTable) getNumber(member nodeID) uint64 {
	if int(member) > len(t) {
		return 0
	}
	return t[member-1]
}

// merge returns the higher number for each member.
func (t declarationTable) merge(other declarationTable) declarationTable {
	for index, number := range other {
		if member := nodeID(index + 1); number > t.getNumber(member) {
			t = t.withNumber(member, number)
		}
	}
	return t
}

func (t declarationTable) withNumber(member nodeID, number uint64) declarationTable {
	changed := make(declarationTable, max(len(t), int(member)))
	copy(changed, t)
	changed[member-1] = number
	return changed
}

// isMissedBy reports whether member, whose own table is own, has not rejoined since its latest declaration in t.
func (t declarationTable) isMissedBy(member nodeID, own declarationTable) bool {
	return t.getNumber(member) > own.getNumber(member)
}

// withDeclaration returns the table after declared. The peers that get the same one arrive at the same numbers.
func (t declarationTable) withDeclaration(declared declaration) declarationTable {
	for _, member := range declared.members {
		if known := t.getNumber(member); known > declared.number {
			t = t.withNumber(member, known+1)
		} else {
			t = t.withNumber(member, declared.number)
		}
	}
	return t
}

// declaration is a Declaration for one poll. The zero value declares nothing.
type declaration struct {
	members []nodeID
	number  uint64
	// result receives the outcome of that poll.
	result chan<- error
}

func (d declaration) sendResult(err error) {
	if d.result != nil {
		d.result <- err
	}
}

// DeclareDestroyed makes a node that waits for JoinWait.MissingMembers join without them. It polls once, and fails
// without any effect if one of them answers, or if the node would still have to wait. On a node that does not wait
// it only checks that none of them is connected.
func (n *Node) DeclareDestroyed(ctx context.Context, request Declaration) error {
	if len(request.Members) == 0 || request.UnixMicroseconds == 0 {
		return errors.New("a declaration needs members and a time")
	}
	result := make(chan error, 1)
	declared := declaration{number: request.UnixMicroseconds, result: result}
	members := n.getMembers()
	remainingCount := len(members.voters)
	for _, name := range slices.Compact(slices.Sorted(slices.Values(request.Members))) {
		member, found := members.findID(name)
		if !found {
			return fmt.Errorf("%q is not among the members %q", name, members.getNames())
		}
		if n.transport.isConnected(member) {
			return fmt.Errorf("%w: %s", errMemberAnswers, name)
		}
		declared.members = append(declared.members, member)
		if members.isVoter(member) {
			remainingCount--
		}
	}
	if size := len(members.voters); remainingCount < members.getQuorumSize() {
		return fmt.Errorf("no quorum remains without %d of %d members; use %s", size-remainingCount, size,
			RestoreCommand)
	}
	for requests := n.declarations; ; requests = nil {
		select {
		case requests <- declared:
		case err := <-result:
			return err
		case <-n.pollsEnded:
			if requests != nil {
				return nil
			}
			return <-result
		case <-n.stopped:
			return ErrStopped
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// checkDeclarations precedes any use of an envelope from a peer.
func (l *loop) checkDeclarations(received *envelope) error {
	if received == nil || received.Declarations == nil {
		return nil
	}
	reporter := l.node.reporter
	if received.Declarations.isMissedBy(l.replica.self, reporter.getDeclarations()) {
		return errDeclaredDestroyed
	}
	reporter.addDeclarations(received.Declarations)
	return nil
}
