package cluster

import (
	"context"
	"math"
	"math/rand/v2"

	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

// Initialize creates a keyspace with a random id on the empty cluster at address, and returns the status after that.
// It waits for a quorum until ctx ends. A cluster that is not empty answers with kv.ErrRefused.
func Initialize(ctx context.Context, address Address, dial network.DialFunc) (*replication.Status, error) {
	client := New(address, dial)
	defer func() {
		for _, node := range client.nodes {
			node.Close()
		}
	}()
	keyspace := kv.KeyspaceID(1 + rand.Uint64N(math.MaxUint64))
	return client.Execute(ctx, &replication.Command{Init: &replication.InitCommand{Keyspace: keyspace}})
}
