package consensus

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	minPollInterval = 5 * time.Millisecond
	maxPollInterval = 100 * time.Millisecond
	// waitLogInterval separates the log lines of a node that cannot join.
	waitLogInterval = 5 * time.Second
	// firstWaitLogDelay keeps a cluster whose nodes start together from logging a wait.
	firstWaitLogDelay = time.Second
)

// JoinWait is why a starting node cannot take part yet. The zero value means that it is not known to wait.
type JoinWait struct {
	// MissingMembers names the members that do not answer, and may hold the only copy of an acknowledged write.
	// The wait ends when they answer, or with Node.DeclareDestroyed.
	MissingMembers []string `json:"missing_members,omitempty"`
	// NeedsRestore means that a majority of the disks is copied, empty or corrupt, so no further answer can help.
	NeedsRestore bool `json:"needs_restore,omitempty"`
}

// DescribeRestore says how to end JoinWait.NeedsRestore in a group with the given Config.AcceptsCopies.
func DescribeRestore(acceptsCopies bool) string {
	const prefix = "bring back the original directories, or accept the loss: "
	if acceptsCopies {
		return prefix + "stop every member, and copy the most current directory over the others, or empty them all"
	}
	return prefix + "stop the nodes, and run `" + RestoreCommand + "` with the most current directory"
}

// pollResult is the outcome of one poll. decision is valid if err is nil.
type pollResult struct {
	decision joinDecision
	err      error
	// missing names the peers that neither answered nor were declared destroyed.
	missing []string
}

// waitForDecision polls until the node may join, or must stop.
func (n *Node) waitForDecision(ctx context.Context) (joinDecision, error) {
	waiter := n.newWaitPublisher()
	defer waiter.clearWait()
	var declared declaration
	for interval := minPollInterval; ; interval = min(2*interval, maxPollInterval) {
		result := n.pollPeers(ctx, declared)
		isRaised, err := n.incarnations.raiseIfSuperseded()
		if err != nil {
			result.err = err
		} else if isRaised {
			result.err = fmt.Errorf("%w: a peer knows of a newer process under this node's name", errTooFewReports)
		}
		declared.sendResult(result.err)
		if result.err == nil {
			return result.decision, nil
		}
		if !errors.Is(result.err, errTooFewReports) && !errors.Is(result.err, errMemberAnswers) {
			return joinDecision{}, errors.Join(result.err, n.corruption)
		}
		waiter.publishWait(result)
		select {
		case declared = <-n.declarations:
		case <-time.After(interval):
			declared = declaration{}
		case <-ctx.Done():
			return joinDecision{}, ctx.Err()
		}
	}
}

// waitForLowerBound polls again while there is no leader, because the lower bound may be an
// uncommitted entry whose only holder has gone.
func (n *Node) waitForLowerBound(ctx context.Context, lowerBoundReached <-chan struct{}) error {
	defer close(n.pollsEnded)
	waiter := n.newWaitPublisher()
	defer waiter.clearWait()
	for {
		var declared declaration
		select {
		case <-lowerBoundReached:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		case declared = <-n.declarations:
		case <-time.After(maxPollInterval):
		}
		if n.leadership.Load().leader != 0 {
			waiter.clearWait()
			declared.sendResult(nil)
			continue
		}
		result := n.pollPeers(ctx, declared)
		declared.sendResult(result.err)
		waiter.publishWait(result)
		if own := n.reporter.getReport().Identity; result.err == nil &&
			result.decision.identity.Instance == own.Instance {
			n.reporter.addDeclarations(result.decision.declarations)
			n.reporter.addDisks(result.decision.disks)
			if err := n.updateIdentity(own); err != nil {
				return err
			}
			n.inbox.push(event{repoll: &result.decision})
		}
	}
}

