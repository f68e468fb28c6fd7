package state_test

import (
	"bytes"
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state"
	"github.com/zorvanne/cutover/kv"
)

// newLargeSite returns a site whose link retains up to retentionBytes.
func newLargeSite(t *testing.T, retentionBytes int64) *testSite {
	s := newTestSite(t)
	command := s.newSeedCommand(2)
	command.Link.RetentionBytes = retentionBytes
	s.source.requireApply(state.Command{Control: &replication.Command{OpenLink: command}})
	s.target.loadImage(s.source.getView().PinnedSeed)
	s.mirrorEncoded()
	return s
}

// mirrorEncoded brings the target up to date through both encodings, and returns the size of the largest batch.
func (s *testSite) mirrorEncoded() (maxBytes int) {
	s.t.Helper()
	for {
		request := &replication.ReadChangesRequest{SeedID: 2, After: s.target.getView().Position.Sequence}
		batch, err := s.source.getView().ReadChanges(request, replication.PageBytes)
		requireEqual(s.t, "the error of ReadChanges", err, nil)
		for _, format := range []codec.Format{codec.V1, codec.V2} {
			encoded := format.Marshal(batch)
			batch, maxBytes = &replication.ChangeBatch{}, max(maxBytes, len(encoded))
			requireEqual(s.t, "the error of decoding a batch", format.Unmarshal(encoded, batch), nil)
		}
		if len(batch.Changes) == 0 {
			s.source.requireApply(state.Command{
				Acknowledge: &replication.Acknowledgement{SeedID: 2, Position: s.target.getView().Position},
			})
			return maxBytes
		}
		s.target.requireApply(state.Command{Mirror: batch})
	}
}

// fillKeys writes count keys of keyBytes under the prefix "k", on one lease.
func (s *testSite) fillKeys(count, keyBytes, valueBytes int) {
	s.source.requireApply(s.newGrant())
	for index := range count {
		key := fmt.Appendf(nil, "k%07d%s", index, strings.Repeat("k", keyBytes-8))
		s.source.requireApply(s.newWrite(kv.Request{
			Op: kv.Op{Put: &kv.PutRequest{Key: key, Value: make([]byte, valueBytes), Lease: leaseID}},
		}))
	}
	s.mirrorEncoded()
}

// newPutAndRanges returns a transaction that puts a key, and then reads all others rangeCount times.
func (s *testSite) newPutAndRanges(rangeCount int) state.Command {
	txn := &kv.TxnRequest{Then: []kv.Op{{Put: &kv.PutRequest{Key: []byte("effect")}}}}
	for range rangeCount {
		txn.Then = append(txn.Then, kv.Op{Range: &kv.RangeRequest{Keys: kv.Prefix("k")}})
	}
	return s.newWrite(kv.Request{Op: kv.Op{Txn: txn}})
}

func (s *testSite) newDeleteAll(returnsPrevious bool) state.Command {
	return s.newWrite(kv.Request{
		Op: kv.Op{Delete: &kv.DeleteRequest{Keys: kv.Prefix("k"), ReturnPrevious: returnsPrevious}},
	})
}

// getLargestChunkBytes returns the size of the largest chunk of a checkpoint.
func (c *testCluster) getLargestChunkBytes() (maxBytes int) {
	image := c.Capture()
	defer image.Release()
	for chunk := (&replication.SeedChunk{}); !chunk.Last; {
		var err error
		chunk, err = image.ReadChunk(chunk.Next)
		requireEqual(c.t, "the error of ReadChunk", err, nil)
		maxBytes = max(maxBytes, len(codec.V1.Marshal(&chunk.Chunk)), len(codec.V2.Marshal(&chunk.Chunk)))
	}
	return maxBytes
}

func requireAtMost(t *testing.T, name string, actual, limit int) {
	t.Helper()
	if actual > limit {
		t.Fatalf("%s is %d, expected at most %d", name, actual, limit)
	}
}

