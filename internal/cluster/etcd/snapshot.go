package etcd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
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
	// EtcdVersion is the primary's minor version, or "" for v2.
	EtcdVersion string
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
// isDestroyed, which is indexed by side, has the operator's statement that its data is lost. One that answers is
// frozen.
func (d *Director) PublishSnapshot(ctx context.Context, isDestroyed [2]bool,
	save func(primary protocol.Side) (int64, error),
) (SavedSnapshot, error) {
	primary, standby, err := d.findSeedablePrimary(ctx, isDestroyed)
	scan := strayScan{through: standby.GetSharedRevision(primary.Epoch)}
	if err == nil {
		err = d.checkErasable(ctx, standby, &scan)
	}
	if err == nil && (!primary.Epoch.IsAwaitingSnapshot() || standby.CheckAbandoned(primary) != nil) {
		primary, err = d.openNextSeed(ctx, primary)
	}
	if err == nil && standby.Revision != 0 {
		if standby, err = d.freezeStandby(ctx, standby, primary); err == nil {
			err = d.checkErasable(ctx, standby, &scan)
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
	return SavedSnapshot{Standby: primary.Side.GetOther(), Seed: primary.Epoch.Seed, Revision: kv.Revision(revision)},
		err
}

// openNextSeed replaces the link of primary, and returns that cluster's state afterwards.
func (d *Director) openNextSeed(ctx context.Context, primary protocol.State) (protocol.State, error) {
	link := replication.Link{SeedID: primary.Epoch.Seed + 1, Keyspace: primary.Epoch.Keyspace}
	step, err := primary.PlanSeed(primary.Epoch.GetDecidedEpoch(), link)
	if err == nil {
		err = d.executeStep(ctx, step)
	}
	if err != nil {
		return primary, err
	}
	return d.ReadState(ctx, primary.Side, 0)
}

// findSeedablePrimary returns the zero standby if that cluster does not answer.
func (d *Director) findSeedablePrimary(ctx context.Context, isDestroyed [2]bool,
) (primary, standby protocol.State, err error) {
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
	primary, standby = view.states[side], view.states[side.GetOther()]
	switch _, isLost := view.findLoss(side.GetOther()); {
	case primary.Revision == 0:
		err = readErr
	case !primary.IsPrimary() || primary.Epoch.Seed == 0 || !primary.Epoch.RequiresAnchors() ||
		primary.Epoch.DecidedMode != replication.ModeAsync:
		err = errors.Join(errors.New("no seed waits for a snapshot; next: cutover status"), readErr)
	case standby.Revision == 0 && primary.Epoch.LastBase != 0 && !isDestroyed[side.GetOther()]:
		err = &UncheckedError{side.GetOther(), readErr}
	case standby.Revision != 0 && !isLost && primary.Epoch.Mode != protocol.ModeSeeding:
		err = fmt.Errorf("the %s follows seed %d, and needs no snapshot", standby.Side, primary.Epoch.Seed)
	}
	return primary, standby, err
}

// checkErasable extends scan through the revision of standby, and returns a StrayError if it has found a write.
func (d *Director) checkErasable(ctx context.Context, standby protocol.State, scan *strayScan) error {
	if err := d.extendStrayScan(ctx, standby.Side, scan, standby.Revision); err != nil {
		return err
	}
	if scan.strays.First != 0 {
		return &StrayError{standby.Side, scan.strays}
	}
	return nil
}

// SnapshotOptions holds the operator's statements.
type SnapshotOptions struct {
	// Destroyed, unless it is empty, names the standby, whose data is lost.
	Destroyed kv.ClusterName
	// AcceptsOlderStandby skips the comparison of the clusters' versions.
	AcceptsOlderStandby bool
}

// getEtcdVersion returns the minor version of side, or "" if that is v2 or has not answered.
func (c *Connections) getEtcdVersion(side protocol.Side) string {
	if c.Clients[side].v2Nodes != nil {
		return ""
	}
	return getMinorVersion(c.Clients[side].GetStatus().GetVersion())
}

// checkStandbyVersion fails if the standby answers, and etcd does not support restoring the primary's snapshot there.
func (c *Connections) checkStandbyVersion(ctx context.Context) error {
	primary, standby, err := (&Director{Site: c.Site}).findSeedablePrimary(ctx, [2]bool{true, true})
	if err != nil || standby.Revision == 0 {
		return err
	}
	required, actual := c.getEtcdVersion(primary.Side), c.getEtcdVersion(standby.Side)
	if actual != "" && actual < required {
		return fmt.Errorf("cluster %s runs etcd %s, and etcd does not support restoring a snapshot of %s there; next: "+
			"cutover retire; or add --accept-older-standby, and restore it with etcd %[3]s",
			c.planned[standby.Side].Name,
			actual, required)
	}
	return nil
}

// SaveSnapshot is Director.PublishSnapshot with a new file at path, which appears only once it is the seed's.
func (c *Connections) SaveSnapshot(ctx context.Context, path string, options SnapshotOptions) (SavedSnapshot, error) {
	destroyed := options.Destroyed
	isDestroyed := [2]bool{c.planned[0].Name == destroyed, c.planned[1].Name == destroyed}
	if destroyed != "" && isDestroyed == [2]bool{} {
		return SavedSnapshot{}, fmt.Errorf("--destroyed is %q, expected cluster %s or %s", destroyed, c.planned[0].Name,
			c.planned[1].Name)
	}
	if !options.AcceptsOlderStandby {
		if err := c.checkStandbyVersion(ctx); err != nil {
			return SavedSnapshot{}, err
		}
	}
	if path == "" {
		return SavedSnapshot{}, errors.New("the name of the snapshot's file is empty")
	}
	if _, err := os.Lstat(path); err == nil {
		return SavedSnapshot{}, fmt.Errorf("%s: %w; nothing changed; next: restore that file if it is the open "+
			"seed's, or name another", path, os.ErrExist)
	}
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".*.part")
	if err != nil {
		return SavedSnapshot{}, err
	}
	defer os.Remove(file.Name())
	defer file.Close()
	director := &Director{Site: c.Site}
	saved, err := director.PublishSnapshot(ctx, isDestroyed, func(primary protocol.Side) (int64, error) {
		if err := c.Clients[primary].WriteSnapshot(ctx, file); err != nil {
			return 0, fmt.Errorf("copy a snapshot of the %s: %w", primary, err)
		}
		// The file is not synced: a restore checks its hash, and another snapshot can replace it.
		return completeSnapshot(file)
	})
	if unchecked, isUnchecked := errors.AsType[*UncheckedError](err); isUnchecked {
		err = fmt.Errorf(
			"%w; next: start it with its data; or, if that is lost or it has never run, add --destroyed %s", err,
			c.planned[unchecked.Standby].Name)
	}
	if err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		return SavedSnapshot{}, err
	}
	saved.EtcdVersion = c.getEtcdVersion(saved.Standby.GetOther())
	return saved, nil
}

func openSnapshot(file *os.File) (_ *snapshot.Reader, byteCount int64, err error) {
	information, err := file.Stat()
	if err != nil {
		return nil, 0, err
	}
	reader, err := snapshot.NewReader(file, information.Size())
	return reader, information.Size(), err
}

// completeSnapshot checks the file's hash, clears its lease checkpoints, and returns the revision at which etcd starts
// from it.
func completeSnapshot(file *os.File) (int64, error) {
	reader, byteCount, err := openSnapshot(file)
	if err != nil {
		return 0, fmt.Errorf("read %s: %w", file.Name(), err)
	}
	if len(reader.Alarms) > 0 {
		return 0, fmt.Errorf("the snapshot would carry the alarms %v to the standby; disarm them first", reader.Alarms)
	}
	if err := reader.ClearCheckpoints(file, byteCount); err != nil {
		return 0, fmt.Errorf("clear the lease checkpoints in %s: %w", file.Name(), err)
	}
	revision := reader.Compaction
	err = reader.ScanEvents(func(event *kv.Event, _ snapshot.Location) error {
		revision = max(revision, event.KV.ModRevision)
		return nil
	})
	return int64(revision), err
}
