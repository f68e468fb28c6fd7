package upgrade_test

import (
	"context"
	"path/filepath"
	"testing"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/cluster"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/wire"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestBackupWithoutAKeyspaceGetsTheSameOneEachTime(t *testing.T) {
	t.Parallel()
	const host = "127.77.19.1"
	reserveHost(t, host)
	var keyspaces [2]kv.KeyspaceID
	for index := range keyspaces {
		primary := node{
			codec.V1, "source", filepath.Join(extractFixture(t, "v0.1.0", "primary-log-v1"), "data"), host, 7100,
		}
		process := primary.start(t)
		primary.waitForStatus(t, "has a keyspace id", func(status *replication.Status) bool {
			keyspaces[index] = status.Control.Link.Keyspace
			return keyspaces[index] != 0
		})
		process.Kill()
	}
	if keyspaces[0] != keyspaces[1] {
		t.Errorf("two restores of one backup have the keyspaces %v, expected the same", keyspaces)
	}
}

func TestFencedBackupWithoutAKeyspaceAdmitsNewClients(t *testing.T) {
	t.Parallel()
	const host = "127.77.19.2"
	reserveHost(t, host)
	restored := node{
		codec.V1, "source", filepath.Join(extractFixture(t, "v0.1.0", "primary-log-v1"), "data"), host, 7100,
	}
	target := node{codec.V2, "target", t.TempDir(), host, 7200}
	restored.start(t)
	target.start(t)
	_, err := cluster.Initialize(t.Context(),
		cluster.Address{Format: target.format, Endpoints: []string{target.getAddress()}}, nil)
	testsupport.RequireNoError(t, err)
	control := restored.waitUntilServing(t).Control
	endpoint := wire.NewEndpointClient(restored.format, restored.getAddress(), nil)
	defer endpoint.Close()
	_, err = endpoint.Execute(t.Context(), &replication.Command{Fence: control.NewFence()})
	testsupport.RequireNoError(t, err)

	config := client.Config{Group: "group"}
	for _, server := range []node{restored, target} {
		config.Clusters = append(config.Clusters,
			client.Cluster{Protocol: server.format.String(), Endpoints: []string{server.getAddress()}})
	}
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	library, err := client.New(ctx, config)
	testsupport.RequireNoError(t, err)
	defer library.Close()
	_, err = library.Put(ctx, "key", []byte("value"))
	testsupport.RequireNoError(t, err)
	target.requireKey(t, "key")
}
