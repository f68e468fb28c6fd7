//go:build external

package compatibility

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvanne/cutover/test/testsupport"
)

const (
	patroniLeaderKey = "/service/orders/leader"
	// patroniConfig has a third of Patroni's default TTL and timeout.
	patroniConfig = `
scope: orders
name: %[1]s
restapi: {listen: "%[2]s", connect_address: "%[2]s"}
etcd3: {hosts: "%[3]s"}
bootstrap:
  dcs: {ttl: 10, loop_wait: 1, retry_timeout: 4}
  initdb: [no-sync, {auth: trust}]
postgresql:
  listen: "%[4]s"
  connect_address: "%[4]s"
  data_dir: %[5]s/data
  pgpass: %[5]s/pgpass
  bin_dir: %[6]s
  basebackup: [no-sync, {checkpoint: fast}]
  authentication: {superuser: {username: postgres}, replication: {username: replicator, password: unused}}
  parameters: {unix_socket_directories: "", fsync: "off", shared_buffers: 16MB}
`
)

// patroni is one member of a PostgreSQL cluster. It speaks etcd's JSON API over HTTP/1.1.
type patroni struct {
	*program
	restAddress string
}

// patroniState is a part of the answer of Patroni's REST API.
type patroniState struct {
	State, Role string
	Timeline    int
	StartTime   string `json:"postmaster_start_time"`
	// StoreSeenAt is the Unix time of Patroni's last successful exchange with the store.
	StoreSeenAt int64 `json:"dcs_last_seen"`
}

func (s *site) startPatroni(name string) patroni {
	t := s.t
	binaryDirectories, _ := filepath.Glob("/usr/lib/postgresql/*/bin")
	if _, err := exec.LookPath("patroni"); err != nil || len(binaryDirectories) == 0 {
		t.Fatal("Patroni or PostgreSQL is missing; run .ci/install-tools")
	}
	// Only its owner can enter t.TempDir.
	directory, err := os.MkdirTemp("", "patroni")
	testsupport.RequireNoError(t, err)
	t.Cleanup(func() { os.RemoveAll(directory) })
	testsupport.RequireNoError(t, os.Chmod(directory, 0o777))
	restAddress, configPath := s.reserveAddress(name+"-rest"), filepath.Join(directory, "patroni.yaml")
	config := fmt.Sprintf(patroniConfig, name, restAddress, strings.Join(s.listEndpoints(), ","),
		s.reserveAddress(name), directory, binaryDirectories[0])
	testsupport.RequireNoError(t, os.WriteFile(configPath, []byte(config), 0o644))
	command := []string{"env", "--chdir", directory, "patroni", configPath}
	if os.Geteuid() == 0 {
		// PostgreSQL refuses to run as root.
		command = append([]string{"setpriv", "--reuid=nobody", "--regid=nogroup", "--clear-groups", "--pdeathsig=keep"},
			command...)
	}
	member := patroni{startProgram(t, command[0], command[1:]...), restAddress}
	t.Cleanup(func() {
		if log, _ := os.ReadFile(member.logPath); t.Failed() {
			t.Logf("the log of %s:\n%s", name, log)
		}
		// SIGKILL would leave PostgreSQL running.
		member.SendSignal(syscall.SIGTERM)
		select {
		case <-member.Exited():
		case <-time.After(waitTimeout):
			t.Errorf("%s has not stopped", name)
		}
	})
	return member
}

// waitForState returns the member's state once it runs PostgreSQL, and has used the store after since.
func (p patroni) waitForState(t *testing.T, since time.Time) (state patroniState) {
	t.Helper()
	waitUntil(t, func(context.Context) error {
		testsupport.RequireNoError(t, p.checkRunning())
		response, err := http.Get("http://" + p.restAddress + "/patroni")
		if err != nil {
			return err
		}
		defer response.Body.Close()
		err = json.NewDecoder(response.Body).Decode(&state)
		if err == nil && (state.State != "running" || state.Timeline == 0 || state.StoreSeenAt <= since.Unix()) {
			err = fmt.Errorf("the state is %+v, expected running and a use of the store after %d", state, since.Unix())
		}
		return err
	})
	state.StoreSeenAt = 0
	return state
}

func TestPatroniKeepsItsLeaderThroughMigration(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	etcd := newEtcdClient(t, clientv3.Config{Endpoints: s.listEndpoints()})
	primary := s.startPatroni("first")
	primary.waitForState(t, time.Now())
	replica := s.startPatroni("second")
	describeCluster := func() string {
		now := time.Now()
		primaryState, replicaState := primary.waitForState(t, now), replica.waitForState(t, now)
		leader, err := etcd.Get(t.Context(), patroniLeaderKey)
		testsupport.RequireNoError(t, err)
		if leader.Count != 1 || string(leader.Kvs[0].Value) != "first" || replicaState.Role != "replica" {
			t.Fatalf("the leader key is %v and the second member %+v, expected the first to lead", leader.Kvs,
				replicaState)
		}
		return fmt.Sprintf("%+v, %+v, and a leader key of revision %d", primaryState, replicaState,
			leader.Kvs[0].CreateRevision)
	}
	initial := describeCluster()
	s.migrateUnderLoad(func() {
		if current := describeCluster(); current != initial {
			t.Fatalf("the cluster has %s, expected %s", current, initial)
		}
	})

	// The replica still follows the store, so it takes over.
	primary.SendSignal(syscall.SIGTERM)
	waitUntil(t, func(context.Context) error {
		if state := replica.waitForState(t, time.Time{}); state.Timeline != 2 {
			return fmt.Errorf("the replica is %+v, expected timeline 2", state)
		}
		return nil
	})
}
