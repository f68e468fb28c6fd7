package state

import (
	"cmp"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

const (
	// DefaultMaxDatabaseBytes bounds the keys and their history since the compaction revision, if a command names no
	// limit.
	DefaultMaxDatabaseBytes = 32 << 30
	// MaxLeaseCount bounds the leases of a keyspace.
	MaxLeaseCount = replication.MaxLeaseCount
)

// checkSpace returns the error of a put or a grant in a full database. limitBytes is Command.MaxDatabaseBytes.
func (m *Machine) checkSpace(limitBytes int64) error {
	limitBytes = cmp.Or(limitBytes, DefaultMaxDatabaseBytes)
	if !m.keys.HasReachedSize(limitBytes, m.compaction) {
		return nil
	}
	return kv.NewError(kv.CodeNoSpace, "the database has reached its limit of %d bytes; delete keys and compact",
		limitBytes)
}

func (m *Machine) checkLeaseCount() error {
	limit := cmp.Or(m.maxLeaseCount, MaxLeaseCount)
	if m.leases.GetCount() < limit {
		return nil
	}
	return kv.NewError(kv.CodeNoSpace, "the database has reached its limit of %d leases", limit)
}

// limitRetention breaks the link if the retained changes exceed limitBytes, unless that is 0.
// A sync primary never breaks it, because nothing is acknowledged meanwhile.
func (m *Machine) limitRetention(limitBytes int64) {
	if limitBytes > 0 && m.retained.byteCount > limitBytes && !m.local.NeedsAcknowledgement {
		m.closeLink(replication.LinkBroken)
	}
}
