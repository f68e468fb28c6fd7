package mux

import (
	"maps"
	"slices"
)

// CallTable holds the calls in flight on a connection. Most of a server's connections have at most one, which is stored
// inline: a map would cost each call two more cache misses. The zero value is empty.
type CallTable[T any] struct {
	inlineID CallID
	inline   *T
	others   map[CallID]*T
}

// IsEmpty reports whether t has no call.
func (t *CallTable[T]) IsEmpty() bool { return t.inline == nil && len(t.others) == 0 }

// FindCall returns nil if id is not in t.
func (t *CallTable[T]) FindCall(id CallID) *T {
	if t.inline != nil && t.inlineID == id {
		return t.inline
	}
	return t.others[id]
}

// AddCall requires that id is not in t.
func (t *CallTable[T]) AddCall(id CallID, call *T) {
	switch {
	case t.inline == nil:
		t.inlineID, t.inline = id, call
	case t.others == nil:
		t.others = map[CallID]*T{id: call}
	default:
		t.others[id] = call
	}
}

// RemoveCall returns nil if id is not in t.
func (t *CallTable[T]) RemoveCall(id CallID) *T {
	call := t.FindCall(id)
	if call == t.inline {
		t.inline = nil
	} else if delete(t.others, id); len(t.others) == 0 {
		t.others = nil
	}
	return call
}

// ListCalls returns the calls in t.
func (t *CallTable[T]) ListCalls() []*T {
	calls := slices.Collect(maps.Values(t.others))
	if t.inline != nil {
		calls = append(calls, t.inline)
	}
	return calls
}

// TakeCalls empties t, and returns the calls that it held.
func (t *CallTable[T]) TakeCalls() []*T {
	calls := t.ListCalls()
	*t = CallTable[T]{}
	return calls
}
