// Package leaseinfo passes to package concurrency what a client.Lease does not export.
package leaseinfo

import (
	"context"
	"fmt"
	"math/rand/v2"

	"github.com/zorvanne/cutover/kv"
)

// Info describes one client.Lease.
type Info struct {
	GrantID kv.GrantID
	// Tag is random text that no other user of the lease's ID writes.
	Tag string
}

type infoKey struct{}

// NewContext returns the parent of the lifetime of a lease with grantID.
func NewContext(grantID kv.GrantID) context.Context {
	return context.WithValue(context.Background(), infoKey{},
		Info{GrantID: grantID, Tag: fmt.Sprintf("%016x", rand.Uint64())})
}

// Get returns the Info of the lease with lifetime.
func Get(lifetime context.Context) Info { return lifetime.Value(infoKey{}).(Info) }
