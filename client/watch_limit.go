package client

import (
	"slices"
	"time"

	"github.com/zorvanne/cutover/kv"
)

const (
	// maxFullNodeCount bounds the sessions that a client leaves in a row for a node's watch limit, because every node may be full.
	maxFullNodeCount = 8
	// After fullNodeResetTimeout without a refusal, that count starts again.
	fullNodeResetTimeout = 8 * time.Second
)

// isRefusedReattachment reports whether end refuses, for a limit, a watch that a node has served before, or that a gateway has accepted.
func (s *session) isRefusedReattachment(end kv.WatchEnd) bool {
	a := s.attachments[end.ID]
	return a != nil && end.Error.Code == kv.CodeLimitExceeded && (a.watch.caughtUp || a.watch.lastEvent != 0 || a.watch.client.config.Group == kv.GatewayGroup)
}

// shouldLeaveFullNode records a refused reattachment in update, and reports whether the client tries another node for it.
func (c *Client) shouldLeaveFullNode(s *session, update *kv.Update) bool {
	if !slices.ContainsFunc(update.Ended, s.isRefusedReattachment) {
		return false
	}
	if time.Since(c.watchRefusedAt) > fullNodeResetTimeout {
		c.fullNodeCount = 0
	}
	c.fullNodeCount++
	c.watchRefusedAt = time.Now()
	return c.fullNodeCount <= maxFullNodeCount
}
