package orchestrator

import (
	"context"
	"encoding/json"
	"fmt"
	"mime"
	"net/http"
	"slices"
	"time"

	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/internal/orchestrator/dashboard"
	"github.com/zorvanne/cutover/internal/plan"
)

const (
	// quorumTimeout bounds a request's wait for the other replicas.
	quorumTimeout = 700 * time.Millisecond
	// pollTimeout is how long a request for a running operation waits for its end.
	pollTimeout = 500 * time.Millisecond
	// maxRequestBytes admits the JSON form of the largest plan.
	maxRequestBytes = 4 * plan.MaxFileBytes
)

func (s *server) newHandler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /{$}", dashboard.NewHandler(s.getDashboardPage))
	mux.HandleFunc("GET "+replicaPath, s.handleReplica)
	mux.HandleFunc("GET "+statusPath, s.requireLeader(s.handleStatus))
	mux.HandleFunc("GET "+operationsPath, s.requireLeader(s.handleProgress))
	mux.HandleFunc("POST "+operationsPath, s.requireLeader(s.handleSubmission))
	mux.HandleFunc("POST "+previewsPath, s.requireLeader(s.handlePreview))
	mux.HandleFunc("POST "+declarationsPath, s.handleDeclaration)
	mux.HandleFunc("GET "+auditPath, s.requireLeader(s.handleAudit))
	return s.refuseForeignPages(mux)
}

func writeJSON(writer http.ResponseWriter, statusCode int, body any) {
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(statusCode)
	_ = json.NewEncoder(writer).Encode(body) // It fails only if the client has left.
}

func writeError(writer http.ResponseWriter, statusCode int, format string, arguments ...any) {
	writeJSON(writer, statusCode, errorBody{Error: fmt.Sprintf(format, arguments...)})
}

// writeUnavailable refuses a request that has had no effect and may be repeated.
func writeUnavailable(writer http.ResponseWriter, reason string) {
	writeJSON(writer, http.StatusServiceUnavailable, errorBody{Error: reason, HasNoEffect: true})
}

// confirmLeadership reports whether this replica leads, has a quorum and has applied every committed entry.
func (s *server) confirmLeadership(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, quorumTimeout)
	defer cancel()
	return s.node.GetState().IsLeader && s.node.ReadBarrier(ctx) == nil && s.node.GetState().IsLeader
}

func (s *server) requireLeader(handler http.HandlerFunc) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if !s.confirmLeadership(request.Context()) {
			writeUnavailable(writer, fmt.Sprintf("replica %s is not the leader", s.config.Name))
			return
		}
		handler(writer, request)
	}
}

func (s *server) handleReplica(writer http.ResponseWriter, request *http.Request) {
	isLeader := s.confirmLeadership(request.Context())
	state := s.node.GetState()
	writeJSON(writer, http.StatusOK, Replica{
		Name: s.config.Name, Leader: state.Leader, IsLeader: isLeader, Term: state.Term,
		IsDiskFull: isDiskFull(s.space), HasLogReserve: s.space.HasLogReserve(), IsRecovering: state.Recovering,
		ConnectedPeers: s.node.ListConnectedPeers(), JoinWait: state.Wait, Certificates: s.listCertificateFiles(),
	})
}

func (s *server) handleStatus(writer http.ResponseWriter, _ *http.Request) {
	state := s.log.getSnapshot()
	view := s.describeOwnLog()
	status := Status{Leader: s.config.Name, Sites: []core.SiteStatus{}, LogStall: view.LogStall}
	for _, name := range state.ListActiveSites() {
		var observation core.Observation
		var progress core.Progress
		if driver, found := s.getDriver(name); found {
			observation, progress = driver.observer.GetObservation(), *driver.progress.Load()
		}
		site := state.Sites[name]
		view.HasLeader, view.Orchestration = true, site.DescribeOrchestration(progress)
		status.Sites = append(status.Sites, core.DescribeSite(site.Site, site.Settings, observation, view))
	}
	writeJSON(writer, http.StatusOK, status)
}

