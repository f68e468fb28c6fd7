package client

import (
	"errors"
	"testing"
	"time"
	"unsafe"

	"github.com/zorvanne/cutover/internal/base/bootclock"
	"github.com/zorvanne/cutover/kv"
)

// stepWallClock changes only the wall clock reading of start. Package time has no function for that.
func stepWallClock(t *testing.T, start time.Time, step time.Duration) time.Time {
	type clockReadings struct{ _, monotonic int64 }
	stepped := start.Add(step)
	(*clockReadings)(unsafe.Pointer(&stepped)).monotonic -= int64(step)
	if stepped.Sub(start) != 0 || stepped.Round(0).Sub(start) != step {
		t.Fatalf("the layout of time.Time has changed: got %v from %v", stepped, start)
	}
	return stepped
}

func TestWallClockStepEndsNoLease(t *testing.T) {
	for _, step := range []time.Duration{time.Hour, -time.Hour} {
		lease, sentAt := &Lease{ttl: time.Minute}, bootclock.Now()
		lease.extendValidity(&kv.Response{}, sentAt, sentAt)
		stepped := bootclock.Reading{Time: stepWallClock(t, sentAt.Time, step), Suspended: sentAt.Suspended}
		if err := lease.checkValidity(stepped); err != nil {
			t.Errorf("after a step of %v the lease's error is %v, expected nil", step, err)
		}
	}
}

func addSuspension(start bootclock.Reading, duration time.Duration) bootclock.Reading {
	return bootclock.Reading{Time: start.Time, Suspended: start.Suspended + duration}
}

func TestLeaseLapsesDuringASuspend(t *testing.T) {
	lease, sentAt := &Lease{ttl: time.Minute}, bootclock.Now()
	lease.extendValidity(&kv.Response{}, sentAt, sentAt)
	for duration, expected := range map[time.Duration]error{time.Second: nil, time.Minute: ErrLeaseLapsed} {
		if err := lease.checkValidity(addSuspension(sentAt, duration)); !errors.Is(err, expected) {
			t.Errorf("after a suspend of %v the lease's error is %v, expected %v", duration, err, expected)
		}
	}
}

func TestLapseLastsUntilARenewal(t *testing.T) {
	lease, sentAt := &Lease{client: &Client{}, ttl: time.Minute}, bootclock.Now()
	lease.extendValidity(&kv.Response{}, sentAt, sentAt)
	lease.GetValidity()
	_ = lease.checkValidity(addSuspension(sentAt, time.Hour))
	if err := lease.Err(); !errors.Is(err, ErrLeaseLapsed) {
		t.Errorf("Err is %v although the validity context has ended, expected %v", err, ErrLeaseLapsed)
	}
	lease.extendValidity(&kv.Response{}, bootclock.Now(), bootclock.Now())
	if err := lease.GetValidity().Err(); err != nil {
		t.Errorf("the validity context has the error %v after a renewal", err)
	}
}