// pollPeers decides from one poll of the peers.
//
// A poll supersedes this node's earlier process, and a node without an instance cannot tell a peer of another cluster
// from its own. So such a node probes first, and polls only if that would let it join, and no peer of another instance.
// Only the poll proves anything.
func (n *Node) pollPeers(ctx context.Context, declared declaration) pollResult {
	members := n.getMembers()
	polled := n.listPolled(members)
	if n.GetInstance() != 0 {
		return n.decideFromAnswers(members, n.collectAnswers(ctx, members, polled, false), declared)
	}
	answers := n.collectAnswers(ctx, members, polled, true)
	if !members.isChanged() {
		n.members.adopt(chooseRecord(members, answers))
	}
	probed := n.decideFromAnswers(members, answers, declared)
	if probed.err != nil {
		return probed
	}
	polled = slices.DeleteFunc(polled, func(peer Peer) bool {
		answer, hasAnswered := answers[peer.Name]
		instance := answer.Report.Identity.Instance
		return !hasAnswered || answer.Refusal != "" || instance != 0 && instance != probed.decision.identity.Instance
	})
	for _, peer := range polled {
		delete(answers, peer.Name)
	}
	hasOtherInstance := len(answers) > 0
	maps.Copy(answers, n.collectAnswers(ctx, members, polled, false))
	result := n.decideFromAnswers(members, answers, declared)
	if result.err == nil && hasOtherInstance && result.decision.identity.Instance != probed.decision.identity.Instance {
		result.err = fmt.Errorf("%w: the peers' instance has changed during the poll", errTooFewReports)
	}
	return result
}

// listPolled returns Membership.listPolled, and with the id 0 each configured peer that members lacks.
// Such a peer may be a voter that was added after this disk was copied.
func (n *Node) listPolled(members *Membership) (polled []Peer) {
	for _, id := range members.listPolled() {
		polled = append(polled, members.getPeer(id))
	}
	for _, peer := range n.configured.Peers {
		if !members.hasPeer(peer.Name) {
			polled = append(polled, Peer{Name: peer.Name, Address: peer.Address})
		}
	}
	return polled
}

// collectAnswers waits for every peer's answer or timeout, and returns the reports and refusals by name.
func (n *Node) collectAnswers(
	ctx context.Context, members *Membership, peers []Peer, isProbe bool,
) map[string]handshakeResponse {
	var (
		group   sync.WaitGroup
		mutex   sync.Mutex
		answers = map[string]handshakeResponse{}
	)
	for _, peer := range peers {
		group.Go(func() {
			connection, answer, err := n.transport.connectTo(ctx, members, peer,
				hello{Purpose: purposePoll, IsProbe: isProbe})
			if err == nil {
				connection.close()
			} else if answer.Refusal == "" {
				return
			}
			mutex.Lock()
			defer mutex.Unlock()
			answers[peer.Name] = answer
		})
	}
	group.Wait()
	return answers
}

// chooseRecord returns the membership that a node without an instance takes from the answers of its configured peers,
// or nil. Most of the record's voters among them must be of its instance, so that a wrong address does not lead into
// another cluster.
func chooseRecord(configured *Membership, answers map[string]handshakeResponse) (chosen *memberRecord) {
	for _, answer := range answers {
		record, balance := answer.Record, 0
		if record == nil || chosen != nil && !chosen.Entry.isBefore(record.Entry) {
			continue
		}
		for _, id := range configured.listOthers() {
			if peer, _ := record.findPeer(configured.getPeer(id).Name); peer.Role != RoleVoter {
				continue
			} else if answers[peer.Name].Instance == record.Instance {
				balance++
			} else {
				balance--
			}
		}
		if balance > 0 {
			chosen = record
		}
	}
	return chosen
}

