// Package etcd migrates between two unmodified etcd clusters. Gateway, Bridge and Director order the calls that package
// protocol decides on. They reach the world only through a Site, so the simulation runs them unchanged.
package etcd

import (
	"context"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
)

// Cluster is the part of etcd's API that a migration uses. Every call has a timeout of its own.
// Errors from etcd are gRPC status errors, as in package rpctypes.
type Cluster interface {
	Txn(ctx context.Context, request *pb.TxnRequest) (*pb.TxnResponse, error)
	// ProposePastQuota applies a request that Txn has refused for space. Only a later read tells its outcome. It needs
	// the peer addresses, and lets no other write pass.
	ProposePastQuota(ctx context.Context, request *pb.TxnRequest) error
	// Grant lets etcd choose the id if lease.ID is 0.
	Grant(ctx context.Context, lease protocol.Lease) (protocol.Lease, error)
	Revoke(ctx context.Context, leaseID int64) error
	// Renew returns the TTL of each lease, or 0 if it does not exist.
	Renew(ctx context.Context, leaseIDs []int64) ([]int64, error)
	// ListLeaseIDs returns every lease that was granted before the call and has not ended, with or without an anchor.
	ListLeaseIDs(ctx context.Context) ([]int64, error)
	// InspectLease answers with GrantedTTL 0 if the lease does not exist.
	InspectLease(ctx context.Context, leaseID int64, withKeys bool) (*pb.LeaseTimeToLiveResponse, error)
	// InspectLeases is InspectLease with keys, for each of leaseIDs at once.
	InspectLeases(ctx context.Context, leaseIDs []int64) ([]*pb.LeaseTimeToLiveResponse, error)
	Compact(ctx context.Context, revision int64) error
	// HasSkipped reports whether the cluster knows of a revision bump that has left out revision.
	HasSkipped(ctx context.Context, revision int64) (bool, error)
	// ListMembers returns the address of each member of an etcd cluster, as of a time after the call began.
	ListMembers(ctx context.Context) ([]string, error)
	// CountProposals makes a linearizable read on one of them, and then reads its counts. It may fail with
	// ErrMemberStopped.
	CountProposals(ctx context.Context, address string) (protocol.ProposalCounts, error)
	// Freeze makes the cluster refuse every write for good, and keeps it readable. However late the call arrives, it
	// has no effect on a cluster that has been restored since standby was read.
	Freeze(ctx context.Context, standby protocol.State) error
	// OpenReader starts to read the whole keyspace's revisions after the given one.
	OpenReader(ctx context.Context, after int64) Reader
	// OpenMirrorReader is OpenReader for a caller that must catch up with any backlog. Read may first wait long.
	OpenMirrorReader(ctx context.Context, after int64) Reader
	// OpenWatch is OpenReader for clients' watches. It continues at a compaction's revision. withPrevious adds PrevKv.
	OpenWatch(ctx context.Context, after int64, withPrevious bool) Reader
}

// Reader reads a cluster's history.
type Reader interface {
	// Read returns the next revisions, complete and in order, or none if none arrives within timeout.
	Read(ctx context.Context, timeout time.Duration) ([]protocol.Revision, error)
	Close()
}

// Clock is a monotonic clock. Only the promise of a lease's TTL depends on its rate.
type Clock interface {
	GetTime() time.Duration
	// Sleep returns an error once ctx has ended.
	Sleep(ctx context.Context, duration time.Duration) error
}

// Site is one process's access to both clusters.
type Site struct {
	// Clusters is indexed by protocol.Side.
	Clusters [2]Cluster
	Clock    Clock
	// Migration is the plan's. ReadState shows no reserved key of a cluster that belongs to another.
	Migration protocol.MigrationID
}

const (
	// pollInterval separates two reads that wait for the mirror or for an epoch.
	pollInterval = 2 * time.Millisecond
	// idleInterval separates two reads by a task that has nothing to do.
	idleInterval = 50 * time.Millisecond
)

// ReadState reads the reserved keys of side. Unless leaseID is 0, it includes that lease's anchor.
func (s Site) ReadState(ctx context.Context, side protocol.Side, leaseID int64) (protocol.State, error) {
	response, err := s.Clusters[side].Txn(ctx, protocol.NewStateRequest(leaseID))
	if err != nil {
		return protocol.State{}, err
	}
	return protocol.ParseOwnState(side, s.Migration, response)
}

// listLeases returns the anchored leases of side, in ascending order of TTL.
func (s Site) listLeases(ctx context.Context, side protocol.Side) ([]protocol.Lease, error) {
	response, err := s.Clusters[side].Txn(ctx, protocol.NewLeasesRequest())
	if err != nil {
		return nil, err
	}
	return protocol.ParseLeases(response)
}
