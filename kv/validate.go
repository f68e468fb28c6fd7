package kv

import (
	"bytes"
	"slices"
)

// The limits that Validate enforces. They are etcd's defaults.
const (
	// MaxRequestBytes bounds Request.GetSize, apart from the group name, which a gateway adds.
	MaxRequestBytes = 3 << 19
	// MaxTxnOps bounds the longest of a transaction's If, Then and Else.
	// A nested transaction may use what its parent's longest list left.
	MaxTxnOps = 128
	// MaxLeaseTTLSeconds bounds GrantRequest.TTLSeconds.
	MaxLeaseTTLSeconds = 9_000_000_000
)

// elementOverhead is what GetSize counts for the fixed fields of an op or a compare.
const elementOverhead = 16

// renewalSize is what GetSize counts for a LeaseRenewal. Omitted fields count
// too, because a node forwards the request with zero values.
const renewalSize = 32

// GetSize returns the approximate encoded size of r in bytes. It is the same for both protocols.
func (r *Request) GetSize() int {
	size := len(r.Group) + r.Op.getSize()
	if r.Renew != nil {
		size += renewalSize * len(r.Renew.IDs)
	}
	return size
}

func (op *Op) getSize() int {
	size := elementOverhead
	switch {
	case op.Range != nil:
		size += op.Range.Keys.getSize()
	case op.Put != nil:
		size += len(op.Put.Key) + len(op.Put.Value)
	case op.Delete != nil:
		size += op.Delete.Keys.getSize()
	case op.Txn != nil:
		for i := range op.Txn.If {
			size += elementOverhead + op.Txn.If[i].Keys.getSize() + len(op.Txn.If[i].Value)
		}
		for _, branch := range [][]Op{op.Txn.Then, op.Txn.Else} {
			for i := range branch {
				size += branch[i].getSize()
			}
		}
	}
	return size
}

func (r KeyRange) getSize() int { return len(r.Key) + len(r.End) }

// Validate makes every check that does not depend on the store's state. Its errors are *Error.
func (r *Request) Validate() error {
	opCount := r.Op.countFields()
	fieldCount := opCount + countTrue(r.Compact != nil, r.Grant != nil, r.Revoke != nil, r.Renew != nil,
		r.InspectLease != nil, r.ListLeases != nil, r.GetRevision != nil)
	if fieldCount != 1 {
		return NewError(CodeInvalidRequest, "request sets %d operations; exactly 1 is required", fieldCount)
	}
	if err := ValidateGroupName(r.Group); err != nil {
		return err
	}
	if size := r.GetSize() - len(r.Group); size > MaxRequestBytes {
		return NewError(CodeRequestTooLarge, "request has %d bytes; the limit is %d", size, MaxRequestBytes)
	}
	if r.Grant != nil && r.Grant.TTLSeconds > MaxLeaseTTLSeconds {
		return NewError(CodeLeaseTTLTooLarge, "lease TTL is %d seconds; the limit is %d", r.Grant.TTLSeconds,
			int64(MaxLeaseTTLSeconds))
	}
	if r.Renew != nil {
		return r.Renew.validate()
	}
	if opCount == 0 {
		return nil
	}
	if err := r.Op.validate(MaxTxnOps); err != nil || r.Op.Txn == nil {
		return err
	}
	if size := r.GetSize() - len(r.Group) + r.Op.getOptionSize(); size > maxEncodedOpBytes {
		return NewError(CodeRequestTooLarge, "transaction has %d bytes with its numbers and flags; the limit is %d",
			size, maxEncodedOpBytes)
	}
	_, err := r.Op.Txn.collectWrites()
	return err
}

func countTrue(conditions ...bool) int {
	count := 0
	for _, condition := range conditions {
		if condition {
			count++
		}
	}
	return count
}

func (op *Op) countFields() int {
	return countTrue(op.Range != nil, op.Put != nil, op.Delete != nil, op.Txn != nil)
}

func (op *Op) validate(maxOps int) error {
	switch {
	case op.countFields() > 1:
		return NewError(CodeInvalidRequest, "op sets %d operations; exactly 1 is required", op.countFields())
	case op.Range != nil:
		if len(op.Range.Keys.Key) > 0 && op.Range.SortBy > FieldValue {
			return NewError(CodeInvalidSort, "range cannot sort by field %d", op.Range.SortBy)
		}
		return validateKey("range", op.Range.Keys.Key)
	case op.Put != nil:
		return op.Put.validate()
	case op.Delete != nil:
		return validateKey("delete", op.Delete.Keys.Key)
	case op.Txn != nil:
		return op.Txn.validate(maxOps)
	default:
		// etcd gives this code for an empty op.
		return NewError(CodeKeyNotFound, "transaction has an op with no operation set")
	}
}

