package state

import "github.com/zorvanne/cutover/kv"

// CheckLeaseReply returns kv.CodeReplyTooLarge if the reply to request, which lists the leases or inspects
// one, would exceed its limit. Its work is proportional to that limit. A lease counts as a key does.
func (v *View) CheckLeaseReply(request *kv.Request) error {
	maxBytes, size := request.GetMaxReplyBytes(), 0
	if request.ListLeases != nil {
		size = v.LeaseCount * kv.KeyValueOverheadBytes
	} else if request.InspectLease.WithKeys {
		size = v.Keys.MeasureLeaseKeys(request.InspectLease.ID, maxBytes)
	}
	if size > maxBytes {
		return kv.NewError(kv.CodeReplyTooLarge,
			"the list of leases, or of a lease's keys, would exceed the limit of %d bytes", maxBytes)
	}
	return nil
}
