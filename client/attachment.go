package client

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/zorvanne/cutover/kv"
)

// eventOverhead is what a watch's buffer counts for the fixed fields of a key and value.
const eventOverhead = 96

// attachment is a watch on one session. During a move a watch has two, and its
// cursor discards whichever copy of an event arrives second.
type attachment struct {
	id       kv.WatchID
	watch    *Watch
	session  *session
	caughtUp bool
	// lagging is true while the attachment counts in session.laggingCount.
	lagging bool
	// cursor is the revision of the last event that arrived on this session, or the watch's cursor at the attach.
	cursor kv.Revision
}

// isBehind reports whether only another session has delivered the watch's last event. If that event was lost
// in a restore, this session will pass it without a message, so it must not advance the watch until it has delivered it
// too.
func (a *attachment) isBehind() bool { return a.cursor < a.watch.lastEvent }

// getReceivedRevision returns the revision through which the watch has buffered every event.
// Progress is stored once for each session, so that a heartbeat costs the same for any number of watches.
func (w *Watch) getReceivedRevision() kv.Revision {
	revision := w.cursor
	for _, a := range w.attachments {
		if a.caughtUp && !a.isBehind() {
			revision = max(revision, a.session.progress)
		}
	}
	return revision
}

func (c *Client) attachWatches() {
	for w := range c.watches {
		c.attachWatch(w)
	}
}

// attachWatch attaches w, from its cursor, to each session that should carry it and does not.
func (c *Client) attachWatch(w *Watch) {
	if w.paused || w.err != nil || c.closed {
		return
	}
	for _, s := range c.sessions {
		if s.attachments != nil && !slices.ContainsFunc(w.attachments, func(a *attachment) bool {
			return a.session == s
		}) {
			c.addAttachment(w, s)
		}
	}
}

func (c *Client) addAttachment(w *Watch, s *session) {
	cursor := w.getReceivedRevision()
	c.lastWatchID++
	// A watch that starts in the future may never catch up, so a move does not wait for it.
	a := &attachment{id: c.lastWatchID, watch: w, session: s, lagging: cursor <= c.minRevision, cursor: cursor}
	if a.lagging {
		s.laggingCount++
	}
	s.attachments[a.id] = a
	c.router.HandleWatchAttach(time.Now(), s.id, a.id)
	w.attachments = append(w.attachments, a)
	s.outbox.Attach = append(s.outbox.Attach, kv.WatchRequest{
		ID: a.id, Keys: w.keys, StartRevision: cursor + 1, Resume: w.accepted, GapEnd: w.gapEnd,
		WithPrevious: w.options.WithPrevious, SkipPuts: w.options.SkipPuts, SkipDeletes: w.options.SkipDeletes,
		MaxRevisionBytes: w.options.MaxRevisionBytes,
	})
	c.flushOutbox(s)
}

// restartAttachment attaches a's watch again from its cursor, which the node refuses if it is from a lost history.
func (c *Client) restartAttachment(a *attachment) {
	c.cancelAttachment(a)
	c.addAttachment(a.watch, a.session)
}

// restartIfBehind follows the removal of an attachment of w, after which the other one alone must advance it.
func (c *Client) restartIfBehind(w *Watch) {
	if index := slices.IndexFunc(w.attachments, (*attachment).isBehind); index >= 0 {
		c.restartAttachment(w.attachments[index])
	}
}

// detachWatches makes s stop carrying watches.
func (c *Client) detachWatches(s *session) {
	if s.attachments == nil {
		return
	}
	for _, a := range s.attachments {
		c.cancelAttachment(a)
		c.restartIfBehind(a.watch)
	}
	s.attachments, s.progress = nil, 0
	// A watch that the other session ended while s carried it must now try again there.
	c.attachWatches()
}

func (c *Client) detachWatch(w *Watch) {
	for len(w.attachments) > 0 {
		c.cancelAttachment(w.attachments[0])
	}
}

func (c *Client) endWatch(w *Watch, err error) {
	if w.err == nil {
		w.err = err
		c.detachWatch(w)
		delete(c.watches, w)
		w.changed.broadcast()
	}
}

func (c *Client) cancelAttachment(a *attachment) {
	a.removeFromSession()
	a.session.outbox.Cancel = append(a.session.outbox.Cancel, a.id)
	c.flushOutbox(a.session)
}

func (a *attachment) removeFromSession() {
	w := a.watch
	w.cursor = w.getReceivedRevision()
	w.attachments = slices.DeleteFunc(w.attachments, func(other *attachment) bool { return other == a })
	delete(a.session.attachments, a.id)
	a.clearLagging()
}

