package cluster

import (
	"context"
	"errors"
	"fmt"
	"net"
	"testing"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

const followedKeyspace kv.KeyspaceID = 7

func describeCluster(name kv.ClusterName, addresses ...string) kv.ClusterTopology {
	described := kv.ClusterTopology{Name: name, Protocol: "v2"}
	for _, address := range addresses {
		described.Nodes = append(described.Nodes, kv.Server{Address: address})
	}
	return described
}

func TestFollowerAdoptsOnlyNewerRecordsOfItsKeyspace(t *testing.T) {
	dial := func(context.Context, string) (net.Conn, error) { return nil, errors.New("the test has no network") }
	first, second, third := describeCluster("a", "a:1", "a:2"), describeCluster("b", "b:1"), describeCluster("c", "c:1")
	source := New(Address{Format: codec.V2, Endpoints: first.ListAddresses()}, dial)
	target := New(Address{Format: codec.V2, Endpoints: second.ListAddresses()}, dial)
	follower := NewFollower(kv.Topology{Keyspace: followedKeyspace, Clusters: []kv.ClusterTopology{first, second}},
		dial, source, target)
	defer follower.Close()
	for _, step := range []struct {
		version     uint64
		keyspace    kv.KeyspaceID
		clusters    []kv.ClusterTopology
		expected    string
		clientCount int
	}{
		{0, followedKeyspace, nil, "0 [[a:1 a:2] [b:1]]", 2},
		// The plan has a node and a target that the record lacks.
		{1, followedKeyspace, []kv.ClusterTopology{describeCluster("a", "a:2")}, "1 [[a:2 a:1] [b:1]]", 3},
		{2, followedKeyspace, []kv.ClusterTopology{second}, "2 [[b:1]]", 2},
		{4, followedKeyspace, []kv.ClusterTopology{second, third}, "4 [[b:1] [c:1]]", 3},
		{3, followedKeyspace, []kv.ClusterTopology{first}, "4 [[b:1] [c:1]]", 3},
		{5, followedKeyspace + 1, []kv.ClusterTopology{first}, "4 [[b:1] [c:1]]", 3},
	} {
		source.views[0].Status = &replication.Status{Cluster: "a", Control: replication.Control{
			Phase: replication.PhaseReady, Link: replication.Link{Keyspace: step.keyspace},
			Topology: kv.Topology{Version: step.version, Keyspace: step.keyspace, Clusters: step.clusters},
		}}
		topology := follower.Update()
		var addresses [][]string
		for _, listed := range topology.Clusters {
			addresses = append(addresses, listed.ListAddresses())
		}
		if actual := fmt.Sprint(topology.Version, addresses); actual != step.expected ||
			len(follower.ListClients()) != step.clientCount {
			t.Errorf("after %+v the topology is %s, with %d clients", step, actual, len(follower.ListClients()))
		}
	}
}
