package consensus

import (
	"errors"
	"testing"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestLeadershipIsTransferredOnRequest(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, codec.V2, 3)
	c.startAll()
	stopLoad := c.startLoad()
	for _, isNamed := range []bool{true, false} {
		var successor string
		// An attempt ends after one election timeout, which a busy machine can exceed.
		testsupport.WaitUntil(t, testTimeout, "the successor leads", func() bool {
			leader := c.waitForLeader()
			successor = ""
			if isNamed {
				successor = c.peers[(leader+1)%3].Name
			}
			return c.getProcess(leader).TransferLeadership(t.Context(), successor) == nil &&
				(c.peers[c.waitForLeader(leader)].Name == successor || !isNamed)
		})
		c.waitForWrites(20)
	}
	stopLoad()
	c.verify()
}

func TestTransferWithoutSuccessorFails(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, codec.V2, 1)
	c.startAll()
	leader := c.getProcess(c.waitForLeader())
	if err := leader.TransferLeadership(t.Context(), ""); !errors.Is(err, ErrNotTransferred) {
		t.Fatalf("error = %v, expected ErrNotTransferred", err)
	}
	for _, successor := range []string{"n1", "n2"} {
		if err := leader.TransferLeadership(t.Context(), successor); err == nil || errors.Is(err, ErrNotTransferred) {
			t.Fatalf("error = %v for successor %q, expected a refusal", err, successor)
		}
	}
	c.write(0, 1)
}
