package etcdapi_test

import (
	"bufio"
	"context"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/zorvanne/cutover/internal/flow/budget"
	"github.com/zorvanne/cutover/internal/wire/grpcserver"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

// httpClient uses the JSON API of a budgetFixture.
type httpClient struct {
	budgetFixture
	client *http.Client
}

// runForHTTPVersions runs test with a client of HTTP/1.1, and with one of HTTP/2.
func runForHTTPVersions(t *testing.T, newService func(*testing.T) kv.Service, test func(*testing.T, httpClient)) {
	t.Parallel()
	for name, isHTTP2 := range map[string]bool{"HTTP1": false, "HTTP2": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			transport := &http.Transport{Protocols: &http.Protocols{}}
			transport.Protocols.SetHTTP1(!isHTTP2)
			transport.Protocols.SetUnencryptedHTTP2(isHTTP2)
			t.Cleanup(transport.CloseIdleConnections)
			test(t, httpClient{serveWithBudget(t, newService(t)), &http.Client{Transport: transport}})
		})
	}
}

func newNodeService(t *testing.T) kv.Service { return startNode(t) }

// openRequest sends a GET if body is empty. header holds names and values in turn.
func (c httpClient) openRequest(path, body string, header ...string) *http.Response {
	c.t.Helper()
	method := map[bool]string{true: http.MethodGet, false: http.MethodPost}[body == ""]
	request, err := http.NewRequestWithContext(c.ctx, method, "http://"+c.Endpoints()[0]+path, strings.NewReader(body))
	testsupport.RequireNoError(c.t, err)
	for index := 0; index < len(header); index += 2 {
		request.Header.Set(header[index], header[index+1])
	}
	response, err := c.client.Do(request)
	testsupport.RequireNoError(c.t, err)
	return response
}

// requireAnswer ignores the spaces of the response, which protojson varies.
func (c httpClient) requireAnswer(path, body string, expectedStatus int, expectedPart string, header ...string) {
	c.t.Helper()
	response := c.openRequest(path, body, header...)
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	testsupport.RequireNoError(c.t, err)
	removeSpaces := strings.NewReplacer(" ", "").Replace
	if response.StatusCode != expectedStatus ||
		!strings.Contains(removeSpaces(string(answer)), removeSpaces(expectedPart)) {
		c.t.Fatalf("%s gave %d and %.300s, expected %d and %s", path, response.StatusCode, answer, expectedStatus,
			expectedPart)
	}
}

func formatPut(size int) string {
	return fmt.Sprintf(`{"key":"aw==","value":%q}`, base64.StdEncoding.EncodeToString(make([]byte, size)))
}

func TestJSONRequestsHaveEtcdsForms(t *testing.T) {
	runForHTTPVersions(t, newNodeService, func(_ *testing.T, c httpClient) {
		c.requireAnswer("/version", "", http.StatusOK, `"etcdserver":"3.6.0","etcdcluster":"3.6.0"`)
		c.requireAnswer("/health", "", http.StatusOK, `{"health":"true","reason":""}`)
		c.requireAnswer("/v3/lease/grant", `{"ID":7,"TTL":60}`, http.StatusOK, `"ID":"7","TTL":"60"`)
		c.requireAnswer("/v3/lease/keepalive", `{"ID":7}`, http.StatusOK, `"ID":"7","TTL":"60"}}`)
		c.requireAnswer("/v3/kv/put", `{"key":"aw==","value":"dg==","unknown":1}`, http.StatusOK, `"revision":"2"`)
		c.requireAnswer("/v3beta/kv/range", `{"key":"aw=="}`, http.StatusOK,
			`"mod_revision":"2","version":"1","value":"dg=="`)
		c.requireAnswer("/v3/lock/lock", `{"name":"bA==","lease":7}`, http.StatusOK, `"key":"bC83"`)
		c.requireAnswer("/v3/kv/put", `{"key":"aw==","lease":8}`, http.StatusNotFound,
			`"code":5,"message":"etcdserver: requested lease not found"`)
		c.requireAnswer("/v3/kv/put", `{"key":`, http.StatusBadRequest, `"code":3`)
		c.requireAnswer("/v3/auth/user/list", `{}`, http.StatusNotImplemented, `"code":12`)
		c.requireAnswer("/v3/kv/range", `{"key":"aw=="}`, http.StatusForbidden, "Origin", "Origin",
			"http://page.example")
		c.requireAnswer("/v2/keys", "", http.StatusNotFound, "")
		c.waitUntilUnused()
	})
}

