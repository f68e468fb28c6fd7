package mux

import (
	"context"

	"github.com/zorvanne/cutover/kv"
)

// ParkingSession is a kv.Session whose receiver can wait without a goroutine.
type ParkingSession interface {
	// ReceiveOrPark is Receive without the wait. If it returns nil, nil, it will call resume
	// on another goroutine once there may be an update, or the session has ended.
	ReceiveOrPark(resume func()) (*kv.Update, error)
}

// ReceiveOrPark calls that method of session, or Receive if session is no ParkingSession.
func ReceiveOrPark(ctx context.Context, session kv.Session, resume func()) (*kv.Update, error) {
	if parking, ok := session.(ParkingSession); ok {
		return parking.ReceiveOrPark(resume)
	}
	return session.Receive(ctx)
}
