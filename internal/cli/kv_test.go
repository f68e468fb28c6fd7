package cli

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/cluster"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

// kvFixture runs kv commands against a one-node cluster in this process.
type kvFixture struct {
	*testing.T
	ctx   context.Context
	flags []string
}

func startKVFixture(t *testing.T, version string, nodeFlags ...string) kvFixture {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	address := listener.Addr().String()
	listener.Close()
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	server := newRootCommand()
	server.SetArgs(append([]string{"serve", "node", "--version", version, "--cluster", "source", "--name", "n1",
		"--listen", address, "--peers", "n1=127.0.0.1:0", "--data-dir", t.TempDir() + "/n1"}, nodeFlags...))
	var running sync.WaitGroup
	running.Go(func() {
		if err := server.ExecuteContext(ctx); err != nil {
			t.Error(err)
		}
	})
	t.Cleanup(func() {
		cancel()
		running.Wait()
	})
	format, err := codec.ParseFormat(version)
	testsupport.RequireNoError(t, err)
	_, err = cluster.Initialize(ctx, cluster.Address{Format: format, Endpoints: []string{address}}, network.DialTCP)
	testsupport.RequireNoError(t, err)
	return kvFixture{T: t, ctx: ctx, flags: []string{"--endpoints", address, "--protocol", version}}
}

func (f kvFixture) runCommand(input string, arguments ...string) (string, error) {
	var output bytes.Buffer
	command := newRootCommand()
	command.SetArgs(append(append([]string{"kv"}, f.flags...), arguments...))
	command.SetIn(strings.NewReader(input))
	command.SetOut(&output)
	err := command.ExecuteContext(f.ctx)
	return output.String(), err
}

func (f kvFixture) requireOutput(expected string, arguments ...string) {
	f.Helper()
	if output, err := f.runCommand("\xff", arguments...); err != nil || output != expected {
		f.Fatalf("kv %v printed %q and returned %v; expected %q", arguments, output, err, expected)
	}
}

func (f kvFixture) requireError(expected string, arguments ...string) {
	f.Helper()
	if _, err := f.runCommand("", arguments...); err == nil || !strings.Contains(err.Error(), expected) {
		f.Fatalf("kv %v returned %v; expected an error with %q", arguments, err, expected)
	}
}

func TestKVCommands(t *testing.T) {
	for _, version := range []string{"v1", "v2"} {
		t.Run(version, func(t *testing.T) {
			f := startKVFixture(t, version)
			f.requireOutput("written at revision 2\n", "put", "/a/1", "one")
			f.requireOutput("{\"revision\":3}\n", "put", "/a/2", "--json")
			f.requireOutput("one\n", "get", "/a/1")
			f.requireOutput("/a/1\tone\n", "get", "/a/", "--prefix", "--revision", "2")
			f.requireOutput("/a/1\n/a/2\n", "get", "/a/", "--prefix", "--keys-only")
			f.requireOutput(`{"key":"/a/2","value_base64":"/w==","create_revision":3,"mod_revision":3,"version":1}`+
				"\n", "get", "/a/2", "--json")
			f.requireOutput("2 deleted at revision 4\n", "del", "/a/", "--prefix")
			f.requireError("does not exist", "get", "/a/1")
			f.requireOutput("2\tput\t/a/1\tone\n4\tdelete\t/a/1\n", "watch", "/a/1", "--revision", "2", "--count", "2")

			f.requireOutput("5\n", "lock", "/lock", "--", "sh", "-c", "echo $CUTOVER_FENCING_TOKEN")
			f.requireError("exit status 3", "lock", "/lock", "--", "sh", "-c", "exit 3")
			f.requireOutput("", "get", "/lock/", "--prefix")
			f.requireOutput("written at revision 9\n", "put", "/lock/1", "another holder")
			f.requireError("held by another", "lock", "/lock", "--no-wait")
		})
	}
}

// blockedWriter blocks in its first call, and counts the calls.
type blockedWriter struct {
	delay      time.Duration
	writeCount int
}

func (w *blockedWriter) Write(line []byte) (int, error) {
	w.writeCount++
	if w.writeCount == 1 {
		time.Sleep(w.delay)
	}
	return len(line), nil
}

func TestGetTimeoutExcludesBlockedOutput(t *testing.T) {
	testsupport.SkipIfShort(t)
	const batchCount = client.DefaultPageSize/kv.MaxTxnOps + 1
	f := startKVFixture(t, "v2")
	store, err := client.New(f.ctx,
		client.Config{Clusters: []client.Cluster{{Protocol: "v2", Endpoints: f.flags[1:2]}}})
	testsupport.RequireNoError(t, err)
	defer store.Close()
	for batch := range batchCount {
		txn := &kv.TxnRequest{}
		for index := range kv.MaxTxnOps {
			txn.Then = append(txn.Then, kv.Op{Put: &kv.PutRequest{Key: fmt.Append(nil, "/a/", batch, "/", index)}})
		}
		_, _, err = store.Txn(f.ctx, txn)
		testsupport.RequireNoError(t, err)
	}
	output, command := &blockedWriter{delay: 5 * time.Second}, newRootCommand()
	command.SetArgs(append([]string{"kv", "get", "/a/", "--prefix", "--timeout", output.delay.String()}, f.flags...))
	command.SetOut(output)
	if err := command.ExecuteContext(f.ctx); err != nil || output.writeCount != batchCount*kv.MaxTxnOps {
		t.Errorf("get printed %d keys and returned %v; expected %d keys", output.writeCount, err,
			batchCount*kv.MaxTxnOps)
	}
}

func TestKVCommandsRejectInvalidFlags(t *testing.T) {
	f := kvFixture{T: t, ctx: t.Context()}
	f.requireError("open plan.yaml", "get", "key")
	f.requireError("exclude each other", "get", "key", "--plan", "plan.yaml", "--endpoints", "127.0.0.1:1",
		"--protocol", "v1")
	f.requireError("require each other", "get", "key", "--endpoints", "127.0.0.1:1")
	f.requireError("v3", "get", "key", "--endpoints", "127.0.0.1:1", "--protocol", "v3")
	f.requireError("read plan", "get", "key", "--plan", t.TempDir()+"/missing.yaml")
	f.requireError("whole keyspace", "del", "", "--prefix")
	f.requireError("neither may be negative", "watch", "key", "--revision", "-1")
	f.requireError("unknown command", "list")
}

func TestKVRefusesASiteOfEtcd(t *testing.T) {
	path := filepath.Join(t.TempDir(), "plan.yaml")
	testsupport.RequireNoError(t, os.WriteFile(path, []byte(`
orchestrators: [127.0.0.1:1]
sites:
  - name: main
    source: {name: old, version: etcd, endpoints: [127.0.0.1:2], peers: [127.0.0.1:3]}
    target: {name: new, version: etcd, endpoints: [127.0.0.1:4], peers: [127.0.0.1:5]}
    bridges: [{name: bridge-1}]
    gateways: [{name: gateway-1, address: 127.0.0.1:6}]
`), 0o600))
	kvFixture{T: t, ctx: t.Context()}.requireError("use etcdctl", "get", "key", "--plan", path)
}

func TestKVRefusesAnotherKeyspaceThanItsPin(t *testing.T) {
	startKVFixture(t, "v1").requireError("but the configuration pins keyspace 7", "put", "key", "value", "--keyspace",
		"7")
}
