package consensus

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/zorvanne/cutover/test/testsupport"
)

func TestProposalQueueBlocksWhenFullAndExpires(t *testing.T) {
	queue := newProposalQueue(make(chan struct{}, 1))
	queue.addForwarded(make([][]byte, maxQueuedCommands))
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	if err := queue.push(ctx, nil, nil); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("a push to a full queue returned %v", err)
	}
	if count := queue.dropExpired(queue.progressTime.Add(proposalTimeout - 1)); count != 0 {
		t.Fatalf("%d commands expired early", count)
	}
	expiry := queue.progressTime.Add(proposalTimeout)
	pushed := make(chan error)
	go func() { pushed <- queue.push(t.Context(), nil, []byte("late")) }()
	if count := queue.dropExpired(expiry); count != maxQueuedCommands {
		t.Fatalf("%d commands expired, expected %d", count, maxQueuedCommands)
	}
	testsupport.RequireNoError(t, <-pushed)
}

func TestForwardedCommandsHaveBoundedSlack(t *testing.T) {
	queue := newProposalQueue(make(chan struct{}, 1))
	for range forwardingSlack + 1 {
		queue.addForwarded(make([][]byte, maxQueuedCommands))
	}
	if count := len(queue.commands); count != forwardingSlack*maxQueuedCommands || !queue.isFull.Load() {
		t.Fatalf("the queue holds %d commands, expected to be full with %d", count, forwardingSlack*maxQueuedCommands)
	}
	queue.remove(len(queue.commands), time.Now())
	if queue.isFull.Load() {
		t.Fatal("an empty queue is full")
	}
}

func TestProposalBatchesRespectByteLimit(t *testing.T) {
	queue := newProposalQueue(make(chan struct{}, 1))
	half, large := make([]byte, maxEntryBytes/2), make([]byte, 2*maxEntryBytes)
	queue.addForwarded([][]byte{half, half, half, large, half})
	for _, expected := range []int{2, 1, 1, 1, 0} {
		if count := len(queue.peekBatch()); count != expected {
			t.Fatalf("a batch has %d commands, expected %d", count, expected)
		}
		queue.remove(expected, time.Now())
	}
}

func TestReadBatchWaitsForItsIndex(t *testing.T) {
	queue := newReadQueue(make(chan struct{}, 1))
	first := queue.join()
	queue.releaseAt(5, queue.seal())
	second := queue.join()
	isClosed := func(channel <-chan struct{}) bool {
		select {
		case <-channel:
			return true
		default:
			return false
		}
	}
	queue.advance(4)
	if isClosed(first) {
		t.Fatal("a batch for index 5 was released at index 4")
	}
	queue.advance(5)
	if !isClosed(first) || isClosed(second) {
		t.Fatal("index 5 must release the sealed batch, and not the open one")
	}
}
