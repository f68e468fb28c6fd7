package store_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

// takeBackup returns a function that restarts all nodes of c from their present disks.
func (c *testCluster) takeBackup() (restore func()) {
	restore = c.restartWithBackup()
	if c.getStatus(0).Control.Configuration.Mode != replication.ModeStandalone {
		c.resumeOnceFollowed()
	}
	testsupport.WaitUntil(c.t, testTimeout, "the primary is verified", c.nodes[0].isReady)
	return restore
}

// restartWithBackup is takeBackup, but leaves c unverified.
func (c *testCluster) restartWithBackup() (restore func()) {
	c.stopAll()
	var directories []string
	for _, node := range c.nodes {
		directories = append(directories, c.copyDirectory(node.directory))
	}
	restart := func() {
		c.startAll()
		c.waitUntilRecovered()
	}
	restart()
	return func() {
		c.stopAll()
		for index, node := range c.nodes {
			node.directory = directories[index]
		}
		restart()
	}
}

func (c *testCluster) waitUntilRecovered() {
	testsupport.WaitUntil(c.t, testTimeout, "the restart is applied", func() bool { return !c.getStatus(0).Recovering })
}

// resume verifies c, as the orchestrator does.
func (c *testCluster) resume() {
	c.waitUntilRecovered()
	c.execute(replication.Command{Resume: c.getStatus(0).Control.Restart.ID, Generation: 1})
}

// resumeOnceFollowed verifies the restarted primary c once its standby has applied the revision bump.
func (c *testCluster) resumeOnceFollowed() {
	c.waitUntilFollowed()
	c.resume()
}

// waitUntilFollowed waits until the standby of the restarted primary c has applied the revision bump.
func (c *testCluster) waitUntilFollowed() {
	testsupport.WaitUntil(c.t, testTimeout, "the standby follows the restarted primary", func() bool {
		status := c.getStatus(0)
		return !status.Recovering && status.Control.IsUnverified() && status.Acknowledged == status.Position
	})
}

// takeUnwitnessedBackup is takeBackup for the async source. Until the restore the bridge mirrors, but gets no status
// that would make it fence the restored source.
func (s *testSite) takeUnwitnessedBackup() (restore func()) {
	restoreSource := s.source.restartWithBackup()
	s.source.waitUntilFollowed()
	s.holdsSourcePolls.Store(true)
	testsupport.WaitUntil(s.t, testTimeout, "no poll is in flight", func() bool {
		return s.heldPollCount.Load() == int64(len(s.source.nodes))
	})
	s.source.resume()
	testsupport.WaitUntil(s.t, testTimeout, "the primary is verified", s.source.nodes[0].isReady)
	return func() {
		restoreSource()
		s.holdsSourcePolls.Store(false)
	}
}

// restoreAfterWrites makes primary lose writes to "key" that standby holds, and returns the revision of the last.
func restoreAfterWrites(primary, standby *testCluster, restore func()) kv.Revision {
	var revision kv.Revision
	for index := range 10 {
		revision = primary.do(newPut("key", fmt.Sprint("lost", index))).Revision
	}
	testsupport.WaitUntil(primary.t, testTimeout, "the standby holds the writes", func() bool {
		return standby.getStatus(0).Position.Revision == revision
	})
	restore()
	return revision
}

// requireNoReply fails if c answers request within a second.
func (c *testCluster) requireNoReply(request *kv.Request) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), time.Second)
	defer cancel()
	if response, err := c.nodes[0].Do(ctx, request); err == nil {
		c.t.Errorf("cluster %s answered at revision %d, expected no reply", c.name, response.Revision)
	}
}

