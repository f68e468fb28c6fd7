package network

import (
	"context"
	"errors"
	"testing"
	"time"
)

func TestPartitionAppliesOnlyToItsClass(t *testing.T) {
	listener, err := ClassClient.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	ClassLink.getGate().SetBlocked(true)
	defer ClassLink.getGate().SetBlocked(false)

	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if _, err := NewDialer(ClassLink)(ctx, listener.Addr().String()); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("a link dial returned %v; expected a timeout", err)
	}
	dialed, err := NewDialer(ClassPeer)(t.Context(), listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer dialed.Close()
	accepted, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer accepted.Close()
}
