package store

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestLongReadsTakeTurnsAndEndWithTheirContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slots := make(chan struct{}, 1)
		finishSlice := func(read *longRead) (err error) {
			for range reportsPerSlice {
				err = read.recordProgress()
			}
			return err
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		first, second := &longRead{ctx: ctx, slots: slots}, &longRead{ctx: t.Context(), slots: slots}
		if err := finishSlice(first); err != nil {
			t.Fatal(err)
		}
		result := make(chan error, 1)
		go func() { result <- finishSlice(second) }()
		synctest.Wait()
		if len(result) > 0 {
			t.Fatal("two reads hold one slot")
		}
		// The first read passes its slot to the second, and then waits until its deadline.
		if err := finishSlice(first); !errors.Is(err, context.DeadlineExceeded) || <-result != nil {
			t.Fatalf("error of the first read = %v, expected its deadline, and a turn for the second", err)
		}
		first.releaseSlot()
		second.releaseSlot()
		if len(slots) != 0 {
			t.Fatal("a slot is held after both reads have ended")
		}
	})
}
