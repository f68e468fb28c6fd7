package client

import "github.com/zorvanne/cutover/client/internal/route"

// WidenWriteWindow gives an unlimited write window a limit of at least slotCount.
// An overdue write sets a limit only if there is none, so this one holds until a write gets a reply.
func (c *Client) WidenWriteWindow(slotCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	window := &c.windows.writes
	for range slotCount {
		window.TryAcquire()
	}
	window.HandleWait(2 * route.MaxFaultWait)
	for range slotCount {
		window.Release(true)
	}
}
