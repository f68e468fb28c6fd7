package etcdapi_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"runtime"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

func formatNestedTxn(depth int) string {
	return strings.Repeat(`{"success":[{"request_txn":`, depth) + "{}" + strings.Repeat("}]}", depth)
}

func (c httpClient) putKeys(keyCount int) {
	for first := 0; first < keyCount; first += 100 {
		var puts []clientv3.Op
		for index := range 100 {
			puts = append(puts, clientv3.OpPut(fmt.Sprintf("k%05d", first+index), "value"))
		}
		_, err := c.Txn(c.ctx).Then(puts...).Commit()
		testsupport.RequireNoError(c.t, err)
	}
}

func TestDeepJSONIsRefusedBeforeItIsDecoded(t *testing.T) {
	runForHTTPVersions(t, newNodeService, func(_ *testing.T, c httpClient) {
		c.requireAnswer("/v3/kv/txn", formatNestedTxn(kv.MaxTxnOps-1), http.StatusOK, `"succeeded":true`)
		// The decoder would report the missing end instead.
		c.requireAnswer("/v3/kv/txn", strings.TrimRight(formatNestedTxn(1000), "}]"), http.StatusBadRequest,
			"too many operations")
		c.waitUntilUnused()
	})
}

// It is not parallel, because it counts the allocations of the whole process.
func TestLargeJSONReplyAllocatesNoMoreThanItsGRPCForm(t *testing.T) {
	const keyCount = 20_000
	c := httpClient{serveWithBudget(t, startNode(t)), &http.Client{Transport: &http.Transport{}}}
	defer c.client.CloseIdleConnections()
	c.putKeys(keyCount)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	response := c.openRequest("/v3/kv/range", `{"key":"aw==","range_end":"bA=="}`)
	defer response.Body.Close()
	size, err := io.Copy(io.Discard, response.Body)
	testsupport.RequireNoError(t, err)
	runtime.ReadMemStats(&after)
	// The gRPC form takes one struct for each key.
	if count := after.Mallocs - before.Mallocs; size < 80*keyCount || count > 2*keyCount {
		t.Fatalf("a reply of %d bytes took %d allocations; expected %d keys and at most 2 for each", size, count,
			keyCount)
	}
}

func TestJSONWatchGetsEveryEventOfALargeRevision(t *testing.T) {
	const keyCount = 10_000
	runForHTTPVersions(t, newNodeService, func(t *testing.T, c httpClient) {
		c.putKeys(keyCount)
		response := c.openRequest("/v3/watch", `{"create_request":{"key":"aw==","range_end":"bA==","prev_kv":true}}`)
		defer response.Body.Close()
		var message struct {
			Result struct {
				Events []struct {
					Type     string
					Previous struct{ Key, Value []byte } `json:"prev_kv"`
				}
			}
		}
		decoder := json.NewDecoder(response.Body)
		testsupport.RequireNoError(t, decoder.Decode(&message))
		_, err := c.Delete(c.ctx, "k", clientv3.WithPrefix())
		testsupport.RequireNoError(t, err)
		testsupport.RequireNoError(t, decoder.Decode(&message))
		requireEqual(t, "the number of events", len(message.Result.Events), keyCount)
		for index, event := range message.Result.Events {
			requireEqual(t, "an event", fmt.Sprintf("%s %s %s", event.Type, event.Previous.Key, event.Previous.Value),
				fmt.Sprintf("DELETE k%05d value", index))
		}
	})
}
