package bench

import (
	"context"
	"errors"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/wire"
	"github.com/zorvanne/cutover/kv"
)

// newV2Reader returns the reader of the v2 target of an etcd source. It uses the nodes' own protocol.
func newV2Reader(planned plan.Cluster, dial network.DialFunc) *etcdReader {
	reader := &etcdReader{}
	for _, address := range planned.Endpoints {
		reader.watchers = append(reader.watchers, func(ctx context.Context) { reader.watchNode(ctx, address, dial) })
	}
	return reader
}

// watchNode is watchMember for a v2 node. Each import gives the cluster another keyspace id.
func (e *etcdReader) watchNode(ctx context.Context, address string, dial network.DialFunc) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timer := time.AfterFunc(e.idleTimeout, cancel)
	defer timer.Stop()
	session, err := wire.DialSession(ctx, codec.V2, address, kv.Hello{Client: 1, Unmanaged: true}, dial)
	if err != nil {
		return
	}
	defer session.Close()
	update, err := session.Receive(ctx)
	if err != nil || update.Notice.Keyspace == 0 {
		return
	}
	cursor, err := session.Do(ctx,
		&kv.Request{Op: kv.Op{Range: &kv.RangeRequest{Keys: kv.KeyRange{Key: []byte(cursorKey)}}}})
	if err != nil {
		return
	}
	recorded, watch := e.selectHistory(uint64(update.Notice.Keyspace)),
		kv.WatchRequest{Keys: kv.Prefix(""), StartRevision: 1}
	if last := recorded.getLast(); last != 0 {
		watch.StartRevision = last + 1
	} else if pairs := cursor.Result.Range.KVs; len(pairs) > 0 {
		watch.StartRevision = pairs[0].CreateRevision
	}
	for watch.StartRevision != 0 && err == nil {
		watch.ID++
		if err = session.Send(&kv.SessionMessage{Attach: []kv.WatchRequest{watch}}); err == nil {
			watch.StartRevision, err = e.recordUpdates(ctx, session, recorded, timer)
		}
	}
}

// recordUpdates returns the revision from which to watch again, if a compaction has ended the session's watch.
func (e *etcdReader) recordUpdates(ctx context.Context, session kv.Session, recorded *etcdHistory,
	timer *time.Timer,
) (kv.Revision, error) {
	for {
		update, err := session.Receive(ctx)
		if err != nil {
			return 0, err
		}
		e.mutex.Lock()
		for _, watch := range update.Watches {
			e.recordProgress(timer)
			for _, event := range watch.Events {
				recorded.addEvent(encodeEvent(event))
			}
		}
		e.mutex.Unlock()
		if len(update.Ended) == 0 {
			continue
		}
		cause := &update.Ended[0].Error
		if !errors.Is(cause, kv.ErrCompacted) {
			return 0, cause
		}
		return cause.CompactRevision + 1, nil
	}
}

func encodeEvent(event kv.Event) *mvccpb.Event {
	pair := event.KV
	encoded := &mvccpb.Event{Kv: &mvccpb.KeyValue{
		Key: pair.Key, Value: pair.Value, Version: pair.Version, Lease: int64(pair.Lease),
		CreateRevision: int64(pair.CreateRevision), ModRevision: int64(pair.ModRevision),
	}}
	if event.Type == kv.EventDelete {
		encoded.Type = mvccpb.DELETE
	}
	return encoded
}
