package replication

import "github.com/zorvanne/cutover/kv"

// The sizes of what passes between the components of a site. Each follows from a limit of package kv,
// so no legal request can produce a message that the next component refuses.
const (
	// PageBytes is the size at which a ChangeBatch or a Chunk of keys takes no further record.
	PageBytes = 1 << 20
	// ReplyPageBytes is the same for a Chunk of recorded replies.
	ReplyPageBytes = 4 * PageBytes
	// MaxAmplificationBytes is by how much the events and the reply in a Change may exceed its request.
	// Beyond that, the Change holds the request's operation instead.
	MaxAmplificationBytes = 64 << 10

	// maxRecordBytes bounds one encoded key, event or change, apart from a reply.
	maxRecordBytes = 2 * (kv.MaxRequestBytes + MaxAmplificationBytes)
	// maxReplyBytes bounds one encoded Reply, with the results that hold no key.
	maxReplyBytes = kv.MaxWriteReplyBytes + maxRecordBytes
	// MaxPageBytes bounds the encoding of a Chunk, or of a ChangeBatch without its Following. A log entry,
	// a chunk on disk and a message between peers must hold that much.
	MaxPageBytes = ReplyPageBytes + maxReplyBytes
	// MaxMessageBytes bounds the encoding of any argument or result of Endpoint that carries pages.
	// A page of replies is the last of its message, and a SeedChunk has a key in its cursor.
	MaxMessageBytes = MaxExtraPageCount*(PageBytes+maxRecordBytes+kv.MaxRequestBytes) + MaxPageBytes
)

// MinTTLSeconds outlasts the longest promised wait and a client's interval between renewals. A shorter TTL is raised to
// it.
const MinTTLSeconds = 5

// MaxLeaseCount bounds the leases of a keyspace.
const MaxLeaseCount = 1_000_000

// IsDatabaseFull reports whether the node's database has reached its size limit.
func (s *Status) IsDatabaseFull() bool {
	return s.MaxDatabaseBytes > 0 && s.DatabaseBytes >= s.MaxDatabaseBytes
}

// MinBumpLength is the length of a revision bump if the proposer's clock is behind the revision. No gap is shorter.
const MinBumpLength = 1 << 16
