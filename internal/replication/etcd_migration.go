package replication

import (
	"context"
	"strings"

	"github.com/zorvanne/cutover/kv"
)

const (
	// EtcdReservedStart is the first key that a migration from unmodified etcd reserves.
	EtcdReservedStart = "\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xffcutover/"
	// EtcdEpochKey is a v2 target's only record of such a migration. The operator deletes it once no process has that
	// plan.
	EtcdEpochKey = EtcdReservedStart + "epoch"
	// The value of EtcdEpochKey has its mode at etcdModeOffset. Package protocol defines both, and tests them.
	etcdModeOffset                                              = 9
	firstFencedEtcdMode, firstLinkedEtcdMode, firstSyncEtcdMode = 2, 3, 5
	// NearlyFullPercent is the share of a database's limit past which an alert is raised, and an etcd standby that is
	// far behind is given up.
	NearlyFullPercent = 85
)

// RequiresEtcdGateways reports whether epochValue, the value of EtcdEpochKey, belongs to a migration that has not
// ended. Only its gateways know which cluster is the primary, and keep the leases of both clusters equal.
func RequiresEtcdGateways(epochValue []byte) bool {
	return len(epochValue) > etcdModeOffset && epochValue[etcdModeOffset] >= firstFencedEtcdMode
}

// HasAsyncEtcdLink reports whether epochValue has a standby that may be any number of revisions behind.
func HasAsyncEtcdLink(epochValue []byte) bool {
	return len(epochValue) > etcdModeOffset && epochValue[etcdModeOffset] >= firstLinkedEtcdMode &&
		epochValue[etcdModeOffset] < firstSyncEtcdMode
}

// IsEtcdMigrationSession reports whether hello, which a v2 node has completed, is that of a process of a migration from
// etcd. No other party opens an unmanaged session there, in any release: v2 serves no stock client, and the session of
// an ordinary gateway is a pool or multiplexed.
func IsEtcdMigrationSession(hello *kv.Hello) bool {
	return hello.Unmanaged && !hello.IsPoolSession() && !hello.IsMultiplexed &&
		!strings.HasPrefix(hello.Identity, "client/")
}

type etcdMigrationKey struct{}

// EtcdMigrationContext is the parent context of the calls of a session that satisfies IsEtcdMigrationSession.
var EtcdMigrationContext = context.WithValue(context.Background(), etcdMigrationKey{}, true)

// IsEtcdMigrationCall reports whether ctx descends from EtcdMigrationContext.
func IsEtcdMigrationCall(ctx context.Context) bool { return ctx.Value(etcdMigrationKey{}) != nil }
