package store

import (
	"fmt"

	"github.com/zorvanne/cutover/internal/consensus/disk"
	"github.com/zorvanne/cutover/internal/state"
)

// loadInitialCommand returns consensus.Config.InitialCommand for the node whose data is in diskStore.
func loadInitialCommand(diskStore *disk.Store) ([]byte, error) {
	isPrimary, err := diskStore.HasPrimaryMarker()
	if err != nil {
		return nil, fmt.Errorf("read the role marker of the data directory: %w", err)
	}
	if !isPrimary {
		return nil, nil
	}
	return state.EncodeUnversionedInit(diskStore.Format()), nil
}
