package consensus

import (
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/consensus/disk"
)

const (
	identityRootName   = "identity"
	checkpointRootName = "checkpoint"
	membersRootName    = "members"
	// recordVersion is the version of the roots' data.
	recordVersion = 1
)

var errOtherGroup = errors.New(
	"the data directory belongs to another cluster or membership, and was not modified; correct --cluster, --peers " +
		"or --data-dir, " +
		"or, if the cluster was created with the wrong flags and has never held a keyspace, empty the data " +
		"directories " +
		"of all its nodes")

// raftGroup is the part of Config that gives a log its meaning: commands apply under the cluster's name, and quorums
// depend on the size. Peers compare their names in the handshake, so those need no record. The zero value means
// unknown.
type raftGroup struct {
	Cluster     string `field:"1"`
	MemberCount uint32 `field:"2"`
}

// checkConfigured returns errOtherGroup unless the stored group g is unknown or equals configured.
func (g raftGroup) checkConfigured(configured raftGroup) error {
	if g == (raftGroup{}) || g == configured {
		return nil
	}
	return fmt.Errorf("%w: it is of cluster %q with %d members, but the configuration has cluster %q with %d",
		errOtherGroup, g.Cluster, g.MemberCount, configured.Cluster, configured.MemberCount)
}

type identityRecord struct {
	Version  uint32   `field:"1"`
	Identity identity `field:"2"`
	// HasInitialCommandField is false in a record of release v0.1.0.
	HasInitialCommandField bool `field:"3"`
	// Group is zero in a record of feature version 2, and until a replaced directory has joined.
	Group        raftGroup        `field:"4"`
	Declarations declarationTable `field:"5"`
	Disks        diskTable        `field:"6"`
}

type membersRoot struct {
	Version uint32       `field:"1"`
	Record  memberRecord `field:"2"`
}

type checkpointRecord struct {
	Version uint32  `field:"1"`
	ID      entryID `field:"2"`
	Data    []byte  `field:"3"`
	// ClockTermStarts is checkpoint.clockTermStarts.
	ClockTermStarts []entryID `field:"4"`
	// MembersEntry is memberRecord.Entry of the membership that was stored before the checkpoint.
	MembersEntry entryID `field:"5"`
}

// storedState is what a node finds on its disk.
type storedState struct {
	identity     identity
	group        raftGroup
	declarations declarationTable
	disks        diskTable
	// members is zero unless the membership has changed.
	members memberRecord
	// lacksInitialCommand means that release v0.1.0 wrote identity.
	lacksInitialCommand bool
	checkpoint          checkpoint
	term, vote          uint64
	// entries are contiguous, and contain or directly follow the checkpoint's entry.
	entries []*raftpb.Entry
	// writeTerms is disk.Log.WriteTerms for entries.
	writeTerms []uint64
	// commitIndex is a lower bound on what an earlier process has committed. It does not exceed the last index of
	// entries.
	commitIndex uint64
	// lacksLog means that the directory has no log segment.
	lacksLog bool
	// hasObsoleteLog means that the log on disk does not reach the checkpoint, and must be reset before it is extended.
	hasObsoleteLog bool
}

