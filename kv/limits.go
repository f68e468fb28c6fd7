package kv

// The limits on what one request may produce. With MaxRequestBytes they imply the limits between
// the components of a site, which package replication derives.
const (
	// MaxWriteReplyBytes bounds OpResult.GetSize for a write. A node records that reply for retries.
	MaxWriteReplyBytes = 32 << 20
	// MaxWriteScanCount bounds the keys that the compares and ranges of one write examine, while all other writes wait.
	MaxWriteScanCount = 2_500_000
	// MaxReadReplyBytes bounds OpResult.GetSize for a read.
	MaxReadReplyBytes = 512 << 20
	// KeyValueOverheadBytes is what a key in a reply counts beyond the bytes of its key and value.
	KeyValueOverheadBytes = 128
)

// GetSize returns the size of the keys in r, each with its value and KeyValueOverheadBytes.
// It is the same for all protocols.
func (r *OpResult) GetSize() int {
	size := 0
	var pairs []KeyValue
	switch {
	case r.Range != nil:
		pairs = r.Range.KVs
	case r.Delete != nil:
		pairs = r.Delete.Previous
	case r.Put != nil && r.Put.Previous != nil:
		pairs = []KeyValue{*r.Put.Previous}
	case r.Txn != nil:
		for i := range r.Txn.Results {
			size += r.Txn.Results[i].GetSize()
		}
	}
	for i := range pairs {
		size += KeyValueOverheadBytes + len(pairs[i].Key) + len(pairs[i].Value)
	}
	return size
}

// MaxWatchesPerClient bounds the watches of one client, or of one etcd watch stream. A gateway's own clients are
// exempt.
const MaxWatchesPerClient = 100_000
