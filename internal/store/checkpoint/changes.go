package checkpoint

import (
	"context"
	"slices"

	"github.com/zorvanne/cutover/internal/consensus/disk"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state"
)

// saveChanges adds the retained changes of image. It reuses each chunk of previous whose changes are all still
// retained, and writes the rest: what an acknowledgement has left of one chunk, and the new changes.
func (w *Writer) saveChanges(ctx context.Context, image *state.Image, previous *manifest, root disk.Root) error {
	first, last := image.GetRetainedRange()
	if first == 0 {
		return nil
	}
	isRetained := func(info chunkInfo) bool { return info.FirstSequence >= first && info.LastSequence <= last }
	written := first - 1
	if index := slices.IndexFunc(previous.Chunks, isRetained); index >= 0 {
		if err := w.writeChanges(ctx, image, written, previous.Chunks[index].FirstSequence-1); err != nil {
			return err
		}
		w.reuse(previous, root, isRetained)
		written = w.manifest.Chunks[len(w.manifest.Chunks)-1].LastSequence
	}
	return w.writeChanges(ctx, image, written, last)
}

// writeChanges writes the retained changes in (after, through].
func (w *Writer) writeChanges(ctx context.Context, image *state.Image, after, through replication.Sequence) error {
	for after < through {
		changes := image.ReadChanges(after, through)
		if _, err := w.Write(ctx, state.SectionChanges, replication.Chunk{Changes: changes}); err != nil {
			return err
		}
		after = changes[len(changes)-1].Position.Sequence
	}
	return nil
}
