package budget

import (
	"context"
	"testing"

	"github.com/zorvanne/cutover/kv"
)

func TestLargeReadWaitsForAQuorumWithoutAReservation(t *testing.T) {
	const revision = 7
	b := newTestBudget()
	var call Call
	call.Start(openAccount(b), 0)
	read := &kv.Request{Op: kv.Op{Range: &kv.RangeRequest{Keys: kv.SingleKey("key")}}}
	_, err := call.Do(t.Context(), read, func(_ context.Context, request *kv.Request) (*kv.Response, error) {
		if !request.Monotonic && b.used[Replies] > 0 {
			t.Errorf("%d bytes are reserved for a request that needs a quorum", b.used[Replies])
		}
		if request.Monotonic && request.Floor != revision {
			t.Errorf("a monotonic attempt has Floor %d, expected the current revision %d", request.Floor, revision)
		}
		if request.Op.Range != nil && request.MaxReplyBytes < 3*mib {
			return nil, kv.ErrReplyTooLarge
		}
		return &kv.Response{Revision: revision}, nil
	})
	if err != nil {
		t.Fatal(err)
	}
}
