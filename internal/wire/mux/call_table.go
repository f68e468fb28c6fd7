package mux

import (
	"maps"
	"slices"
)

// callTable holds the calls in flight on a connection. Most of a server's connections have at most one, which is stored
// inline: a map would cost each call two more cache misses. The zero value is empty.
type callTable[T any] struct {
	inlineID CallID
	inline   *T
	others   map[CallID]*T
}

func (t *callTable[T]) isEmpty() bool { return t.inline == nil && len(t.others) == 0 }

// findCall returns nil if id is not in t.
func (t *callTable[T]) findCall(id CallID) *T {
	if t.inline != nil && t.inlineID == id {
		return t.inline
	}
	return t.others[id]
}

// addCall requires that id is not in t.
func (t *callTable[T]) addCall(id CallID, call *T) {
	switch {
	case t.inline == nil:
		t.inlineID, t.inline = id, call
	case t.others == nil:
		t.others = map[CallID]*T{id: call}
	default:
		t.others[id] = call
	}
}

// removeCall returns nil if id is not in t.
func (t *callTable[T]) removeCall(id CallID) *T {
	call := t.findCall(id)
	if call == t.inline {
		t.inline = nil
	} else if delete(t.others, id); len(t.others) == 0 {
		t.others = nil
	}
	return call
}

// takeCalls empties t, and returns the calls that it held.
func (t *callTable[T]) takeCalls() []*T {
	calls := slices.Collect(maps.Values(t.others))
	if t.inline != nil {
		calls = append(calls, t.inline)
	}
	*t = callTable[T]{}
	return calls
}
