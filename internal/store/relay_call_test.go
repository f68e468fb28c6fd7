package store

import (
	"context"
	"testing"

	"github.com/zorvanne/cutover/kv"
)

// childCountingContext counts the contexts that derive from it and are not cancelled.
type childCountingContext struct {
	context.Context
	done       chan struct{}
	childCount int
}

func (c *childCountingContext) Done() <-chan struct{} { return c.done }

func (c *childCountingContext) AfterFunc(func()) (stop func() bool) {
	c.childCount++
	return func() bool {
		c.childCount--
		return true
	}
}

func TestAbandonedRelayedWritesLeakNoContext(t *testing.T) {
	parent := &childCountingContext{Context: context.Background(), done: make(chan struct{})}
	var writes []*relayedWrite
	for index, group := range []string{"abandoned", "mixed", "mixed"} {
		request := &kv.Request{Group: group, ID: kv.RequestID{Writer: 1}, Op: kv.Op{Put: &kv.PutRequest{}}}
		writes = append(writes, &relayedWrite{request: request, view: &view{}})
		if index < 2 {
			writes[index].call.Store(abandonedCall)
		}
	}
	calls := groupIntoCalls(parent, writes)
	if len(calls) != 1 || calls[0].ctx.Err() != nil || parent.childCount != 1 {
		t.Errorf("got %d calls and %d live contexts, expected one live call", len(calls), parent.childCount)
	}
}
