//go:build external

package compatibility

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"

	"github.com/zorvanne/cutover/test/testsite"
	"github.com/zorvanne/cutover/test/testsupport"
)

// TestSourceServesBeforeAndAfterPromote uses clients that know no gateway.
func TestSourceServesBeforeAndAfterPromote(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	checkEtcdctlCommands(t, s.Source.Endpoints, "before")
	checkClientv3Calls(t, s.Source.Endpoints, "before")
	for _, step := range []string{"seed", "verify", "move " + groupName, "promote"} {
		testsupport.RequireNoError(t, s.runStep(step))
	}
	checkEtcdctlCommands(t, s.Source.Endpoints, "after")
	checkClientv3Calls(t, s.Source.Endpoints, "after")
}

func checkEtcdctlCommands(t *testing.T, endpoints []string, key string) {
	etcdctl := testsite.FindTool(t, "etcdctl")
	expectOutput := func(commandLine, input, expected string) string {
		t.Helper()
		command := exec.CommandContext(t.Context(), etcdctl,
			listEtcdctlArguments(endpoints, strings.Fields(commandLine)...)...)
		command.Stdin = strings.NewReader(input)
		output, err := command.CombinedOutput()
		if err != nil || !strings.Contains(string(output), expected) {
			t.Fatalf("etcdctl %s printed %q, expected %q; error: %v", commandLine, output, expected, err)
		}
		return string(output)
	}
	expectOutput("put "+key+" one", "", "OK")
	expectOutput("get "+key, "", key+"\none\n")
	expectOutput("txn", fmt.Sprintf("value(%q) = \"one\"\n\nput %s two\n\nget %s\n\n", key, key, key), "SUCCESS")
	lease := strings.Fields(expectOutput("lease grant 600", "", "granted with TTL(600s)"))[1]
	expectOutput("put --lease "+lease+" "+key+" three", "", "OK")
	expectOutput("lease keep-alive --once "+lease, "", "keepalived with TTL(600)")
	expectOutput("lease timetolive --keys "+lease, "", "attached keys(["+key+"])")
	expectOutput("lease list", "", lease)
	expectOutput("lease revoke "+lease, "", "revoked")
	expectOutput("lock lock-"+key+" echo locked", "", "locked")
	expectOutput("endpoint status", "", "3.6.0")

	watch := startProgram(t, etcdctl, listEtcdctlArguments(endpoints, "watch", "--rev", "1", key)...)
	expected := []string{"PUT", key, "one", "PUT", key, "two", "PUT", key, "three", "DELETE", key, ""}
	waitUntil(t, func(context.Context) error {
		if output := watch.getOutput(); !slices.Equal(output, expected) {
			return fmt.Errorf("etcdctl watch printed %q, expected %q", output, expected)
		}
		return nil
	})
}

func checkClientv3Calls(t *testing.T, endpoints []string, key string) {
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	etcd := newEtcdClient(t, clientv3.Config{Endpoints: endpoints})
	watch := etcd.Watch(ctx, key, clientv3.WithCreatedNotify())
	<-watch
	var mutexes []*concurrency.Mutex
	for range 2 {
		session, err := concurrency.NewSession(etcd, concurrency.WithContext(ctx))
		testsupport.RequireNoError(t, err)
		mutexes = append(mutexes, concurrency.NewMutex(session, "mutex-"+key))
	}
	testsupport.RequireNoError(t, mutexes[0].Lock(ctx))
	if err := mutexes[1].TryLock(ctx); !errors.Is(err, concurrency.ErrLocked) {
		t.Fatalf("TryLock of a held mutex returned %v, expected ErrLocked", err)
	}
	lease, err := etcd.Grant(ctx, 600)
	testsupport.RequireNoError(t, err)
	txn, err := etcd.Txn(ctx).If(mutexes[0].IsOwner()).Then(clientv3.OpPut(key, "value",
		clientv3.WithLease(lease.ID))).Commit()
	testsupport.RequireNoError(t, err)
	stored, err := etcd.Get(ctx, key)
	testsupport.RequireNoError(t, err)
	if len(stored.Kvs) != 1 || stored.Kvs[0].ModRevision != txn.Header.Revision {
		t.Fatalf("Get returned %v, expected one key at revision %d", stored.Kvs, txn.Header.Revision)
	}
	if events := (<-watch).Events; len(events) != 1 || events[0].Kv.ModRevision != txn.Header.Revision {
		t.Fatalf("the watch delivered %v, expected one event at revision %d", events, txn.Header.Revision)
	}
	testsupport.RequireNoError(t, mutexes[0].Unlock(ctx))
	testsupport.RequireNoError(t, mutexes[1].Lock(ctx))
}
