package admission

// Class separates requests that wait for different things, so that a stall of one class holds up no other.
type Class uint8

// The classes. Forwarded requests have their own, so that two clusters that forward to each other cannot deadlock.
const (
	Write Class = iota
	Read
	MonotonicRead
	ForwardedWrite
	ForwardedRead
	// A finished request has one of these. One Raft round finishes thousands at once, and a reply is most of their work.
	writeReply
	readReply
	classCount
)

func (c Class) isReply() bool { return c >= writeReply }

// Kind separates writes, with their replies, from reads.
type Kind uint8

// The kinds.
const (
	WriteKind Kind = iota
	ReadKind
	KindCount
)

// GetKind returns the Kind of a request.
func GetKind(isWrite bool) Kind {
	if isWrite {
		return WriteKind
	}
	return ReadKind
}

func (c Class) getKind() Kind { return GetKind(c == Write || c == ForwardedWrite || c == writeReply) }

var replyClasses = [KindCount]Class{WriteKind: writeReply, ReadKind: readReply}

// kindWeights lets a group's writes go before its reads, unless they take over four fifths of its turns.
var kindWeights = [KindCount]Cost{WriteKind: 1, ReadKind: 4}
