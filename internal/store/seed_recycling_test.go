package store_test

import (
	"strconv"
	"strings"
	"testing"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestStagedSeedDoesNotReferToRecycledRequests(t *testing.T) {
	const keyCount = 12
	s, value := startSite(t), strings.Repeat("v", replication.PageBytes/2)
	s.stopBridge()
	for index := range keyCount {
		s.source.do(newPut("key"+strconv.Itoa(index), value))
	}
	s.openLink(1 << 30)
	s.target.execute(replication.Command{
		BeginSeed: s.source.execute(replication.Command{Generation: 1}).GetSeedCommand(),
	})
	progress, recycledCount := &replication.SeedProgress{}, 0
	for !progress.Complete {
		chunk, err := s.source.nodes[0].ReadSeed(t.Context(),
			&replication.ReadSeedRequest{SeedID: s.seedID, Cursor: progress.Next})
		testsupport.RequireNoError(t, err)
		var request replication.StageSeedRequest
		encoded := codec.V2.Marshal(&replication.StageSeedRequest{SeedID: s.seedID, Chunk: chunk})
		testsupport.RequireNoError(t, codec.V2.Unmarshal(encoded, &request))
		ctx := replication.WithRecycler(t.Context(), func() {
			clear(encoded)
			recycledCount++
		})
		// The last chunk is refused unless the keys have the digest of the header.
		testsupport.WaitUntil(t, testTimeout, "the node stages the chunk", func() bool {
			progress, err = s.target.nodes[0].StageSeed(ctx, &request)
			return err == nil && progress.Next.ChunkIndex == chunk.Next.ChunkIndex
		})
	}
	if recycledCount < keyCount/2 {
		t.Errorf("%d requests were recycled, expected at least %d", recycledCount, keyCount/2)
	}
}
