package history

import (
	"cmp"
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/zorvanne/cutover/kv"
)

// run is the state of one check.
type run struct {
	*Manifest
	directory string
	load      period
	// clockError is the most by which the times of two shards can disagree.
	clockError microseconds
	steps      []period
	overloads  intervalSet[microseconds]
	shards     []*shard
	sites      []*site
	groups     []*group
	timeline   []secondTally
	logs       []*violationLog
}

// shard is what the passes have learned from one file.
type shard struct {
	*violationLog
	index       int
	recordCount int64
	clients     []*client
	watches     []watch
	scans       []*scan
	// parts is indexed by site.
	parts []sitePart
	meter *meter
}

// site is one keyspace with its own revisions.
type site struct {
	*violationLog
	index        int
	name         string
	faultWindows intervalSet[microseconds]
	// doubleFaults holds the times at which the site had two faults at once.
	doubleFaults intervalSet[microseconds]
	// The model holds the revisions from start to head that are in spans.
	start, head kv.Revision
	spans       []revisionSpan
	// reserved holds Site.ReservedRevisions.
	reserved intervalSet[kv.Revision]
	// lastLoadRevision is the highest revision of a write that was sent before LoadEnd
	// and acknowledged within DrainTimeout of it.
	lastLoadRevision kv.Revision
	// finalRevision is that of the latest complete final scan, or 0.
	finalRevision kv.Revision
	// revisions has an element for each revision of each span, and one after each span; see findRevisionIndex.
	revisions []observedRevision
	locks     revisionLocks
	leases    map[kv.LeaseID]*lease
	model     *model

	unknownOutcomeCount int64
	// unresolved lists, in order, the revisions that no client saw in full.
	unresolved []kv.Revision
}

// group is one client group at one site.
type group struct {
	index int
	site  *site
	name  string
	// overloadWindows exclude the group from the latency and failed-read limits.
	overloadWindows intervalSet[microseconds]
}

// Check reads the whole history in directory and judges it. A violation is part of the
// Result; the error is for a history that cannot be read.
//
// It makes three passes, each over all files in parallel. The first collects the writes,
// whose revisions give the order. The second collects what clients saw of the revisions
// that no acknowledged write claims. Each site's revisions are then replayed into a
// model, against which the third pass checks reads, watches and scans.
func Check(ctx context.Context, directory string) (*Result, error) {
	manifest, err := loadManifest(directory)
	if err != nil {
		return nil, err
	}
	r := newRun(directory, manifest)
	if err := r.readShards(ctx, (*shard).collectRecord); err != nil {
		return nil, err
	}
	r.assignGroups()
	r.updateSites((*site).claimRevisions)
	if err := r.readShards(ctx, (*shard).observeRecord); err != nil {
		return nil, err
	}
	r.updateSites((*site).replayRevisions)
	for _, s := range r.shards {
		s.meter = newMeter(s.violationLog)
	}
	if err := r.readShards(ctx, (*shard).verifyRecord); err != nil {
		return nil, err
	}
	return r.buildResult(), nil
}

func newRun(directory string, manifest *Manifest) *run {
	r := &run{
		Manifest: manifest, directory: directory,
		load:       period{convertTime(manifest.LoadStart), convertTime(manifest.LoadEnd)},
		clockError: microseconds(manifest.ClockError.Microseconds()) + sameMachineClockError,
	}
	r.overloads = manifest.mergeOverloads(0, func(Event) bool { return true })
	r.timeline = make([]secondTally, (r.load.end-r.load.start)/second+1)
	for _, step := range manifest.Steps {
		r.steps = append(r.steps, period{convertTime(step.Start), convertTime(step.End)})
	}
	for index, described := range manifest.Sites {
		var windows, faults []period
		for _, event := range manifest.Events {
			if event.hitsSite(index) {
				windows = append(windows, period{convertTime(event.Start), convertTime(event.End) + recoveryTime})
				faults = append(faults, period{convertTime(event.Start), convertTime(event.End) + restartTime})
			}
		}
		var reserved []interval[kv.Revision]
		for _, bounds := range described.ReservedRevisions {
			reserved = append(reserved, interval[kv.Revision]{bounds[0], bounds[1]})
		}
		r.sites = append(r.sites, &site{
			violationLog: r.newViolationLog(), index: index,
			name:  cmp.Or(described.Name, fmt.Sprintf("site-%d", index+1)),
			start: max(described.StartRevision, 1), faultWindows: mergeIntervals(windows),
			doubleFaults: findOverlaps(faults),
			reserved:     mergeIntervals(reserved),
		})
	}
	for index := range manifest.ShardCount {
		r.shards = append(r.shards,
			&shard{violationLog: r.newViolationLog(), index: index, parts: make([]sitePart, len(r.sites))})
	}
	return r
}

func (r *run) readShards(ctx context.Context, visit func(*shard, *record)) error {
	readers, ctx := errgroup.WithContext(ctx)
	readers.SetLimit(runtime.GOMAXPROCS(0))
	for _, s := range r.shards {
		readers.Go(func() error {
			count, err := readShard(ctx, r.directory, s.index, r.Manifest, func(next *record) { visit(s, next) })
			s.recordCount = count
			return err
		})
	}
	return readers.Wait()
}

func (r *run) updateSites(update func(*site)) {
	var updates sync.WaitGroup
	for _, s := range r.sites {
		updates.Go(func() { update(s) })
	}
	updates.Wait()
}

func (r *run) assignGroups() {
	type groupKey struct {
		site *site
		name string
	}
	groups := map[groupKey]*group{}
	for _, s := range r.shards {
		for _, c := range s.clients {
			if c.groupName == "" {
				continue
			}
			key := groupKey{c.site, c.groupName}
			if groups[key] == nil {
				groups[key] = &group{site: c.site, name: c.groupName}
				r.groups = append(r.groups, groups[key])
			}
			c.group = groups[key]
		}
	}
	slices.SortFunc(r.groups, func(a, b *group) int {
		return cmp.Or(a.site.index-b.site.index, cmp.Compare(a.name, b.name))
	})
	for index, g := range r.groups {
		g.index = index
		g.overloadWindows = r.mergeOverloads(recoveryTime, func(event Event) bool {
			return g.site.index == 0 && event.Target == g.name
		})
	}
}

// verifyRecord is the third pass.
func (s *shard) verifyRecord(r *record) {
	switch r.kind {
	case recordInvoke:
		r.operation.minRevision = s.getClient(r.operation.call.Client).minRevision
	case recordReturn:
		op, c := r.operation, s.getClient(r.operation.call.Client)
		if op.call.Type.isRead() && op.reply.Outcome == OutcomeOK {
			s.verifyRead(op, c)
		}
		if op.showsRevision() {
			c.raiseMinRevision(observation{op.reply.Revision, r.time, c, op.id})
		}
		s.verifyDrained(op, c)
		s.meter.measureOperation(op, c)
	case recordEvents:
		s.verifyEvents(&s.watches[r.watch-1], r.items, r.time)
	case recordEndWatch:
		s.verifyWatchEnd(&s.watches[r.watch-1], r.reason, r.revision, r.time)
	case recordScanItems:
		s.verifyScanItems(s.scans[r.scan-1], r.items)
	case recordEndScan:
		s.verifyScanEnd(s.scans[r.scan-1])
	case recordClose:
		s.verifyOpenWatches(r.time)
	}
}
