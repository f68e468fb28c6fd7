package muxserver

import (
	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/network/access"
	"github.com/zorvanne/cutover/internal/network/security"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

// EtcdTarget is a kv.Service that can be the target of a migration from etcd.
type EtcdTarget interface {
	// IsEtcdTarget reports whether the cluster holds replication.EtcdEpochKey. It must not block.
	IsEtcdTarget() bool
}

// admitMigrationObserver lets a role without access to keys open the session of a migration from etcd, whose state is
// in keys. That session has newMigrationPolicy. For any other peer or hello it does nothing.
func (s *Server) admitMigrationObserver(peer *Peer, hello *kv.Hello) error {
	target, isTarget := s.backend.Service.(EtcdTarget)
	if !isTarget || s.format != codec.V2 || !peer.Identity.IsSupervisor() ||
		!replication.IsEtcdMigrationSession(hello) {
		return nil
	}
	if !target.IsEtcdTarget() {
		return kv.NewError(kv.CodeUnavailable, "the cluster holds no migration from etcd, so %s may open no session",
			peer.Identity)
	}
	peer.isMigrationObserver = true
	return nil
}

func (p Peer) newMigrationPolicy() *access.Policy {
	reserved := kv.KeyRange{Key: []byte(replication.EtcdReservedStart), End: []byte{0}}
	return access.NewMigrationPolicy(p.Identity.String(), reserved, p.Identity.Role != security.RoleMonitor)
}
