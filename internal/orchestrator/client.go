package orchestrator

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"sync"
	"time"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/internal/plan"
)

const (
	// requestTimeout bounds one HTTP request, so that a paused replica is abandoned.
	requestTimeout = 1500 * time.Millisecond
	retryInterval  = 100 * time.Millisecond
	// diskReportTimeout keeps an unresponsive replica from delaying a status for all of requestTimeout.
	diskReportTimeout = 500 * time.Millisecond
	// unreachableTimeout is how long a call keeps looking for a leader.
	unreachableTimeout = 15 * time.Second
	maxResponseBytes   = 16 << 20
)

// ErrUnreachable is in the chain of an error if no replica answered as the leader.
var ErrUnreachable = errors.New("no orchestrator leader is reachable")

// ErrNoAnswer is in the chain of an error if a call gave up, so that its outcome may be unknown.
var ErrNoAnswer = fmt.Errorf("no answer in %s", unreachableTimeout)

// rejectedError is the leader's answer to a request that a retry cannot fix.
type rejectedError struct {
	message string
}

func (e *rejectedError) Error() string { return e.message }

// unavailableError is a replica's answer to a request that has had no effect, and that a retry may fix.
type unavailableError struct{ error }

// Client calls the orchestrator replicas of a plan. It is safe for concurrent use.
type Client struct {
	// ReplacePlan lets a step replace a running plan that differs from the client's. Set it between calls.
	ReplacePlan bool
	// Rollout, if not nil, accompanies each step. Set it between calls.
	Rollout *core.Rollout

	plan *plan.Plan
	http *http.Client

	mutex sync.Mutex
	// leader is the address that last answered as the leader, or empty.
	leader string
}

// NewClient returns a client that submits migration with each step.
func NewClient(migration *plan.Plan, dial network.DialFunc) *Client {
	transport := &http.Transport{
		DialContext: func(ctx context.Context, _, address string) (net.Conn, error) { return dial(ctx, address) },
	}
	return &Client{plan: migration, http: &http.Client{Transport: transport, Timeout: requestTimeout}}
}

// Close releases idle connections.
func (c *Client) Close() { c.http.CloseIdleConnections() }

// FindLeader asks every replica once, and returns the leader and its index in
// Plan.Orchestrators. A replica answers as the leader only with a quorum.
func (c *Client) FindLeader(ctx context.Context) (int, Replica, error) {
	return c.findReplica(ctx, func(replica Replica) bool { return replica.IsLeader })
}

// FindReplicaWithLeader is FindLeader for any replica that knows a leader, which itself may be unreachable.
func (c *Client) FindReplicaWithLeader(ctx context.Context) (int, Replica, error) {
	return c.findReplica(ctx, func(replica Replica) bool { return replica.Leader != "" })
}

func (c *Client) findReplica(ctx context.Context, matches func(Replica) bool) (int, Replica, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		index   int
		replica Replica
		err     error
	}
	answers := make(chan answer, len(c.plan.Orchestrators))
	for index, address := range c.plan.Orchestrators {
		go func() {
			var replica Replica
			err := c.callReplica(ctx, address, replicaPath, nil, &replica)
			if err == nil && !matches(replica) {
				err = fmt.Errorf("%s is not the leader", address)
			}
			answers <- answer{index, replica, err}
		}()
	}
	var lastError error
	for range c.plan.Orchestrators {
		received := <-answers
		if received.err == nil {
			return received.index, received.replica, nil
		}
		lastError = received.err
	}
	return 0, Replica{}, fmt.Errorf("%w among %v: %w", ErrUnreachable, c.plan.Orchestrators, lastError)
}

// GetStatus returns the leader's status. It does not wait for an election.
func (c *Client) GetStatus(ctx context.Context) (*Status, error) {
	index, _, err := c.FindLeader(ctx)
	if err != nil {
		return nil, err
	}
	var status Status
	if err := c.callReplica(ctx, c.plan.Orchestrators[index], statusPath, nil, &status); err != nil {
		return nil, err
	}
	return &status, nil
}