func validateKey(operation string, key []byte) error {
	if len(key) == 0 {
		return NewError(CodeEmptyKey, "%s has an empty key", operation)
	}
	return nil
}

func (r *PutRequest) validate() error {
	switch err := validateKey("put", r.Key); {
	case err != nil:
		return err
	case r.KeepValue && len(r.Value) > 0:
		return NewError(CodeValueProvided, "put of key %.64q sets both KeepValue and Value", r.Key)
	case r.KeepLease && r.Lease != 0:
		return NewError(CodeLeaseProvided, "put of key %.64q sets both KeepLease and Lease", r.Key)
	}
	return nil
}

func (r *TxnRequest) validate(maxOps int) error {
	opCount := max(len(r.If), len(r.Then), len(r.Else))
	if opCount > maxOps {
		return NewError(CodeTooManyOps, "transaction has a list of %d elements; the limit at its depth is %d", opCount,
			maxOps)
	}
	for i := range r.If {
		compare := &r.If[i]
		if err := validateKey("compare", compare.Keys.Key); err != nil {
			return err
		}
		if compare.Field == FieldKey || compare.Field > FieldLease || compare.Operator > NotEqual {
			return NewError(CodeInvalidRequest, "compare has invalid field %d or operator %d", compare.Field,
				compare.Operator)
		}
	}
	for _, branch := range [][]Op{r.Then, r.Else} {
		for i := range branch {
			if err := branch[i].validate(maxOps - opCount); err != nil {
				return err
			}
		}
	}
	return nil
}

// writeSet holds the keys that part of a transaction may put, sorted, and the ranges that it may delete.
type writeSet struct {
	puts    [][]byte
	deletes []KeyRange
}

// collectWrites checks each branch for duplicate keys, and returns the writes of both.
func (r *TxnRequest) collectWrites() (writeSet, error) {
	writes, err := collectBranchWrites(r.Then)
	if err != nil {
		return writeSet{}, err
	}
	elseWrites, err := collectBranchWrites(r.Else)
	return writeSet{mergeKeys(writes.puts, elseWrites.puts), append(writes.deletes, elseWrites.deletes...)}, err
}

// collectBranchWrites follows etcd's check, with its two gaps: an unbounded delete conflicts
// with nothing, and a nested put is not checked against the deletes of later nested transactions.
func collectBranchWrites(branch []Op) (writeSet, error) {
	var writes writeSet
	var directPuts [][]byte
	for i := range branch {
		if op := &branch[i]; op.Delete != nil && !op.Delete.Keys.IsUnbounded() {
			writes.deletes = append(writes.deletes, op.Delete.Keys)
		} else if op.Put != nil {
			directPuts = append(directPuts, op.Put.Key)
		}
	}
	for i := range branch {
		if branch[i].Txn == nil {
			continue
		}
		nested, err := branch[i].Txn.collectWrites()
		if err != nil {
			return writeSet{}, err
		}
		if err := writes.addPuts(nested.puts); err != nil {
			return writeSet{}, err
		}
		writes.deletes = append(writes.deletes, nested.deletes...)
	}
	slices.SortFunc(directPuts, bytes.Compare)
	err := writes.addPuts(directPuts)
	return writes, err
}

// addPuts adds the sorted keys, unless one repeats or is already put or deleted.
func (w *writeSet) addPuts(keys [][]byte) error {
	if len(keys) == 0 {
		return nil
	}
	for _, deleted := range w.deletes {
		if index, _ := slices.BinarySearchFunc(keys, deleted.Key, bytes.Compare); index < len(keys) &&
			deleted.Contains(keys[index]) {
			return NewError(CodeDuplicateKey, "transaction both puts and deletes key %.64q", keys[index])
		}
	}
	for i, key := range keys {
		if _, found := slices.BinarySearchFunc(w.puts, key, bytes.Compare); found ||
			(i > 0 && bytes.Equal(key, keys[i-1])) {
			return NewError(CodeDuplicateKey, "transaction puts key %.64q twice", key)
		}
	}
	w.puts = mergeKeys(w.puts, keys)
	return nil
}

// mergeKeys returns the sorted union of two sorted sets.
func mergeKeys(a, b [][]byte) [][]byte {
	var merged [][]byte
	for len(a) > 0 && len(b) > 0 {
		switch order := bytes.Compare(a[0], b[0]); {
		case order == 0:
			a = a[1:]
		case order < 0:
			merged, a = append(merged, a[0]), a[1:]
		default:
			merged, b = append(merged, b[0]), b[1:]
		}
	}
	return append(append(merged, a...), b...)
}
