package mux

import (
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/kv"
)

// Client is the dialing side of a session, or of a connection for replication calls. It is safe for concurrent use,
// except that Send and Receive may each have only one caller at a time.
type Client struct {
	*connection
	// id is 0 if the Client has the connection to itself.
	id SessionID
	// format is that of the connection, except in a session of a Gateway. carried is nil in any other Client.
	format  codec.Format
	carried *carriedState
	done    chan struct{}
	// sessionSlots has the in-flight limits of MethodDo and MethodRenew. Only replication calls have otherSlots.
	sessionSlots [MethodRenew]semaphore.Weighted
	otherSlots   *[MethodCount]semaphore.Weighted

	window        SendWindow
	updates       Inbox
	updateArrived wakeup.Signal
	closedLocally atomic.Bool

	mutex sync.Mutex
	// calls holds each call until the server ends it, even if its caller has returned.
	calls CallTable[clientCall]
	// These serve CountCancelledCalls. Only a read of cancelledCount needs no mutex.
	cancelledCount      atomic.Int32
	onCancelledCallsEnd func()
	// err is set once, before done is closed.
	err *kv.Error
}

func (c *Client) initialize(owner *connection, format codec.Format, id SessionID, isSession bool) {
	c.connection, c.format, c.id, c.done = owner, format, id, make(chan struct{})
	if owner.gateway != nil && isSession {
		c.carried = new(carriedState)
	}
	if !isSession && owner.multiplexer == nil {
		c.otherSlots = new([MethodCount]semaphore.Weighted)
	}
	for method := MethodDo; method < MethodCount; method++ {
		if method.NeedsSession() || c.otherSlots != nil {
			*c.getSlots(method) = *semaphore.NewWeighted(method.GetMaxSlots())
		}
	}
	c.updateArrived.Initialize()
	c.window.Initialize(MessageWindowBytes)
	c.updates.Initialize(c.format, &c.outbox, id, UpdateWindowBytes)
}

func (c *Client) getSlots(method Method) *semaphore.Weighted {
	if method.NeedsSession() {
		return &c.sessionSlots[method-MethodDo]
	}
	return &c.otherSlots[method]
}

// isShared reports whether the connection also carries the sessions of other clients.
func (c *Client) isShared() bool { return c.id != 0 && c.carried == nil }

// Done returns a channel that is closed when c has ended.
func (c *Client) Done() <-chan struct{} { return c.done }

// Err returns why c ended, as a *kv.Error, or nil if it has not.
func (c *Client) Err() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.err == nil {
		return nil
	}
	return c.err
}

// Close ends c and its calls. It closes the connection, unless c is a session of a Multiplexer.
func (c *Client) Close() {
	c.closedLocally.Store(true)
	c.fail(kv.NewError(kv.CodeUnavailable, "connection to %s is closed", c.address))
}

// fail ends c, and tells the server. A *kv.Error cause keeps its code.
func (c *Client) fail(cause error) {
	reason := kv.ConvertError(cause)
	if error(reason) != cause { //nolint:errorlint // tests whether ConvertError made a new value
		reason = kv.NewError(reason.Code, "connection to %s failed: %v", c.address, cause)
	}
	if !c.endLocally(reason) {
		return
	}
	if c.id == 0 {
		c.closeTransport(reason)
	} else {
		c.outbox.SendMessage(Message{Header: Header{Type: FrameClose, Session: c.id}, Priority: true})
	}
}

// endLocally ends the calls and the updates of c. It reports whether it was the first to do so.
func (c *Client) endLocally(reason *kv.Error) bool {
	c.mutex.Lock()
	if c.err != nil {
		c.mutex.Unlock()
		return false
	}
	calls := c.calls.TakeCalls()
	c.err = reason
	c.mutex.Unlock()
	close(c.done)
	if c.id != 0 {
		// The caller repeats its requests on another session, which may share this connection.
		c.outbox.DropSession(c.id)
	}
	c.updateArrived.Send()
	for _, call := range calls {
		c.finishCall(call, callResult{frameType: FrameClose})
	}
	return true
}

// handleMessage returns an error if the message ends c.
func (c *Client) handleMessage(header Header, body Payload) error {
	switch header.Type {
	case FrameClose:
		return c.decodeError(body)
	case FrameReply, FrameError:
		c.mutex.Lock()
		call := c.calls.RemoveCall(header.ID)
		c.mutex.Unlock()
		if call == nil {
			return NewMalformedError("reply to call %d, which is not in flight", header.ID)
		}
		c.finishCall(call, callResult{frameType: header.Type, body: body})
	case FrameSession:
		wasIdle, err := c.updates.PushPayload(body)
		if wasIdle {
			c.updateArrived.Send()
		}
		return err
	case FrameCredit:
		return c.window.ApplyCredit(c.format, body)
	}
	return nil
}

// decodePayload decodes body into value, and ends c if it cannot.
func (c *Client) decodePayload(body Payload, value any) error {
	if err := c.format.Unmarshal(body.JoinBlocks(), value); err != nil {
		c.fail(NewMalformedError("cannot decode %T: %v", value, err))
		return c.getCallError()
	}
	return nil
}

func (c *Client) decodeError(body Payload) error {
	reported := new(kv.Error)
	if err := c.decodePayload(body, reported); err != nil {
		return err
	}
	return reported
}

// getCallError returns the error of a call after c has ended. Whatever the
// cause, the call may have taken effect, so the code is kv.CodeUnavailable.
func (c *Client) getCallError() error {
	<-c.done
	if c.err.Code == kv.CodeUnavailable {
		return c.err
	}
	return kv.NewError(kv.CodeUnavailable, "connection to %s failed: %v", c.address, c.err)
}