// DescribeReplicas returns the full disks and the waits that the replicas report within diskReportTimeout.
func (c *Client) DescribeReplicas(ctx context.Context) (view core.OrchestratorView) {
	ctx, cancel := context.WithTimeout(ctx, diskReportTimeout)
	defer cancel()
	replicas := make([]Replica, len(c.plan.Orchestrators))
	var group sync.WaitGroup
	for index, address := range c.plan.Orchestrators {
		// An error leaves the disk's state unknown.
		group.Go(func() { _ = c.callReplica(ctx, address, replicaPath, nil, &replicas[index]) })
	}
	group.Wait()
	for _, replica := range replicas {
		if replica.Name == "" {
			view.LostReplicaCount++
		}
		if replica.IsDiskFull {
			view.FullDiskReplicas = append(view.FullDiskReplicas, replica.Name)
		}
		view.ReplicaWait.MissingMembers = append(view.ReplicaWait.MissingMembers, replica.MissingMembers...)
		view.ReplicaWait.NeedsRestore = view.ReplicaWait.NeedsRestore || replica.NeedsRestore
		view.Certificates = append(view.Certificates, replica.Certificates...)
	}
	view.LacksLogSpace = lacksLogSpace(replicas)
	return view
}

// GetAudit returns the audit records of site, oldest first.
func (c *Client) GetAudit(ctx context.Context, site string) (records []core.AuditRecord, err error) {
	err = c.callLeader(ctx, auditPath+"?"+url.Values{"site": {site}}.Encode(), nil, &records)
	return records, err
}

// RunStep submits step for one site and waits for its outcome, through elections
// and restarts of the orchestrator. A refused or interrupted step returns a
// *StepError. If ctx ends, the step continues in the orchestrator, and submitting
// it again follows it. report, if not nil, receives progress about twice a second,
// and the result of each site that is done.
func (c *Client) RunStep(
	ctx context.Context, site string, step core.Step, report func(core.Progress),
) (core.Progress, error) {
	results, err := c.RunSequence(ctx, []string{site}, step, report)
	if len(results) == 0 {
		return core.Progress{}, err
	}
	return results[0], err
}

// RunSequence is RunStep for several sites, one after another. The orchestrator
// stores the whole sequence and halts it at the first site that fails. With a Rollout other sites may still be running
// then, so it waits for all of them, reports every outcome, and leaves their failures to the caller.
func (c *Client) RunSequence(
	ctx context.Context, sites []string, step core.Step, report func(core.Progress),
) ([]core.Progress, error) {
	submission := c.newSubmission(sites, step)
	if err := c.callLeader(ctx, operationsPath, submission, &struct{}{}); err != nil {
		return nil, fmt.Errorf("submit %s: %w", step, err)
	}
	var results []core.Progress
	for _, site := range sites {
		progress, err := c.waitForOutcome(ctx, site, submission.ID, report)
		if err != nil {
			return results, fmt.Errorf("wait for %s on %s, which the orchestrator continues by itself: %w", step, site,
				err)
		}
		results = append(results, progress)
		if progress.Outcome != core.OutcomeDone && c.Rollout == nil {
			return results, &StepError{Progress: progress}
		}
		if report != nil {
			report(progress)
		}
	}
	return results, nil
}

// PreviewSequence says what RunSequence would do, and changes nothing.
func (c *Client) PreviewSequence(
	ctx context.Context, sites []string, step core.Step,
) (reports []core.PreflightReport, err error) {
	err = c.callLeader(ctx, previewsPath, c.newSubmission(sites, step), &reports)
	return reports, err
}

func (c *Client) newSubmission(sites []string, step core.Step) core.Submission {
	return core.Submission{
		ID: core.OperationID(rand.Text()), Plan: c.plan, Sites: sites, Step: step, Rollout: c.Rollout,
		ReplacePlan: c.ReplacePlan,
	}
}