func TestStandbyOfARestoredPrimaryDoesNotReadTheLostHistory(t *testing.T) {
	s := startSite(t)
	s.seed()
	lost := restoreAfterWrites(s.source, s.target, s.takeUnwitnessedBackup())
	s.source.requireNoReply(newPut("key", "unproven"))
	s.source.resume()
	// The primary stays behind the standby for nine writes, and is at the same sequence after the tenth.
	for index := range 10 {
		value := fmt.Sprint("new", index)
		revision := s.source.do(newPut("key", value)).Revision
		testsupport.WaitUntil(t, testTimeout, "the target has a current confirmation", func() bool {
			return s.target.nodes[0].GetView().Peer.Confirmation.Position.Revision == revision
		})
		s.target.requireValue("key", value, revision)
	}
	if actual := s.target.getStatus(0).Position.Revision; actual != lost {
		t.Errorf("the target is at revision %d, expected it to keep its own history at %d", actual, lost)
	}
}

func TestRestoredSyncTargetAcknowledgesNoWrite(t *testing.T) {
	s := startSite(t)
	s.seed()
	s.promote()
	lost := restoreAfterWrites(s.target, s.source, s.target.takeBackup())
	testsupport.WaitUntil(t, testTimeout, "the target knows that the source is ahead", func() bool {
		return s.target.getStatus(0).Acknowledged == s.source.getStatus(0).Position
	})
	s.target.requireNoReply(newPut("key", "unproven"))
	// The source's acknowledgement of the lost history exposes nothing, even after a wrong decision to resume.
	s.target.resume()
	s.target.requireNoReply(newPut("key", "discarded"))
	s.transition(s.source, replication.ForcedRollback, s.source, replication.ModeAsync)
	s.target.requireValue("key", "lost9", lost)
}

func TestRelayOfAnotherSiteIsRefused(t *testing.T) {
	s := startSite(t)
	other := &testSite{
		t: t, source: startCluster(t, "source", codec.V1, false), target: startCluster(t, "target", codec.V2, true),
	}
	other.configuration.Epoch = 1
	other.startBridge()
	other.seed()
	s.transition(s.source, replication.Attach, s.source, replication.ModeAsync)
	seedWithRelays := func(targetRelays ...string) {
		s.seedID++
		s.source.execute(replication.Command{OpenLink: &replication.SeedCommand{Configuration: s.configuration,
			Link: replication.Link{
				SeedID: s.seedID, Keyspace: 8, RetentionBytes: 1 << 30,
				Members: []replication.Member{
					{Name: "source", Relays: []string{s.source.relay.Addr().String()}},
					{Name: "target", Relays: targetRelays},
				},
			}}})
		testsupport.WaitUntil(t, testTimeout, "the target holds the seed", func() bool {
			control := s.target.getStatus(0).Control
			return control.Phase == replication.PhaseReady && control.Link.SeedID == s.seedID
		})
	}

	seedWithRelays(other.target.relay.Addr().String())
	s.stopBridge()
	s.source.do(newPut("key", "unmirrored"))
	s.target.requireNoReply(newGet("key"))
	s.target.requireNoReply(newPut("key", "misrouted"))

	s.startBridge()
	seedWithRelays(other.target.relay.Addr().String(), s.target.relay.Addr().String())
	for _, node := range s.target.nodes {
		response, err := node.Do(s.target.newContext(), newPut("key", "value"))
		testsupport.RequireNoError(t, err)
		s.source.requireValue("key", "value", response.Revision)
	}
	if pairs := other.source.do(newGet("key")).Result.Range.KVs; len(pairs) != 0 {
		t.Errorf("the other site has %+v, expected no key", pairs)
	}
}

func TestRunningBridgeMirrorsAfterBothClustersAreRestored(t *testing.T) {
	s := startSite(t)
	s.seed()
	restoreTarget := s.target.restartWithBackup()
	s.target.resume()
	restoreSource := s.takeUnwitnessedBackup()
	var revision kv.Revision
	isMirrored := func() bool { return s.target.getStatus(0).Position.Revision == revision }
	for range 10 {
		revision = s.source.do(newPut("key", "lost")).Revision
	}
	testsupport.WaitUntil(t, testTimeout, "the standby holds the writes", isMirrored)
	s.source.stopAll()
	restoreTarget()
	restoreSource()
	s.target.resume()
	s.source.resume()
	revision = s.source.do(newPut("key", "later")).Revision
	testsupport.WaitUntil(t, testTimeout, "the standby holds the write after the restore", isMirrored)
}
