package orchestrator

import (
	"context"
	"sync"
	"time"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/plan/certs"
)

const (
	// clusterTimeout bounds each of a submission's waits for the clusters, which all fit within requestTimeout.
	clusterTimeout     = 400 * time.Millisecond
	pauseCheckInterval = 10 * time.Millisecond
)

// reviewSubmission returns core.Entry.Refusals. It polls the clusters that no driver observes yet.
func (s *server) reviewSubmission(ctx context.Context, submission core.Submission) map[string]string {
	state := s.log.getSnapshot().State
	observations := s.observeSites(ctx, state.ListSitesToReview(submission))
	return state.ReviewSubmission(time.Now(), submission, observations)
}

// listRestoredSites returns core.Submission.RestoredSites.
func (s *server) listRestoredSites(ctx context.Context, submission core.Submission) []string {
	current := s.log.getSnapshot()
	if !current.allowsNewestFormat(s.node.GetSupportedVersion()) {
		return nil
	}
	return current.ListRestoredSites(submission, s.observeSites(ctx, current.ListRelocatedSites(submission)))
}

// observeSites returns an observation of each of sites by name.
func (s *server) observeSites(ctx context.Context, sites []plan.Site) map[string]core.Observation {
	ctx, cancel := context.WithTimeout(ctx, clusterTimeout)
	var group sync.WaitGroup
	defer group.Wait()
	defer cancel()
	observers := map[string]*Observer{}
	for _, site := range sites {
		if driver, found := s.getDriver(site.Name); found && driver.site.HasSameClusters(site) {
			observers[site.Name] = driver.observer
			continue
		}
		observer := NewObserver(site, certs.NewSiteDialer(s.config.Credentials, s.config.ControlDial, site))
		observers[site.Name] = observer
		group.Go(func() { observer.Run(ctx) })
	}
	observations := map[string]core.Observation{}
	for name, observer := range observers {
		observer.WaitForAnswers(ctx)
		observations[name] = observer.GetObservation()
	}
	return observations
}

// waitUntilPauseIsStored lets a pause outlast the loss of this log, on the clusters that answer within clusterTimeout.
func (s *server) waitUntilPauseIsStored(ctx context.Context, sites []string) {
	ctx, cancel := context.WithTimeout(ctx, clusterTimeout)
	defer cancel()
	isStored := func(name string) bool {
		driver, found := s.getDriver(name)
		if !found {
			return false
		}
		driver.observer.WaitForAnswers(ctx)
		return s.log.getSnapshot().Sites[name].IsPauseStored(driver.observer.GetObservation())
	}
	for _, name := range sites {
		for ctx.Err() == nil && !isStored(name) {
			wakeup.Sleep(ctx, pauseCheckInterval)
		}
	}
}
