package client

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/zorvanne/cutover/internal/flow/route"
	"github.com/zorvanne/cutover/internal/network/socket"
	"github.com/zorvanne/cutover/internal/wire/mux"
	"github.com/zorvanne/cutover/kv"
)

// maxAttachBytes bounds the watch requests of one message; attachOverhead counts the fixed fields of each.
const (
	maxAttachBytes = 1 << 20
	attachOverhead = 32
)

// session is the I/O side of one of the router's sessions.
type session struct {
	id      route.SessionID
	cluster int
	target  route.Target
	// gateway is nil if the session is direct.
	gateway *gatewayConnection
	cancel  context.CancelFunc
	// connection is nil until the dial has succeeded.
	connection connection
	removed    bool

	// rerouted is closed, and replaced, to end the attempts in progress.
	rerouted     chan struct{}
	attemptCount int
	// renewalsRerouted replaces rerouted for renewals.
	renewalsRerouted chan struct{}
	// firstUsedAt is when the router first chose the session for a call or for watches, or zero.
	firstUsedAt       time.Time
	isHoldingAttaches bool

	// outbox is the next message. A goroutine exists to send it only while sending is true.
	outbox  kv.SessionMessage
	sending bool

	// attachments is nil unless the session carries the client's watches.
	attachments map[kv.WatchID]*attachment
	// laggingCount counts the attachments that a move must wait for.
	laggingCount int
	// progress is the cursor of every attachment that has caught up.
	progress kv.Revision
	// revision is the highest progress received. It raises the minimum revision only while the session
	// carries watches, so that an idle session on the primary does not delay reads on a standby.
	revision kv.Revision
}

func (c *Client) findSession(id route.SessionID) *session {
	if s := c.lastFound; s != nil && s.id == id {
		return s
	}
	for _, s := range c.sessions {
		if s.id == id {
			c.lastFound = s
			return s
		}
	}
	return nil
}

func (c *Client) handleStepTimer() {
	// A timer's goroutine overtakes those that are runnable, which may be about to deliver the awaited message.
	runtime.Gosched()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.timerAt = time.Time{}
	c.router.HandleInputLag(socket.GetInputLag())
	c.stepRouterIfDue(time.Now())
}

// stepRouterIfDue is stepRouter after the events that route.Router.SkipStep allows.
func (c *Client) stepRouterIfDue(now time.Time) {
	if c.skipStep(now) {
		c.resetStepTimer()
	} else {
		c.stepRouter(now)
	}
}

// skipStep reports whether the router needs no step now, and then updates stepAt.
func (c *Client) skipStep(now time.Time) bool {
	if !c.checkAt.IsZero() && !now.Before(c.checkAt) || c.config.GetTopology != nil {
		return false
	}
	stepAt, isSkipped := c.router.SkipStep(now)
	if isSkipped {
		c.stepAt = stepAt
	}
	return isSkipped
}

// beginAttempt records a request that s has acquired at now.
func (c *Client) beginAttempt(s *session, now time.Time) {
	c.attemptCount++
	if s.attemptCount++; s.attemptCount == 1 {
		c.checkAt = getEarlier(c.checkAt, now.Add(c.router.GetCheckDelay(s.id)))
		c.resetStepTimer()
	}
}

// endAttempt follows the router's record of the result.
func (c *Client) endAttempt(s *session, now time.Time) {
	s.attemptCount--
	if c.attemptCount--; c.attemptCount == 0 {
		c.checkAt = time.Time{}
		c.skipStep(now)
		c.resetStepTimer()
	}
}

func (c *Client) resetStepTimer() {
	// Resetting a timer that is nearly due makes the runtime scan all its timers then.
	at := getEarlier(c.stepAt, c.checkAt)
	if at.IsZero() || c.closed {
		c.stepTimer.Stop()
	} else if !at.Equal(c.timerAt) {
		c.stepTimer.Reset(time.Until(at))
	}
	c.timerAt = at
}

// getEarlier takes the zero time for never.
func getEarlier(a, b time.Time) time.Time {
	if a.IsZero() || !b.IsZero() && b.Before(a) {
		return b
	}
	return a
}

