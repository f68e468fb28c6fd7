package consensus

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/network"
)

const (
	// connectTimeout covers the dial and the handshake.
	connectTimeout   = time.Second
	acceptRetryDelay = 50 * time.Millisecond
)

var errPeerJoining = errors.New("the peer has not joined the cluster yet")

// transport connects a node to its peers. Each pair has two links, so entries never delay a heartbeat.
type transport struct {
	node     *Node
	cluster  string
	listener net.Listener
	dial     network.DialFunc
	// links is replaced, never modified.
	links atomic.Pointer[map[linkKey]*link]
	// startLink is set by startLinks.
	startLink func(*link)
	// refusalLog limits the log lines about a misconfigured peer, which keeps redialling.
	refusalLog rate.Sometimes
	// peerRefusalLogs replaces it for each member, so that the refusals of one do not hide those of another.
	peerRefusalLogs [maxMemberID + 1]rate.Sometimes
	// addressLogs does the same for logAddressMismatch.
	addressLogs [maxMemberID + 1]rate.Sometimes
}

type linkKey struct {
	peer    nodeID
	purpose purpose
}

func newTransport(n *Node, config Config) *transport {
	t := &transport{
		node:       n,
		cluster:    config.Cluster,
		listener:   config.Listener,
		dial:       config.Dial,
		refusalLog: rate.Sometimes{Interval: waitLogInterval},
	}
	for id := range t.peerRefusalLogs {
		t.peerRefusalLogs[id].Interval, t.addressLogs[id].Interval = waitLogInterval, waitLogInterval
	}
	t.links.Store(&map[linkKey]*link{})
	return t
}

func (t *transport) getLinks() map[linkKey]*link { return *t.links.Load() }

// getLink returns nil unless peer is or was another member.
func (t *transport) getLink(peer nodeID, kind purpose) *link {
	return t.getLinks()[linkKey{peer, kind}]
}

func (t *transport) startLinks(ctx context.Context, group *errgroup.Group, members *Membership) {
	t.startLink = func(started *link) {
		started.context, started.stop = context.WithCancel(ctx)
		group.Go(func() error {
			started.run(started.context)
			return nil
		})
	}
	t.updateLinks(members)
	t.sendKeepalives(ctx, 0)
}

// updateLinks starts the links of new members, and stops those of removed ones. Only the loop calls it after
// startLinks.
func (t *transport) updateLinks(members *Membership) {
	links, peers := maps.Clone(t.getLinks()), members.listOthers()
	for key, link := range links {
		if !slices.Contains(peers, key.peer) {
			link.stop()
		}
	}
	for _, peer := range peers {
		for _, key := range []linkKey{{peer, purposeControl}, {peer, purposeData}} {
			if links[key] == nil {
				links[key] = newLink(t, key)
				t.startLink(links[key])
			}
		}
	}
	t.links.Store(&links)
}

// isConnected reports whether member is this node, or has an open connection that has not become unresponsive.
func (t *transport) isConnected(member nodeID) bool {
	control := t.getLink(member, purposeControl)
	return member == t.node.getMembers().self || control != nil && control.isConnected()
}

// isGone reports whether peer has closed its connections, and has refused or reset a new one. A closed
// connection alone proves nothing: a running peer closes them too, after a partition.
func (t *transport) isGone(peer nodeID) bool {
	control, data := t.getLink(peer, purposeControl), t.getLink(peer, purposeData)
	return control.isRefused.Load() && !control.isConnected() && !data.isConnected()
}

// canForward reports whether commands for peer would be sent promptly.
func (t *transport) canForward(peer nodeID) bool {
	link := t.getLink(peer, purposeData)
	return link.isConnected() && link.queuedBytes.Load() < maxForwardedBytes
}

// connect dials peer and completes the handshake. The caller sets greeting.Purpose and its parameters.
func (t *transport) connect(ctx context.Context, peer nodeID, greeting hello) (*connection, handshakeResponse, error) {
	members := t.node.getMembers()
	return t.connectTo(ctx, members, members.getPeer(peer), greeting)
}

