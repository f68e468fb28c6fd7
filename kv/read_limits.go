package kv

// The limits on what a server sends for one read or one revision. Each key counts KeyValueOverheadBytes too.
const (
	// MaxReadReplyBytes bounds the keys and values, or the leases, in the reply to a read.
	MaxReadReplyBytes = 512 << 20
	// MaxWatchRevisionBytes bounds the events of one revision for one watch.
	// A watch that meets a larger revision ends with CodeCompacted, and can restart after it.
	MaxWatchRevisionBytes = 512 << 20
)

// ErrReplyTooLarge is a target for errors.Is.
var ErrReplyTooLarge = &Error{Code: CodeReplyTooLarge, Message: "reply is too large"}

// GetMaxReplyBytes returns the limit on the reply to the read r.
func (r *Request) GetMaxReplyBytes() int {
	if r.MaxReplyBytes <= 0 {
		return MaxReadReplyBytes
	}
	return int(min(r.MaxReplyBytes, MaxReadReplyBytes))
}

// GetSize returns the size of e as OpResult.GetSize counts it.
func (e *Event) GetSize() int {
	size := KeyValueOverheadBytes + len(e.KV.Key) + len(e.KV.Value)
	if e.Previous != nil {
		size += KeyValueOverheadBytes + len(e.Previous.Key) + len(e.Previous.Value)
	}
	return size
}
