package backup

import (
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/internal/cluster"
	"github.com/zorvanne/cutover/internal/harness/testbed"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

func (s *site) putValue(library *client.Client, value string) kv.Revision {
	s.t.Helper()
	revision, err := library.Put(newContext(s.t), "key", []byte(value))
	testsupport.RequireNoError(s.t, err)
	return revision
}

func (s *site) requireValue(library *client.Client, expected string) {
	s.t.Helper()
	pair, _, err := library.Get(newContext(s.t), "key")
	if err != nil || pair == nil || string(pair.Value) != expected {
		s.t.Fatalf("the key is %+v with error %v, expected %q", pair, err, expected)
	}
}

func TestRunningClientContinuesAfterRestoreAndMigration(t *testing.T) {
	s, ctx := startSite(t, true), newContext(t)
	library := s.newClient(ctx)
	s.putValue(library, "saved")
	s.requireCommand("backup", "site.db")
	if info, err := os.Stat(filepath.Join(s.directory, "site.db")); err != nil || info.Mode() != 0o600 {
		t.Fatalf("the backup has %v with error %v, expected mode 0600", info, err)
	}
	if output := s.requireCommand("backup", "verify", "site.db"); !strings.Contains(output, "keys      1,") {
		t.Errorf("verify printed %q", output)
	}
	watch, err := library.Watch(ctx, kv.SingleKey("key"), client.WatchOptions{})
	testsupport.RequireNoError(t, err)
	lost := s.putValue(library, "lost")
	_, err = watch.Next(ctx)
	testsupport.RequireNoError(t, err)

	restore := []string{"restore", "site.db", "--cluster", string(s.Source.Name), "--longest-ttl", "5s"}
	s.requireRefusal("already holds keyspace", restore...)
	s.emptySource()
	s.requireCommand(restore...)

	s.requireValue(library, "saved")
	if revision := s.putValue(library, "later"); revision <= lost {
		t.Errorf("a write after the restore has revision %d, and a lost one %d", revision, lost)
	}
	if events, err := watch.Next(ctx); !errors.Is(err, kv.ErrCompacted) {
		t.Errorf("the watch got %+v with error %v, expected %v", events, err, kv.ErrCompacted)
	}
	s.runSteps("seed", "verify", "move all", "promote", "retire --yes")
	s.requireValue(library, "later")
}

func TestBackupFromBeforeMigrationMakesNoSecondPrimary(t *testing.T) {
	s := startSite(t, false)
	library := s.newClient(newContext(t))
	s.putValue(library, "before")
	s.requireCommand("backup", "before.db")
	s.runSteps("seed", "verify", "move all", "promote", "retire --yes")
	s.putValue(library, "after")
	s.requireCommand("backup", "after.db")

	s.emptySource()
	restore := []string{"restore", "before.db", "--cluster", string(s.Source.Name), "--timeout", "5s"}
	s.requireRefusal("is the primary", restore...)
	s.requireRefusal("is the primary", append(restore, "--destroyed", string(s.Target.Name))...)
	restart := s.testbed.Select(0, testbed.RoleTarget).Kill()
	s.requireRefusal("may be the primary", restore...)
	s.requireRefusal("sole-cluster", "restore", "before.db", "--endpoints", strings.Join(s.Source.Endpoints, ","),
		"--protocol", "v1")

	// A failed backup leaves the earlier file.
	s.requireRefusal("is unchanged", "backup", "after.db")
	testsupport.RequireNoError(t, s.testbed.Select(0, testbed.RoleTarget).EraseDisks())
	restart()
	s.testbed.Select(0, testbed.RoleSource).Kill()
	s.requireCommand("restore", "after.db", "--cluster", string(s.Target.Name), "--destroyed", string(s.Source.Name))
	s.requireValue(library, "after")
}

func TestRestoreRefusesClockBeforeBackup(t *testing.T) {
	s := startSite(t, false)
	s.requireCommand("backup", "site.db")
	s.emptySource()
	restore := []string{"restore", "site.db", "--cluster", string(s.Source.Name)}
	s.requireRefusal("precedes the backup",
		append(restore, "--backup-time", time.Now().Add(time.Hour).Format(time.RFC3339))...)
	s.requireCommand(restore...)
}

// beginRestore leaves a cluster as a restore does that is interrupted after its first step.
func (s *site) beginRestore(planned plan.Cluster) {
	ctx, cancel := context.WithCancel(newContext(s.t))
	nodes := cluster.New(cluster.Address{Format: planned.Version, Endpoints: planned.Endpoints}, network.DialTCP)
	var group sync.WaitGroup
	defer group.Wait()
	defer cancel()
	group.Go(func() { nodes.Run(ctx) })
	waitUntil(s.t, func(ctx context.Context) error {
		request := &replication.RestoreRequest{Begin: replication.SeedID(time.Now().UnixMilli())}
		_, err := nodes.GetArchiver(0).Restore(ctx, request)
		return err
	})
}

func TestAbandonedRestoreIsReplacedByASeed(t *testing.T) {
	s := startSite(t, false)
	library := s.newClient(newContext(t))
	s.putValue(library, "kept")
	s.beginRestore(s.Target)
	s.runSteps("seed")
	s.emptySource()
	s.beginRestore(s.Source)
	s.requireRefusal("unfinished restore", "init")
	s.requireRefusal("unfinished restore", "init", "--endpoints", s.Source.Endpoints[0], "--protocol", "v1")
	s.runSteps("recover --primary "+string(s.Target.Name), "rollback all")
	s.requireValue(library, "kept")
}

func TestRestoreUnderAPlanThatLacksTheRunningPrimaryIsRefused(t *testing.T) {
	s := startSite(t, true)
	s.runSteps("run --retire --yes")
	s.requireCommand("backup", "site.db")
	s.emptySource()
	// The stale plan has a former cluster with the target's name, which is really destroyed.
	stale := *s.testbed.Plan
	stale.Sites = []plan.Site{s.Site}
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	testsupport.RequireNoError(t, err)
	defer silent.Close()
	stale.Sites[0].Target.Endpoints = []string{silent.Addr().String()}
	testsupport.RequireNoError(t, stale.Save(filepath.Join(s.directory, "stale.yaml")))
	s.requireRefusal("a restore would make a second one", "restore", "site.db", "--plan", "stale.yaml", "--cluster",
		string(s.Source.Name), "--destroyed", string(s.Target.Name))
}
