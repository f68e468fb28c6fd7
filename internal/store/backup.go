package store

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/flow/headroom"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state"
	"github.com/zorvanne/cutover/kv"
)

// A backup pins the node's history, and takes 16 bytes of memory for each key. It uses no disk.
const (
	maxBackupCount = 2
	// backupIdleTimeout ends a backup whose caller has gone, and maxBackupDuration one whose caller is too slow.
	backupIdleTimeout = 15 * time.Second
	maxBackupDuration = time.Hour
	// backupCaptureTimeout bounds the wait for a quorum and for the visibility of the captured position.
	backupCaptureTimeout = 10 * time.Second
)

// backupTable holds the backups that a node is writing.
type backupTable struct {
	mutex   sync.Mutex
	streams map[uint64]*backupStream
	// completedAt is the Unix time in microseconds of the state in the last backup that was reported as saved, or 0.
	completedAt atomic.Int64
}

// backupStream writes a backup only as fast as its blocks are read.
type backupStream struct {
	ctx       context.Context
	cancel    context.CancelFunc
	idleTimer *time.Timer

	// mutex guards the rest, and is held while a block is written.
	mutex     sync.Mutex
	offset    int64
	readBlock func() ([]byte, error, bool)
}

// ReadBackup implements replication.BackupSource.
func (n *Node) ReadBackup(
	ctx context.Context, request *replication.ReadBackupRequest,
) (*replication.BackupBlock, error) {
	if savedAt := request.SavedUnixMicroseconds; request.IsCancelled && savedAt > 0 {
		n.backups.completedAt.Store(savedAt)
		return &replication.BackupBlock{}, nil
	}
	stream, err := n.backups.findStream(request, n.config.Name, n.writeBackup)
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, stream.cancel)()
	data, err := stream.read(request)
	if len(data) == 0 {
		n.backups.remove(request.ID, stream)
	}
	return &replication.BackupBlock{Data: data}, err
}

// findStream begins a stream of write's output if request is the first of its backup.
func (t *backupTable) findStream(
	request *replication.ReadBackupRequest, node string,
	write func(context.Context, context.CancelCauseFunc, io.Writer) error,
) (*backupStream, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch stream := t.streams[request.ID]; {
	case stream != nil:
		return stream, nil
	case request.Offset != 0 || request.IsCancelled:
		return nil, kv.NewError(kv.CodeRefused,
			"node %s has ended the backup: it has restarted, or the backup was not read for %v, took over %v, or held "+
				"compacted history while the node was short of memory or disk", node, backupIdleTimeout,
			maxBackupDuration)
	case len(t.streams) >= maxBackupCount:
		return nil, kv.NewError(kv.CodeLimitExceeded, "node %s is already writing its limit of %d backups", node,
			maxBackupCount)
	}
	stream := &backupStream{}
	parent, cancelWithCause := context.WithCancelCause(context.Background())
	stream.ctx, stream.cancel = context.WithTimeout(parent, maxBackupDuration)
	stream.idleTimer = time.AfterFunc(backupIdleTimeout, stream.cancel)
	var stop func()
	stream.readBlock, stop = iter.Pull2(func(yield func([]byte, error) bool) {
		if err := write(stream.ctx, cancelWithCause, blockWriter(yield)); err != nil && stream.ctx.Err() == nil {
			yield(nil, err)
		}
	})
	context.AfterFunc(stream.ctx, func() {
		stream.mutex.Lock()
		stop()
		stream.mutex.Unlock()
		t.remove(request.ID, stream)
	})
	if t.streams == nil {
		t.streams = map[uint64]*backupStream{}
	}
	t.streams[request.ID] = stream
	return stream, nil
}

func (t *backupTable) remove(id uint64, stream *backupStream) {
	stream.cancel()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.streams[id] == stream {
		delete(t.streams, id)
	}
}

