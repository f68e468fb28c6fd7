package overload

import (
	"time"

	"github.com/zorvanne/cutover/internal/flow/admission"
	"github.com/zorvanne/cutover/internal/flow/route"
	"github.com/zorvanne/cutover/kv"
)

// session is a connection, with the state of both of its ends.
type session struct {
	id               route.SessionID
	client           *client
	node             *node
	toNode, toClient pipe

	// The client's end. attempts holds those in progress, oldest first.
	isClosed bool
	attempts []*attempt

	// The node's end.
	isActive, isClosedOnNode bool
	flow                     kv.Flow
	meter                    admission.SessionMeter
	hold                     admission.FlowHold
	sentAt                   time.Duration
}

func dialSession(c *client, id route.SessionID, n *node) *session {
	s := &session{
		id: id, client: c, node: n, toNode: pipe{world: c.world, link: n.link},
		toClient: pipe{world: c.world, link: n.link, isFromNode: true},
		flow:     kv.Flow{Credit: kv.MaxCredit, HeartbeatInterval: kv.ActiveHeartbeatInterval},
	}
	c.current.dialCount++
	s.toNode.send(0, func() {
		// The kernel accepts the connection.
		s.toClient.send(0, func() {
			c.router.HandleConnect(c.GetTime(), id)
			s.sendToNode(dialCost, func() {
				n.sessions = append(n.sessions, s)
				s.sendUpdate(kv.Update{
					Notice: &kv.Notice{
						Cluster: "source", Assignment: kv.Assignment{Cluster: "source", Epoch: 1}, Serving: true,
					},
				})
			})
		})
	})
	return s
}

// sendToNode makes the node spend cost, and then call handle.
func (s *session) sendToNode(cost time.Duration, handle func()) {
	s.toNode.send(messageBytes, func() { s.node.cpu.addJob(cost, handle) })
}

func (s *session) takeChangedFlow(isInReply bool) *kv.Flow {
	n := s.node
	load := s.meter.GetLoad(n.GetTime())
	flow := admission.GetFlow(s.client.id, s.flow, load, n.scheduler.RecordSession(s.client.group.name, load), n.load)
	flow = s.hold.HoldFlow(n.GetTime(), s.flow, flow)
	if flow == s.flow || isInReply && !admission.IsUrgentChange(s.flow, flow) {
		return nil
	}
	s.flow = flow
	return &flow
}

func (s *session) sendUpdate(update kv.Update) {
	s.sentAt = s.node.Now
	s.node.cpu.addJob(sendCost, func() {
		update.Flow = s.takeChangedFlow(false)
		s.toClient.send(messageBytes, func() { s.client.handleUpdate(s, update) })
	})
}

func (s *session) sendReply(a *attempt, isShed bool) {
	flow := s.takeChangedFlow(true)
	s.meter.EndRequest(admission.WriteKind)
	s.sentAt = s.node.Now
	s.toClient.send(messageBytes, func() {
		if flow != nil {
			s.client.handleUpdate(s, kv.Update{Flow: flow})
		}
		s.client.handleReply(a, isShed)
	})
}
