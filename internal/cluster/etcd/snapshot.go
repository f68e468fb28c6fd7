package etcd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/zorvanne/cutover/internal/base/snapshot"
	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

// SavedSnapshot describes the snapshot of a seed.
type SavedSnapshot struct {
	// Standby is the side that must be restored from it.
	Standby  protocol.Side
	Seed     replication.SeedID
	Revision kv.Revision
}

// StrayError refuses a snapshot whose restore would erase writes that the primary may lack.
type StrayError struct {
	Standby protocol.Side
	replication.StrayWrites
}

func (e *StrayError) Error() string {
	return fmt.Sprintf("a restore would erase revisions %d-%d, which only the %s holds (keys: %s); next: copy what is "+
		"needed from it, and run cutover recover --discard %[1]d-%[2]d", e.First, e.Last, e.Standby,
		cmp.Or(strings.Join(e.Keys, ", "), "compacted"))
}

// UncheckedError refuses a snapshot whose restore would erase a standby that cannot be read.
type UncheckedError struct {
	Standby protocol.Side
	Err     error
}

func (e *UncheckedError) Error() string {
	return fmt.Sprintf("the %s may hold writes that bypassed the gateways, and cannot be checked: %v", e.Standby, e.Err)
}

// PublishSnapshot makes the snapshot that save takes the only one of a link. save must first make a linearizable read
// on the member that it copies, and returns the snapshot's revision. If the open link has a snapshot already, a new
// link replaces it, unless the standby still follows or holds a stray write. A standby that has run must answer, unless
// isDestroyed, which is indexed by side, has the operator's statement that its data is lost.
func (d *Director) PublishSnapshot(ctx context.Context, isDestroyed [2]bool,
	save func(primary protocol.Side) (int64, error),
) (SavedSnapshot, error) {
	primary, err := d.findSeedablePrimary(ctx, isDestroyed)
	if epoch := primary.Epoch; err == nil && !epoch.IsAwaitingSnapshot() {
		link := replication.Link{SeedID: epoch.Seed + 1, Keyspace: epoch.Keyspace}
		var step *protocol.Step
		if step, err = primary.PlanSeed(epoch.GetDecidedEpoch(), link); err == nil {
			err = d.executeStep(ctx, step)
		}
		if err == nil {
			primary, err = d.ReadState(ctx, primary.Side, 0)
		}
	}
	if err != nil {
		return SavedSnapshot{}, err
	}
	revision, err := save(primary.Side)
	if err != nil {
		return SavedSnapshot{}, err
	}
	step, err := primary.PlanSnapshot(revision)
	if err == nil {
		err = d.executeStep(ctx, step)
	}
	return SavedSnapshot{primary.Side.GetOther(), primary.Epoch.Seed, kv.Revision(revision)}, err
}

func (d *Director) findSeedablePrimary(ctx context.Context, isDestroyed [2]bool) (protocol.State, error) {
	var view siteView
	var readErr error
	for _, side := range sides {
		state, err := d.ReadState(ctx, side, 0)
		if err == nil {
			view.recordState(state, 0, 0)
		} else {
			readErr = errors.Join(readErr, fmt.Errorf("read the %s: %w", side, err))
		}
	}
	side, _ := view.findSender()
	primary, standby := view.states[side], view.states[side.GetOther()]
	phase, isLost := view.findLoss(standby.Side)
	switch {
	case primary.Revision == 0:
		return primary, readErr
	case !primary.IsPrimary() || primary.Epoch.Seed == 0 || !primary.Epoch.RequiresAnchors() ||
		primary.Epoch.DecidedMode != replication.ModeAsync:
		return primary, errors.Join(errors.New("no seed waits for a snapshot; next: cutover status"), readErr)
	case standby.Revision == 0 && primary.Epoch.LastBase != 0 && !isDestroyed[side.GetOther()]:
		return primary, &UncheckedError{side.GetOther(), readErr}
	case standby.Revision == 0 || phase == replication.PhaseEmpty && standby.Revision == 1:
		return primary, nil
	case !isLost && primary.Epoch.Mode != protocol.ModeSeeding:
		return primary, fmt.Errorf("the %s follows seed %d, and needs no snapshot", standby.Side, primary.Epoch.Seed)
	}
	scan := strayScan{through: standby.GetSharedRevision(primary.Epoch)}
	if err := d.extendStrayScan(ctx, standby.Side, &scan, standby.Revision); err != nil {
		return primary, err
	}
	if scan.strays.First != 0 {
		return primary, &StrayError{standby.Side, scan.strays}
	}
	return primary, nil
}

// SaveSnapshot is Director.PublishSnapshot with a new file at path, which it removes after an error. destroyed may
// be empty.
func (c *Connections) SaveSnapshot(ctx context.Context, path string, destroyed kv.ClusterName) (SavedSnapshot, error) {
	isDestroyed := [2]bool{c.planned[0].Name == destroyed, c.planned[1].Name == destroyed}
	if destroyed != "" && isDestroyed == [2]bool{} {
		return SavedSnapshot{}, fmt.Errorf("--destroyed is %q, expected cluster %s or %s", destroyed, c.planned[0].Name,
			c.planned[1].Name)
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return SavedSnapshot{}, err
	}
	defer file.Close()
	director := &Director{Site: c.Site}
	saved, err := director.PublishSnapshot(ctx, isDestroyed, func(primary protocol.Side) (int64, error) {
		if err := c.Clients[primary].WriteSnapshot(ctx, file); err != nil {
			return 0, fmt.Errorf("copy a snapshot of the %s: %w", primary, err)
		}
		// The file is not synced: a restore checks its hash, and another snapshot can replace it.
		return readSnapshotRevision(file)
	})
	if unchecked, isUnchecked := errors.AsType[*UncheckedError](err); isUnchecked {
		err = fmt.Errorf("%w; next: start it with its data; or, if that is lost or it has never run, add --destroyed %s", err,
			c.planned[unchecked.Standby].Name)
	}
	if err != nil {
		return SavedSnapshot{}, errors.Join(err, os.Remove(path))
	}
	return saved, nil
}

// readSnapshotRevision checks the file's hash, and returns the revision at which etcd starts from it.
func readSnapshotRevision(file *os.File) (int64, error) {
	information, err := file.Stat()
	if err != nil {
		return 0, err
	}
	reader, err := snapshot.NewReader(file, information.Size())
	if err != nil {
		return 0, fmt.Errorf("read %s: %w", file.Name(), err)
	}
	if len(reader.Alarms) > 0 {
		return 0, fmt.Errorf("the snapshot would carry the alarms %v to the standby; disarm them first", reader.Alarms)
	}
	revision := reader.Compaction
	err = reader.ScanEvents(func(event *kv.Event, _ snapshot.Location) error {
		revision = max(revision, event.KV.ModRevision)
		return nil
	})
	return int64(revision), err
}
