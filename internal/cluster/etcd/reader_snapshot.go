package etcd

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"github.com/zorvanne/cutover/internal/base/snapshot"
	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/wire/etcdapi"
	"github.com/zorvanne/cutover/kv"
)

const (
	// maxSpoolBytes bounds the spool's file, give or take one response. What follows needs another round.
	maxSpoolBytes = 4 << 30
	// batchBytes is about the size in which the events of a file are queued.
	batchBytes = 1 << 20
	// snapshotRetryDelay is for how long mirrors use watches after a temporary file has failed.
	snapshotRetryDelay = time.Minute
)

// snapshotBackoff holds the SystemClock's time before which no reader of a Client copies a snapshot.
type snapshotBackoff struct{ retryTime atomic.Int64 }

func (b *snapshotBackoff) isOver() bool { return int64(SystemClock{}.GetTime()) >= b.retryTime.Load() }

func (b *snapshotBackoff) recordFailure() {
	b.retryTime.Store(int64(SystemClock{}.GetTime() + snapshotRetryDelay))
}

// spool is a file of watch responses. One goroutine appends while another reads.
type spool struct {
	file *os.File
	// byteCount ends with a whole response.
	byteCount atomic.Int64
}

// createTemporaryFile returns a file without a name, so that no crash leaves clients' data behind.
func createTemporaryFile() (*os.File, error) {
	file, err := os.CreateTemp("", "cutover-backlog-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// readSnapshotAndSpool queues the revisions through head from a snapshot, which etcd copies without a lock. Meanwhile
// it spools the later ones, whose watch therefore never lags. It queues those until the caller of Read has caught up.
func (r *memberReader) readSnapshotAndSpool(head int64) (err error) {
	defer func() {
		if _, isOfFile := errors.AsType[*fs.PathError](err); isOfFile || errors.Is(err, snapshot.ErrInvalid) ||
			errors.Is(err, snapshot.ErrAuthEnabled) {
			r.client.snapshotBackoff.recordFailure()
			err = fmt.Errorf("read the revisions after %d from a snapshot of %d bytes in %s "+
				"(set TMPDIR to change that); using watches for %s: %w",
				r.after, r.status.DbSize, os.TempDir(), snapshotRetryDelay, err)
		}
	}()
	later := &spool{}
	if later.file, err = createTemporaryFile(); err != nil {
		return err
	}
	defer later.file.Close()
	ctx, cancel := context.WithCancelCause(r.ctx)
	var task sync.WaitGroup
	defer task.Wait()
	defer cancel(nil)
	round := *r
	round.ctx = ctx
	task.Go(func() {
		if err := round.fillSpool(later, head); err != nil {
			cancel(err)
		}
	})
	if err = round.readSnapshot(head); err == nil {
		err = round.drainSpool(later)
	}
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

// fillSpool appends the revisions after the given one, until the spool is full.
func (r *memberReader) fillSpool(output *spool, after int64) error {
	stream, err := r.openWatch(kv.Prefix(""), after)
	if err != nil {
		return err
	}
	defer stream.close()
	for writer := bufio.NewWriter(output.file); output.byteCount.Load() < maxSpoolBytes; {
		_, response, err := r.receiveRevisions(stream)
		if err != nil {
			return err
		}
		byteCount, err := protodelim.MarshalTo(writer, response)
		if err = errors.Join(err, writer.Flush()); err != nil {
			return err
		}
		output.byteCount.Add(int64(byteCount))
	}
	return nil
}

// drainSpool queues the revisions of input, until the caller of Read is idle and the member has few more.
func (r *memberReader) drainSpool(input *spool) error {
	for offset := int64(0); ; {
		end, batch := input.byteCount.Load(), eventBatch{memberReader: r}
		reader := bufio.NewReaderSize(io.NewSectionReader(input.file, offset, end-offset), batchBytes)
		for {
			var response pb.WatchResponse
			err := protodelim.UnmarshalOptions{MaxSize: -1}.UnmarshalFrom(reader, &response)
			if errors.Is(err, io.EOF) {
				break
			}
			for index := 0; err == nil && index < len(response.Events); index++ {
				err = batch.addEvent(response.Events[index])
			}
			if err != nil {
				return err
			}
		}
		if err := errors.Join(batch.queueEvents(), r.waitUntilIdle()); err != nil {
			return err
		}
		header, err := r.readHead(0)
		if err != nil || end >= maxSpoolBytes || header.Revision-r.after < catchUpRevisionCount {
			return err
		}
		offset = end
	}
}

// waitUntilIdle returns once the caller of Read has taken every response, and has asked for more.
func (r *memberReader) waitUntilIdle() error {
	select {
	case <-r.idleSignal: // It may be older than the last response.
	default:
	}
	return wakeup.WaitForSignal(r.ctx, r.idleSignal, maxScanDuration)
}

// readSnapshot queues the revisions through head, which the member has applied.
func (r *memberReader) readSnapshot(head int64) error {
	file, err := createTemporaryFile()
	if err != nil {
		return err
	}
	defer file.Close()
	if err := r.member.copySnapshot(r.ctx, file); err != nil {
		return err
	}
	contents, _, err := openSnapshot(file)
	if err != nil {
		return err
	}
	// Some releases drop the deletes of the compaction's revision.
	if compaction := int64(contents.Compaction); compaction > r.after {
		return CompactedError{FirstRevision: compaction + 1}
	}
	after, batch := r.after, eventBatch{memberReader: r}
	err = contents.ScanEvents(func(event *kv.Event, _ snapshot.Location) error {
		if revision := int64(event.KV.ModRevision); revision <= after || revision > head {
			return r.ctx.Err()
		}
		event.KV.Key, event.KV.Value = bytes.Clone(event.KV.Key), bytes.Clone(event.KV.Value)
		return batch.addEvent(etcdapi.EncodeEvent(*event))
	})
	if err == nil {
		err = batch.queueEvents()
	}
	if err == nil && r.after != head {
		return fmt.Errorf("%w: it ends at revision %d, expected at least %d", snapshot.ErrInvalid, r.after, head)
	}
	return err
}

// eventBatch collects the next events of a memberReader, and queues them in whole revisions.
type eventBatch struct {
	*memberReader
	events []*mvccpb.Event
	size   int
}

func (b *eventBatch) addEvent(event *mvccpb.Event) (err error) {
	if b.size >= batchBytes && event.Kv.ModRevision != b.events[len(b.events)-1].Kv.ModRevision {
		err = b.queueEvents()
	}
	b.events, b.size = append(b.events, event), b.size+proto.Size(event)
	return err
}

// queueEvents requires that the last revision is complete.
func (b *eventBatch) queueEvents() error {
	revisions, err := splitRevisions(&pb.WatchResponse{Events: b.events}, b.after)
	if len(revisions) > 0 {
		err = b.queueRevisions(b.ctx, revisions, b.size)
	}
	b.events, b.size = nil, 0
	return err
}