// connectTo is connect for a target in members, or with the id 0. With an error it returns the handshake response only
// if that is a refusal.
func (t *transport) connectTo(
	ctx context.Context, members *Membership, target Peer, greeting hello,
) (*connection, handshakeResponse, error) {
	target.Address, greeting.Address = t.getAddress(target), t.getAddress(members.getPeer(members.self))
	peer := nodeID(target.ID)
	deadline := time.Now().Add(connectTimeout)
	dialContext, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	socket, err := t.dial(dialContext, target.Address)
	if err != nil {
		return nil, handshakeResponse{}, err
	}
	greeting.Cluster, greeting.Members, greeting.From, greeting.To = t.cluster, members.getNames(), members.self, peer
	greeting.Boot, greeting.Instance = t.node.reporter.boot, t.node.reporter.getReport().Identity.Instance
	greeting.Record = members.getRecord()
	c := newConnection(ctx, socket, t.node.format)
	greeting.Version, greeting.Incarnations = version.Current, t.node.incarnations.listFor(members)
	greeting.Clock = t.node.clocks.readOwn().UnixMicro()
	answer, err := sendHello(c, greeting, deadline)
	t.node.reconcileRecord(answer.Record)
	if answer.ExpectedAddress != "" {
		t.logAddressMismatch(peer, t.node.members.name, greeting.Address, target.Name, answer.ExpectedAddress)
	}
	isAdmitted := answer.IsProbe ||
		t.node.incarnations.admitHandshake(members, peer, answer.Incarnations, greeting.Instance, answer.Instance)
	if err == nil {
		if err = t.node.checkPeerVersion(peer, answer.Version); err != nil {
			err = fmt.Errorf("%w: %w", errRefused, err)
		} else if !isAdmitted {
			err = errSuperseded
		}
	}
	if err != nil {
		c.close()
		if peer != 0 && t.node.getMembers() == members {
			t.logRefusal(peer, target.Address, err)
		}
		return nil, handshakeResponse{Refusal: answer.Refusal, Instance: answer.Instance, Record: answer.Record}, err
	}
	t.node.clocks.recordSample(peer, answer.Clock)
	return c, answer, nil
}

// reconcileRecord takes the record of a handshake, which may be nil or of another instance.
func (n *Node) reconcileRecord(record *memberRecord) {
	if record != nil && record.Instance == cmp.Or(instanceID(n.GetInstance()), n.getMembers().Instance) {
		n.members.adopt(record)
	}
}

func sendHello(c *connection, greeting hello, deadline time.Time) (answer handshakeResponse, err error) {
	if err := c.socket.SetDeadline(deadline); err != nil {
		return answer, err
	}
	if err := c.writeFrame(&greeting); err != nil {
		return answer, err
	}
	if err := c.readPreamble(); err != nil {
		return answer, err
	}
	if err := c.readFrame(&answer, maxHandshakeBytes); err != nil {
		return answer, err
	}
	switch {
	case answer.Refusal != "":
		return answer, fmt.Errorf("%w: %s", errRefused, answer.Refusal)
	case answer.IsJoining:
		return answer, errPeerJoining
	}
	return answer, c.socket.SetDeadline(time.Time{})
}

func (t *transport) logRefusal(peer nodeID, address string, err error) {
	if errors.Is(err, errRefused) {
		t.peerRefusalLogs[min(peer, maxMemberID)].Do(func() {
			t.node.logger.Error("peer handshake failed", "address", address, "error", err)
		})
	}
}

// acceptConnections serves the listener until ctx ends, each connection on a goroutine of group.
func (t *transport) acceptConnections(ctx context.Context, group *errgroup.Group) error {
	group.Go(func() error {
		<-ctx.Done()
		_ = t.listener.Close() // its owner may have closed it first
		return nil
	})
	for {
		socket, err := t.listener.Accept()
		switch {
		case err == nil:
			group.Go(func() error { return t.serveConnection(ctx, socket) })
		case ctx.Err() != nil:
			return ctx.Err()
		case errors.Is(err, net.ErrClosed):
			return fmt.Errorf("accept a peer connection: %w", err)
		default:
			// Clients may have used up the descriptors for a moment.
			t.refusalLog.Do(func() { t.node.logger.Warn("accepting a peer connection failed", "error", err) })
			if !wakeup.Sleep(ctx, acceptRetryDelay) {
				return ctx.Err()
			}
		}
	}
}

// serveConnection returns an error only if this node's disk has failed.
func (t *transport) serveConnection(ctx context.Context, socket net.Conn) error {
	c := newConnection(ctx, socket, t.node.format)
	defer c.close()
	greeting, err := t.answerHello(c)
	if err != nil {
		t.logRefusal(greeting.From, socket.RemoteAddr().String(), err)
		return nil
	}
	network.MarkInUse(socket)
	t.node.clocks.recordSample(greeting.From, greeting.Clock)
	switch greeting.Purpose {
	case purposeCheckpoint:
		return t.node.serveCheckpoint(ctx, c, greeting)
	case purposeControl, purposeData:
		if link := t.getLink(greeting.From, greeting.Purpose); !link.isDialer() {
			link.serve(link.context, c, greeting.Version)
		}
	}
	return nil
}

