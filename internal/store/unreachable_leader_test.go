package store_test

import (
	"slices"
	"testing"

	"github.com/zorvanne/cutover/test/testsupport"
)

func TestBridgeSeedsAndMirrorsThroughFollowers(t *testing.T) {
	s := startSite(t)
	s.stopBridge()
	var leaderIndex int
	testsupport.WaitUntil(t, testTimeout, "the source has a leader", func() bool {
		leaderIndex = (leaderIndex + 1) % nodeCount
		return s.source.getStatus(leaderIndex).IsLeader
	})
	s.source.address.Endpoints = slices.Delete(s.source.address.Endpoints, leaderIndex, leaderIndex+1)
	s.startBridge()
	s.seed()
	revision := s.source.do(newPut("key", "value")).Revision
	testsupport.WaitUntil(t, testTimeout, "the target has the write", func() bool {
		return s.target.getStatus(0).Position.Revision == revision
	})
}
