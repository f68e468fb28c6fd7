//go:build faults

package extreme_test

import (
	"bytes"
	"context"
	"fmt"
	"reflect"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/internal/harness/testbed"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/wire"
	"github.com/zorvanne/cutover/kv"
)

const (
	// The values under largePrefix never change. Together they exceed the limit on a write's reply.
	largePrefix     = "large/"
	largeValueCount = 36
	largeValueBytes = 1 << 20

	leasePrefix   = "lease/"
	leaseKeyCount = 1_000_000
	leaseTTL      = 10 * time.Second
	writerCount   = 16
)

var largeValue = bytes.Repeat([]byte("0123456789abcdef"), largeValueBytes/16)

func getLargeKey(prefix string, index int) string { return fmt.Sprintf("%s%03d", prefix, index) }

func (s *site) putLargeValues(prefix string, keyCount int) error {
	for index := range keyCount {
		if _, err := s.library.Put(s.ctx, getLargeKey(prefix, index), largeValue); err != nil {
			return err
		}
	}
	return nil
}

// largeLease is a lease with leaseKeyCount keys.
type largeLease struct {
	*site
	lease  *client.Lease
	prefix string
}

func (s *site) grantLargeLease(name string) *largeLease {
	lease, err := s.library.Grant(s.ctx, leaseTTL)
	s.requireSuccess(err)
	return &largeLease{site: s, lease: lease, prefix: leasePrefix + name + "/"}
}

func (l *largeLease) putKeys() error {
	var writers errgroup.Group
	writers.SetLimit(writerCount)
	for first := 0; first < leaseKeyCount && l.ctx.Err() == nil; first += kv.MaxTxnOps {
		writers.Go(func() error {
			txn := &kv.TxnRequest{}
			for index := first; index < min(first+kv.MaxTxnOps, leaseKeyCount); index++ {
				txn.Then = append(txn.Then, kv.Op{
					Put: &kv.PutRequest{Key: fmt.Appendf(nil, "%s%07d", l.prefix, index), Lease: l.lease.GetID()},
				})
			}
			_, _, err := l.library.Txn(l.ctx, txn)
			return err
		})
	}
	defer l.logEvent("put %d keys under %s", leaseKeyCount, l.prefix)
	return writers.Wait()
}

// endLease checks that a library watch and a stock watch get every delete in one revision, beside watchers that never
// read.
func (l *largeLease) endLease(expires bool) error {
	ctx, cancel := context.WithTimeout(l.ctx, waitTimeout)
	var stalledClients sync.WaitGroup
	defer stalledClients.Wait()
	defer cancel()
	revision, err := l.library.GetRevision(ctx)
	if err != nil {
		return err
	}
	g := &generator{site: l.site, ctx: ctx, stalledClients: &stalledClients}
	for _, r := range []route{l.getLibraryRoute(l.Source, 0), l.getLibraryRoute(l.Target, 0), l.getGatewayRoute(0)} {
		if err := g.startStalledWatches(r, kv.Prefix(l.prefix), revision+1); err != nil {
			return err
		}
	}
	watch, err := l.library.Watch(ctx, kv.Prefix(l.prefix), client.WatchOptions{StartRevision: revision + 1})
	if err != nil {
		return err
	}
	defer watch.Close()
	stock, err := connectStock(l.ListGateways(), nil)
	if err != nil {
		return err
	}
	defer stock.Close()
	stockWatch := stock.Watch(ctx, l.prefix, clientv3.WithPrefix(), clientv3.WithRev(int64(revision+1)))

	if expires {
		l.lease.Abandon()
	} else if _, err := l.library.Revoke(ctx, l.lease.GetID()); err != nil {
		return fmt.Errorf("revoke %s: %w", l.prefix, err)
	}
	events, err := watch.Next(ctx)
	if err != nil || len(events) != leaseKeyCount || events[0].KV.ModRevision != events[len(events)-1].KV.ModRevision {
		//nolint:errorlint // err may be nil
		return fmt.Errorf("the library's watch of %s got %d events and error %v; expected %d in one revision",
			l.prefix, len(events), err, leaseKeyCount)
	}
	response := receiveEvents(stockWatch)
	if len(response.Events) != leaseKeyCount || response.Events[0].Kv.ModRevision != int64(events[0].KV.ModRevision) {
		//nolint:errorlint // as above
		return fmt.Errorf("the stock watch of %s got %d events and error %v; expected %d",
			l.prefix, len(response.Events), response.Err(), leaseKeyCount)
	}
	l.logEvent("the lease of %s ended; expired: %t", l.prefix, expires)
	return nil
}

// receiveEvents skips progress notices. It returns a response without events if the watch has ended.
func receiveEvents(watch clientv3.WatchChan) clientv3.WatchResponse {
	for response := range watch {
		if !response.IsProgressNotify() {
			return response
		}
	}
	return clientv3.WatchResponse{}
}

// compareClusters reads every key from each node's own copy.
func (s *site) compareClusters() error {
	if err := s.waitForMirror(); err != nil {
		return err
	}
	expected, revision, err := s.library.Range(s.ctx, kv.Prefix(""))
	if err != nil {
		return err
	}
	largeCount := 0
	for _, pair := range expected {
		if bytes.HasPrefix(pair.Key, []byte(leasePrefix)) {
			return fmt.Errorf("key %s has outlived its lease", pair.Key)
		}
		if bytes.HasPrefix(pair.Key, []byte(largePrefix)) && bytes.Equal(pair.Value, largeValue) {
			largeCount++
		}
	}
	if largeCount != largeValueCount {
		return fmt.Errorf("%d values under %s are intact; expected %d", largeCount, largePrefix, largeValueCount)
	}
	for _, description := range []plan.Cluster{s.Source, s.Target} {
		for _, address := range description.Endpoints {
			if err := testbed.WaitUntil(s.ctx, waitTimeout, func(ctx context.Context) error {
				connection, err := wire.DialSession(ctx, description.Version, address, kv.Hello{Unmanaged: true}, nil)
				if err != nil {
					return err
				}
				defer connection.Close()
				response, err := connection.Do(ctx, &kv.Request{
					Op: kv.Op{Range: &kv.RangeRequest{Keys: kv.Prefix(""), Revision: revision}}, Monotonic: true,
				})
				if err == nil && !reflect.DeepEqual(response.Result.Range.KVs, expected) {
					s.fail(fmt.Errorf("the %d keys of node %s differ from the primary's %d",
						len(response.Result.Range.KVs), address, len(expected)))
				}
				return err
			}); err != nil {
				return err
			}
		}
	}
	return nil
}
