package consensus

import (
	"context"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// Past either bound of the appender's queue, a follower drops appends and a leader holds commands.
const (
	maxBacklogTasks = 16384
	maxBacklogBytes = 256 << 20
)

// commitRecordTicks is how long the log and the commit index must be unchanged before that index is written by itself.
// Until then the next entry is likely to carry it, and would have to wait for the extra sync.
const commitRecordTicks = 7

// appendTask is one of Raft's storage messages, with the data of its snapshot if it has one.
type appendTask struct {
	message  *raftpb.Message
	snapshot *checkpoint
}

// appender writes the log. Everything that queued during one fsync shares the next.
type appender struct {
	node    *Node
	applier *applier
	queue   *mailbox[appendTask]
	// pendingCount and pendingBytes describe the tasks that are queued or being written.
	pendingCount, pendingBytes atomic.Int64
	slowWrites                 *slowStage

	// queuedTerm and queuedVote belong to the loop: the newest values enqueued.
	queuedTerm, queuedVote uint64
	// commitIndex and quietTickCount belong to the loop too: the argument of the last tick, and the idle ticks since it
	// changed.
	commitIndex    uint64
	quietTickCount int

	// The next write. state is nil unless a task has the term and vote.
	state     *raftpb.HardState
	entries   []*raftpb.Entry
	responses []*raftpb.Message
}

func newAppender(n *Node, applier *applier) *appender {
	return &appender{
		node: n, applier: applier, queue: newMailbox[appendTask](), queuedTerm: n.storage.term,
		queuedVote:  n.storage.vote,
		commitIndex: max(n.storedCommitIndex, n.checkpoints.getID().Index), quietTickCount: commitRecordTicks,
		slowWrites: newSlowStage(n.logger, "a log write was slow; check the disk"),
	}
}

// enqueue accepts a storage message from the loop. A change of the commit index
// alone is left to tick.
func (a *appender) enqueue(task appendTask) {
	message := task.message
	if message.Term != nil && (message.GetTerm() != a.queuedTerm || message.GetVote() != a.queuedVote) {
		a.queuedTerm, a.queuedVote = message.GetTerm(), message.GetVote()
	} else {
		message.Term = nil
	}
	if message.Term == nil && task.snapshot == nil && len(message.GetEntries()) == 0 && a.isIdle() {
		// Nothing is left to wait for. The inbox keeps the responses in order.
		if len(message.GetResponses()) > 0 {
			a.node.inbox.push(event{responses: message.GetResponses()})
		}
		return
	}
	a.pushTask(task)
}

// tick writes a commitIndex that no entry has followed, because checkHistory needs it after a restart.
func (a *appender) tick(commitIndex uint64) {
	if commitIndex != a.commitIndex {
		a.commitIndex, a.quietTickCount = commitIndex, 0
	}
	if a.quietTickCount < commitRecordTicks && a.isIdle() {
		a.quietTickCount++
		if a.quietTickCount == commitRecordTicks {
			a.pushTask(appendTask{message: &raftpb.Message{Term: new(a.queuedTerm), Vote: new(a.queuedVote)}})
		}
	}
}

func (a *appender) pushTask(task appendTask) {
	a.pendingCount.Add(1)
	a.pendingBytes.Add(sumEntrySizes(task.message))
	a.queue.push(task)
}

func (a *appender) isIdle() bool { return a.pendingCount.Load() == 0 }

func (a *appender) isBacklogFull() bool {
	return a.pendingCount.Load() >= maxBacklogTasks || a.pendingBytes.Load() >= maxBacklogBytes
}

func sumEntrySizes(message *raftpb.Message) (byteCount int64) {
	for _, entry := range message.GetEntries() {
		byteCount += int64(getEntrySize(entry))
	}
	return byteCount
}

func (a *appender) run(ctx context.Context) error {
	var tasks []appendTask
	for {
		select {
		case <-a.queue.wake:
		case <-ctx.Done():
			return ctx.Err()
		}
		tasks = a.queue.take(tasks)
		a.node.logWriteStart.Store(new(time.Now()))
		var byteCount int64
		for _, task := range tasks {
			byteCount += sumEntrySizes(task.message)
			if err := a.addTask(task); err != nil {
				return err
			}
		}
		if err := a.write(); err != nil {
			return err
		}
		duration := time.Since(*a.node.logWriteStart.Swap(nil))
		a.node.logWriteDuration.Store(int64(duration))
		a.slowWrites.recordDuration(duration)
		a.pendingBytes.Add(-byteCount)
		a.pendingCount.Add(-int64(len(tasks)))
	}
}

func (a *appender) addTask(task appendTask) error {
	message, entries := task.message, task.message.GetEntries()
	isContiguous := len(entries) == 0 || len(a.entries) == 0 ||
		entries[0].GetIndex() == a.entries[len(a.entries)-1].GetIndex()+1
	// After a restart, the term of a record decides whether its entries were accepted.
	skipsTerm := len(a.entries) > 0 && message.GetTerm() > a.entries[0].GetTerm()+1
	if !isContiguous || skipsTerm {
		if err := a.write(); err != nil {
			return err
		}
	}
	if message.Term != nil {
		a.state = &raftpb.HardState{Term: message.Term, Vote: message.Vote}
	}
	if task.snapshot != nil {
		if err := a.installSnapshot(task.snapshot); err != nil {
			return err
		}
	}
	a.entries = append(a.entries, entries...)
	a.responses = append(a.responses, message.GetResponses()...)
	return nil
}

// write makes the collected state durable, then visible to polls,
// and only then releases the responses that depend on it.
func (a *appender) write() error {
	if a.state != nil || len(a.entries) > 0 {
		if hook := a.node.tuning.beforeAppend; hook != nil {
			hook()
		}
		if err := a.node.saveMembers(); err != nil {
			return err
		}
		state := a.node.getStateToWrite(a.state)
		if err := a.node.appendAndSync(state, a.entries); err != nil {
			return err
		}
		a.node.storage.setVote(state.GetTerm(), state.GetVote())
		for _, entry := range a.entries {
			a.node.storage.recordAcceptance(entry, state.GetTerm())
		}
		if len(a.entries) > 0 {
			a.node.storage.setDurableEnd(getEntryID(a.entries[len(a.entries)-1]))
		}
	}
	if len(a.responses) > 0 {
		a.node.inbox.push(event{responses: a.responses})
	}
	a.state, a.entries, a.responses = nil, nil, nil
	return nil
}

// installSnapshot replaces the log with a checkpoint. After a crash between its
// two steps, loadStoredState finds a log that does not continue the checkpoint
// and ignores it. The state machine restores meanwhile, so the log keeps growing.
func (a *appender) installSnapshot(snapshot *checkpoint) error {
	if err := a.write(); err != nil {
		return err
	}
	if err := a.node.checkpoints.save(*snapshot); err != nil {
		return err
	}
	if err := a.node.disk.ResetLog(); err != nil {
		return err
	}
	a.applier.queue.push(applyTask{snapshot: snapshot})
	a.node.storage.setDurableEnd(snapshot.id)
	return nil
}
