package consensus

import (
	"errors"
	"fmt"
	"time"

	"github.com/zorvanne/cutover/internal/consensus/disk"
)

// StoredLog is what a data directory holds of a state machine.
type StoredLog struct {
	// Cluster is Config.Cluster, or "" if the directory does not record it.
	Cluster string
	// Checkpoint is zero if there is none.
	Checkpoint disk.Root
	// Committed holds the commands after Checkpoint that the directory proves to be committed, and Unverified the rest
	// of the log.
	Committed, Unverified [][]byte
}

// OpenDiskCopy copies a stopped node's data directory to copyPath and opens the copy, because opening repairs and
// cleans a directory. It also returns the time of the original's last modification.
func OpenDiskCopy(path, copyPath string) (*disk.Store, time.Time, error) {
	format, modifiedAt, err := disk.CopyDirectory(path, copyPath, backends)
	if err != nil {
		return nil, time.Time{}, fmt.Errorf("data directory %s: %w", path, err)
	}
	store, err := disk.Open(copyPath, backends[format])
	if err != nil {
		return nil, time.Time{}, err
	}
	if err := store.CheckComplete(); err != nil {
		return nil, time.Time{}, errors.Join(fmt.Errorf("data directory %s is incomplete: %w; copy it again, or use "+
			"another node's; to accept the loss of its last writes, replace %s by an empty file", path, err,
			disk.IdentitiesName), store.Close())
	}
	return store, modifiedAt, nil
}

// AdoptDiskCopy is disk.AdoptCopy.
func AdoptDiskCopy(path string) error { return disk.AdoptCopy(path, backends) }

// ReadStoredLog reads store without a cluster. initialCommand is Config.InitialCommand.
func ReadStoredLog(store *disk.Store, initialCommand []byte) (*StoredLog, error) {
	stored, err := loadStoredState(store)
	if err != nil {
		return nil, err
	}
	log := &StoredLog{Cluster: stored.group.Cluster, Checkpoint: stored.checkpoint.root}
	if !stored.lacksInitialCommand {
		initialCommand = []byte(stored.identity.InitialCommand)
	}
	if stored.checkpoint.id.Index == 0 && len(initialCommand) > 0 {
		log.Committed = append(log.Committed, initialCommand)
	}
	for _, entry := range stored.entries {
		if entry.GetIndex() <= stored.checkpoint.id.Index || !hasCommands(entry) {
			continue
		}
		var batch commandBatch
		if err := store.Format().Unmarshal(entry.GetData(), &batch); err != nil {
			return nil, fmt.Errorf("decode the entry at index %d: %w", entry.GetIndex(), err)
		}
		if entry.GetIndex() <= stored.commitIndex {
			log.Committed = append(log.Committed, batch.Commands...)
		} else {
			log.Unverified = append(log.Unverified, batch.Commands...)
		}
	}
	return log, nil
}