func (c *Client) waitForOutcome(
	ctx context.Context, site string, id core.OperationID, report func(core.Progress),
) (core.Progress, error) {
	path := operationsPath + "?" + url.Values{"site": {site}, "id": {string(id)}}.Encode()
	for {
		// The leader holds the request until the operation ends, for up to pollTimeout.
		var progress core.Progress
		if err := c.callLeader(ctx, path, nil, &progress); err != nil || progress.Outcome != core.OutcomeRunning {
			return progress, err
		}
		if report != nil {
			report(progress)
		}
	}
}

// callLeader retries a request until a leader answers it.
func (c *Client) callLeader(ctx context.Context, path string, request, response any) error {
	deadline, warning := time.Now().Add(unreachableTimeout), ""
	for {
		address, err := c.getLeaderAddress(ctx)
		if err == nil {
			err = c.callReplica(ctx, address, path, request, response)
			if _, hasNoEffect := errors.AsType[unavailableError](err); path == operationsPath && !hasNoEffect {
				warning = "; the step may still run, so check cutover status"
			}
		}
		if _, rejected := errors.AsType[*rejectedError](err); rejected || err == nil {
			return err
		}
		c.setLeaderAddress("")
		if time.Now().After(deadline) {
			return fmt.Errorf("%w: %w%s", ErrNoAnswer, err, warning)
		}
		if !wakeup.Sleep(ctx, retryInterval) {
			return fmt.Errorf("%w; last attempt: %w%s", ctx.Err(), err, warning)
		}
	}
}

func (c *Client) setLeaderAddress(address string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.leader = address
}

func (c *Client) getLeaderAddress(ctx context.Context) (string, error) {
	c.mutex.Lock()
	address := c.leader
	c.mutex.Unlock()
	if address != "" {
		return address, nil
	}
	index, _, err := c.FindLeader(ctx)
	if err != nil {
		return "", err
	}
	c.setLeaderAddress(c.plan.Orchestrators[index])
	return c.plan.Orchestrators[index], nil
}

// callReplica sends a GET, or a POST if request is not nil.
func (c *Client) callReplica(ctx context.Context, address, path string, request, response any) error {
	method, body := http.MethodGet, []byte(nil)
	if request != nil {
		encoded, err := json.Marshal(request)
		if err != nil {
			return &rejectedError{message: "encode request: " + err.Error()}
		}
		method, body = http.MethodPost, encoded
	}
	httpRequest, err := http.NewRequestWithContext(ctx, method, "http://"+address+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	httpRequest.Header.Set("Content-Type", "application/json")
	httpRequest.Header.Set(clientHeader, "1")
	httpResponse, err := c.http.Do(httpRequest)
	if urlError, ok := errors.AsType[*url.Error](err); ok {
		// The dialer adds TLS, so the URL's scheme does not describe the connection.
		err = urlError.Err
	}
	if err != nil {
		return fmt.Errorf("%s: %w", address, err)
	}
	defer httpResponse.Body.Close()
	decoder := json.NewDecoder(io.LimitReader(httpResponse.Body, maxResponseBytes))
	if httpResponse.StatusCode == http.StatusOK {
		if err := checkReplicaVersion(address, httpResponse); err != nil {
			return err
		}
		return decoder.Decode(response)
	}
	var failure errorBody
	if err := decoder.Decode(&failure); err != nil {
		if suffix := describeOlderReplica(address, httpResponse); suffix != "" {
			return &rejectedError{message: fmt.Sprintf("%s answered %s%s", path, httpResponse.Status, suffix)}
		}
		return fmt.Errorf("%s answered %s", address, httpResponse.Status)
	}
	if failure.HasNoEffect {
		return unavailableError{fmt.Errorf("%s: %s", address, failure.Error)}
	}
	if httpResponse.StatusCode >= http.StatusInternalServerError {
		return fmt.Errorf("%s: %s", address, failure.Error)
	}
	return &rejectedError{message: failure.Error + describeOlderReplica(address, httpResponse)}
}