func (t *transport) answerHello(c *connection) (greeting hello, err error) {
	if err := c.socket.SetDeadline(time.Now().Add(connectTimeout)); err != nil {
		return greeting, err
	}
	if err := c.readPreamble(); err != nil {
		// The dialer learns of the mismatch from this node's preamble.
		return greeting, errors.Join(err, c.flush())
	}
	if err := c.readFrame(&greeting, maxHandshakeBytes); err != nil {
		return greeting, err
	}
	answer := t.decideHandshakeResponse(greeting)
	answer.Version, answer.Instance = version.Current, t.node.reporter.getReport().Identity.Instance
	if answer.Refusal == "" {
		answer.ExpectedAddress = t.checkDialerAddress(greeting)
	}
	answer.Clock = t.node.clocks.readOwn().UnixMicro()
	if err := c.writeFrame(&answer); err != nil {
		return greeting, err
	}
	switch {
	case answer.Refusal != "":
		return greeting, fmt.Errorf("%w: %s", errRefused, answer.Refusal)
	case answer.IsJoining:
		return greeting, errPeerJoining
	}
	return greeting, c.socket.SetDeadline(time.Time{})
}

func (t *transport) decideHandshakeResponse(greeting hello) handshakeResponse {
	name := t.node.members.name
	if greeting.Cluster != t.cluster {
		return handshakeResponse{
			Refusal: fmt.Sprintf("node %s belongs to cluster %q, not %q", name, t.cluster, greeting.Cluster),
		}
	}
	t.node.reconcileRecord(greeting.Record)
	members, theirs := t.node.getMembers(), cmp.Or(greeting.Record, new(memberRecord))
	refuse := func(format string, values ...any) handshakeResponse {
		return handshakeResponse{Refusal: fmt.Sprintf(format, values...), Record: members.getRecord()}
	}
	switch own := t.node.GetInstance(); {
	case theirs.Entry != members.Entry && own != 0 && greeting.Instance != 0 && uint64(greeting.Instance) != own:
		return refuse("node %s belongs to instance %d of cluster %q, not %d", name, own, t.cluster, greeting.Instance)
	case own == 0 && !members.isChanged() && theirs.hasPeer(name):
		return refuse("node %s has an empty directory, and has not learned the members from its --peers yet", name)
	case !slices.Equal(greeting.Members, members.getNames()):
		return refuse("node %s has the peers %q, not %q", name, members.getNames(), greeting.Members)
	case theirs.Entry != members.Entry || theirs.Instance != members.Instance:
		return refuse("node %s has the membership of log index %d, not %d", name, members.Entry.Index,
			theirs.Entry.Index)
	case t.node.getGroupMismatch() != nil:
		return refuse("the data directory of node %s is of another membership than its peers %q", name,
			members.getNames())
	case greeting.To != members.self || !slices.Contains(members.listOthers(), greeting.From):
		return refuse("node %s is member %d, but the connection is from member %d to member %d", name, members.self,
			greeting.From, greeting.To)
	case greeting.Purpose > purposeCheckpoint:
		return refuse("unknown connection purpose %d", greeting.Purpose)
	}
	if err := t.node.checkPeerVersion(greeting.From, greeting.Version); err != nil {
		return refuse("%v", err)
	}
	if greeting.Purpose == purposePoll && greeting.IsProbe {
		return handshakeResponse{Report: t.node.reporter.getReport(), IsProbe: true}
	}
	instance := t.node.reporter.getReport().Identity.Instance
	// This precedes answerPoll, so a peerHeader with the new PollCount travels with the new incarnation.
	isAdmitted := t.node.incarnations.admitHandshake(members, greeting.From, greeting.Incarnations, instance,
		greeting.Instance)
	incarnations := t.node.incarnations.listFor(members)
	switch {
	case !isAdmitted:
		return handshakeResponse{
			Refusal:      fmt.Sprintf("node %s knows of a newer process under the name of either end", name),
			Incarnations: incarnations,
		}
	case greeting.Purpose == purposePoll:
		return handshakeResponse{
			Report: t.node.reporter.answerPoll(greeting.From, greeting.Boot), Incarnations: incarnations,
		}
	case t.getLink(greeting.From, purposeControl) == nil:
		return handshakeResponse{IsJoining: true}
	}
	if greeting.Instance != instance {
		return refuse("node %s belongs to instance %d of cluster %q, not %d", name, instance, t.cluster,
			greeting.Instance)
	}
	return handshakeResponse{Incarnations: incarnations}
}
