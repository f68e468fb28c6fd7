//go:build external

package backup

import (
	"context"
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvanne/cutover/internal/harness/testbed"
	"github.com/zorvanne/cutover/test/testsite"
	"github.com/zorvanne/cutover/test/testsupport"
)

const configMapsPath = "/api/v1/namespaces/default/configmaps"

// kubernetes starts kube-apiserver with the same keys on one store after another.
type kubernetes struct {
	t                         *testing.T
	directory, address, token string
}

func newKubernetes(t *testing.T) *kubernetes {
	k := &kubernetes{t: t, directory: t.TempDir(), address: findFreeAddresses(t, 1)[0], token: rand.Text()}
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	testsupport.RequireNoError(t, err)
	encoded := pem.EncodeToMemory(&pem.Block{Type: "RSA PRIVATE KEY", Bytes: x509.MarshalPKCS1PrivateKey(key)})
	testsupport.RequireNoError(t, os.WriteFile(filepath.Join(k.directory, "accounts.key"), encoded, 0o600))
	testsupport.RequireNoError(t,
		os.WriteFile(filepath.Join(k.directory, "tokens.csv"), []byte(k.token+",test,test,system:masters\n"), 0o600))
	return k
}

func (k *kubernetes) startServer(endpoints []string) (stop func()) {
	host, port, err := net.SplitHostPort(k.address)
	testsupport.RequireNoError(k.t, err)
	keyPath := filepath.Join(k.directory, "accounts.key")
	server := startProgram(k.t, testsite.FindTool(k.t, "kubernetes/bin/kube-apiserver"),
		"--etcd-servers=http://"+strings.Join(endpoints, ",http://"),
		"--bind-address="+host, "--advertise-address="+host, "--secure-port="+port, "--endpoint-reconciler-type=none",
		"--cert-dir="+k.directory,
		"--token-auth-file="+filepath.Join(k.directory, "tokens.csv"), "--service-cluster-ip-range=10.0.0.0/24",
		"--service-account-key-file="+keyPath, "--service-account-signing-key-file="+keyPath,
		"--service-account-issuer=https://"+k.address)
	for _, path := range []string{"/readyz", "/api/v1/namespaces/default"} {
		waitUntil(k.t, func(ctx context.Context) error {
			_, err := k.sendRequest(ctx, http.MethodGet, path, "")
			return err
		})
	}
	return server.Kill
}

