package cluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"testing"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/base/version"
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

func newNodeStatus(
	name kv.ClusterName, instance replication.InstanceID, keyspace kv.KeyspaceID, seedID replication.SeedID,
) *replication.Status {
	return &replication.Status{Cluster: name, Instance: instance, BuildVersion: version.Current,
		Control: replication.Control{
			Phase: replication.PhaseReady, Link: replication.Link{Keyspace: keyspace, SeedID: seedID},
		}}
}

func TestFollowerOmitsReplacedAndForeignNodes(t *testing.T) {
	dial := func(context.Context, string) (net.Conn, error) { return nil, errors.New("the test has no network") }
	for name, test := range map[string]struct {
		planned  *replication.Status
		isListed bool
	}{
		"added node":       {newNodeStatus("b", 2, followedKeyspace, 2), true},
		"later standby":    {newNodeStatus("b", 3, followedKeyspace, 3), true},
		"replaced standby": {newNodeStatus("b", 1, followedKeyspace, 1), false},
		"another keyspace": {newNodeStatus("b", 2, followedKeyspace+1, 2), false},
	} {
		source := New(Address{Format: codec.V2, Endpoints: []string{"a:1"}}, dial)
		target := New(Address{Format: codec.V2, Endpoints: []string{"planned:1"}}, dial)
		follower := NewFollower(kv.Topology{Keyspace: followedKeyspace}, dial, source, target)
		source.views[0].Status, target.views[0].Status = newNodeStatus("a", 9, followedKeyspace, 2), test.planned
		control := &source.views[0].Status.Control
		control.Link.Members = []replication.Member{{Name: "a", Instance: 9}, {Name: "b", Instance: 2}}
		control.Topology = kv.Topology{
			Version: 1, Keyspace: followedKeyspace, Clusters: []kv.ClusterTopology{describeCluster("b", "b:1")},
		}
		nodes, status := follower.Update().Clusters[0].Nodes, follower.ListViews()[1].Nodes[0].Status
		if (len(nodes) == 2) != test.isListed || (status != nil) != test.isListed {
			t.Errorf("%s: the nodes are %v, and the view has a status: %t", name, nodes, status != nil)
		}
		follower.Close()
	}
}

func TestBackupAsksNoNodeOfAnotherKeyspace(t *testing.T) {
	dial := func(context.Context, string) (net.Conn, error) { return nil, errors.New("the test has no network") }
	foreign := New(Address{Format: codec.V2, Endpoints: []string{"b:1"}}, dial)
	foreign.views[0].Status = newNodeStatus("b", 1, followedKeyspace+1, 0)
	err := WriteBackup(t.Context(), io.Discard, followedKeyspace, foreign)
	if err == nil || !strings.Contains(err.Error(), "b:1 holds keyspace 8, expected 7") {
		t.Errorf("error is %v, expected the other keyspace", err)
	}
}
