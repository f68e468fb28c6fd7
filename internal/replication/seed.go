package replication

import "context"

// SeedCursor is a point in a seed image, valid on every node that pinned it.
// The zero value is the start.
type SeedCursor struct {
	ChunkIndex uint64 `field:"1"`
	Section    uint8  `field:"2"`
	Key        []byte `field:"3"`
	Offset     int64  `field:"4"`
	// EventCount counts the events that were read after revision Offset, in the history section.
	EventCount int64 `field:"5"`
}

// ReadSeedRequest asks for the chunk at Cursor.
type ReadSeedRequest struct {
	SeedID SeedID     `field:"1"`
	Cursor SeedCursor `field:"2"`
	// ExtraPageCount is the most chunks that SeedChunk.Following may hold, up to MaxExtraPageCount.
	ExtraPageCount uint8 `field:"3"`
}

// SeedChunk is one chunk of a seed and the cursor of the next.
type SeedChunk struct {
	Chunk Chunk      `field:"1"`
	Next  SeedCursor `field:"2"`
	Last  bool       `field:"3"`
	// Following holds the next chunks, which share this one's round trip. Their own Following is empty.
	Following []SeedChunk `field:"4"`
}

// GetFinal returns the last element of c.Following, or c if there is none.
func (c *SeedChunk) GetFinal() *SeedChunk {
	if len(c.Following) == 0 {
		return c
	}
	return &c.Following[len(c.Following)-1]
}

// StageSeedRequest delivers a chunk. While one bridge is sending to a node, others are refused.
type StageSeedRequest struct {
	SeedID SeedID `field:"1"`
	Bridge string `field:"2"`
	// Chunk is nil to claim the node and ask where to continue.
	Chunk *SeedChunk `field:"3"`
}

type recyclerKey struct{}

// WithRecycler returns the context of a StageSeed call whose request aliases memory that recycle reuses.
func WithRecycler(ctx context.Context, recycle func()) context.Context {
	return context.WithValue(ctx, recyclerKey{}, recycle)
}

// GetRecycler returns the function of WithRecycler, or nil. It may be called once, when nothing refers to the byte
// slices of the request any more.
func GetRecycler(ctx context.Context) func() {
	recycle, _ := ctx.Value(recyclerKey{}).(func())
	return recycle
}

// SeedProgress is how much of a seed one node has staged.
type SeedProgress struct {
	SeedID      SeedID     `field:"1" json:"seed_id"`
	Next        SeedCursor `field:"2" json:"-"`
	StagedBytes int64      `field:"3" json:"staged_bytes"`
	// Complete is true once the whole image is durable on the node.
	Complete bool `field:"4" json:"complete"`
}