func (s *testSite) requireSameHistory() {
	s.t.Helper()
	var histories [2][]kv.Event
	for index, c := range []*testCluster{s.source, s.target} {
		var err error
		histories[index], _, err = c.getView().Keys.ScanHistory(1, c.getView().Position.Revision, 1<<40)
		requireEqual(s.t, "the error of ScanHistory", err, nil)
	}
	requireEqual(s.t, "whether both clusters have the same events", reflect.DeepEqual(histories[0], histories[1]), true)
}

func TestWriteWithOversizedReplyIsRefusedWithoutEffect(t *testing.T) {
	s := newLargeSite(t, 1<<30)
	s.fillKeys(40, 8, 1<<20)
	before := s.source.getView()
	for _, command := range []state.Command{s.newPutAndRanges(127), s.newPutAndRanges(1), s.newDeleteAll(true)} {
		requireCode(t, s.source.Apply(&command), kv.CodeReplyTooLarge)
		requireCode(t, s.source.Apply(&command), kv.CodeReplyTooLarge)
	}
	requireEqual(t, "the revision", s.source.getView().Position.Revision, before.Position.Revision)
	requireEqual(t, "the digest", s.source.getView().Digest, before.Digest)
	requireAtMost(t, "the largest batch", s.mirrorEncoded(), 4<<10)
}

func TestLargestReplyAndRequestFitEveryPage(t *testing.T) {
	s := newLargeSite(t, 1<<30)
	s.fillKeys(1, 8, kv.MaxWriteReplyBytes/32-8-kv.KeyValueOverheadBytes)
	command := s.newPutAndRanges(32)
	command.Request.Op.Txn.Then[0].Put.Value = make([]byte, kv.MaxRequestBytes-command.Request.GetSize())
	requireEqual(t, "the error of Validate", command.Request.Validate(), nil)
	response := s.source.requireApply(command).Response
	requireEqual(t, "the size of the reply", response.Result.GetSize(), kv.MaxWriteReplyBytes)
	requireAtMost(t, "the largest chunk", s.source.getLargestChunkBytes(), replication.MaxPageBytes)
	s.source.restart()
	requireAtMost(t, "the largest batch", s.mirrorEncoded(), kv.MaxRequestBytes+replication.MaxAmplificationBytes)

	s.transition(s.source, replication.Promote, s.target, replication.ModeSync)
	s.mirrorEncoded()
	s.target.restart()
	retried := s.target.requireApply(command).Response
	requireEqual(t, "whether the target repeats the reply",
		bytes.Equal(codec.V2.Marshal(retried), codec.V2.Marshal(response)), true)
}

func TestLargeRevisionTravelsWithinBounds(t *testing.T) {
	for name, write := range map[string]func(*testSite){
		"range delete": func(s *testSite) { s.source.requireApply(s.newDeleteAll(false)) },
		"revocation": func(s *testSite) {
			s.source.requireApply(s.newWrite(kv.Request{Revoke: &kv.RevokeRequest{ID: leaseID}}))
		},
		"expiry": func(s *testSite) { s.source.advanceLeaseClock(3 * time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newLargeSite(t, 1<<30)
			s.fillKeys(10_000, 1000, 1)
			revision := s.source.getView().Position.Revision
			write(s)
			requireEqual(t, "the revision", s.source.getView().Position.Revision, revision+1)
			requireAtMost(t, "the largest chunk", s.source.getLargestChunkBytes(), 2*replication.PageBytes)
			s.source.restart()
			requireAtMost(t, "the largest batch", s.mirrorEncoded(), 4<<10)
			requireEqual(t, "the target's key count", s.target.getView().Keys.GetStats().KeyCount, 0)
			s.requireSameHistory()

			s.source.requireApply(state.Command{Control: &replication.Command{OpenLink: s.newSeedCommand(3)}})
			s.target.loadImage(s.source.getView().PinnedSeed)
			s.requireSameHistory()
		})
	}
}