func (a *attachment) clearLagging() {
	if a.lagging {
		a.lagging = false
		a.session.laggingCount--
	}
}

// applyUpdate applies the watch fields of update and appends to ready each watch
// that needs OnReady. An error means that the session cannot carry watches.
func (c *Client) applyUpdate(s *session, update *kv.Update, ready []*Watch) ([]*Watch, error) {
	s.revision = max(s.revision, update.Progress)
	if update.Sequence != 0 &&
		cmp.Or(cmp.Compare(update.Progress, c.minSequenceRevision), cmp.Compare(update.Sequence, c.minSequence)) > 0 {
		c.minSequence, c.minSequenceRevision = update.Sequence, update.Progress
	}
	if s.attachments == nil {
		return ready, nil
	}
	c.router.HandleWatchAnswer(s.id, getHighestWatchID(update))
	for _, batch := range update.Watches {
		if a := s.attachments[batch.ID]; a != nil && c.bufferEvents(a, batch) {
			ready = append(ready, a.watch)
		}
	}
	if len(update.CaughtUp) > 0 && update.Progress < s.progress {
		// The earlier progress says nothing about the watches that catch up now.
		for _, a := range s.attachments {
			a.watch.cursor = a.watch.getReceivedRevision()
		}
		s.progress = 0
	}
	for _, id := range update.CaughtUp {
		if a := s.attachments[id]; a != nil {
			a.clearLagging()
			if c.config.IsPool && !a.watch.caughtUp {
				ready = append(ready, a.watch) // A gateway passes this on.
			}
			a.caughtUp, a.watch.accepted, a.watch.caughtUp = true, true, true
			a.watch.changed.broadcast()
		}
	}
	var sessionErr error
	for _, end := range update.Ended {
		a := s.attachments[end.ID]
		if a == nil {
			continue
		}
		a.removeFromSession()
		c.restartIfBehind(a.watch)
		if failure := end.Error; failure.Code == kv.CodeUnavailable {
			sessionErr = &failure
		} else if len(a.watch.attachments) == 0 {
			c.endWatch(a.watch, &failure)
			ready = append(ready, a.watch)
		}
	}
	s.progress = max(s.progress, update.Progress)
	c.minRevision = max(c.minRevision, s.revision)
	return ready, sessionErr
}

func getHighestWatchID(update *kv.Update) (highest kv.WatchID) {
	for index := range update.Watches {
		highest = max(highest, update.Watches[index].ID)
	}
	for _, id := range update.CaughtUp {
		highest = max(highest, id)
	}
	for index := range update.Ended {
		highest = max(highest, update.Ended[index].ID)
	}
	return highest
}

// bufferEvents appends the events past the watch's cursor, and reports whether the buffer was empty before.
func (c *Client) bufferEvents(a *attachment, batch kv.WatchEvents) (becameReady bool) {
	w, events := a.watch, batch.Events
	w.accepted = true
	for cursor := w.getReceivedRevision(); len(events) > 0 && events[0].KV.ModRevision <= cursor; {
		a.cursor, events = events[0].KV.ModRevision, events[1:]
	}
	if len(events) == 0 {
		return false
	}
	if a.isBehind() {
		c.restartAttachment(a)
		return false
	}
	if w.bufferBytes >= w.options.BufferBytes {
		w.paused = true
		c.detachWatch(w)
		return false
	}
	w.cursor = events[len(events)-1].KV.ModRevision
	a.cursor, w.lastEvent, w.gapEnd = w.cursor, w.cursor, batch.GapEnd
	c.minRevision, w.bufferedGapEnd = max(c.minRevision, w.cursor), max(w.bufferedGapEnd, batch.GapEnd)
	for i := range events {
		w.bufferBytes += getKeyValueSize(&events[i].KV) + getKeyValueSize(events[i].Previous)
	}
	if len(w.events) == 0 {
		w.events = slices.Clip(events)
		w.changed.broadcast()
		return true
	}
	// An event aliases its whole message, so a backlog holds copies.
	for _, event := range events {
		event.KV = cloneKeyValue(event.KV)
		if event.Previous != nil {
			event.Previous = new(cloneKeyValue(*event.Previous))
		}
		w.events = append(w.events, event)
	}
	return false
}

func getKeyValueSize(keyValue *kv.KeyValue) int {
	if keyValue == nil {
		return 0
	}
	return eventOverhead + len(keyValue.Key) + len(keyValue.Value)
}

func cloneKeyValue(keyValue kv.KeyValue) kv.KeyValue {
	keyValue.Key, keyValue.Value = bytes.Clone(keyValue.Key), bytes.Clone(keyValue.Value)
	return keyValue
}
