package kv

import "math/bits"

// maxEncodedOpBytes bounds Request.GetSize plus Op.getOptionSize. With the request's
// other fields, that fits the 2 MiB that each protocol accepts.
const maxEncodedOpBytes = 2<<20 - 4<<10

// flagSize is the encoded size of a field of one byte, with its tag.
const flagSize = 2

// getOptionSize returns an upper bound, for both protocols, on the encoding of the numbers and flags of op. GetSize
// counts a fixed elementOverhead, which a transaction with tens of thousands of nested elements can exceed several
// times.
func (op *Op) getOptionSize() (size int) {
	switch {
	case op.Range != nil:
		r := op.Range
		return flagSize*countTrue(r.SortBy != 0, r.Descending, r.KeysOnly, r.CountOnly, r.SkipCount) +
			getNumberSize(r.Limit) +
			getNumberSize(r.Revision, r.MinModRevision, r.MaxModRevision, r.MinCreateRevision, r.MaxCreateRevision)
	case op.Put != nil:
		return flagSize*countTrue(op.Put.ReturnPrevious, op.Put.KeepValue, op.Put.KeepLease) +
			getNumberSize(op.Put.Lease)
	case op.Txn != nil:
		for i := range op.Txn.If {
			size += getNumberSize(op.Txn.If[i].Number)
		}
		for _, branch := range [][]Op{op.Txn.Then, op.Txn.Else} {
			for i := range branch {
				size += branch[i].getOptionSize()
			}
		}
	}
	return size
}

// getNumberSize counts a tag, a sign bit and 7 bits a byte for each nonzero number. In v1 a negative one has 64 bits.
func getNumberSize[T ~int64](numbers ...T) (size int) {
	for _, number := range numbers {
		if number != 0 {
			size += 2 + bits.Len64(uint64(number))/7
		}
	}
	return size
}
