package etcd

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
)

// prepareTakeover returns nil once no holder relies on a lease that a former leader of the source may revoke, and no
// client can see a misplaced replay. The decided takeover excludes a detach, so no renewal of such a lease succeeds.
func (d *Director) prepareTakeover(ctx context.Context, epoch protocol.Epoch) error {
	var effects protocol.StrayEffects
	for scanned := int64(0); ; {
		state, proof, err := d.readIdleState(ctx, protocol.Source)
		if err != nil || state.Epoch != epoch {
			return err // The step's own guard refuses another epoch.
		}
		effects.LastSuspectRevision = proof.revision
		after := max(scanned, state.GetLastCommonRevision())
		ttl, head, err := d.scanStrayEffects(ctx, &effects, after, state.Revision)
		if err != nil {
			return err
		}
		// This follows the scan, which skips whatever has been compacted meanwhile.
		if err := d.checkSuspectsReadable(ctx, after, state, proof); err != nil {
			return err
		}
		if ttl == 0 {
			return d.revertMisplacedReplay(ctx, epoch, &effects)
		}
		if err := d.Clock.Sleep(ctx, time.Duration(ttl)*time.Second); err != nil {
			return err
		}
		scanned = head
	}
}

// errSuspectsCompacted means that the TTL which a takeover would have to outlast, or the values which it would have to
// restore, are stored nowhere.
var errSuspectsCompacted = errors.New("the source has compacted its own revisions, which may have ended live leases " +
	"or preceded a mirrored write whose condition then did not hold")

// checkSuspectsReadable fails if the source has compacted a revision from after+1 through that of proof or of a
// misplaced replay, unless protocol.OutlastedKey covers it.
func (s Site) checkSuspectsReadable(ctx context.Context, after int64, state protocol.State, proof idleProof) error {
	source, last := s.Clusters[protocol.Source], max(proof.revision, state.GetMisplacedBound())
	if after >= last {
		return nil
	}
	response, err := source.Txn(ctx, protocol.NewOutlastedRead(0))
	if err != nil {
		return err
	}
	if pairs := response.Responses[0].GetResponseRange().Kvs; len(pairs) > 0 {
		after = max(after, pairs[0].ModRevision)
	}
	if after >= last {
		return nil
	}
	if _, err = source.Txn(ctx, protocol.NewOutlastedRead(after)); !errors.Is(err, rpctypes.ErrGRPCCompacted) {
		return err
	}
	return fmt.Errorf("%w; if the target is lost, check the keys with a mod_revision above %d, wait for the longest "+
		"TTL of your clients' leases, then run in bash, on a member of the source: etcdctl put $'%s' ''",
		errSuspectsCompacted, after, strings.Trim(strconv.Quote(protocol.OutlastedKey), `"`))
}

// scanStrayEffects adds the source's revisions from after+1 through head, unless they are compacted. It returns the
// longest TTL of a lease that a suspect one has ended, or 0, and the last revision that it has covered.
func (s Site) scanStrayEffects(ctx context.Context, effects *protocol.StrayEffects, after, head int64,
) (longestTTL, last int64, err error) {
	source := s.Clusters[protocol.Source]
	addRevision := func(revision protocol.Revision) error {
		anchorReads, err := effects.Add(revision)
		for chunk := range slices.Chunk(anchorReads.GetSuccess(), protocol.MaxAnchorCount) {
			response, err := source.Txn(ctx, &pb.TxnRequest{Success: chunk})
			if err != nil {
				return err
			}
			ttls, err := protocol.ParseTTLs(response)
			if err != nil {
				return err
			}
			longestTTL = max(longestTTL, slices.Max(ttls))
		}
		return err
	}
	for after < head {
		after, err = s.visitRevisions(ctx, protocol.Source, after, head, addRevision)
		if !errors.Is(err, rpctypes.ErrGRPCCompacted) {
			return longestTTL, after, err
		}
		compacted, _ := errors.AsType[CompactedError](err)
		after = max(after+1, compacted.FirstRevision-1)
	}
	return longestTTL, after, nil
}

// revertMisplacedReplay undoes a write that no client has been told of, unless it can stay, and compacts the
// revisions that show it.
func (s Site) revertMisplacedReplay(ctx context.Context, epoch protocol.Epoch, effects *protocol.StrayEffects) error {
	source := s.Clusters[protocol.Source]
	if effects.MisplacedRevision == 0 {
		return nil
	}
	for _, key := range effects.ListMisplacedKeys() {
		previous, err := source.Txn(ctx, effects.NewPreviousRequest(key))
		if err == nil {
			_, err = source.Txn(ctx, effects.NewRevertRequest(epoch, key, previous))
		}
		if err != nil {
			return fmt.Errorf("revert key %.80q of the misplaced revision %d: %w", key, effects.MisplacedRevision, err)
		}
	}
	outlasted, err := source.Txn(ctx, protocol.NewOutlastedRequest(epoch))
	if err != nil || !outlasted.Succeeded {
		return err
	}
	if err := source.Compact(ctx, outlasted.Header.Revision); !errors.Is(err, rpctypes.ErrGRPCCompacted) {
		return err
	}
	return nil
}
