package forwarding

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestKnownIssueCutOffNodeHoldsAStockWrite(t *testing.T) {
	const stall = 2 * time.Second
	synctest.Test(t, func(t *testing.T) {
		put := kv.Request{Op: kv.Op{Put: &kv.PutRequest{Key: []byte("key")}}}
		// Without a repetition or an error, only the end of the stall can have answered the put.
		repeatCount, err := executeAcrossSwitch(t.Context(), &put, false, stall)
		testsupport.ExpectFailure(t, "bug-forwarding-strands-waiting-requests", repeatCount == 0 && err == nil,
			"the put waited in the store for %v while the node forwarded new requests", stall)
	})
}
