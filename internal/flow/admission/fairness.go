package admission

// maxSavedCost is how far ahead of the busy parties a quiet one may be served. One that stays within its share
// on average then never waits for them, although its requests arrive in bursts.
const maxSavedCost = 512

// service is the total cost that a party has been served: its virtual time in start-time fair queueing.
type service Cost

// fairClock is the highest service of a party that was chosen from a backlog.
type fairClock service

func (c *fairClock) advance(chosen service) { *c = max(*c, fairClock(chosen)) }

func (c fairClock) chargeService(party *service, cost Cost) {
	*party = max(*party, service(c)-maxSavedCost) + service(cost)
}

// flowHeap orders the flows of one class.
type flowHeap[T any] []*flow[T]

func (h flowHeap[T]) Len() int           { return len(h) }
func (h flowHeap[T]) Less(i, j int) bool { return h[i].isBefore(h[j]) }

func (h flowHeap[T]) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = i, j
}

func (h *flowHeap[T]) Push(element any) {
	f := element.(*flow[T])
	f.heapIndex, *h = len(*h), append(*h, f)
}

func (h *flowHeap[T]) Pop() any {
	last := len(*h) - 1
	f := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return f
}
