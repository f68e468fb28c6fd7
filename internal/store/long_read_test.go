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
		finishTurn := func(read *longRead) (err error) {
			for range reportsPerTurn {
				err = read.recordProgress()
			}
			return err
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		first, second := &longRead{ctx: ctx, slots: slots}, &longRead{ctx: t.Context(), slots: slots}
		if err := finishTurn(first); err != nil {
			t.Fatal(err)
		}
		result := make(chan error, 1)
		go func() { result <- finishTurn(second) }()
		if synctest.Wait(); len(result) > 0 {
			t.Fatal("two reads hold one slot")
		}
		// The first read passes its slot to the second, and then waits until its deadline.
		if err := finishTurn(first); !errors.Is(err, context.DeadlineExceeded) || <-result != nil {
			t.Fatalf("error of the first read = %v, expected its deadline, and a turn for the second", err)
		}
		first.releaseSlot()
		if second.releaseSlot(); len(slots) != 0 {
			t.Fatal("a slot is held after both reads have ended")
		}
	})
}
