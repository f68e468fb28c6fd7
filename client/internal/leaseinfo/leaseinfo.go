// Package leaseinfo passes to package concurrency what a client.Lease does not export.
package leaseinfo

import "context"

type chosenIDKey struct{}

// NewContext returns the parent of a lease's lifetime.
func NewContext(hasChosenID bool) context.Context {
	return context.WithValue(context.Background(), chosenIDKey{}, hasChosenID)
}

// HasChosenID reports whether the application chose the ID of the lease with lifetime, so that others may request it too.
func HasChosenID(lifetime context.Context) bool { return lifetime.Value(chosenIDKey{}) == true }
