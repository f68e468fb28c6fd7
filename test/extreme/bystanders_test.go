//go:build faults

package extreme_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/kv"
)

const bystanderInterval = 50 * time.Millisecond

// startBystanders starts an ordinary library client and an ordinary stock client, none of whose calls may fail.
// Each holds a lease, and in each round puts its key, receives that event and reads a large value.
func (s *site) startBystanders() (stopAndCheck func() error) {
	stopped, stop := context.WithCancel(s.ctx)
	var running sync.WaitGroup
	s.t.Cleanup(running.Wait)
	for name, runRound := range map[string]func(context.Context, string) error{
		"library": s.newLibraryBystander(), "stock": s.newStockBystander(),
	} {
		running.Go(func() {
			roundCount, longest := 0, time.Duration(0)
			for ; wakeup.Sleep(stopped, bystanderInterval); roundCount++ {
				ctx, cancel := context.WithTimeout(s.ctx, waitTimeout)
				startedAt := time.Now()
				if err := runRound(ctx, strconv.Itoa(roundCount)); err != nil {
					s.fail(fmt.Errorf("the %s bystander: %w", name, err))
				}
				cancel()
				elapsed := time.Since(startedAt)
				longest = max(longest, elapsed)
				if elapsed > time.Second {
					s.logEvent("a round of the %s bystander took %.2fs", name, elapsed.Seconds())
				}
			}
			s.logEvent("the %s bystander ran %d rounds; the longest took %.2fs", name, roundCount, longest.Seconds())
		})
	}
	return func() error {
		stop()
		running.Wait()
		return context.Cause(s.ctx)
	}
}

var errWrongValue = errors.New("a read of a large key returned another value")

func (s *site) newLibraryBystander() func(context.Context, string) error {
	const key = "bystander/library"
	library, err := s.connectLibrary()
	s.requireSuccess(err)
	s.t.Cleanup(library.Close)
	lease, err := library.Grant(s.ctx, leaseTTL)
	s.requireSuccess(err)
	watch, err := library.Watch(s.ctx, kv.KeyRange{Key: []byte(key)}, client.WatchOptions{})
	s.requireSuccess(err)
	return func(ctx context.Context, value string) error {
		revision, err := library.PutWithLease(ctx, key, []byte(value), lease.GetID())
		if err != nil {
			return fmt.Errorf("put: %w", err)
		}
		events, err := watch.Next(ctx)
		if err != nil || len(events) != 1 || events[0].KV.ModRevision != revision {
			return errors.Join(fmt.Errorf("the watch got %v; expected one event at revision %d", events, revision), err)
		}
		pair, _, err := library.Get(ctx, getLargeKey(largePrefix, 0))
		if err == nil && (pair == nil || !bytes.Equal(pair.Value, largeValue)) {
			return errWrongValue
		}
		return err
	}
}

func (s *site) newStockBystander() func(context.Context, string) error {
	const key = "bystander/stock"
	stock, err := connectStock(s.ListGateways(), nil)
	s.requireSuccess(err)
	s.t.Cleanup(func() { stock.Close() })
	lease, err := stock.Grant(s.ctx, int64(leaseTTL/time.Second))
	s.requireSuccess(err)
	// clientv3 drops the responses that are not received.
	_, err = stock.KeepAlive(s.ctx, lease.ID)
	s.requireSuccess(err)
	watch := stock.Watch(s.ctx, key, clientv3.WithRev(lease.Revision+1))
	return func(ctx context.Context, value string) error {
		put, err := stock.Put(ctx, key, value, clientv3.WithLease(lease.ID))
		if err != nil {
			return fmt.Errorf("put: %w", err)
		}
		if response := receiveEvents(watch); len(response.Events) != 1 ||
			response.Events[0].Kv.ModRevision != put.Header.Revision {
			return errors.Join(fmt.Errorf("the watch got %v; expected one event at revision %d", response.Events,
				put.Header.Revision), response.Err())
		}
		read, err := stock.Get(ctx, getLargeKey(largePrefix, 0))
		if err == nil && (len(read.Kvs) != 1 || !bytes.Equal(read.Kvs[0].Value, largeValue)) {
			return errWrongValue
		}
		return err
	}
}
