package overload

import (
	"cmp"
	"slices"
	"time"

	"github.com/zorvanne/cutover/internal/flow/admission"
	"github.com/zorvanne/cutover/internal/flow/route"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/simulation/virtual"
)

// client is the driver of a route.Router. Its own CPU is unlimited.
type client struct {
	*site
	id       kv.ClientID
	group    *group
	router   *route.Router
	sessions []*session
	stepAt   time.Time

	waiters route.Waiters[*request]
	// unrouted holds the requests that have credit but no session.
	unrouted    []*request
	activeCount int
	// lastCredit and timeoutLimit are those of the library's creditWindow.
	lastCredit   int
	timeoutLimit route.TimeoutLimit
}

// request is one write of an application.
type request struct {
	group     *group
	arrivedAt time.Duration
	deadline  time.Time
	// waiter is nil once the request has credit.
	waiter  *route.Waiter[*request]
	attempt *attempt
	isDone  bool
}

func (c *client) startRequest() {
	r := &request{group: c.group, arrivedAt: c.Now}
	c.group.pending = append(c.group.pending, r)
	if timeout := c.group.timeout; timeout != 0 {
		r.deadline = c.GetTime().Add(timeout)
		c.Schedule(timeout, func() { c.endRequest(r, false) })
	}
	r.waiter = c.waiters.Add(c.GetTime(), r.deadline, r)
	c.admitWaiting()
}

// getCredit omits the cancelled requests, to which the model's nodes send no reply.
func (c *client) getCredit() int {
	credit, _ := c.router.GetCredit(c.GetTime(), true)
	c.lastCredit = cmp.Or(credit, c.lastCredit, kv.MaxCredit)
	return c.timeoutLimit.LimitCredit(c.GetTime(), c.lastCredit)
}

func (c *client) admitWaiting() {
	for c.waiters.GetCount() > 0 && (c.activeCount == 0 || c.activeCount < c.getCredit()) {
		r := c.waiters.TakeNext(c.GetTime())
		r.waiter, c.activeCount = nil, c.activeCount+1
		c.sendAttempt(r)
	}
}

func (c *client) findSession(id route.SessionID) *session {
	if index := slices.IndexFunc(c.sessions, func(s *session) bool { return s.id == id }); index >= 0 {
		return c.sessions[index]
	}
	return nil
}

func (c *client) sendAttempt(r *request) {
	if r.isDone {
		return
	}
	s := c.findSession(c.router.AcquireSession(c.GetTime(), 0))
	if s == nil {
		c.unrouted = append(c.unrouted, r)
		return
	}
	a := &attempt{request: r, session: s, sentAt: c.GetTime()}
	r.attempt, s.attempts = a, append(s.attempts, a)
	if len(s.attempts) == 1 {
		c.Schedule(c.router.GetCheckDelay(s.id), func() {
			if len(s.attempts) > 0 {
				c.stepRouter()
			}
		})
	}
	c.current.attemptCount++
	s.sendToNode(receiveCost, func() { s.node.admitAttempt(a) })
}

func (c *client) endAttempt(a *attempt) {
	index := slices.Index(a.session.attempts, a)
	a.session.attempts, a.request.attempt = slices.Delete(a.session.attempts, index, index+1), nil
	c.router.ReleaseSession(c.GetTime(), a.session.id, a.sentAt)
}

func (c *client) cancelAttempt(a *attempt) {
	c.endAttempt(a)
	a.session.sendToNode(receiveCost, func() { a.session.node.cancelAttempt(a) })
}

func (c *client) handleReply(a *attempt, isShed bool) {
	if a.request.attempt != a {
		return
	}
	c.endAttempt(a)
	if isShed {
		c.current.shedCount++
		c.Schedule(admission.RetryDelay/2+c.drawDuration(admission.RetryDelay/2), func() { c.sendAttempt(a.request) })
		return
	}
	c.router.HandleReply(c.GetTime(), a.session.id, a.sentAt)
	var timeout time.Duration
	if !a.request.deadline.IsZero() {
		timeout = a.request.deadline.Sub(a.sentAt)
	}
	c.timeoutLimit.RecordReply(c.GetTime().Sub(a.sentAt), timeout)
	c.endRequest(a.request, true)
}

func (c *client) endRequest(r *request, isCompleted bool) {
	if r.isDone {
		return
	}
	r.isDone = true
	if r.attempt != nil {
		c.timeoutLimit.RecordTimeout(c.GetTime(), c.GetTime().Sub(r.attempt.sentAt), c.activeCount)
		c.cancelAttempt(r.attempt)
	}
	c.recordOutcome(r, isCompleted)
	if r.waiter != nil {
		c.waiters.Remove(r.waiter)
		return
	}
	c.activeCount--
	c.admitWaiting()
}

func (c *client) handleUpdate(s *session, update kv.Update) {
	if s.isClosed {
		return
	}
	c.router.HandleMessage(c.GetTime(), s.id)
	if update.Flow != nil {
		c.router.HandleFlow(s.id, *update.Flow)
		c.admitWaiting()
	}
	if update.Notice != nil {
		c.router.HandleNotice(c.GetTime(), s.id, *update.Notice)
	}
	if update.CaughtUp != nil {
		c.router.HandleCaughtUp(s.id, true)
	}
	c.stepRouter()
}

func (c *client) stepRouter() {
	actions, stepAt := c.router.Step(c.GetTime())
	for _, action := range slices.Clone(actions) {
		c.executeAction(action)
	}
	unrouted := c.unrouted
	c.unrouted = nil
	for _, r := range unrouted {
		c.sendAttempt(r)
	}
	if !stepAt.IsZero() && (c.stepAt.IsZero() || stepAt.Before(c.stepAt)) {
		// An early step changes nothing, so a timer is replaced only by an earlier one.
		delay := min(stepAt.Sub(c.GetTime())+virtual.Resolution-1, virtual.MaxDelay/2).Truncate(virtual.Resolution)
		c.stepAt = c.GetTime().Add(delay)
		c.Schedule(delay, func() {
			if c.stepAt.Equal(c.GetTime()) {
				c.stepAt = time.Time{}
				c.stepRouter()
			}
		})
	}
}

func (c *client) executeAction(action route.Action) {
	s := c.findSession(action.Session)
	switch action.Kind {
	case route.Dial:
		c.sessions = append(c.sessions, dialSession(c, action.Session, c.nodes[action.Endpoint]))
	case route.Close:
		s.isClosed = true
		c.sessions = slices.DeleteFunc(c.sessions, func(other *session) bool { return other == s })
		c.moveRequests(s)
		s.sendToNode(receiveCost, func() { s.isClosedOnNode = true })
	case route.Attach:
		s.sendToNode(attachCost, func() { s.sendUpdate(kv.Update{CaughtUp: []kv.WatchID{1}}) })
	case route.Detach:
		s.sendToNode(receiveCost, func() {})
	case route.Report:
		s.sendToNode(receiveCost, func() { s.isActive = action.Report.Active })
	case route.Probe:
		s.sendToNode(receiveCost, func() { s.sendUpdate(kv.Update{}) })
	case route.Ping:
		s.sendToNode(receiveCost+sendCost, func() {
			s.toClient.send(0, func() { c.router.HandlePong(s.id, c.GetTime()) })
		})
	case route.Reroute:
		c.moveRequests(s)
	}
}

func (c *client) moveRequests(s *session) {
	for _, a := range slices.Clone(s.attempts) {
		c.cancelAttempt(a)
		c.unrouted = append(c.unrouted, a.request)
	}
}