func (s *server) handleProgress(writer http.ResponseWriter, request *http.Request) {
	site, id := request.URL.Query().Get("site"), core.OperationID(request.URL.Query().Get("id"))
	var progress core.Progress
	var runningID core.OperationID
	var found bool
	hasEnded := s.waitForState(request.Context(), pollTimeout, func(state core.State) bool {
		site = state.GetOperationSite(site, id)
		progress, found = state.Sites[site].FindProgress(id)
		if progress.Outcome != core.OutcomeRunning {
			return true
		}
		runningID = state.Sites[site].Record.Operation.ID
		return false
	})
	if !found {
		writeError(writer, http.StatusNotFound, "the orchestrator has no operation %q on site %q; repeat the command",
			id, site)
		return
	}
	var observation core.Observation
	if driver, found := s.getDriver(site); found {
		observation = driver.observer.GetObservation()
		if latest := *driver.progress.Load(); !hasEnded && latest.ID == runningID {
			progress, progress.ID = latest, id
		}
	}
	writeJSON(writer, http.StatusOK, s.log.getSnapshot().Sites[site].AddPauseWarning(progress, observation))
}

// readSubmission answers the request itself if it returns false.
func (s *server) readSubmission(
	writer http.ResponseWriter, request *http.Request,
) (_ core.Origin, submission core.Submission, isValid bool) {
	origin, err := authorizeOrder(request)
	if err != nil {
		s.config.Logger.Warn("refused a step", "identity", origin.Identity, "client", origin.Address)
		writeError(writer, http.StatusForbidden, "only an operator may order a step: %v", err)
		return origin, submission, false
	}
	// A web page cannot send this content type to another origin without its consent.
	if mediaType, _, _ := mime.ParseMediaType(request.Header.Get("Content-Type")); mediaType != "application/json" {
		writeError(writer, http.StatusUnsupportedMediaType, "Content-Type must be application/json")
		return origin, submission, false
	}
	decoder := json.NewDecoder(http.MaxBytesReader(writer, request.Body, maxRequestBytes))
	decoder.DisallowUnknownFields()
	err = decoder.Decode(&submission)
	if err == nil {
		err = submission.Validate()
	}
	if err == nil {
		submission, err = s.log.getSnapshot().RestoreSources(submission)
	}
	if err != nil {
		writeError(writer, http.StatusBadRequest, "invalid submission: %v", err)
		return origin, submission, false
	}
	submission.RestoredSites = s.listRestoredSites(request.Context(), submission)
	return origin, submission, true
}

func (s *server) handlePreview(writer http.ResponseWriter, request *http.Request) {
	_, submission, isValid := s.readSubmission(writer, request)
	if !isValid {
		return
	}
	sites := slices.DeleteFunc(slices.Clone(submission.Plan.Sites), func(site plan.Site) bool {
		return !slices.Contains(submission.Sites, site.Name)
	})
	observations := s.observeSites(request.Context(), sites)
	reports, err := s.log.getSnapshot().PreviewSubmission(time.Now(), submission, observations)
	if err != nil {
		writeError(writer, http.StatusBadRequest, "invalid submission: %v", err)
		return
	}
	writeJSON(writer, http.StatusOK, reports)
}

func (s *server) handleSubmission(writer http.ResponseWriter, request *http.Request) {
	origin, submission, isValid := s.readSubmission(writer, request)
	if !isValid {
		return
	}
	if stall := s.findLogStall(); stall != nil {
		// A queued step would run whenever the disks recover, long after its command has failed.
		writeUnavailable(writer, stall.String())
		return
	}
	s.config.Logger.Info("received a step", "step", submission.Step.String(), "sites", submission.Sites, "id",
		submission.ID, "identity", origin.Identity, "client", origin.Address)
	refusals := s.reviewSubmission(request.Context(), submission)
	ctx, cancel := context.WithTimeout(request.Context(), quorumTimeout)
	defer cancel()
	defersPlan := s.log.getSnapshot().defersPlan(submission, s.node.GetSupportedVersion())
	err := s.commitEntry(ctx,
		core.Entry{Origin: origin, Submission: &submission, Refusals: refusals, DefersPlan: defersPlan},
		func(state core.State) bool {
			_, found := state.Sites[state.GetOperationSite(submission.Sites[0], submission.ID)].FindProgress(
				submission.ID)
			return found
		})
	if err != nil {
		writeError(writer, http.StatusServiceUnavailable, "the submission was not committed in %s", quorumTimeout)
		return
	}
	if submission.Step.Action == core.ActionPause {
		var sites []string
		for _, name := range submission.Sites {
			sites = append(sites, s.log.getSnapshot().GetOperationSite(name, submission.ID))
		}
		s.waitUntilPauseIsStored(request.Context(), sites)
	}
	writeJSON(writer, http.StatusOK, struct{}{})
}
