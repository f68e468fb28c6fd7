// Package testserver replaces the package of that name in k8s.io/apiserver, so that its tests use a gateway in place
// of an embedded etcd. scripts/test-kubernetes-storage puts it there.
package testserver

import (
	"net"
	"os"
	"os/exec"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/kubernetes"
	"go.etcd.io/etcd/server/v3/embed"
	"go.uber.org/zap"
	storagetesting "k8s.io/apiserver/pkg/storage/testing"
)

const startTimeout = 30 * time.Second

// NewTestConfig returns a configuration of which RunEtcd reads only the progress interval.
func NewTestConfig(testing.TB) *embed.Config { return embed.NewConfig() }

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func findFreeAddresses(t testing.TB) (addresses [3]string) {
	for index := range addresses {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		requireNoError(t, err)
		defer listener.Close()
		addresses[index] = listener.Addr().String()
	}
	return addresses
}

// startServer returns once the process listens at address.
func startServer(t testing.TB, address string, arguments ...string) {
	server := exec.Command(os.Getenv("CUTOVER"),
		append(arguments, "--listen", address, "--cluster", "c", "--version", "v2")...)
	requireNoError(t, server.Start())
	t.Cleanup(func() {
		_ = server.Process.Kill()
		_ = server.Wait()
	})
	for deadline := time.Now().Add(startTimeout); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		if conn, err := net.Dial("tcp", address); err == nil {
			conn.Close()
			return
		}
	}
	t.Fatalf("nothing listens at %s", address)
}

// RunEtcd starts a v2 cluster of one node and its gateway, which end with the test.
func RunEtcd(t testing.TB, config *embed.Config) *kubernetes.Client {
	addresses, progressInterval := findFreeAddresses(t), 10*time.Minute
	node, peer, gateway := addresses[0], addresses[1], addresses[2]
	if config != nil && config.WatchProgressNotifyInterval > 0 {
		progressInterval = config.WatchProgressNotifyInterval
	}
	startServer(t, node, "serve", "node", "--name", "n1", "--peers", "n1="+peer, "--data-dir", t.TempDir())
	requireNoError(t, exec.Command(os.Getenv("CUTOVER"), "init", "--endpoints", node, "--protocol", "v2").Run())
	startServer(t, gateway, "serve", "gateway", "--name", "g1", "--endpoints", node, "--etcd-progress-interval",
		progressInterval.String())
	etcd, err := kubernetes.New(clientv3.Config{Endpoints: []string{gateway}, Logger: zap.NewNop()})
	requireNoError(t, err)
	t.Cleanup(func() { etcd.Close() })
	etcd.KV, etcd.Kubernetes = storagetesting.NewKVRecorder(etcd.KV),
		storagetesting.NewKubernetesRecorder(etcd.Kubernetes)
	return etcd
}
