package replication

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"github.com/zorvanne/cutover/kv"
)

// ComputeGrantID returns the GrantID that the request with id gives a lease with a chosen LeaseID, from feature version
// 3.
func ComputeGrantID(id kv.RequestID) kv.GrantID {
	identity := binary.LittleEndian.AppendUint64(nil, uint64(id.Writer))
	return kv.GrantID(xxh3.Hash(binary.LittleEndian.AppendUint64(identity, uint64(id.Sequence))) | 1)
}
