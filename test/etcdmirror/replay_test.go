package etcdmirror

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/test/testsupport"
)

// newLink returns a primary that holds keyCount keys, its freshly seeded standby, and their mirror.
func newLink(t *testing.T, keyCount int) (primary, standby *model, mirror *protocol.Mirror) {
	primary = newModel()
	execute := func(request *pb.TxnRequest) {
		_, err := primary.executeTxn(request)
		testsupport.RequireNoError(t, err)
	}
	puts := newTxn()
	for index := range keyCount {
		puts.Success = append(puts.Success, newPut(fmt.Sprintf("k%04d", index), "value", 0))
	}
	execute(puts)
	takeStep := func(step *protocol.Step, err error) {
		testsupport.RequireNoError(t, err)
		execute(step.NewRequest())
	}
	attach := replication.Transition{Kind: replication.Attach, From: 1,
		To: replication.Configuration{Epoch: 2, Mode: replication.ModeAsync}}
	takeStep(primary.getState(protocol.Source).PlanTransition(attach))
	takeStep(primary.getState(protocol.Source).PlanSeed(attach.To.Epoch, replication.Link{SeedID: 1}))
	standby = primary.takeSnapshot()
	takeStep(primary.getState(protocol.Source).PlanSnapshot(standby.getRevision()))
	takeStep(primary.getState(protocol.Source).PlanFollow(1))
	mirror, err := protocol.NewMirror(primary.getState(protocol.Source), standby.getState(protocol.Target))
	testsupport.RequireNoError(t, err)
	return primary, standby, mirror
}

// addRevision executes request on primary, and adds every new revision to mirror.
func addRevision(t *testing.T, primary *model, mirror *protocol.Mirror, request *pb.TxnRequest) error {
	_, err := primary.executeTxn(request)
	testsupport.RequireNoError(t, err)
	revisions, err := primary.readRevisions(mirror.GetPosition(), 10)
	for _, revision := range revisions {
		err = errors.Join(err, mirror.Add(revision, func(start, end []byte, revision int64) (int64, error) {
			return int64(len(selectRange(primary.history[revision].pairs, start, end))), nil
		}))
	}
	return err
}

func TestReplayKeepsTheOrderOfEvents(t *testing.T) {
	for name, request := range map[string]*pb.TxnRequest{
		"delete then put":       newTxn(newDelete("k0000", "k0600"), newPut("k0001", "new", 0)),
		"put then delete":       newTxn(newPut("k0001", "new", 0), newDelete("k0000", "k0600")),
		"survivor inside a run": newTxn(newDelete("k0000", "k0400"), newDelete("k0401", "l")),
		"runs in reverse order": newTxn(newDelete("k0500", "l"), newDelete("k0000", "k0500")),
		"new key inside a run": newTxn(newPut("k0100+", "new", 0), newDelete("k0000", "k0100+"),
			newDelete("k0101", "l")),
		"earlier delete in a run": newTxn(newDelete("k0100", ""), newDelete("k0000", "l")),
	} {
		t.Run(name, func(t *testing.T) {
			primary, standby, mirror := newLink(t, 1000)
			testsupport.RequireNoError(t, addRevision(t, primary, mirror, request))
			for _, replay := range mirror.TakeBatch(0) {
				_, err := standby.executeTxn(replay.Transaction)
				testsupport.RequireNoError(t, err)
			}
			head := primary.getRevision()
			if standby.getRevision() != head || standby.history[head].digest != primary.history[head].digest {
				t.Errorf("the standby's history through revision %d differs from the primary's through %d",
					standby.getRevision(), head)
			}
		})
	}
}

func TestMirrorBoundsItsBytes(t *testing.T) {
	primary, _, mirror := newLink(t, 1)
	err := addRevision(t, primary, mirror, newTxn(newPut("k", strings.Repeat("x", protocol.WindowBytes), 0)))
	if err != nil || mirror.HasRoom() {
		t.Errorf("after a revision of the window's size, HasRoom is %v with error %v", mirror.HasRoom(), err)
	}
	err = addRevision(t, primary, mirror, newTxn(newPut("k", strings.Repeat("x", protocol.MaxReplayBytes), 0)))
	if !errors.Is(err, protocol.ErrReplayTooLarge) {
		t.Errorf("Add returned %v, expected %v", err, protocol.ErrReplayTooLarge)
	}
}

func TestClipRefusesReservedKeys(t *testing.T) {
	for _, request := range []*pb.TxnRequest{
		newTxn(newPut(cursorKey, "", 0)), newTxn(newNested(newTxn(newDelete(protocol.ReservedStart, allKeys)))),
		{Failure: []*pb.RequestOp{newRange(cursorKey, "")}}, {Compare: newCreate(cursorKey, "", 0).Compare},
	} {
		if _, err := protocol.Clip(request); !errors.Is(err, protocol.ErrReservedKey) {
			t.Errorf("Clip of %v returned %v, expected %v", request, err, protocol.ErrReservedKey)
		}
	}
}

func TestDelayedDiscardSparesARestoredStandby(t *testing.T) {
	primary, standby, _ := newLink(t, 1)
	for range 10 {
		_, err := standby.executeTxn(newTxn(newPut("stray", "value", 0)))
		testsupport.RequireNoError(t, err)
	}
	restored := standby.getState(protocol.Target)
	for seed, expected := range map[replication.SeedID]error{0: protocol.ErrRefused, 1: nil} {
		_, err := primary.getState(protocol.Source).PlanDiscard(restored, seed, restored.Revision)
		if !errors.Is(err, expected) {
			t.Errorf("a discard for seed %d returned %v, expected %v", seed, err, expected)
		}
	}
}

// A member fills in its term after the read, when the cluster may have become the primary and finished a retire.
func TestMirrorProposesOnlyInAConfirmedTerm(t *testing.T) {
	_, standby, mirror := newLink(t, 1)
	state := standby.getState(protocol.Target)
	for _, terms := range [][2]uint64{{2, 0}, {2, 2}, {4, 2}, {4, 4}} {
		state.Term = terms[0]
		testsupport.RequireNoError(t, mirror.Observe(state, 0))
		if mirror.GetTerm() != terms[1] {
			t.Errorf("after a state of term %d the mirror has term %d, expected %d", terms[0], mirror.GetTerm(),
				terms[1])
		}
	}
}
