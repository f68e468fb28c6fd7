package snapshot

import (
	"bytes"
	"crypto/sha256"
	"io"

	"google.golang.org/protobuf/encoding/protowire"
)

// remainingTTLField is that of a leasepb.Lease which holds its last checkpoint.
const remainingTTLField = 3

// ClearCheckpoints gives every lease its full TTL. output must write to the file of r. etcd without lease checkpoints
// never clears a restored one: each renewal lasts only that long, and is answered with the full TTL.
func (r *Reader) ClearCheckpoints(output io.WriterAt, byteCount int64) error {
	isChanged := false
	err := r.database.scanTree(r.leases, func(stored element) error {
		for rest := stored.value; len(rest) > 0; {
			number, wireType, length := protowire.ConsumeField(rest)
			if length < 0 {
				return newInvalidError("the lease at key %.32x is malformed: %v", stored.key,
					protowire.ParseError(length))
			}
			if number == remainingTTLField && wireType == protowire.VarintType {
				// A zero of the same length leaves the page's layout as it is.
				_, _, tagLength := protowire.ConsumeTag(rest)
				zero := append(bytes.Repeat([]byte{0x80}, length-tagLength-1), 0)
				offset := stored.offset + int64(len(stored.key)+len(stored.value)-len(rest)+tagLength)
				if _, err := output.WriteAt(zero, offset); err != nil {
					return err
				}
				isChanged = true
			}
			rest = rest[length:]
		}
		return nil
	})
	if err != nil || !isChanged {
		return err
	}
	hash, err := computeHash(r.database.file, byteCount)
	if err == nil {
		_, err = output.WriteAt(hash, byteCount-sha256.Size)
	}
	return err
}
