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
		isRaised, err := n.incarnations.raiseIfSuperseded(time.Now())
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

// waitForFloor polls again while there is no leader, because the floor may be an
// uncommitted entry whose only holder has gone.
func (n *Node) waitForFloor(ctx context.Context, floorReached <-chan struct{}) error {
	defer close(n.pollsEnded)
	waiter := n.newWaitPublisher()
	defer waiter.clearWait()
	for {
		var declared declaration
		select {
		case <-floorReached:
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
		if own := n.reporter.getReport().Identity; result.err == nil && result.decision.identity.Instance == own.Instance {
			n.reporter.addDeclarations(result.decision.declarations)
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
	peers, own := n.getMembers().listOthers(), n.reporter.getReport()
	if own.Identity.Instance != 0 {
		return n.decideFromReports(n.collectReports(ctx, peers, false), declared)
	}
	reports := n.collectReports(ctx, peers, true)
	probed := n.decideFromReports(reports, declared)
	if probed.err != nil {
		return probed
	}
	peers = nil
	for peer, other := range reports {
		if instance := other.Identity.Instance; instance == 0 || instance == probed.decision.identity.Instance {
			peers = append(peers, peer)
			delete(reports, peer)
		}
	}
	hasOtherInstance := len(reports) > 0
	maps.Copy(reports, n.collectReports(ctx, peers, false))
	result := n.decideFromReports(reports, declared)
	if result.err == nil && hasOtherInstance && result.decision.identity.Instance != probed.decision.identity.Instance {
		result.err = fmt.Errorf("%w: the peers' instance has changed during the poll", errTooFewReports)
	}
	return result
}

// collectReports waits for every peer's answer or timeout.
func (n *Node) collectReports(ctx context.Context, peers []nodeID, isProbe bool) map[nodeID]report {
	var (
		group   sync.WaitGroup
		mutex   sync.Mutex
		reports = map[nodeID]report{}
	)
	for _, peer := range peers {
		group.Go(func() {
			connection, answer, err := n.transport.connect(ctx, peer, hello{Purpose: purposePoll, IsProbe: isProbe})
			if err != nil {
				return
			}
			connection.close()
			mutex.Lock()
			defer mutex.Unlock()
			reports[peer] = answer.Report
		})
	}
	group.Wait()
	return reports
}

func (n *Node) decideFromReports(reports map[nodeID]report, declared declaration) (result pollResult) {
	for _, peer := range n.getMembers().listOthers() {
		_, hasAnswered := reports[peer]
		name, isDeclared := n.getMembers().getPeer(peer).Name, slices.Contains(declared.members, peer)
		if hasAnswered && isDeclared {
			return pollResult{err: fmt.Errorf("%w: %s", errMemberAnswers, name)}
		} else if !hasAnswered && !isDeclared {
			result.missing = append(result.missing, name)
		}
	}
	result.decision, result.err = decideJoin(n.getMembers().self, n.getMembers().listIDs(), n.reporter.getReport(), reports, declared)
	result.decision.isUnproven = result.decision.isUnproven && n.newRestartCommand != nil
	slices.Sort(result.missing)
	if errors.Is(result.err, errNeedsRestore) {
		result.err = fmt.Errorf("%w; %s", result.err, DescribeRestore(n.acceptsCopies))
	}
	if errors.Is(result.err, errTooFewReports) && len(result.missing) > 0 {
		result.err = fmt.Errorf("%w; no answer from %s", result.err, strings.Join(result.missing, ", "))
	}
	return result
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
