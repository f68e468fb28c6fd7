package access

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/zorvanne/cutover/kv"
)

// A digest is digestPrefix, the size of a value in 4 bytes, and its hash in 8.
const (
	digestPrefix = "\xffcutover/digest\x00"
	digestBytes  = len(digestPrefix) + 4 + 8
)

// migrationRights is what a process that directs or observes a migration from etcd may do on the v2 target. It can read
// or change no client's value.
type migrationRights struct {
	// reserved holds the migration's own keys.
	reserved kv.KeyRange
	// isDirector adds the steps, and a verification.
	isDirector bool
}

// NewMigrationPolicy returns the policy of such a process. Any may read reserved, count other keys, watch them without
// their values, and list and inspect leases. A director may also write reserved, renew leases, and read the
// DigestValue of other keys.
func NewMigrationPolicy(identity string, reserved kv.KeyRange, isDirector bool) *Policy {
	return &Policy{identity: identity, migration: &migrationRights{reserved, isDirector}}
}

func (p *Policy) checkMigrationRequest(request *kv.Request) error {
	read := request.Op.Range
	switch {
	case request.Compact != nil || request.Grant != nil || request.Revoke != nil:
		return p.newDenial("compact, or grant or revoke a lease")
	case request.Renew != nil && !p.migration.isDirector:
		return p.newDenial("renew a lease")
	case read != nil && p.migration.isDirector && read.SortBy != kv.FieldValue:
		// Do hides the values of only this read.
		others := request.Op
		others.Range = nil
		return p.checkMigrationOp(&others)
	}
	return p.checkMigrationOp(&request.Op)
}

func (p *Policy) checkMigrationOp(op *kv.Op) error {
	var read, written []kv.KeyRange
	if op.Range != nil && !op.Range.CountOnly {
		read = append(read, op.Range.Keys)
	}
	if op.Put != nil {
		written = append(written, kv.KeyRange{Key: op.Put.Key})
	}
	if op.Delete != nil {
		written = append(written, op.Delete.Keys)
	}
	if txn := op.Txn; txn != nil {
		for _, compare := range txn.If {
			read = append(read, compare.Keys)
		}
		for _, nested := range slices.Concat(txn.Then, txn.Else) {
			if err := p.checkMigrationOp(&nested); err != nil {
				return err
			}
		}
	}
	reserved := []kv.KeyRange{p.migration.reserved}
	for _, keys := range read {
		if !isCovered(keys, reserved) {
			return p.newDenial("read " + describeKeys(keys))
		}
	}
	for _, keys := range written {
		if !p.migration.isDirector || !isCovered(keys, reserved) {
			return p.newDenial("write " + describeKeys(keys))
		}
	}
	return nil
}

// digestValues returns response with the DigestValue of each client's key in its range.
func (m *migrationRights) digestValues(response *kv.Response) *kv.Response {
	if response.Result.Range == nil {
		return response
	}
	hidden := *response
	hidden.Result.Range = new(*response.Result.Range)
	pairs := slices.Clone(hidden.Result.Range.KVs)
	for index := range pairs {
		if !m.reserved.Contains(pairs[index].Key) {
			pairs[index].Value = DigestValue(pairs[index].Value)
		}
	}
	hidden.Result.Range.KVs = pairs
	return &hidden
}

// HideValues removes from update the values that p may not read. It modifies no event, because watches share them.
func (p *Policy) HideValues(update *kv.Update) {
	if p == nil || p.migration == nil {
		return
	}
	update.Watches = slices.Clone(update.Watches)
	for watchIndex := range update.Watches {
		events := slices.Clone(update.Watches[watchIndex].Events)
		for index := range events {
			if !p.migration.reserved.Contains(events[index].KV.Key) {
				events[index].KV.Value, events[index].Previous = nil, nil
			}
		}
		update.Watches[watchIndex].Events = events
	}
}

// DigestValue returns the size and the hash of value, or value if it is such a digest. So two copies of a key compare
// equal by their digests whether or not a policy has hidden the value of one.
func DigestValue(value []byte) []byte {
	if isDigest(value) {
		return value
	}
	digest := append(make([]byte, 0, digestBytes), digestPrefix...)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(digest, uint32(len(value))), xxh3.Hash(value))
}

// GetDigestedSize returns the size of the value whose DigestValue is digest.
func GetDigestedSize(digest []byte) int {
	return int(binary.BigEndian.Uint32(digest[len(digestPrefix):]))
}

func isDigest(value []byte) bool {
	return len(value) == digestBytes && bytes.HasPrefix(value, []byte(digestPrefix))
}
