package consensus

import (
	"net"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestQuorumSpaceIgnoresAMinority(t *testing.T) {
	newReport := func(roomBytes int64) SpaceReport {
		return SpaceReport{IsMeasured: true, RoomBytes: roomBytes, IsFull: roomBytes < 0}
	}
	for name, test := range map[string]struct {
		reports  []SpaceReport
		expected SpaceReport
	}{
		"one is full":              {[]SpaceReport{newReport(-1), newReport(9), newReport(5)}, newReport(5)},
		"two are full":             {[]SpaceReport{newReport(-1), newReport(9), newReport(-2)}, newReport(-1)},
		"one is full, one is down": {[]SpaceReport{newReport(9), newReport(-1)}, newReport(-1)},
		"two are down":             {[]SpaceReport{newReport(9)}, newReport(9)},
		"two run an older build":   {[]SpaceReport{newReport(-1), {}, {}}, SpaceReport{}},
	} {
		if actual := getQuorumSpace(test.reports, 2); actual != test.expected {
			t.Errorf("%s: the quorum has %+v, expected %+v", name, actual, test.expected)
		}
	}
}

func TestFullNodeFallsBehindUnlessTheQuorumNeedsIt(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, codec.V2, 3)
	c.startAll()
	full := c.waitForLeader()
	writer, other := (full+1)%3, (full+2)%3
	c.getProcess(full).SetSpace(SpaceReport{IsMeasured: true, RoomBytes: -1, IsFull: true})
	testsupport.WaitUntil(t, testTimeout, "the full leader has handed over and is lagging", func() bool {
		c.write(writer, 1)
		state := c.getProcess(full).GetState()
		return !state.IsLeader && state.IsLagging
	})
	if space := c.getProcess(writer).GetQuorumSpace(); space != (SpaceReport{}) {
		t.Fatalf("the quorum has %+v, expected no limit", space)
	}
	c.stop(other)
	c.write(writer, 1)
	testsupport.WaitUntil(t, testTimeout, "the full node limits the quorum", func() bool {
		return c.getProcess(writer).GetQuorumSpace().GetRoomBytes() == -1
	})
	c.verify()
}

func TestRepeatedTransferOmitsTheChunksThatTheReceiverHolds(t *testing.T) {
	runForBothFormats(t, func(t *testing.T, format codec.Format) {
		const paddingBytes = 1 << 20
		c := newTestCluster(t, format, 3)
		c.padsCheckpoints = true
		c.startAll()
		leader := c.waitForLeader()
		receiver := c.getProcess((leader + 1) % 3)
		fetchNewCheckpoint := func() (_ *fetchedCheckpoint, sentBytes int64) {
			c.write(leader, 1)
			request := fetchRequest{minimumIndex: c.getProcess(leader).GetState().AppliedIndex}
			sentBytes = -c.nodes[leader].sentBytes.Load()
			fetched, err := receiver.fetchCheckpointFrom(t.Context(), nodeID(leader+1), request)
			if err != nil || fetched == nil {
				t.Fatalf("fetched %v with error %v, expected a checkpoint", fetched, err)
			}
			return fetched, sentBytes + c.nodes[leader].sentBytes.Load()
		}
		first, _ := fetchNewCheckpoint()
		second, sentBytes := fetchNewCheckpoint()
		if second.root.Chunks[0] != first.root.Chunks[0] || second.root.Chunks[1] == first.root.Chunks[1] {
			t.Fatalf("chunks %v follow %v after %d bytes, expected only the first in common", second.root.Chunks,
				first.root.Chunks, sentBytes)
		}
		if !c.getProcess(leader).IsSendingCheckpoints() {
			t.Error("the source does not expect another transfer")
		}
		receiver.disk.Release(first.root.Chunks)
		restored := paddedMachine{&listMachine{disk: receiver.disk}}
		testsupport.RequireNoError(t, restored.Restore(second.root))
		if expected := c.getProcess(leader).machine.getIDs(); !slices.Equal(restored.getIDs(), expected) {
			t.Fatalf("the checkpoint holds the commands %v, expected %v", restored.getIDs(), expected)
		}
		receiver.disk.Release(second.root.Chunks)
		if third, sentBytes := fetchNewCheckpoint(); sentBytes < paddingBytes ||
			receiver.disk.SumChunkBytes(third.root.Chunks) < paddingBytes {
			t.Fatalf("a transfer of %d bytes followed the release of the chunks, expected all", sentBytes)
		}
	})
}

// transferConnection calls onLargeTransfer once it has received much and sent little, as only a checkpoint's does.
type transferConnection struct {
	net.Conn
	onLargeTransfer         func()
	readBytes, writtenBytes atomic.Int64
}

func (c *transferConnection) Write(data []byte) (int, error) {
	c.writtenBytes.Add(int64(len(data)))
	return c.Conn.Write(data)
}

func (c *transferConnection) Read(data []byte) (int, error) {
	const largeBytes, smallBytes = 512 << 10, 1 << 10
	count, err := c.Conn.Read(data)
	if total := c.readBytes.Add(int64(count)); total >= largeBytes && total-int64(count) < largeBytes &&
		c.writtenBytes.Load() < smallBytes {
		c.onLargeTransfer()
	}
	return count, err
}

func TestFollowerCatchesUpAlthoughAWholeTransferOutlastsTheRetainedLog(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, codec.V2, 3)
	c.useSmallLimits()
	c.padsCheckpoints, c.memoryBytes = true, memoryPerRetainedByte*(8<<10)
	paused := make(chan chan struct{})
	c.wrapSocket = func(socket net.Conn) net.Conn {
		return &transferConnection{Conn: socket, onLargeTransfer: func() {
			resumed := make(chan struct{})
			select {
			case paused <- resumed:
				<-resumed
			case <-t.Context().Done():
			}
		}}
	}
	c.startAll()
	leader := c.waitForLeader()
	follower := (leader + 1) % 3
	c.stopUntilTrimmed(follower)
	process, largeTransferCount := c.start(follower), 0
	testsupport.WaitUntil(t, testTimeout, "the follower has caught up", func() bool {
		select {
		case resumed := <-paused:
			defer close(resumed)
			if largeTransferCount++; largeTransferCount > 2 {
				t.Fatal("the follower has fetched a whole checkpoint three times, expected once from each peer at most")
			}
			lastIndex, _ := c.getProcess(c.waitForLeader()).storage.LastIndex()
			testsupport.WaitUntil(t, testTimeout, "the leader has trimmed its log", func() bool {
				c.write(leader, 1)
				firstIndex, _ := c.getProcess(c.waitForLeader()).storage.FirstIndex()
				return firstIndex > lastIndex+1
			})
		default:
		}
		return !process.GetState().Recovering
	})
	if largeTransferCount == 0 {
		t.Fatal("no transfer was delayed")
	}
	c.verify()
}
