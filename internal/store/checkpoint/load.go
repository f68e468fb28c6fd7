package checkpoint

import (
	"fmt"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/zorvanne/cutover/internal/consensus/disk"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state"
	"github.com/zorvanne/cutover/kv"
)

// Load builds the machine of the cluster named name from the image at root. It uses every processor.
func Load(store *disk.Store, name kv.ClusterName, root disk.Root) (*state.Machine, error) {
	decoded, err := decodeManifest(store, root)
	if err != nil {
		return nil, err
	}
	// A directory from before release v0.2.0 names its cluster nowhere else.
	if control := &decoded.Header.Control; control.HoldsCopy() && control.Configuration.Primary != name &&
		control.Link.GetMember(name).Name == "" {
		return nil, fmt.Errorf("the data is not that of cluster %q: its primary is %q, and its link has %d other "+
			"members; correct --cluster", name, control.Configuration.Primary, len(control.Link.Members))
	}
	loader := state.NewLoader(name, &decoded.Header, decoded.Local)
	var group errgroup.Group
	group.SetLimit(2 * runtime.GOMAXPROCS(0))
	// Each task waits for the result of the one before it, so chunks are added in order, and none after an error.
	lastResult := make(chan error, 1)
	lastResult <- nil
	for _, id := range root.Chunks {
		previousResult, result := lastResult, make(chan error, 1)
		lastResult = result
		group.Go(func() error {
			add, err := prepareChunk(store, id, loader)
			if previousErr := <-previousResult; previousErr != nil {
				err = previousErr
			} else if err == nil {
				err = describeChunkError(id, add())
			}
			result <- err
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	machine, err := loader.Finish()
	if err != nil {
		return nil, fmt.Errorf("%w: checkpoint: %w", disk.ErrUndecodable, err)
	}
	return machine, nil
}

func prepareChunk(store *disk.Store, id disk.ChunkID, loader *state.Loader) (add func() error, err error) {
	data, err := store.ReadChunk(id)
	if err != nil {
		return nil, err
	}
	var chunk replication.Chunk
	if err = store.Format().Unmarshal(data, &chunk); err == nil {
		add, err = loader.Prepare(&chunk)
	}
	return add, describeChunkError(id, err)
}

func describeChunkError(id disk.ChunkID, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: checkpoint chunk %d: %w", disk.ErrUndecodable, id, err)
}
