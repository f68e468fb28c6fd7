package kv

// MaxWatchRevisionBytes bounds the sum of Event.GetSize over one revision of one watch.
// A watch that meets a larger revision ends with CodeCompacted, and can restart after it.
const MaxWatchRevisionBytes = MaxReadReplyBytes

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
