package upgrade_test

import (
	"path/filepath"
	"testing"

	"github.com/zorvanne/cutover/internal/codec"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

func TestBackupWithoutAKeyspaceGetsTheSameOneEachTime(t *testing.T) {
	t.Parallel()
	const host = "127.77.19.1"
	reserveHost(t, host)
	var keyspaces [2]kv.KeyspaceID
	for index := range keyspaces {
		primary := node{codec.V1, "source", filepath.Join(extractFixture(t, "v0.1.0", "primary-log-v1"), "data"), host, 7100}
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