// stepRouter executes the router's decisions and schedules its next step.
func (c *Client) stepRouter(now time.Time) {
	if c.closed {
		return
	}
	inputLag := socket.GetInputLag()
	c.router.HandleInputLag(inputLag)
	c.reportArrivals(now, inputLag)
	c.reportGatewayArrivals(now)
	c.reportTopology(now)
	c.reportCaughtUp()
	for {
		actions, stepAt := c.router.Step(now)
		for _, action := range actions {
			c.executeAction(action)
		}
		if len(actions) > 0 {
			c.changed.broadcast()
		}
		if c.reportCaughtUp() {
			continue
		}
		c.stepAt, c.checkAt = stepAt, time.Time{}
		c.resetStepTimer()
		return
	}
}

// reportTopology gives the router the result of Config.GetTopology.
func (c *Client) reportTopology(now time.Time) {
	if c.config.GetTopology == nil {
		return
	}
	if topology := c.config.GetTopology(); topology != nil {
		c.router.HandleTopology(now, topology)
	}
}

func (c *Client) reportArrivals(now time.Time, inputLag time.Duration) {
	for _, s := range c.sessions {
		if s.connection != nil {
			dataAt, replyFragmentAt, transferDuration := s.connection.GetArrivals()
			// One reader can be later than inputLag, such as behind a dialer's own wrapper.
			if s.attachments != nil && now.Sub(dataAt)-inputLag >= route.IdleTimeout && s.connection.HasUnreadData() {
				dataAt = now
			}
			c.router.HandleArrivals(s.id, dataAt, replyFragmentAt, transferDuration)
			c.router.HandlePong(s.id, s.connection.GetLastPong())
		}
	}
}

func (c *Client) reportCaughtUp() (changed bool) {
	for _, s := range c.sessions {
		if s.attachments != nil && c.router.HandleCaughtUp(s.id, s.laggingCount == 0) {
			changed = true
		}
	}
	return changed
}

func (c *Client) executeAction(action route.Action) {
	s := c.findSession(action.Session)
	switch action.Kind {
	case route.Dial:
		c.startSession(action)
	case route.DialGateway:
		c.startGateway(action)
	case route.CloseGateway:
		c.removeGateway(c.findGateway(action.Gateway))
	case route.ActivateGateway:
		c.findGateway(action.Gateway).opened.RequestState()
	case route.Close:
		c.removeSession(s)
	case route.Attach:
		s.attachments = make(map[kv.WatchID]*attachment, len(c.watches))
		c.minRevision = max(c.minRevision, s.revision)
		c.holdAttaches(s)
		c.attachWatches()
	case route.Detach:
		c.detachWatches(s)
	case route.Report:
		report := action.Report
		s.outbox.Report = &report
		c.flushOutbox(s)
	case route.Probe:
		s.outbox.RequestProgress = true
		c.flushOutbox(s)
	case route.Reroute:
		close(s.rerouted)
		s.rerouted = make(chan struct{})
		fallthrough
	case route.RerouteRenewals:
		close(s.renewalsRerouted)
		s.renewalsRerouted = make(chan struct{})
	case route.Ping:
		s.connection.SendPing()
	}
}

func (c *Client) startSession(action route.Action) {
	ctx, cancel := context.WithCancel(context.Background())
	s := &session{
		id: action.Session, cluster: action.Cluster, target: action.Target, gateway: c.findGateway(action.Gateway),
		cancel: cancel,
	}
	s.rerouted, s.renewalsRerouted = make(chan struct{}), make(chan struct{})
	c.sessions = append(c.sessions, s)
	hello := kv.Hello{
		Client: c.id, Group: c.config.Group, Unmanaged: c.config.IsForwarder, IdleInterval: route.IdleInterval,
	}
	hello.IsPool = c.config.IsPool
	// A gateway sends the topology with its state.
	if c.config.followsTopology() && s.gateway == nil {
		hello.Topology = c.router.GetTopologyCursor()
	}
	open := c.open
	if action.HasOwnConnection {
		open = s.gateway.newExclusiveOpener(&c.config)
	} else if s.gateway != nil {
		open = s.gateway.openSession
	}
	c.goroutines.Go(func() { c.runSession(ctx, s, open, hello) })
}

// runSession owns a session's connection from the dial to the close.
func (c *Client) runSession(ctx context.Context, s *session, open openFunc, hello kv.Hello) {
	opened, err := open(ctx, s.target, hello, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.router.HandleConnect(time.Now(), s.id)
	})
	if err != nil {
		c.endSession(s, err)
		return
	}
	c.mutex.Lock()
	s.connection = opened
	c.applyUploadLimit(s)
	c.mutex.Unlock()
	// Close resumes the receiver before it closes the socket, so the receiver's call must wait for an earlier one.
	closeConnection := sync.OnceFunc(opened.Close)
	// A parked receiver does not see ctx end, but it does see the connection end.
	context.AfterFunc(ctx, closeConnection)
	var resume func()
	resume = func() {
		if err := c.receiveUpdates(ctx, s, resume); err != nil {
			c.endSession(s, err)
			closeConnection()
			c.goroutines.Done()
		}
	}
	c.goroutines.Add(1)
	resume()
}

