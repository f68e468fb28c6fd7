package admission

// Class separates requests that wait for different things, so that a stall of one class holds up no other.
type Class uint8

// The classes. Forwarded requests have their own, so that two clusters that forward to each other cannot deadlock.
const (
	Write Class = iota
	Read
	MonotonicRead
	// DeferredRead is a Read that has already waited for its client's credit. In one queue with the others, a client
	// that has a few reads more than its credit would wait several times as long. See journal/deferred-reads.md.
	DeferredRead
	ForwardedWrite
	ForwardedRead
	// A finished request has one of these. One Raft round finishes thousands at once, and a reply is most of their
	// work.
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

// kindWeights lets a group's writes go before its reads, unless they take over four fifths of its tokens.
var kindWeights = [KindCount]Cost{WriteKind: 1, ReadKind: 4}

// kindLeads is the service by which a group may be ahead of another, and still have a request of that kind go first.
// A batch of reads takes many tokens, so a write would otherwise wait for one refill for each of the other groups.
var kindLeads = [KindCount]service{WriteKind: maxSavedCost}

// getFlowWeight lets deferred reads go before a group's other reads, unless they take over four fifths of their tokens.
func (c Class) getFlowWeight() Cost {
	if c == DeferredRead {
		return 1
	}
	return 4
}
