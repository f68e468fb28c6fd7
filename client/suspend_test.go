package client

import (
	"errors"
	"testing"
	"time"
	"unsafe"

	"github.com/zorvanne/cutover/kv"
)

// addSuspension advances only the wall clock reading of start. Package time has no function for that.
func addSuspension(t *testing.T, start time.Time, duration time.Duration) time.Time {
	type clockReadings struct{ _, monotonic int64 }
	resumedAt := start.Add(duration)
	(*clockReadings)(unsafe.Pointer(&resumedAt)).monotonic -= int64(duration)
	if resumedAt.Sub(start) != 0 || resumedAt.Round(0).Sub(start) != duration {
		t.Fatalf("the layout of time.Time has changed: got %v from %v", resumedAt, start)
	}
	return resumedAt
}

func TestLeaseLapsesDuringASuspend(t *testing.T) {
	lease, sentAt := &Lease{ttl: time.Minute}, time.Now()
	lease.extendValidity(&kv.Response{}, sentAt, sentAt)
	for duration, expected := range map[time.Duration]error{time.Second: nil, time.Minute: ErrLeaseLapsed} {
		if err := lease.checkValidity(addSuspension(t, sentAt, duration)); !errors.Is(err, expected) {
			t.Errorf("after a suspend of %v the lease's error is %v, expected %v", duration, err, expected)
		}
	}
}

func TestLapseOutlastsAWallClockThatStepsBack(t *testing.T) {
	lease, sentAt := &Lease{client: &Client{}, ttl: time.Minute}, time.Now()
	lease.extendValidity(&kv.Response{}, sentAt, sentAt)
	lease.GetValidity()
	_ = lease.checkValidity(addSuspension(t, sentAt, time.Hour))
	if err := lease.Err(); !errors.Is(err, ErrLeaseLapsed) {
		t.Errorf("Err is %v although the validity context has ended, expected %v", err, ErrLeaseLapsed)
	}
	lease.extendValidity(&kv.Response{}, time.Now(), time.Now())
	if err := lease.GetValidity().Err(); err != nil {
		t.Errorf("the validity context has the error %v after a renewal", err)
	}
}
