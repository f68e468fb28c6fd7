// Command ledger_client puts unique keys, and checks on request that every acknowledged put is stored at its revision.
// Each input line is "count", "pause", "resume" or "check", and gets one JSON line.
package main

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"log"
	"maps"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/kv"
)

func newClient(group string) *client.Client {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	result, err := client.New(ctx, client.Config{Group: group, Clusters: []client.Cluster{
		{Protocol: "v1", Endpoints: strings.Split(os.Args[1], ",")}, {Protocol: "v2", Endpoints: strings.Split(os.Args[2], ",")}}})
	if err != nil {
		log.Fatal(err)
	}
	return result
}

// The arguments are SOURCE_ENDPOINTS TARGET_ENDPOINTS unique|overwrite INTERVAL_MILLISECONDS VALUE_BYTES.
func main() {
	intervalMilliseconds, _ := strconv.Atoi(os.Args[4])
	valueBytes, _ := strconv.Atoi(os.Args[5])
	var mutex sync.Mutex
	var isPaused atomic.Bool
	var highest kv.Revision
	acknowledged := map[string]kv.Revision{}
	putCount, errorCount, regressionCount, lastError := 0, 0, 0, ""
	for worker := range 8 {
		writer := newClient(fmt.Sprint("group_", worker%4+1))
		go func() {
			for sequence := 0; ; sequence++ {
				if time.Sleep(time.Duration(intervalMilliseconds) * time.Millisecond); isPaused.Load() {
					continue
				}
				key := fmt.Sprintf("/ledger/%d/%d", worker, sequence)
				if os.Args[3] == "overwrite" {
					key = fmt.Sprint("/ledger/", worker)
				}
				mutex.Lock()
				floor := highest
				mutex.Unlock()
				ctx, cancel := context.WithTimeout(context.Background(), 20*time.Second)
				revision, err := writer.Put(ctx, key, make([]byte, valueBytes))
				cancel()
				mutex.Lock()
				if err != nil {
					errorCount, lastError = errorCount+1, err.Error()
				} else if acknowledged[key], putCount, highest = revision, putCount+1, max(highest, revision); revision <= floor {
					regressionCount++
				}
				mutex.Unlock()
			}
		}()
	}
	for input := bufio.NewScanner(os.Stdin); input.Scan(); {
		mutex.Lock()
		expected := maps.Clone(acknowledged)
		result := map[string]any{"put_count": putCount, "error_count": errorCount, "regression_count": regressionCount, "last_error": lastError}
		mutex.Unlock()
		switch input.Text() {
		case "pause", "resume":
			isPaused.Store(input.Text() == "pause")
		case "check":
			reader := newClient("group_1")
			ctx, cancel := context.WithTimeout(context.Background(), 40*time.Second)
			stored, _, err := reader.Range(ctx, kv.Prefix("/ledger/"))
			if cancel(); err != nil {
				log.Fatal(err)
			}
			reader.Close()
			for _, item := range stored {
				if expected[string(item.Key)] == item.ModRevision {
					delete(expected, string(item.Key))
				}
			}
			result["lost_count"] = len(expected)
		}
		_ = json.NewEncoder(os.Stdout).Encode(result)
	}
}