// read returns no data after the last block.
func (s *backupStream) read(request *replication.ReadBackupRequest) ([]byte, error) {
	if request.IsCancelled {
		return nil, nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if request.Offset != s.offset {
		return nil, kv.NewError(kv.CodeInvalidRequest, "the backup is at offset %d, not %d", s.offset, request.Offset)
	}
	s.idleTimer.Stop()
	data, err, _ := s.readBlock()
	if s.ctx.Err() != nil {
		return nil, cmp.Or[error](getSpaceCause(s.ctx),
			kv.NewError(kv.CodeRefused, "the backup was cancelled, or took over %v", maxBackupDuration))
	}
	s.idleTimer.Reset(backupIdleTimeout)
	s.offset += int64(len(data))
	return data, err
}

// blockWriter yields a copy of each write.
type blockWriter func([]byte, error) bool

func (yield blockWriter) Write(data []byte) (int, error) {
	if !yield(bytes.Clone(data), nil) {
		return 0, io.ErrClosedPipe
	}
	return len(data), nil
}

// writeBackup writes blocks of about replication.PageBytes to output, at the pace of a seed.
// cancel ends ctx.
func (n *Node) writeBackup(ctx context.Context, cancel context.CancelCauseFunc, output io.Writer) error {
	image, capturedAt, err := n.captureVisible(ctx)
	if err != nil {
		return err
	}
	defer image.Release()
	if err := image.ReleaseThrough(image.GetBackupLowerBound()); err != nil {
		return err
	}
	defer n.space.readers.register(image.GetBackupLowerBound(), cancel)()
	pace := &backupPace{ctx: ctx, output: output, getShare: n.getCopyShare, sliceStart: time.Now()}
	buffered := bufio.NewWriterSize(pace, replication.PageBytes)
	// A restore adds the backup's age to its revision, so one wrong clock must not date it.
	takenAt := n.raft.GetMedianTime().Add(-time.Since(capturedAt))
	metadata := replication.BackupMetadata{Cluster: n.config.Cluster, UnixMicroseconds: takenAt.UnixMicro()}
	if err := image.WriteBackup(buffered, metadata, pace.pause); err != nil {
		return err
	}
	if err := buffered.Flush(); err != nil {
		return err
	}
	n.config.Logger.Info("wrote a backup", "revision", image.Header.Position.Revision, "duration",
		time.Since(capturedAt))
	return nil
}

// captureVisible returns an image at a visible position that includes every write acknowledged before the call.
func (n *Node) captureVisible(ctx context.Context) (_ *state.Image, capturedAt time.Time, err error) {
	ctx, cancel := context.WithTimeout(ctx, backupCaptureTimeout)
	defer cancel()
	newError := func(cause error) error {
		return kv.NewError(kv.CodeUnavailable,
			"node %s cannot confirm that its copy is current; try a gateway or a node of the primary: %v",
			n.config.Name, cause)
	}
	origin := n.current.Load().Local.Origin
	if err := n.waitUntilCurrent(ctx, origin); err != nil {
		return nil, time.Time{}, newError(err)
	}
	n.mutex.Lock()
	image, capturedAt := n.machine.Capture(), time.Now()
	n.mutex.Unlock()
	err = errRoleChanged
	if image.Header.Control.IsUsable() {
		err = n.waitUntilVisible(ctx, state.Result{Sequence: image.Header.Position.Sequence, Origin: origin})
	}
	if err != nil {
		image.Release()
		return nil, time.Time{}, newError(err)
	}
	return image, capturedAt, nil
}

// waitUntilCurrent is the wait of a linearizable read of the copy from origin, which is never forwarded.
func (n *Node) waitUntilCurrent(ctx context.Context, origin replication.SeedID) error {
	if control := &n.current.Load().Control; !control.IsUsable() {
		return fmt.Errorf("cluster %s is %s, or has just restarted", n.config.Cluster, control.Phase)
	}
	if err := n.raft.ReadBarrier(ctx); err != nil || n.current.Load().IsAuthoritative() {
		return err
	}
	round, _ := n.confirmations.join()
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-round.done:
	}
	if round.err != nil {
		return round.err
	}
	sequence, isShared := n.current.Load().GetReadSequence(round.result)
	if !isShared {
		return errors.New("it does not follow the other cluster")
	}
	return n.waitUntilVisible(ctx, state.Result{Sequence: sequence, Origin: origin})
}

// backupPace limits a backup to a page in headroom.PageInterval, and to half of a thread.
type backupPace struct {
	ctx      context.Context
	output   io.Writer
	getShare func() headroom.Share
	// sliceStart is the end of the last wait, and nextWriteAt the earliest start of the next Write.
	sliceStart, nextWriteAt time.Time
}

func (p *backupPace) pause() error {
	if time.Since(p.sliceStart) >= passSliceDuration {
		wakeup.Sleep(p.ctx, p.getShare().StretchInterval(2*passSliceDuration)-passSliceDuration)
		p.sliceStart = time.Now()
	}
	return p.ctx.Err()
}

func (p *backupPace) Write(data []byte) (int, error) {
	wakeup.Sleep(p.ctx, time.Until(p.nextWriteAt))
	p.nextWriteAt = time.Now().Add(
		p.getShare().StretchInterval(headroom.PageInterval * time.Duration(len(data)) / replication.PageBytes))
	defer func() { p.sliceStart = time.Now() }()
	return p.output.Write(data)
}
