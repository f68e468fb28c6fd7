//go:build external

package compatibility

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/zorvanne/cutover/test/testsite"
	"github.com/zorvanne/cutover/test/testsupport"
)

const (
	configMapsPath = "/api/v1/namespaces/default/configmaps"
	// compactionInterval is also how far the server's compactions lag. Its default is 5 minutes.
	compactionInterval = 5 * time.Second
	// stepPause lets a drain move the server's watches before the next step.
	stepPause = time.Second
	// maxRequestWait is the promised bound, and the default timeout of the server's checks of etcd.
	maxRequestWait = 2 * time.Second
)

// errorLine matches the start of a log line of severity error.
var errorLine = regexp.MustCompile(`^E\d{4} `)

// apiServer is a running kube-apiserver and a client of it.
type apiServer struct {
	*program
	url, token string
	client     *http.Client
	stalls     *testsupport.StallMeter
	// callMutex is held for reading during each call.
	callMutex sync.RWMutex
}

type configMap struct {
	Metadata struct {
		Name            string `json:"name,omitempty"`
		ResourceVersion int64  `json:"resourceVersion,string,omitempty"`
	} `json:"metadata"`
	Data map[string]string `json:"data,omitempty"`
}

func TestKubernetesThroughMigration(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	server := startAPIServer(t, s.reserveAddress("kube-apiserver"),
		"--etcd-servers=http://"+strings.Join(s.listEndpoints(), ",http://"))
	checkAPIServer(t, server, func(loads []load) { s.migrateUnderLoad(func() { time.Sleep(stepPause) }, loads...) })
}

// checkAPIServer requires that migrate causes no error and no relist.
func checkAPIServer(t *testing.T, server *apiServer, migrate func([]load)) {
	loads := []load{server.startReadinessCheck(t)}
	for index := range 4 {
		loads = append(loads, server.startController(t, fmt.Sprintf("controller-%d", index)))
	}
	waitForRounds(t, "start", loads)
	initializations := server.readMetrics(t)["apiserver_watch_cache_initializations_total"]
	if initializations == 0 {
		t.Fatal("the server reports no watch cache")
	}
	// The second compaction is past the revision at which the server's idle watches started.
	var logAtStart []byte
	waitUntil(t, func(context.Context) (err error) {
		if logAtStart, err = os.ReadFile(server.logPath); err == nil &&
			bytes.Count(logAtStart, []byte("compacted rev")) < 2 {
			err = errors.New("the server has logged fewer than 2 compactions")
		}
		return err
	})

	migrate(loads)
	waitForRounds(t, "end", loads)

	metrics := server.readMetrics(t)
	if relistCount := metrics["apiserver_watch_cache_initializations_total"] - initializations; relistCount != 0 {
		t.Errorf("the server's watch caches relisted %v times", relistCount)
	}
	for _, metric := range []string{"etcd_request_errors_total", "apiserver_terminated_watchers_total"} {
		if count := metrics[metric]; count != 0 {
			t.Errorf("%s is %v, expected 0", metric, count)
		}
	}
	log, err := os.ReadFile(server.logPath)
	testsupport.RequireNoError(t, err)
	log = log[len(logAtStart):]
	for line := range bytes.Lines(log) {
		if errorLine.Match(line) || bytes.Contains(line, []byte("watch chan error")) {
			t.Errorf("the server logged: %s", line)
		}
	}
	compactionCount := bytes.Count(log, []byte("compacted rev"))
	if compactionCount == 0 {
		t.Error("the server logged no compaction")
	}
	t.Logf("%v watch caches, %v etcd requests, %d compactions", initializations, metrics["etcd_requests_total"],
		compactionCount)
}

