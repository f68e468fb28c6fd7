package etcdconn

import (
	"errors"
	"testing"
	"testing/synctest"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/zorvanne/cutover/internal/wire/grpcserver"
)

func TestRepeatWhileShedRepeatsEachCallThatFoundNoSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		results := []error{rpctypes.ErrGRPCRequestTooManyRequests, grpcserver.ErrAbandoned, errWriteNotSent}
		err := RepeatWhileShed(t.Context(), func() (err error) {
			err, results = results[0], results[1:]
			return err
		})
		if !errors.Is(err, errWriteNotSent) {
			t.Errorf("RepeatWhileShed returned %v, expected %v", err, errWriteNotSent)
		}
	})
}
