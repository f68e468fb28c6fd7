package store_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

// executeBatch returns the responses of the node with the given index.
func (c *testCluster) executeBatch(ctx context.Context, index int, requests ...*kv.Request) []*kv.Response {
	responses := make([]*kv.Response, len(requests))
	_ = c.nodes[index].DoBatch(ctx, requests, responses)
	return responses
}

func TestBatchedReadsAreLinearizableOnBothClusters(t *testing.T) {
	s := startSite(t)
	s.seed()
	s.source.do(newPut("large", strings.Repeat("v", kv.MaxBatchedReplyBytes)))
	fromTheFuture := newGet("key")
	fromTheFuture.Floor = 1 << 40
	checkReads := func(writer *testCluster) {
		for _, reader := range []*testCluster{s.source, s.target} {
			// A standby that forwards its reads leaves them to Do.
			for round, answeredCount := 0, 0; answeredCount < 12; round++ {
				value := fmt.Sprint(round)
				written := writer.do(newPut("key", value))
				responses := reader.executeBatch(reader.newContext(), round%nodeCount, newGet("key"), newGet("missing"),
					newGet("large"), fromTheFuture)
				if responses[0] == nil {
					if round > 1000 {
						t.Fatalf("%s answers no batch", reader.name)
					}
					continue
				}
				answeredCount++
				if pair := responses[0].Result.Range.KVs[0]; string(pair.Value) != value ||
					responses[0].Revision < written.Revision {
					t.Fatalf("%s answered %+v after the write of %q at revision %d", reader.name, pair, value,
						written.Revision)
				}
				if len(responses[1].Result.Range.KVs) != 0 || responses[2] != nil || responses[3] != nil {
					t.Fatalf("the other responses are %+v; expected no key, and two that are left to Do", responses[1:])
				}
			}
		}
	}
	checkReads(s.source)
	s.promote()
	checkReads(s.target)

	s.source.nodes[1].peerGate.SetBlocked(true)
	defer s.source.nodes[1].peerGate.SetBlocked(false)
	s.target.do(newPut("key", "after the partition"))
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	if responses := s.source.executeBatch(ctx, 1, newGet("key"), newGet("key")); responses[0] != nil ||
		responses[1] != nil {
		t.Errorf("a node without its peers answered %+v", responses[0])
	}
}

func TestBatchedRenewalsGetTheirOwnLeases(t *testing.T) {
	source := startSite(t).source
	for id := range kv.LeaseID(3) {
		source.do(&kv.Request{Grant: &kv.GrantRequest{ID: 1 + id, TTLSeconds: 100 + int64(id)}})
	}
	var requests []*kv.Request
	for _, ids := range [][]kv.LeaseID{{3}, {1, 99, 2}, {2}} {
		requests = append(requests, &kv.Request{Renew: &kv.RenewRequest{IDs: ids}})
	}
	for index, actual := range source.executeBatch(source.newContext(), 1, requests...) {
		expected, err := source.nodes[1].Do(source.newContext(), requests[index])
		testsupport.RequireNoError(t, err)
		if fmt.Sprint(actual.Leases) != fmt.Sprint(expected.Leases) || actual.LeaseClock > expected.LeaseClock {
			t.Errorf("renewal %d got %+v in a batch, and %+v alone", index, actual, expected)
		}
	}
}