func startAPIServer(t *testing.T, address string, etcdFlags ...string) *apiServer {
	directory := t.TempDir()
	server := &apiServer{url: "https://" + address, token: rand.Text(), stalls: testsupport.StartStallMeter(t)}
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	testsupport.RequireNoError(t, err)
	keyPath, tokenPath := filepath.Join(directory, "service-account.key"), filepath.Join(directory, "tokens.csv")
	testsupport.RequireNoError(t,
		os.WriteFile(keyPath,
			pem.EncodeToMemory(&pem.Block{Type: "RSA PRIVATE KEY", Bytes: x509.MarshalPKCS1PrivateKey(key)}), 0o600))
	testsupport.RequireNoError(t, os.WriteFile(tokenPath, []byte(server.token+",test,test,system:masters\n"), 0o600))
	host, port, err := net.SplitHostPort(address)
	testsupport.RequireNoError(t, err)
	server.program = startProgram(t, testsite.FindTool(t, "kubernetes/bin/kube-apiserver"), append(etcdFlags,
		"--etcd-compaction-interval="+compactionInterval.String(),
		"--bind-address="+host, "--advertise-address="+host, "--secure-port="+port, "--endpoint-reconciler-type=none",
		"--cert-dir="+directory, "--token-auth-file="+tokenPath, "--service-cluster-ip-range=10.0.0.0/24",
		"--service-account-key-file="+keyPath, "--service-account-signing-key-file="+keyPath,
		"--service-account-issuer="+server.url,
		"--vmodule=compact=4")...)
	waitUntil(t, func(ctx context.Context) error {
		testsupport.RequireNoError(t, server.checkRunning())
		certificates, err := os.ReadFile(filepath.Join(directory, "apiserver.crt"))
		if err != nil {
			return err
		}
		roots := x509.NewCertPool()
		roots.AppendCertsFromPEM(certificates)
		server.client = &http.Client{
			Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, ForceAttemptHTTP2: true},
		}
		return errors.Join(server.call(ctx, http.MethodGet, "/readyz", nil, nil),
			server.call(ctx, http.MethodGet, "/api/v1/namespaces/default", nil, nil))
	})
	return server
}

// sendRequest returns the body of a successful response.
func (s *apiServer) sendRequest(ctx context.Context, method, path string, body *configMap) (io.ReadCloser, error) {
	var encoded bytes.Buffer
	if body != nil {
		if err := json.NewEncoder(&encoded).Encode(body); err != nil {
			return nil, err
		}
	}
	request, err := http.NewRequestWithContext(ctx, method, s.url+path, &encoded)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+s.token)
	request.Header.Set("Content-Type", "application/json")
	response, err := s.client.Do(request)
	if err != nil {
		return nil, errors.Join(err, s.checkRunning())
	}
	if response.StatusCode >= http.StatusMultipleChoices {
		defer response.Body.Close()
		message, _ := io.ReadAll(response.Body)
		return nil, fmt.Errorf("%s %s: %s: %s", method, path, response.Status, message)
	}
	return response.Body, nil
}

// call decodes the response into result unless that is nil.
func (s *apiServer) call(ctx context.Context, method, path string, body, result *configMap) error {
	s.callMutex.RLock()
	defer s.callMutex.RUnlock()
	return s.callLocked(ctx, method, path, body, result)
}

func (s *apiServer) callLocked(ctx context.Context, method, path string, body, result *configMap) error {
	response, err := s.sendRequest(ctx, method, path, body)
	if err != nil {
		return err
	}
	defer response.Close()
	if result == nil {
		return nil
	}
	return json.NewDecoder(response).Decode(result)
}

// callWithinLimit also fails if the call takes over maxRequestWait, apart from stalls of the machine.
func (s *apiServer) callWithinLimit(ctx context.Context, method, path string, body, result *configMap) error {
	// The test's own hold on its calls is no wait of the product.
	s.callMutex.RLock()
	defer s.callMutex.RUnlock()
	start := time.Now()
	if err := s.callLocked(ctx, method, path, body, result); err != nil {
		return err
	}
	end := time.Now()
	if stalled := s.stalls.SumStalls(start, end); end.Sub(start)-stalled > maxRequestWait {
		return fmt.Errorf("%s %s took %v with %v of stalls, expected at most %v", method, path, end.Sub(start), stalled,
			maxRequestWait)
	}
	return nil
}

