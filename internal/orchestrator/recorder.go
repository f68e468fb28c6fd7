package orchestrator

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/metrics"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/internal/orchestrator/dashboard"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/plan/certs"
	"github.com/zorvanne/cutover/internal/replication"
)

// recordInterval separates two polls of a node by a recorder. It keeps a status recent at a quarter of the driver's
// cost.
const recordInterval = core.ReplicaPollInterval

// siteRecorder keeps one site's timeline. Every replica has one for each site, so the
// dashboard and the metrics survive a change of leader and the loss of the quorum.
type siteRecorder struct {
	observer atomic.Pointer[Observer]

	mutex    sync.Mutex
	timeline dashboard.Timeline
	// status is nil until the nodes have answered once.
	status *core.SiteStatus
}

// recordSite fills the recorder of the site called name until ctx ends.
func (s *server) recordSite(ctx context.Context, name string) {
	recorder := &siteRecorder{}
	s.recorders.Store(name, recorder)
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() { s.recordSteps(ctx, name, recorder) })
	for ctx.Err() == nil {
		s.recordClusters(ctx, s.log.getSnapshot().Sites[name].Site, recorder)
	}
}

// recordClusters returns when ctx ends or a new plan changes the site's clusters.
func (s *server) recordClusters(ctx context.Context, site plan.Site, recorder *siteRecorder) {
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	defer group.Wait()
	defer cancel()
	observer := NewObserver(site, certs.NewSiteDialer(s.config.Credentials, s.config.ControlDial, site))
	observer.SetPollInterval(recordInterval)
	recorder.observer.Store(observer)
	group.Go(func() { observer.Run(ctx) })
	observer.WaitForAnswers(ctx)
	for ctx.Err() == nil {
		state := s.log.getSnapshot().Sites[site.Name]
		if !state.Site.HasSameClusters(site) {
			return
		}
		var progress core.Progress
		if driver, found := s.getDriver(site.Name); found {
			progress = *driver.progress.Load()
		}
		raft, view := s.node.GetState(), s.describeOwnLog()
		view.HasLeader = raft.Leader != "" && !raft.Recovering
		view.Orchestration = state.DescribeOrchestration(progress)
		status := core.DescribeSite(state.Site, state.Settings, observer.GetObservation(), view)
		if running := status.Orchestration.Running; running != nil {
			// Only the leader knows the activity within a task.
			running.Message = cmp.Or(running.Message, state.Record.Operation.DescribeActiveTask(), "waiting")
		}
		if len(s.log.getSnapshot().Sites) > 1 {
			status.AddSiteFlag()
		}
		recorder.mutex.Lock()
		recorder.status = &status
		recorder.timeline.AddStatus(time.Now(), status)
		recorder.mutex.Unlock()
		wakeup.Sleep(ctx, recordInterval)
	}
}

// recordSteps follows the log instead of polling it, because a promote is shorter than recordInterval.
func (s *server) recordSteps(ctx context.Context, name string, recorder *siteRecorder) {
	var previous core.Record
	for ctx.Err() == nil {
		current, raft, now := s.log.getSnapshot(), s.node.GetState(), time.Now()
		record := current.Sites[name].Record
		// Entries that a restarted replica replays happened at unknown times.
		if !raft.Recovering {
			recorder.mutex.Lock()
			recorder.timeline.SetRunningStep(now, record.Operation.DescribeActiveTask())
			if kind := record.Transition.Kind; record.Transition != previous.Transition &&
				(kind == replication.ForcedRollback || kind == replication.Detach) {
				recorder.timeline.AddMark(dashboard.Mark{Label: kind.String(), Start: now, End: now, IsFailure: true})
			}
			recorder.mutex.Unlock()
		}
		previous = record
		select {
		case <-ctx.Done():
		case <-current.siteReplaced[name]:
		case <-time.After(recordInterval):
		}
	}
}

// getRecordedObservations returns this replica's observation of each site, by name.
func (s *server) getRecordedObservations() map[string]core.Observation {
	observations := map[string]core.Observation{}
	for name, recorder := range s.recorders.Range {
		if observer := recorder.(*siteRecorder).observer.Load(); observer != nil {
			observations[name.(string)] = observer.GetObservation()
		}
	}
	return observations
}

// listRecordedSites returns the sites by name, with their timelines since start.
func (s *server) listRecordedSites(start time.Time) []dashboard.Site {
	var sites []dashboard.Site
	for _, name := range s.log.getSnapshot().ListActiveSites() {
		value, _ := s.recorders.Load(name)
		if recorder, found := value.(*siteRecorder); found {
			recorder.mutex.Lock()
			if recorder.status != nil {
				sites = append(sites,
					dashboard.Site{Name: name, Status: recorder.status, Timeline: recorder.timeline.CopySince(start)})
			}
			recorder.mutex.Unlock()
		}
	}
	return sites
}

func (s *server) getDashboardPage(start time.Time) dashboard.Page {
	page := dashboard.Page{Title: "cutover", Subtitle: "replica " + s.config.Name, Sites: s.listRecordedSites(start)}
	page.ExpiringCertificates = s.listExpiringCertificates()
	raft := s.node.GetState()
	page.MayLackSites = raft.Leader == "" || raft.Recovering ||
		len(page.Sites) < len(s.log.getSnapshot().ListActiveSites())
	switch {
	case raft.IsLeader:
		page.Subtitle += ", the leader"
	case raft.Leader != "":
		page.Subtitle += "; " + raft.Leader + " leads, and shows each step's progress"
	default:
		page.Alert = "This replica knows no orchestrator leader. Without one, no step or automatic recovery runs."
	}
	return page
}

func (s *server) getMetricsSnapshot() metrics.Snapshot {
	snapshot := metrics.Orchestrator{Raft: s.node.GetState()}
	for _, site := range s.listRecordedSites(time.Now().Add(-metrics.PeakWindow)) {
		snapshot.Sites = append(snapshot.Sites,
			metrics.Site{SiteStatus: *site.Status, PeakWriteLatency: site.Timeline.GetPeakWriteLatency()})
	}
	return snapshot
}