func (k *kubernetes) sendRequest(ctx context.Context, method, path, body string) (string, error) {
	certificates, err := os.ReadFile(filepath.Join(k.directory, "apiserver.crt"))
	if err != nil {
		return "", err
	}
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(certificates)
	request, err := http.NewRequestWithContext(ctx, method, "https://"+k.address+path, strings.NewReader(body))
	if err != nil {
		return "", err
	}
	request.Header = http.Header{"Authorization": {"Bearer " + k.token}, "Content-Type": {"application/json"}}
	response, err := (&http.Transport{
		TLSClientConfig: &tls.Config{RootCAs: roots}, DisableKeepAlives: true,
	}).RoundTrip(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode >= http.StatusMultipleChoices {
		err = fmt.Errorf("%s %s: %s: %s", method, path, response.Status, text)
	}
	return string(text), err
}

func (k *kubernetes) requireResponse(method, path, body string) string {
	k.t.Helper()
	text, err := k.sendRequest(newContext(k.t), method, path, body)
	testsupport.RequireNoError(k.t, err)
	return text
}

// writeObjects leaves a ConfigMap, an Event, which has a lease, and a deletion in the history. It returns the ConfigMap
// with its resourceVersion.
func (k *kubernetes) writeObjects(name string) string {
	k.requireResponse(http.MethodPost, "/api/v1/namespaces/default/events",
		`{"metadata":{"name":"`+name+`"},"involvedObject":{"namespace":"default"}}`)
	k.requireResponse(http.MethodPost, configMapsPath, `{"metadata":{"name":"deleted"}}`)
	k.requireResponse(http.MethodDelete, configMapsPath+"/deleted", "")
	return k.requireResponse(http.MethodPost, configMapsPath,
		`{"metadata":{"name":"`+name+`"},"data":{"store":"`+name+`"}}`)
}

// dumpStore lists the revision, every key, every lease with its keys, and every event from revision first on.
func dumpStore(t *testing.T, endpoints []string, first int64) (lines []string) {
	etcd, ctx := newEtcdClient(t, endpoints...), newContext(t)
	defer etcd.Close()
	response, err := etcd.Get(ctx, "", clientv3.WithPrefix())
	testsupport.RequireNoError(t, err)
	for _, pair := range response.Kvs {
		lines = append(lines, fmt.Sprintf("key %q %d %d %d %x %x", pair.Key, pair.CreateRevision, pair.ModRevision,
			pair.Version, pair.Lease, pair.Value))
	}
	leases, err := etcd.Leases(ctx)
	testsupport.RequireNoError(t, err)
	if len(leases.Leases) == 0 {
		t.Fatal("the store has no lease")
	}
	for _, listed := range leases.Leases {
		lease, err := etcd.TimeToLive(ctx, listed.ID, clientv3.WithAttachedKeys())
		testsupport.RequireNoError(t, err)
		slices.SortFunc(lease.Keys, slices.Compare)
		lines = append(lines, fmt.Sprintf("lease %x %d %q", lease.ID, lease.GrantedTTL, lease.Keys))
	}
	slices.Sort(lines)
	for batch := range etcd.Watch(ctx, "", clientv3.WithPrefix(), clientv3.WithRev(first)) {
		testsupport.RequireNoError(t, batch.Err())
		for _, event := range batch.Events {
			lines = append(lines,
				fmt.Sprintf("event %d %v %q %x", event.Kv.ModRevision, event.Type, event.Kv.Key, event.Kv.Value))
		}
		if count := len(batch.Events); count > 0 && batch.Events[count-1].Kv.ModRevision >= response.Header.Revision {
			return append(lines, fmt.Sprint("revision ", response.Header.Revision))
		}
	}
	t.Fatalf("the watch ended before revision %d", response.Header.Revision)
	return nil
}

func TestKubernetesDataMovesFromStockEtcdAndBack(t *testing.T) {
	const compaction = 20
	k, etcdctl := newKubernetes(t), testsite.FindTool(t, "etcdctl")
	stock, stopStock := startEtcd(t, 1, "")
	stopServer := k.startServer(stock)
	objects := map[string]string{"stock": k.writeObjects("stock")}
	stopServer()
	s := startSite(t, false)
	requireProgram(t, s.directory, etcdctl, "--endpoints", stock[0], "compact", fmt.Sprint(compaction))
	requireProgram(t, s.directory, etcdctl, "--endpoints", stock[0], "snapshot", "save", "stock.db")
	expected := dumpStore(t, stock, compaction)
	stopStock()
	requireEqualStore := func(name string, endpoints []string) {
		t.Helper()
		if difference := cmp.Diff(expected, dumpStore(t, endpoints, compaction)); difference != "" {
			t.Fatalf("%s differs:\n%s", name, difference)
		}
	}
	requireObjects := func() {
		t.Helper()
		for name, expected := range objects {
			if actual := k.requireResponse(http.MethodGet, configMapsPath+"/"+name, ""); actual != expected {
				t.Errorf("the ConfigMap is %s, expected %s", actual, expected)
			}
		}
	}

	// The testbed has initialized the source, and its gateways have that keyspace.
	restartBridges := s.testbed.Select(0, testbed.RoleBridge).Kill()
	s.emptySource()
	s.requireCommand("import", "stock.db", "--cluster", string(s.Source.Name))
	restartBridges()
	requireEqualStore("the import", s.Source.Endpoints)
	requireProgram(t, s.directory, etcdctl, "--endpoints", s.Source.Endpoints[0], "snapshot", "save", "node.db")
	stock, stopStock = startEtcd(t, 1, filepath.Join(s.directory, "node.db"))
	requireEqualStore("etcd with the snapshot of a v1 node", stock)
	stopStock()

	gateways := s.ListGateways()
	stopServer = k.startServer(slices.Concat(s.Source.Endpoints, gateways))
	objects["source"] = k.writeObjects("source")
	s.runSteps("seed", "verify", "move all", "promote", "retire --yes")
	objects["target"] = k.writeObjects("target")
	requireObjects()
	stopServer()
	expected = dumpStore(t, gateways, compaction)

	s.requireCommand("backup", "target.db")
	requireProgram(t, s.directory, etcdctl, "--endpoints", gateways[0], "snapshot", "save", "gateway.db")
	for _, name := range []string{"gateway.db", "target.db"} {
		stopStock()
		stock, stopStock = startEtcd(t, 1, filepath.Join(s.directory, name))
		requireEqualStore("etcd with "+name, stock)
	}
	k.startServer(stock)
	k.writeObjects("returned")
	requireObjects()
}