func (c *Client) endSession(s *session, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.failSession(s, err)
}

// receiveUpdates returns nil if it has parked.
func (c *Client) receiveUpdates(ctx context.Context, s *session, resume func()) error {
	var ready []*Watch
	for {
		update, err := mux.ReceiveOrPark(ctx, s.connection, resume)
		if update == nil {
			return err
		}
		now := time.Now()
		c.mutex.Lock()
		if s.removed {
			c.mutex.Unlock()
			return ErrClosed
		}
		c.router.HandleInputLag(socket.GetInputLag())
		c.router.HandleMessage(now, s.id)
		if update.SessionAge > 0 {
			c.router.HandleSessionAge(s.id, update.SessionAge)
		}
		if update.Flow != nil {
			c.router.HandleFlow(s.id, *update.Flow)
			c.admitAllWaiters()
		}
		if update.Notice != nil {
			if err := c.checkNotice(s, *update.Notice); err != nil {
				c.failSession(s, err)
				c.mutex.Unlock()
				return err
			}
			c.router.HandleNotice(now, s.id, *update.Notice)
			c.changed.broadcast()
		}
		if update.Topology != nil {
			c.router.HandleTopology(now, update.Topology)
		}
		ready, err = c.applyUpdate(s, update, ready[:0])
		if update.Notice != nil || update.Topology != nil {
			c.stepRouter(now)
		} else {
			c.stepRouterIfDue(now)
		}
		c.mutex.Unlock()
		notifyWatches(ready)
		clear(ready)
		if err != nil {
			return err
		}
	}
}

// failSession removes a session that broke, and lets the router replace it.
func (c *Client) failSession(s *session, err error) {
	if s.removed {
		return
	}
	if s.gateway != nil && s.gateway.opened.Err() != nil {
		c.failGateway(s.gateway, s.gateway.opened.Err())
		return
	}
	c.sessionErr = fmt.Errorf("endpoint %s: %w", s.target.Address, err)
	if errors.Is(err, kv.ErrIncompatible) && s.gateway == nil && s.cluster < len(c.config.Clusters) {
		c.recordIncompatible(s.target.Address)
	}
	now := time.Now()
	c.removeSession(s)
	c.router.HandleClose(now, s.id)
	c.changed.broadcast()
	c.stepRouter(now)
}

func (c *Client) removeSession(s *session) {
	s.removed, c.lastFound = true, nil
	s.cancel()
	c.sessions = slices.DeleteFunc(c.sessions, func(other *session) bool { return other == s })
	c.detachWatches(s)
}

// flushOutbox sends the outbox on another goroutine, because Send can block.
// Whatever is added before that goroutine gets the mutex shares the message.
func (c *Client) flushOutbox(s *session) {
	if s.sending || s.removed {
		return
	}
	s.sending = true
	c.goroutines.Go(func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		for message := s.takeMessage(); message != nil && !s.removed; message = s.takeMessage() {
			c.mutex.Unlock()
			err := s.connection.Send(message)
			c.mutex.Lock()
			if err != nil {
				c.failSession(s, err)
			}
		}
		s.sending = false
	})
}

// takeMessage removes the next message from the outbox. It returns nil if that is empty.
func (s *session) takeMessage() *kv.SessionMessage {
	if (len(s.outbox.Attach) == 0 || s.isHoldingAttaches) && len(s.outbox.Cancel) == 0 && s.outbox.Report == nil &&
		!s.outbox.RequestProgress {
		return nil
	}
	message := s.outbox
	s.outbox = kv.SessionMessage{}
	// A node applies Cancel before Attach, so a watch that is already cancelled must not be sent.
	queued, size := message.Attach, 0
	message.Attach = queued[:0]
	for i, request := range queued {
		if size >= maxAttachBytes || s.isHoldingAttaches {
			s.outbox.Attach = queued[i:]
			break
		}
		if s.attachments[request.ID] != nil {
			message.Attach = append(message.Attach, request)
			size += attachOverhead + len(request.Keys.Key) + len(request.Keys.End)
		}
	}
	return &message
}
