package replication

import (
	"github.com/zorvanne/cutover/kv"
)

// ScanBucketCount is the number of buckets that Scan spreads keys over.
const ScanBucketCount = 4096

// ScanRequest asks for the hash of every bucket, or for the keys of some.
type ScanRequest struct {
	Revision    kv.Revision `field:"1"`
	ListBuckets []uint32    `field:"2"`
}

// KeyHash is the hash of all fields of one key.
type KeyHash struct {
	Key  []byte `field:"1"`
	Hash uint64 `field:"2"`
}

// ScanResult is computed from the stored records, not from the incremental digest.
type ScanResult struct {
	KeyCount     int64    `field:"1"`
	BucketHashes []uint64 `field:"2"`
	// Keys holds the keys of ListBuckets, in key order.
	Keys []KeyHash `field:"3"`
}