func (n *Node) decideFromAnswers(
	members *Membership, answers map[string]handshakeResponse, declared declaration,
) (result pollResult) {
	if n.getMembers() != members {
		return pollResult{err: errMembersChanged}
	}
	reports := map[nodeID]report{}
	var refusal string
	var emptyCount int
	for _, peer := range n.listPolled(members) {
		answer, hasAnswered := answers[peer.Name]
		if peer.ID != 0 && answer.Refusal != "" {
			hasAnswered, refusal = false, answer.Refusal
			if answer.Instance == 0 && members.isChanged() {
				emptyCount++
			}
		}
		switch isDeclared := slices.Contains(declared.members, nodeID(peer.ID)); {
		case hasAnswered && isDeclared:
			return pollResult{err: fmt.Errorf("%w: %s", errMemberAnswers, peer.Name)}
		case !hasAnswered && !isDeclared:
			result.missing = append(result.missing, peer.Name)
		case hasAnswered && peer.ID != 0:
			reports[nodeID(peer.ID)] = answer.Report
		}
	}
	for name, answer := range answers {
		if answer.Record != nil && n.GetInstance() == 0 && !members.isChanged() &&
			answer.Record.hasPeer(n.members.name) {
			return pollResult{err: fmt.Errorf(
				"%w: the members have changed according to %s, but most voters in --peers do not confirm that; "+
					"check their addresses, and that they run and are not empty", errTooFewReports, name)}
		}
	}
	if mismatch := n.getGroupMismatch(); mismatch != nil && len(answers) == len(members.listPolled()) {
		return pollResult{err: mismatch}
	} else if mismatch != nil {
		result.missing = slices.DeleteFunc(result.missing, func(name string) bool {
			return answers[name].Refusal != ""
		})
		return pollResult{missing: result.missing,
			//nolint:errorlint // it is not certain yet
			err: fmt.Errorf("%w: unless an unresponsive peer knows of a change of the membership, %v",
				errMembersMissing, mismatch),
		}
	}
	result.decision, result.err = decideJoin(members, n.reporter.getReport(), reports, len(result.missing), declared)
	// An empty node takes a changed membership only from most of its voters, and refuses polls until then.
	if errors.Is(result.err, errMembersMissing) && emptyCount > 0 {
		if _, err := decideJoin(members, n.reporter.getReport(), reports, len(result.missing)-emptyCount,
			declared); errors.Is(err, errNeedsRestore) {
			result.err = err
		}
	}
	if errors.Is(result.err, errTooFewReports) && refusal != "" && n.GetInstance() == 0 && !members.isChanged() {
		result.err = fmt.Errorf("%w; %s; a new member needs `%s`", result.err, refusal, AddCommand)
	}
	result.decision.isUnverified = result.decision.isUnverified && n.newRestartCommand != nil
	slices.Sort(result.missing)
	if errors.Is(result.err, errNeedsRestore) {
		result.err = fmt.Errorf("%w; %s", result.err, DescribeRestore(n.acceptsCopies))
	}
	if errors.Is(result.err, errTooFewReports) && len(result.missing) > 0 {
		result.err = fmt.Errorf("%w; no answer from %s", result.err, strings.Join(result.missing, ", "))
	}
	return result
}

// getGroupMismatch returns Node.groupMismatch until the node has learned of a change.
func (n *Node) getGroupMismatch() error {
	if n.getMembers().isChanged() {
		return nil
	}
	return n.groupMismatch
}

// waitPublisher keeps State.Wait and the log current during a series of polls.
type waitPublisher struct {
	node        *Node
	nextLogTime time.Time
}

func (n *Node) newWaitPublisher() *waitPublisher {
	return &waitPublisher{node: n, nextLogTime: time.Now().Add(firstWaitLogDelay)}
}

func (p *waitPublisher) clearWait() { p.node.wait.Store(new(JoinWait)) }

func (p *waitPublisher) publishWait(result pollResult) {
	wait := JoinWait{NeedsRestore: errors.Is(result.err, errNeedsRestore)}
	if errors.Is(result.err, errMembersMissing) {
		wait.MissingMembers = result.missing
	}
	p.node.wait.Store(&wait)
	if result.err != nil && time.Now().After(p.nextLogTime) {
		p.nextLogTime = time.Now().Add(waitLogInterval)
		p.node.logger.Warn("waiting to join the cluster", "reason", result.err)
	}
}
