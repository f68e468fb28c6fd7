package etcd

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/test/testsupport"
)

// countingStore answers ranges, and sums the keys that etcd would count for them.
type countingStore struct {
	pb.KVClient
	keys                    []string
	callCount, visitedCount int
	returnedKeys            []string
}

func (s *countingStore) Range(_ context.Context, request *pb.RangeRequest, _ ...grpc.CallOption,
) (*pb.RangeResponse, error) {
	start, _ := slices.BinarySearch(s.keys, string(request.Key))
	end := len(s.keys)
	if string(request.RangeEnd) != "\x00" {
		end, _ = slices.BinarySearch(s.keys, string(request.RangeEnd))
	}
	s.callCount, s.visitedCount = s.callCount+1, s.visitedCount+end-start
	response := &pb.RangeResponse{Count: int64(end - start), More: int64(end-start) > request.Limit}
	for _, key := range s.keys[start:min(end, start+int(request.Limit))] {
		response.Kvs = append(response.Kvs, &mvccpb.KeyValue{Key: []byte(key)})
		s.returnedKeys = append(s.returnedKeys, key)
	}
	return response, nil
}

func TestScanReadsEachKeyOnceAndCountsFew(t *testing.T) {
	const keyCount = 500_000
	random := rand.New(rand.NewPCG(1, 2))
	for name, newKey := range map[string]func(int) string{
		"decimal": func(index int) string { return fmt.Sprintf("bulk/%07d", index) },
		"paths": func(index int) string {
			return fmt.Sprintf("/registry/kind-%d/namespace-%d/%x", index%7, random.IntN(1+index%300), random.Uint64())
		},
		"extreme bytes": func(int) string {
			var key strings.Builder
			for range 1 + random.IntN(15) {
				key.WriteByte("\x00\x01a\xfe\xff"[random.IntN(5)])
			}
			return key.String()
		},
	} {
		store := &countingStore{}
		for index := range keyCount {
			store.keys = append(store.keys, newKey(index))
		}
		slices.Sort(store.keys)
		store.keys = slices.Compact(store.keys)
		_, err := scanKeys(t.Context(), store, &replication.ScanRequest{})
		testsupport.RequireNoError(t, err)
		if !slices.Equal(store.returnedKeys, store.keys) {
			t.Errorf("%s: the scan read %d keys, expected each of %d", name, len(store.returnedKeys), len(store.keys))
		}
		// Pages that reach to the last key count each key about 20 times.
		if store.visitedCount > 12*len(store.keys) || store.callCount > len(store.keys)/100 {
			t.Errorf("%s: %d calls counted %d keys, expected at most 0.01 and 12 for each of %d keys",
				name, store.callCount, store.visitedCount, len(store.keys))
		}
	}
}

func TestComparisonCountsOnlyOnePageAtATimeOnTheLeader(t *testing.T) {
	var keys []string
	for index := range 4 * maxScanKeyCount {
		keys = append(keys, fmt.Sprintf("bulk/%07d", index))
	}
	for name, test := range map[string]struct {
		leaderKeys      []string
		expectsEquality bool
	}{
		"equal": {keys, true}, "missing key": {slices.Delete(slices.Clone(keys), 999, 1000), false},
		"first key": {slices.Concat([]string{"\x00"}, keys), false},
		"last key":  {slices.Concat(keys, []string{"\xff\xff"}), false},
	} {
		leader := &countingStore{keys: test.leaderKeys}
		isEqual, err := compareKeys(t.Context(), leader, &countingStore{keys: keys}, 1)
		testsupport.RequireNoError(t, err)
		if isEqual != test.expectsEquality || leader.visitedCount > len(leader.keys) {
			t.Errorf("%s: the comparison returned %t, and the leader counted %d keys; expected %t and at most %d", name,
				isEqual, leader.visitedCount, test.expectsEquality, len(leader.keys))
		}
	}
}
