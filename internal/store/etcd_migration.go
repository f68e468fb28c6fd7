package store

import (
	"context"
	"slices"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

// errEtcdMigration has the code after which a client tries again, so one that starts early is served after the retire.
var errEtcdMigration = kv.NewError(kv.CodeUnavailable,
	"the cluster holds the epoch key of an unfinished migration from etcd, and serves only that migration's gateways; "+
		"use them until cutover retire, or delete the reserved keys if the cluster is only a copy "+
		"(docs/migrate-etcd.md)")

// readEtcdEpoch returns the value of replication.EtcdEpochKey. It finds none unless the cluster is a standalone
// primary, which the target of a migration from etcd is throughout.
func (v *view) readEtcdEpoch() (value []byte, isFound bool, _ error) {
	if !v.Control.ClaimsAuthority(v.Name) || v.Control.Phase != replication.PhaseReady ||
		v.Control.Configuration.Mode != replication.ModeStandalone {
		return nil, false, nil
	}
	request := &kv.Request{Op: kv.Op{Range: &kv.RangeRequest{Keys: kv.SingleKey(replication.EtcdEpochKey)}}}
	response, err := v.Read(request, func() error { return nil })
	if err != nil || len(response.Result.Range.KVs) == 0 {
		return nil, false, err
	}
	return response.Result.Range.KVs[0].Value, true, nil
}

// recordEtcdMigration completes v before it is published. previous may be nil.
func (v *view) recordEtcdMigration(previous *view) {
	value, isFound, err := v.readEtcdEpoch()
	v.hasEtcdEpoch, v.requiresEtcdGateways = isFound, replication.RequiresEtcdGateways(value)
	if err != nil && previous != nil {
		v.hasEtcdEpoch, v.requiresEtcdGateways = previous.hasEtcdEpoch, previous.requiresEtcdGateways
	}
}

// IsEtcdTarget implements muxserver.EtcdTarget.
func (n *Node) IsEtcdTarget() bool { return n.current.Load().hasEtcdEpoch }

// checkEtcdMigration refuses a client's call that bypasses the gateways of a migration from etcd.
func (v *view) checkEtcdMigration(ctx context.Context) error {
	if v.requiresEtcdGateways && !replication.IsEtcdMigrationCall(ctx) {
		return errEtcdMigration
	}
	return nil
}

// isEtcdMigrationChecked reports whether request needs checkEtcdMigration with the view that executes it. A renewal has
// been checked before it was merged with others. A delete of only reserved keys releases a copy of a migrating cluster.
func isEtcdMigrationChecked(request *kv.Request) bool {
	deletion := request.Op.Delete
	return request.Renew == nil && (deletion == nil || string(deletion.Keys.Key) < replication.EtcdReservedStart)
}

// hasAsyncEtcdLink is true for a view that cannot be read, because a compaction cannot be undone.
func (v *view) hasAsyncEtcdLink() bool {
	value, _, err := v.readEtcdEpoch()
	return err != nil || replication.HasAsyncEtcdLink(value)
}

// isEtcdMigrationWrite reports whether request is a transaction of a migration from etcd that puts no client's key. A
// full database accepts it, because it may be the detach without which no read is released. Its keys are few: the
// epoch, the cursor, and at most two for each lease, whose grant a full database refuses.
func isEtcdMigrationWrite(ctx context.Context, request *kv.Request) bool {
	return request.Op.Txn != nil && replication.IsEtcdMigrationCall(ctx) && !putsClientKey(request.Op)
}

func putsClientKey(operation kv.Op) bool {
	if txn := operation.Txn; txn != nil {
		return slices.ContainsFunc(txn.Then, putsClientKey) || slices.ContainsFunc(txn.Else, putsClientKey)
	}
	return operation.Put != nil && string(operation.Put.Key) < replication.EtcdReservedStart
}
