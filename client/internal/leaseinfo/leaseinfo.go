// Package leaseinfo passes to package concurrency what a client.Lease does not export.
package leaseinfo

import (
	"context"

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