func (s *apiServer) startReadinessCheck(t *testing.T) load {
	return startLoad(t, "readiness check", func(ctx context.Context) error {
		time.Sleep(10 * roundInterval)
		start := time.Now()
		err := s.callWithinLimit(ctx, http.MethodGet, "/readyz", nil, nil)
		if err == nil {
			return nil
		}
		// The server does not subtract stalls, and repeats the result of a check for half of its timeout.
		if stalled := s.stalls.SumStalls(start.Add(-maxRequestWait*3/2), time.Now()); stalled >= maxRequestWait/2 {
			t.Logf("after %v of stalls: %v", stalled, err)
			return nil
		}
		return err
	})
}

// startController creates, updates, lists and deletes the ConfigMap name in each round. One watch,
// never reopened, must deliver exactly those changes, and no resourceVersion may go back.
func (s *apiServer) startController(t *testing.T, name string) load {
	listPath := configMapsPath + "?fieldSelector=metadata.name%3D" + name
	watch, err := s.sendRequest(t.Context(), http.MethodGet, listPath+"&watch=true", nil)
	testsupport.RequireNoError(t, err)
	t.Cleanup(func() { watch.Close() })
	events := json.NewDecoder(watch)
	var latest int64
	writeObject := func(ctx context.Context, method, path, eventType string, object *configMap) error {
		if err := s.callWithinLimit(ctx, method, path, object, object); err != nil {
			return err
		}
		var event struct {
			Type   string
			Object configMap
		}
		if err := events.Decode(&event); err != nil {
			return fmt.Errorf("the watch ended: %w", err)
		}
		// The reply to a delete is a Status, which has no resourceVersion.
		version := event.Object.Metadata.ResourceVersion
		if event.Type != eventType || version <= latest ||
			(method != http.MethodDelete && version != object.Metadata.ResourceVersion) {
			return fmt.Errorf("after resourceVersion %d, %s returned %+v and the watch delivered %+v", latest, method,
				object, event)
		}
		var list configMap
		if err := s.callWithinLimit(ctx, http.MethodGet, listPath, nil, &list); err != nil {
			return err
		}
		latest = list.Metadata.ResourceVersion
		if latest < version {
			return fmt.Errorf("a list has resourceVersion %d after a write at %d", latest, version)
		}
		return nil
	}
	return startLoad(t, name, func(ctx context.Context) error {
		var object configMap
		object.Metadata.Name = name
		if err := writeObject(ctx, http.MethodPost, configMapsPath, "ADDED", &object); err != nil {
			return err
		}
		object.Data = map[string]string{"state": "updated"}
		if err := writeObject(ctx, http.MethodPut, configMapsPath+"/"+name, "MODIFIED", &object); err != nil {
			return err
		}
		return writeObject(ctx, http.MethodDelete, configMapsPath+"/"+name, "DELETED", nil)
	})
}

// readMetrics returns the sum of each metric's series. A counter that was never incremented has none.
func (s *apiServer) readMetrics(t *testing.T) map[string]float64 {
	response, err := s.sendRequest(t.Context(), http.MethodGet, "/metrics", nil)
	testsupport.RequireNoError(t, err)
	defer response.Close()
	text, err := io.ReadAll(response)
	testsupport.RequireNoError(t, err)
	sums := map[string]float64{}
	for line := range strings.Lines(string(text)) {
		if fields := strings.Fields(line); len(fields) > 1 && fields[0] != "#" {
			name, _, _ := strings.Cut(fields[0], "{")
			value, err := strconv.ParseFloat(fields[len(fields)-1], 64)
			testsupport.RequireNoError(t, err)
			sums[name] += value
		}
	}
	return sums
}