func TestKeptValuesAreNotMirrored(t *testing.T) {
	s := newLargeSite(t, 1<<30)
	s.fillKeys(8, 8, 1<<20)
	txn := &kv.TxnRequest{}
	for index := range 8 {
		txn.Then = append(txn.Then, kv.Op{Put: &kv.PutRequest{Key: fmt.Appendf(nil, "k%07d", index), KeepValue: true}})
	}
	s.source.requireApply(s.newWrite(kv.Request{Op: kv.Op{Txn: txn}}))
	requireAtMost(t, "the largest batch", s.mirrorEncoded(), 4<<10)
	s.requireSameHistory()
}

func TestStandbyDivergesIfAnOperationHasOtherEffects(t *testing.T) {
	s := newLargeSite(t, 1<<30)
	s.fillKeys(100, 1000, 1)
	s.source.requireApply(s.newDeleteAll(false))
	batch, err := s.source.getView().ReadChanges(&replication.ReadChangesRequest{SeedID: 2}, replication.PageBytes)
	requireEqual(t, "the error of ReadChanges", err, nil)
	batch.Changes[0].Operation = &kv.Op{Delete: &kv.DeleteRequest{Keys: kv.Prefix("k000000")}}
	requireCode(t, s.target.Apply(&state.Command{Mirror: batch}), kv.CodeRefused)
	requireEqual(t, "the target's phase", s.target.getView().Control.Phase, replication.PhaseDiverged)
}

// applyUnversioned applies command as if it came from a log of release v0.1.0.
func (c *testCluster) applyUnversioned(command state.Command) {
	var decoded state.Command
	requireEqual(c.t, "the error of DecodeCommand", state.DecodeCommand(codec.V1, codec.V1.Marshal(&command), &decoded),
		nil)
	c.Apply(&decoded)
}

func TestUnversionedWriteKeepsItsEffectsWithinBounds(t *testing.T) {
	for name, test := range map[string]struct {
		keyCount, keyBytes, valueBytes int
		newWrite                       func(*testSite) state.Command
		expected                       kv.Code
	}{
		"reply of 1 GB": {8, 8, 1 << 20, func(s *testSite) state.Command {
			return s.newPutAndRanges(127)
		}, kv.CodeUnknownOutcome},
		"previous values": {40, 8, 1 << 20, func(s *testSite) state.Command {
			return s.newDeleteAll(true)
		}, kv.CodeUnknownOutcome},
		"delete of long keys": {2000, 1000, 1, func(s *testSite) state.Command { return s.newDeleteAll(false) }, 0},
		"revocation of a lease": {2000, 1000, 1, func(s *testSite) state.Command {
			return s.newWrite(kv.Request{Revoke: &kv.RevokeRequest{ID: leaseID}})
		}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			s := newLargeSite(t, 2<<30)
			s.fillKeys(test.keyCount, test.keyBytes, test.valueBytes)
			revision, command := s.source.getView().Position.Revision, test.newWrite(s)
			s.source.applyUnversioned(command)
			retainedBytes := s.source.getView().RetainedBytes
			requireAtMost(t, "the largest chunk", s.source.getLargestChunkBytes(), 3*replication.PageBytes)
			s.source.restart()
			requireEqual(t, "the retained bytes after a restart", s.source.getView().RetainedBytes, retainedBytes)
			requireAtMost(t, "the largest batch", s.mirrorEncoded(), 8<<10)
			s.requireSameHistory()
			if test.expected != 0 {
				requireCode(t, s.source.Apply(&command), test.expected)
			} else {
				s.source.requireApply(command)
			}
			requireEqual(t, "the revision after a retry", s.source.getView().Position.Revision, revision+1)
		})
	}
}

// Later commands in the log, and the replicas that start from a checkpoint, depend on that break.
func TestUnversionedReplyStillBreaksTheLink(t *testing.T) {
	s := newLargeSite(t, 100<<20)
	s.fillKeys(1, 8, 1<<20)
	s.source.applyUnversioned(s.newPutAndRanges(99))
	requireEqual(t, "the link below the limit", s.source.getView().Control.Link.State, replication.LinkFollowing)
	s.source.applyUnversioned(s.newPutAndRanges(1))
	requireEqual(t, "the link", s.source.getView().Control.Link.State, replication.LinkBroken)
}