func TestJSONRequestsHaveTheLimitsOfGRPC(t *testing.T) {
	runForHTTPVersions(t, newNodeService, func(_ *testing.T, c httpClient) {
		c.requireAnswer("/v3/kv/put", formatPut(len(largeValue)), http.StatusOK, `"revision":"2"`)
		c.requireAnswer("/v3/kv/range", `{"key":"aw=="}`, http.StatusOK, `AAAA=="}],"count":"1"`)
		c.requireAnswer("/v3/kv/put", formatPut(kv.MaxRequestBytes+1), http.StatusBadRequest, "request is too large")
		c.requireAnswer("/v3/kv/put", formatPut(grpcserver.MaxMessageBytes), http.StatusTooManyRequests,
			"larger than max")
		c.requireAnswer("/v3/kv/txn", `{"compare":[`+strings.Repeat("{},", 60_000)+`{}]}`, http.StatusTooManyRequests,
			"too many requests")
		c.waitUntilUnused()
	})
}

func TestJSONWatchStreamsItsEventsAndEndsWithItsRequest(t *testing.T) {
	runForHTTPVersions(t, newNodeService, func(t *testing.T, c httpClient) {
		response := c.openRequest("/v3/watch", `{"create_request":{"key":"aw=="}}`)
		decoder := json.NewDecoder(response.Body)
		var message struct {
			Result struct {
				Created bool
				Events  []struct{ KV struct{ Value []byte } }
			}
		}
		testsupport.RequireNoError(t, decoder.Decode(&message))
		requireEqual(t, "created", message.Result.Created, true)
		for _, value := range []string{"small", largeValue, "last"} {
			c.put("k", value)
			testsupport.RequireNoError(t, decoder.Decode(&message))
			requireEqual(t, "whether the event has the value", string(message.Result.Events[0].KV.Value) == value, true)
		}
		response.Body.Close()
		c.waitUntilUnused()
	})
}

func TestHealthFailsWithoutAReadUnlessItIsSerializable(t *testing.T) {
	runForHTTPVersions(t, func(*testing.T) kv.Service {
		return &failingService{getError: func(context.Context) error {
			return kv.NewError(kv.CodeUnavailable, "no quorum")
		}}
	}, func(_ *testing.T, c httpClient) {
		c.requireAnswer("/health", "", http.StatusServiceUnavailable,
			`"health":"false","reason":"RANGE ERROR:cutover: no quorum"`)
		c.requireAnswer("/health?serializable=true", "", http.StatusOK, `"health":"true"`)
	})
}

func TestHTTPClientThatNeverReadsIsChargedAndEvicted(t *testing.T) {
	t.Parallel()
	f := serveWithBudget(t, startNode(t))
	// The reply exceeds the pool, and what the kernel buffers.
	for index := range poolBytes/len(largeValue) + 1 {
		f.put(fmt.Sprint("k", index), largeValue)
	}
	conn, err := net.Dial("tcp", f.Endpoints()[0])
	testsupport.RequireNoError(t, err)
	defer conn.Close()
	request, err := http.NewRequest(http.MethodPost, "http://node/v3/kv/range",
		strings.NewReader(`{"key":"aw==","range_end":"bA=="}`))
	testsupport.RequireNoError(t, err)
	testsupport.RequireNoError(t, request.Write(conn))
	_, err = bufio.NewReader(conn).ReadString('\n')
	testsupport.RequireNoError(t, err)
	if used := f.budget.GetUsage().Used[budget.Replies]; used < poolBytes {
		t.Fatalf("%d bytes are charged for the reply, expected at least %d", used, poolBytes)
	}
	requireEqual(t, "value size", len(f.get("k0").Kvs[0].Value), len(largeValue))
	requireEqual(t, "evicted count", f.budget.GetUsage().EvictedCount, 1)
	f.waitUntilUnused()
}

func TestGetRequestIsNoGRPCCall(t *testing.T) {
	runForHTTPVersions(t, newNodeService, func(_ *testing.T, c httpClient) {
		c.requireAnswer("/etcdserverpb.KV/Put", "", http.StatusNotFound, "not found", "Content-Type",
			"application/grpc")
	})
}
