package etcdgateway

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/zorvanne/cutover/kv"
)

// runCallers sends the calls of 1,000 callers through slots for 10 s. It returns the answers a second, and the longest
// duration of serve after the first second.
func runCallers(t *testing.T, serve func()) (answerRate int, longestDelay time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		limit := newAdaptiveSlots()
		limit.recordRoundTrip(0, time.Millisecond)
		var mutex sync.Mutex
		var callers sync.WaitGroup
		start, answerCount := time.Now(), 0
		for range 1000 {
			callers.Go(func() {
				for time.Since(start) < 10*time.Second {
					if limit.acquire(t.Context()) != nil {
						continue
					}
					sendTime := time.Now()
					serve()
					limit.recordRoundTrip(1, time.Since(sendTime))
					limit.release()
					mutex.Lock()
					if elapsed := time.Since(start); elapsed > time.Second && elapsed <= 10*time.Second {
						answerCount, longestDelay = answerCount+1, max(longestDelay, time.Since(sendTime))
					}
					mutex.Unlock()
				}
			})
		}
		callers.Wait()
		answerRate = answerCount / 9
		if limit.usedCount != 0 || limit.waiters.Len() != 0 {
			t.Errorf("%d slots are used and %d requests wait, expected none", limit.usedCount, limit.waiters.Len())
		}
	})
	return answerRate, longestDelay
}

func TestSlotsKeepTheBacklogOutOfASaturatedCluster(t *testing.T) {
	var mutex sync.Mutex
	var idleTime time.Time
	answerRate, longestDelay := runCallers(t, func() {
		mutex.Lock()
		idleTime = time.Now().Add(max(time.Until(idleTime), 0) + 4*time.Millisecond)
		delay := time.Until(idleTime)
		mutex.Unlock()
		time.Sleep(delay)
	})
	if answerRate < 249 || longestDelay > 200*time.Millisecond {
		t.Errorf("etcd answered %d calls/s within %v, expected 250 within 200ms", answerRate, longestDelay)
	}
}

func TestSlotsDoNotLimitADistantCluster(t *testing.T) {
	const roundTrip = 200 * time.Millisecond
	answerRate, _ := runCallers(t, func() { time.Sleep(roundTrip) })
	if expected := maxSlotCount * int(time.Second/roundTrip); answerRate < expected*9/10 {
		t.Errorf("etcd answered %d calls/s, expected about %d", answerRate, expected)
	}
}

func TestSharedReadsGetTheirOwnResults(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		errRefused := errors.New("refused")
		var callCount atomic.Int64
		reader := newKeyReader(t.Context(), func(_ context.Context, request *pb.TxnRequest) (*pb.TxnResponse, error) {
			callCount.Add(1)
			time.Sleep(time.Millisecond)
			response := &pb.TxnResponse{}
			for _, operation := range request.Success {
				key := operation.GetRequestRange().Key
				if string(key) == "250" || len(request.Success) > maxSharedReadCount {
					return nil, errRefused
				}
				read := &pb.ResponseOp_ResponseRange{
					ResponseRange: &pb.RangeResponse{Kvs: []*mvccpb.KeyValue{{Key: key}}},
				}
				response.Responses = append(response.Responses, &pb.ResponseOp{Response: read})
			}
			return response, nil
		})
		readKeys := func(keyCount int) {
			var callers sync.WaitGroup
			for index := range keyCount {
				callers.Go(func() {
					key := fmt.Sprint(index)
					response, err := reader.executeOp(t.Context(),
						kv.Op{Range: &kv.RangeRequest{Keys: kv.SingleKey(key)}})
					if errors.Is(err, errRefused) != (index == 250) ||
						err == nil && string(response.Responses[0].GetResponseRange().Kvs[0].Key) != key {
						t.Errorf("the read of key %s returned %v with error %v", key, response, err)
					}
				})
			}
			callers.Wait()
		}
		readKeys(250)
		if callCount.Load() > readWorkerCount+3 {
			t.Errorf("250 reads took %d calls, expected at most %d", callCount.Load(), readWorkerCount+3)
		}
		readKeys(251)
	})
}
