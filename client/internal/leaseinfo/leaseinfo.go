// Package leaseinfo passes to package concurrency what a client.Lease does not export.
package leaseinfo

import (
	"context"
	"time"

	"github.com/zorvanne/cutover/kv"
)

type grantIDKey struct{}

// NewContext returns the parent of the lifetime of a lease with grantID.
func NewContext(grantID kv.GrantID) context.Context {
	return context.WithValue(context.Background(), grantIDKey{}, grantID)
}

// GetGrantID returns the GrantID of the lease with lifetime.
func GetGrantID(lifetime context.Context) kv.GrantID {
	return lifetime.Value(grantIDKey{}).(kv.GrantID)
}

// MatchesGrant reports whether stored, from a reply, is the lease that was granted with grantID and ttl. A missing lease has TTL 0.
// Before feature version 3, only the TTL can reveal a later lease with the same ID.
func MatchesGrant(stored kv.Lease, grantID kv.GrantID, ttl time.Duration) bool {
	return stored.GrantID == grantID && time.Duration(stored.TTLSeconds)*time.Second == ttl
}
