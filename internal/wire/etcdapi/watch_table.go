package etcdapi

import (
	"bytes"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"github.com/zorvanne/cutover/internal/network/access"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

const (
	// noWatchID is the ID of a refusal, and of a progress response for the whole stream.
	noWatchID = -1
	// maxFragmentBytes is the size past which a watch that asked for fragments gets them.
	maxFragmentBytes = 2<<20 - 4<<10
	// maxNodeResponseBytes fits the default receive limit of the npm package, which cannot reassemble fragments.
	maxNodeResponseBytes = 4<<20 - 4<<10
	maxEventStructCount  = 4096
	// noResumePoint is the header revision of a response that ends inside a revision. A watch that resumes after it
	// ends as compacted.
	noResumePoint = -2

	reasonEmptyRange  = "mvcc: watcher range is empty"
	reasonDuplicateID = "mvcc: duplicate watch ID provided on the WatchStream"
)

// watch is one etcd watch. Clients may reuse an etcd ID, so each watch has a separate session ID.
type watch struct {
	etcdID    int64
	sessionID kv.WatchID
	// requestedStart is the client's start revision, 0 included.
	requestedStart kv.Revision
	// resumeAfter is the revision after which the client would resume. A progress
	// response below it would make the client receive events twice.
	resumeAfter kv.Revision
	// knownResumeAfter is the last resumeAfter that the client derived from its own request or from an event, or 0.
	knownResumeAfter         kv.Revision
	fragment, progressNotify bool
	caughtUp                 bool
	// caughtUpAt is watchTable.updateCount at the Update in which the watch caught up.
	caughtUpAt int64
	// compactionAtCreate is a revision whose events have no prev_kv, as in etcd, or 0.
	compactionAtCreate kv.Revision
	// sentEvents is true if the watch had events in this progress_notify interval.
	sentEvents bool
}

// WatchLimiter is a kv.Session that can say in advance that it would refuse a watch.
type WatchLimiter interface {
	CheckWatchLimits(keys kv.KeyRange) *kv.Error
}

// watchTable translates between one etcd watch stream and one kv.Session. It does no
// I/O: each method adds to responses and message, which the caller sends in that order.
type watchTable struct {
	newHeader func(kv.Revision) *pb.ResponseHeader
	// library determines what the client concludes from a header.
	library replication.EtcdLibrary
	// policy and limiter may be nil.
	policy    *access.Policy
	limiter   WatchLimiter
	responses []*pb.WatchResponse
	message   kv.SessionMessage

	byEtcdID      map[int64]*watch
	bySessionID   map[kv.WatchID]*watch
	nextEtcdID    int64
	lastSessionID kv.WatchID
	// uncertainWatches holds the progress_notify watches whose last event is at an uncertain revision.
	// A watch that resumes after such an event ends as compacted.
	uncertainWatches map[*watch]struct{}
	// laggingCount is the number of watches that are not yet caughtUp.
	laggingCount int
	// head is the highest revision seen so far.
	head kv.Revision
	// compaction is the highest compaction revision that has ended a watch.
	compaction kv.Revision
	// createCompaction is resolvedRequest.compaction of the request that is being handled.
	createCompaction kv.Revision
	// progress is the latest Progress, and progressAt the updateCount at its Update.
	progress                kv.Revision
	progressAt, updateCount int64
	// progressTarget is the revision that the unanswered progress request waits for, or 0.
	progressTarget kv.Revision
	// notifyDue makes the next Update's Progress go to the idle progress_notify watches.
	notifyDue bool
}

func newWatchTable(newHeader func(kv.Revision) *pb.ResponseHeader, library replication.EtcdLibrary) *watchTable {
	return &watchTable{
		newHeader: newHeader, library: library,
		byEtcdID: map[int64]*watch{}, bySessionID: map[kv.WatchID]*watch{}, uncertainWatches: map[*watch]struct{}{},
	}
}

// handleRequest applies request. head is the store's revision after the request arrived; a cancel needs none.
// isResumed lets a watch start before the compaction revision.
func (t *watchTable) handleRequest(request *pb.WatchRequest, head kv.Revision, isResumed bool) {
	t.head = max(t.head, head)
	switch {
	case request.GetCreateRequest() != nil:
		t.createWatch(request.GetCreateRequest(), head, isResumed)
	case request.GetCancelRequest() != nil:
		if w, found := t.byEtcdID[request.GetCancelRequest().GetWatchId()]; found {
			t.removeWatch(w)
			t.message.Cancel = append(t.message.Cancel, w.sessionID)
			t.responses = append(t.responses,
				&pb.WatchResponse{Header: t.newHeader(t.head), WatchId: w.etcdID, Canceled: true})
		}
	case request.GetProgressRequest() != nil:
		t.progressTarget, t.message.RequestProgress = t.head, true
	}
}

func (t *watchTable) createWatch(request *pb.WatchCreateRequest, head kv.Revision, isResumed bool) {
	keys := kv.KeyRange{Key: request.GetKey(), End: request.GetRangeEnd()}
	if len(keys.Key) == 0 {
		keys.Key = []byte{0}
	}
	if reason := t.findRefusalReason(request, keys); reason != "" {
		t.refuseWatch(request, head, reason)
		return
	}
	t.lastSessionID++
	w := &watch{
		etcdID: request.GetWatchId(), sessionID: t.lastSessionID,
		requestedStart: kv.Revision(request.GetStartRevision()),
		resumeAfter:    head, fragment: request.GetFragment(), progressNotify: request.GetProgressNotify(),
		compactionAtCreate: t.createCompaction,
	}
	if w.etcdID == 0 {
		w.etcdID = t.allocateEtcdID()
	}
	if w.requestedStart > 0 {
		w.resumeAfter, w.knownResumeAfter = w.requestedStart-1, w.requestedStart-1
	}
	t.byEtcdID[w.etcdID], t.bySessionID[w.sessionID] = w, w
	t.laggingCount++
	t.responses = append(t.responses,
		&pb.WatchResponse{Header: t.newHeader(t.getCreatedRevision(w, head)), WatchId: w.etcdID, Created: true})
	if t.library == replication.LibraryClientv3 && w.requestedStart == 0 && w.progressNotify {
		// clientv3 would resume at head, not after it. An application that asked for no progress may not expect a
		// response without events.
		t.responses = append(t.responses, &pb.WatchResponse{Header: t.newHeader(head), WatchId: w.etcdID})
	}
	t.message.Attach = append(t.message.Attach, kv.WatchRequest{
		ID: w.sessionID, Keys: keys, StartRevision: w.resumeAfter + 1, WithPrevious: request.GetPrevKv(),
		SkipPuts:    slices.Contains(request.GetFilters(), pb.WatchCreateRequest_NOPUT),
		SkipDeletes: slices.Contains(request.GetFilters(), pb.WatchCreateRequest_NODELETE),
		// A compaction between reading head and attaching must not end a watch from now.
		Resume: w.requestedStart == 0 || isResumed && w.requestedStart >= t.compaction,
	})
}

// getCreatedRevision returns the header revision of the response that confirms w. The npm package
// resumes after that revision, and jetcd no earlier than at it. clientv3 keeps its start revision.
func (t *watchTable) getCreatedRevision(w *watch, head kv.Revision) kv.Revision {
	switch t.library {
	case replication.LibraryClientv3:
		return head
	case replication.LibraryNode:
		return w.resumeAfter
	}
	return min(head, w.resumeAfter)
}

func (t *watchTable) refuseWatch(request *pb.WatchCreateRequest, head kv.Revision, reason string) {
	t.responses = append(t.responses, &pb.WatchResponse{
		Header: t.newHeader(head), WatchId: noWatchID, Created: true, Canceled: true, CancelReason: reason,
	})
	if t.library == replication.LibraryNode && request.GetProgressNotify() {
		// The npm package sends no further create until it has a confirmation for this one. In the other order, its
		// create() would succeed.
		t.responses = append(t.responses,
			&pb.WatchResponse{Header: t.newHeader(noResumePoint), WatchId: t.allocateEtcdID(), Created: true})
	}
}

func (t *watchTable) findRefusalReason(request *pb.WatchCreateRequest, keys kv.KeyRange) string {
	switch {
	case t.policy.AdmitRead(keys) != nil:
		return rpctypes.ErrGRPCPermissionDenied.Error()
	case request.GetStartRevision() < 0:
		return rpctypes.ErrCompacted.Error()
	case !keys.IsSingleKey() && !keys.IsUnbounded() && bytes.Compare(keys.Key, keys.End) >= 0:
		return reasonEmptyRange
	case request.GetWatchId() != 0 && t.byEtcdID[request.GetWatchId()] != nil:
		return reasonDuplicateID
	case t.limiter != nil:
		// clientv3 shows the application the reason only if the watch was never created.
		if refusal := t.limiter.CheckWatchLimits(keys); refusal != nil {
			return "cutover: " + refusal.Message
		}
	}
	return ""
}

func (t *watchTable) allocateEtcdID() int64 {
	for t.byEtcdID[t.nextEtcdID] != nil {
		t.nextEtcdID++
	}
	t.nextEtcdID++
	return t.nextEtcdID - 1
}

func (t *watchTable) removeWatch(w *watch) {
	t.markCaughtUp(w)
	delete(t.byEtcdID, w.etcdID)
	delete(t.bySessionID, w.sessionID)
	delete(t.uncertainWatches, w)
}

func (t *watchTable) markCaughtUp(w *watch) {
	if w != nil && !w.caughtUp {
		w.caughtUp, w.caughtUpAt = true, t.updateCount
		t.laggingCount--
	}
}

// handleUpdate applies update. It returns an error if the whole stream must end.
func (t *watchTable) handleUpdate(update *kv.Update) error {
	t.head = max(t.head, update.Progress)
	t.updateCount++
	if update.Progress > 0 {
		t.progress, t.progressAt = update.Progress, t.updateCount
	}
	for _, batch := range update.Watches {
		if w, found := t.bySessionID[batch.ID]; found && len(batch.Events) > 0 {
			t.addEvents(w, batch.Events)
			delete(t.uncertainWatches, w)
			if batch.GapEnd > w.resumeAfter && w.progressNotify {
				t.uncertainWatches[w] = struct{}{}
			}
		}
	}
	for _, id := range update.CaughtUp {
		t.markCaughtUp(t.bySessionID[id])
	}
	for i := range update.Ended {
		end := &update.Ended[i]
		w, found := t.bySessionID[end.ID]
		if !found {
			continue
		}
		response := &pb.WatchResponse{Header: t.newHeader(0), WatchId: w.etcdID, Canceled: true}
		switch end.Error.Code {
		case kv.CodeCompacted:
			response.CompactRevision, t.compaction = int64(end.Error.CompactRevision),
				max(t.compaction, end.Error.CompactRevision)
		case kv.CodeLimitExceeded:
			// A node has no room for a watch that the client holds. After any other cancellation clientv3 closes the
			// channel without an error. A client that watches again from the compaction revision misses and repeats
			// nothing.
			response.CompactRevision, response.CancelReason = int64(w.resumeAfter+1), "cutover: "+end.Error.Message
		default:
			// clientv3 hides the reason of a cancellation from the application, so the stream ends instead.
			return convertError(&end.Error)
		}
		t.removeWatch(w)
		t.responses = append(t.responses, response)
	}
	if update.Progress > 0 {
		t.advanceUncertainWatches(update.Progress)
		t.answerProgressRequest(update.Progress)
		t.notifyIdleWatches(update.Progress)
	}
	return nil
}

// addEvents keeps the fragments of one response adjacent, because clientv3 has one reassembly buffer per stream.
func (t *watchTable) addEvents(w *watch, events []kv.Event) {
	w.resumeAfter, w.sentEvents = events[len(events)-1].KV.ModRevision, true
	t.head, w.knownResumeAfter = max(t.head, w.resumeAfter), w.resumeAfter
	for remaining := events; len(remaining) > 0; {
		// The header is not at head, because the npm client etcd3 resumes after it and more events may be pending.
		var count int
		revision := w.resumeAfter
		switch {
		case w.fragment:
			count = countFragmentEvents(remaining, maxFragmentBytes)
		case t.library == replication.LibraryNode && w.progressNotify:
			count, revision = splitNodeResponse(remaining)
		default:
			count = countWholeRevisionEvents(remaining)
			revision = remaining[count-1].KV.ModRevision
		}
		response := &pb.WatchResponse{
			Header: t.newHeader(revision), WatchId: w.etcdID, Fragment: w.fragment && count < len(remaining),
		}
		w.setEvents(response, remaining[:count])
		t.responses, remaining = append(t.responses, response), remaining[count:]
	}
}

// setEvents stores over maxEventStructCount events in their encoded form, as unknown fields. Their structs would take
// more memory than the events are charged.
func (w *watch) setEvents(response *pb.WatchResponse, events []kv.Event) {
	convertEvent := func(converter *eventConverter, event kv.Event) *mvccpb.Event {
		if event.KV.ModRevision == w.compactionAtCreate {
			event.Previous = nil
		}
		return converter.convertEvent(event)
	}
	if len(events) <= maxEventStructCount {
		response.Events = convertSlice(events,
			func(event kv.Event) *mvccpb.Event { return convertEvent(new(eventConverter), event) })
		return
	}
	var converter eventConverter
	single, size := &pb.WatchResponse{Events: make([]*mvccpb.Event, 1)}, 0
	for _, event := range events {
		single.Events[0] = convertEvent(&converter, event)
		size += proto.Size(single)
	}
	encoded := make([]byte, 0, size)
	for _, event := range events {
		single.Events[0] = convertEvent(&converter, event)
		encoded, _ = proto.MarshalOptions{}.MarshalAppend(encoded, single) // Only a string can fail.
	}
	response.ProtoReflect().SetUnknown(encoded)
}

// countWholeRevisionEvents returns how many of events the next response holds. It joins revisions only within
// maxNodeResponseBytes, which is also gRPC's default limit. An event's size exceeds that of its encoding.
func countWholeRevisionEvents(events []kv.Event) int {
	if events[0].KV.ModRevision == events[len(events)-1].KV.ModRevision {
		return len(events)
	}
	size, revisionStart := 0, 0
	for index, event := range events {
		if event.KV.ModRevision != events[revisionStart].KV.ModRevision {
			revisionStart = index
		}
		if size += event.GetSize(); size > maxNodeResponseBytes && revisionStart > 0 {
			return revisionStart
		}
	}
	return len(events)
}

// splitNodeResponse returns how many of events the next response to the npm package holds, and its header revision.
// It splits a revision only if that alone exceeds maxNodeResponseBytes.
func splitNodeResponse(events []kv.Event) (count int, revision kv.Revision) {
	maxCount := countFragmentEvents(events, maxNodeResponseBytes)
	for count = maxCount; count > 0; count-- {
		if last := events[count-1].KV.ModRevision; count == len(events) || last != events[count].KV.ModRevision {
			return count, last
		}
	}
	return maxCount, noResumePoint
}

// countFragmentEvents returns how many of events fit in maxBytes, and at least 1.
func countFragmentEvents(events []kv.Event, maxBytes int) int {
	const maxTagAndLengthBytes = 5
	size, converter := 0, new(eventConverter)
	for i, event := range events {
		size += proto.Size(converter.convertEvent(event)) + maxTagAndLengthBytes
		if size > maxBytes && i > 0 {
			return i
		}
	}
	return len(events)
}

// answerProgressRequest answers once progress holds for every watch. Like etcd, it
// drops the request if there is no watch, or if one starts at a future revision. Unlike etcd,
// it answers for a watch that starts at the next revision, as every resumed watch does.
func (t *watchTable) answerProgressRequest(progress kv.Revision) {
	if t.progressTarget == 0 {
		return
	}
	dropped, answerable := len(t.bySessionID) == 0, t.laggingCount == 0 && progress >= t.progressTarget
	for _, w := range t.bySessionID {
		dropped = dropped || w.requestedStart > t.head+1
		answerable = answerable && progress >= w.resumeAfter
	}
	if dropped || answerable {
		t.progressTarget = 0
	}
	if dropped || !answerable {
		return
	}
	for _, w := range t.bySessionID {
		w.resumeAfter = progress
	}
	t.responses = append(t.responses, &pb.WatchResponse{Header: t.newHeader(progress), WatchId: noWatchID})
}

// advanceUncertainWatches gives each of uncertainWatches a resume point after the gap. progress is never uncertain.
func (t *watchTable) advanceUncertainWatches(progress kv.Revision) {
	for w := range t.uncertainWatches {
		if w.caughtUp && progress > w.resumeAfter {
			w.resumeAfter = progress
			t.responses = append(t.responses, &pb.WatchResponse{Header: t.newHeader(progress), WatchId: w.etcdID})
			delete(t.uncertainWatches, w)
		}
	}
}

func (t *watchTable) notifyIdleWatches(progress kv.Revision) {
	if !t.notifyDue {
		return
	}
	t.notifyDue = false
	for _, w := range t.bySessionID {
		if w.progressNotify && w.caughtUp && !w.sentEvents && progress >= max(w.resumeAfter, w.requestedStart) {
			w.resumeAfter = progress
			t.responses = append(t.responses, &pb.WatchResponse{Header: t.newHeader(progress), WatchId: w.etcdID})
		}
		w.sentEvents = false
	}
}

// hasProgress reports whether progress holds for w. It says nothing about a watch that caught up later.
func (t *watchTable) hasProgress(w *watch) bool { return w.caughtUp && w.caughtUpAt <= t.progressAt }

func (t *watchTable) hasOnlyNotifiedWatches() bool {
	for _, w := range t.bySessionID {
		if !w.progressNotify {
			return false
		}
	}
	return true
}

// addResumePoints sends a progress response to each watch that asked for them.
// Without one, clientv3 resumes an idle watch at its last event, which may have been compacted, and a
// watch without events at the revision of its creation, which repeats that revision's events.
// It omits a resume point that the client has: clientv3 before 3.5.8 resumes at a progress revision, not after it.
func (t *watchTable) addResumePoints() {
	for _, w := range t.bySessionID {
		if t.hasProgress(w) {
			w.resumeAfter = max(w.resumeAfter, t.progress)
		}
		if w.progressNotify && w.resumeAfter > w.knownResumeAfter && w.resumeAfter <= t.head {
			t.responses = append(t.responses, &pb.WatchResponse{Header: t.newHeader(w.resumeAfter), WatchId: w.etcdID})
		}
	}
}