// loadStoredState reads the roots and the log. It writes nothing,
// so a node with a full disk can start. Damage is reported as disk.ErrCorrupt.
func loadStoredState(store *disk.Store) (storedState, error) {
	var identityData identityRecord
	if _, err := loadRecord(store, identityRootName, &identityData, &identityData.Version); err != nil {
		return storedState{}, err
	}
	var membersData membersRoot
	if _, err := loadRecord(store, membersRootName, &membersData, &membersData.Version); err != nil {
		return storedState{}, err
	}
	var checkpointData checkpointRecord
	chunks, err := loadRecord(store, checkpointRootName, &checkpointData, &checkpointData.Version)
	if err != nil {
		return storedState{}, err
	}
	if membersData.Record.Entry.isBefore(checkpointData.MembersEntry) {
		return storedState{}, fmt.Errorf("%w: the %q root is missing or older than the membership of log index %d",
			disk.ErrCorrupt, membersRootName, checkpointData.MembersEntry.Index)
	}
	log, err := store.ReadLog()
	if err != nil {
		return storedState{}, fmt.Errorf("read the log: %w", err)
	}
	base := checkpointData.ID
	stored := storedState{
		identity:     identityData.Identity,
		group:        identityData.Group,
		declarations: identityData.Declarations,
		disks:        identityData.Disks,
		members:      membersData.Record,
		checkpoint: checkpoint{
			id: base, root: disk.Root{Data: checkpointData.Data, Chunks: chunks},
			clockTermStarts: checkpointData.ClockTermStarts,
		},
		term:       log.HardState.GetTerm(),
		vote:       log.HardState.GetVote(),
		entries:    log.Entries,
		writeTerms: log.WriteTerms,
	}
	stored.lacksLog = !log.HasSegments
	if stored.lacksLog && stored.identity.IsComplete {
		return storedState{},
			fmt.Errorf("%w: the directory has an %q root but no log segment", disk.ErrCorrupt, identityRootName)
	}
	stored.lacksInitialCommand = stored.identity.Instance != 0 && !identityData.HasInitialCommandField
	if stored.identity.Instance == 0 && (base.Index > 0 || len(log.Entries) > 0) {
		return storedState{},
			fmt.Errorf("%w: the directory has a log or checkpoint but no %q root", disk.ErrCorrupt, identityRootName)
	}
	if len(log.Entries) == 0 {
		return stored, nil
	}
	firstIndex := log.Entries[0].GetIndex()
	if firstIndex > base.Index+1 {
		return storedState{}, fmt.Errorf("%w: the log starts at index %d but the checkpoint ends at %d",
			disk.ErrCorrupt, firstIndex, base.Index)
	}
	if firstIndex <= base.Index {
		if position := base.Index - firstIndex; position >= uint64(len(log.Entries)) ||
			getEntryID(log.Entries[position]) != base {
			stored.entries, stored.writeTerms, stored.hasObsoleteLog = nil, nil, true
			return stored, nil
		}
	}
	stored.commitIndex = min(log.HardState.GetCommit(), log.Entries[len(log.Entries)-1].GetIndex())
	return stored, nil
}

// loadRecord decodes the root called name into record, whose version field is
// version. A missing root leaves record zero.
func loadRecord(store *disk.Store, name string, record any, version *uint32) ([]disk.ChunkID, error) {
	root, found, err := store.LoadRoot(name)
	if err != nil {
		return nil, fmt.Errorf("load root %q: %w", name, err)
	}
	if !found {
		return nil, nil
	}
	if err := store.Format().Unmarshal(root.Data, record); err != nil {
		return nil, fmt.Errorf("%w: decode root %q: %w", disk.ErrUndecodable, name, err)
	}
	if *version != recordVersion {
		return nil, fmt.Errorf("%w: root %q has version %d, expected %d", disk.ErrWrongVersion, name, *version,
			recordVersion)
	}
	return root.Chunks, nil
}

func saveIdentity(store *disk.Store, record identityRecord) error {
	record.Version, record.HasInitialCommandField = recordVersion, true
	data := store.Format().Append(nil, &record)
	if err := store.SaveRoot(identityRootName, disk.Root{Data: data}); err != nil {
		return fmt.Errorf("save root %q: %w", identityRootName, err)
	}
	return nil
}

func saveMemberRecord(store *disk.Store, record memberRecord) error {
	// An older build would ignore the root, and take its quorums from its flags.
	if err := store.RequireVersion(version.Version4); err != nil {
		return err
	}
	data := store.Format().Append(nil, &membersRoot{Version: recordVersion, Record: record})
	if err := store.SaveRoot(membersRootName, disk.Root{Data: data}); err != nil {
		return fmt.Errorf("save root %q: %w", membersRootName, err)
	}
	return nil
}

// saveCheckpoint follows saveMemberRecord.
func saveCheckpoint(store *disk.Store, value checkpoint) error {
	var members membersRoot
	if _, err := loadRecord(store, membersRootName, &members, &members.Version); err != nil {
		return err
	}
	data := store.Format().Append(nil, &checkpointRecord{
		Version: recordVersion, ID: value.id, Data: value.root.Data, ClockTermStarts: value.clockTermStarts,
		MembersEntry: members.Record.Entry,
	})
	if err := store.SaveRoot(checkpointRootName, disk.Root{Data: data, Chunks: value.root.Chunks}); err != nil {
		return fmt.Errorf("save the checkpoint at index %d: %w", value.id.Index, err)
	}
	return nil
}
