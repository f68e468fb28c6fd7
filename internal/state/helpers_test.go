package state_test

import (
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state"
	"github.com/zorvanne/cutover/internal/state/lease"
	"github.com/zorvanne/cutover/kv"
)

const leaseID kv.LeaseID = 5

// testCluster is one machine and what its node has heard from the other cluster.
type testCluster struct {
	*state.Machine
	t    *testing.T
	name kv.ClusterName
	peer state.PeerState
}

// testSite is a source and a target that follows it. Changes move only when the test mirrors them.
type testSite struct {
	t              *testing.T
	source, target *testCluster
	epoch          replication.Epoch
	lastSequence   kv.RequestSequence
}

func requireEqual[T comparable](t *testing.T, name string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s is %v, expected %v", name, actual, expected)
	}
}

func requireCode(t *testing.T, result state.Result, expected kv.Code) {
	t.Helper()
	if result.Error == nil || result.Error.Code != expected {
		t.Fatalf("result has response %+v and error %v, expected error code %d", result.Response, result.Error,
			expected)
	}
}

func (c *testCluster) getView() *state.View {
	view := c.GetView(c.peer)
	c.peer = view.Peer
	return view
}

func (c *testCluster) requireApply(command state.Command) state.Result {
	c.t.Helper()
	result := c.Apply(&command)
	if result.Error != nil {
		c.t.Fatalf("cluster %s refused a command: %v", c.name, result.Error)
	}
	return result
}

func (c *testCluster) getNextTick() state.Command {
	return state.Command{
		Tick: &lease.Tick{From: c.getView().LeaseClock, Elapsed: lease.MaxTick, Deferral: c.getView().LeaseDeferral},
	}
}

func (c *testCluster) advanceLeaseClock(duration time.Duration) {
	for range duration / lease.MaxTick {
		c.requireApply(c.getNextTick())
	}
}

func (c *testCluster) loadImage(image *state.Image) {
	c.t.Helper()
	loader := state.NewLoader(c.name, &image.Header, image.Local)
	var err error
	for chunk := (&replication.SeedChunk{}); err == nil && !chunk.Last; {
		if chunk, err = image.ReadChunk(chunk.Next); err == nil {
			err = loader.Add(&chunk.Chunk)
		}
	}
	if err == nil {
		c.Machine, err = loader.Finish()
	}
	requireEqual(c.t, "the error of loading an image", err, nil)
}

// restart trims all that the node may, and restarts it from a checkpoint.
func (c *testCluster) restart() {
	c.t.Helper()
	c.getView().Keys.Trim(c.getView().GetTrimLimit())
	c.loadImage(c.Capture())
	c.peer = state.PeerState{}
}

func (c *testCluster) readChanges() *replication.ChangeBatch {
	c.t.Helper()
	batch, err := c.getView().ReadChanges(&replication.ReadChangesRequest{SeedID: 1}, 1<<20)
	requireEqual(c.t, "the error of ReadChanges", err, nil)
	return batch
}

// mirrorTo delivers the retained changes and tells c's node, but not its log, of the acknowledgement.
func (c *testCluster) mirrorTo(other *testCluster) {
	c.t.Helper()
	other.requireApply(state.Command{Mirror: c.readChanges()})
	c.peer.RecordConfirmation(*other.getView().GetConfirmation())
}

func (s *testSite) newSeedCommand(seedID replication.SeedID) *replication.SeedCommand {
	v := s.source.getView()
	return &replication.SeedCommand{Configuration: v.Control.Configuration,
		History: replication.History{Lineage: v.Control.Lineage, Position: v.Position}, Link: replication.Link{
			SeedID: seedID, Keyspace: 7, RetentionBytes: 64 << 10,
			Members: []replication.Member{{Name: "source"}, {Name: "target"}},
		}}
}

func newTestSite(t *testing.T) *testSite {
	s := &testSite{
		t: t, epoch: 1,
		source: &testCluster{Machine: state.NewPrimary("source"), t: t, name: "source"},
		target: &testCluster{t: t, name: "target"},
	}
	s.transition(s.source, replication.Attach, s.source, replication.ModeAsync)
	s.source.requireApply(state.Command{Control: &replication.Command{OpenLink: s.newSeedCommand(1)}})
	s.target.loadImage(s.source.getView().PinnedSeed)
	s.source.mirrorTo(s.target)
	s.source.requireApply(state.Command{Acknowledge: s.source.getView().GetPendingAcknowledgement()})
	return s
}

func (s *testSite) transition(
	executor *testCluster, kind replication.TransitionKind, primary *testCluster, mode replication.Mode,
) {
	s.t.Helper()
	to := replication.Configuration{Epoch: s.epoch + 1, Primary: primary.name, Mode: mode}
	executor.requireApply(state.Command{
		Control: &replication.Command{Transition: &replication.Transition{Kind: kind, From: s.epoch, To: to}},
	})
	s.epoch++
}

func (s *testSite) promote() {
	s.transition(s.source, replication.Promote, s.target, replication.ModeSync)
	s.source.mirrorTo(s.target)
}

func (s *testSite) forceRollback() {
	s.transition(s.source, replication.ForcedRollback, s.source, replication.ModeAsync)
}

// newWrite gives request the next ID of one writer that has acknowledged no reply.
func (s *testSite) newWrite(request kv.Request) state.Command {
	s.lastSequence++
	request.ID, request.OldestPending = kv.RequestID{Writer: 9, Sequence: s.lastSequence}, 1
	return state.Command{Request: &request}
}

func (s *testSite) newPut(key, value string) state.Command {
	return s.newWrite(kv.Request{Op: kv.Op{Put: &kv.PutRequest{Key: []byte(key), Value: []byte(value)}}})
}

func (s *testSite) newCompact(revision kv.Revision) state.Command {
	return s.newWrite(kv.Request{Compact: &kv.CompactRequest{Revision: revision}})
}

func (s *testSite) newGrant() state.Command {
	return s.newWrite(kv.Request{Grant: &kv.GrantRequest{ID: leaseID, TTLSeconds: 2}})
}

func newRenewal() state.Command {
	return state.Command{Request: &kv.Request{Renew: &kv.RenewRequest{IDs: []kv.LeaseID{leaseID}}}}
}
