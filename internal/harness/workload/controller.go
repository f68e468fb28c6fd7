package workload

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"golang.org/x/sync/errgroup"

	"github.com/zorvanne/cutover/internal/base/hoststat"
	"github.com/zorvanne/cutover/kv"
)

// Controller drives one generator; see Serve. It is safe for concurrent use.
type Controller struct {
	name string
	// turn holds a token while a command awaits its reply.
	turn    chan struct{}
	encoder *json.Encoder
	decoder *json.Decoder
}

// NewController returns the controller of the generator that reads commands and writes replies.
func NewController(name string, commands io.Writer, replies io.Reader) *Controller {
	return &Controller{
		name: name, turn: make(chan struct{}, 1), encoder: json.NewEncoder(commands), decoder: json.NewDecoder(replies),
	}
}

// call returns when ctx ends, but the exchange continues, so later replies still match their commands.
func (c *Controller) call(ctx context.Context, request command) (*reply, error) {
	select {
	case c.turn <- struct{}{}:
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	request.Version = protocolVersion
	var answer reply
	finished := make(chan error, 1)
	go func() {
		defer func() { <-c.turn }()
		err := c.encoder.Encode(&request)
		if err == nil {
			err = c.decoder.Decode(&answer)
		}
		if err == nil && answer.Error != "" {
			err = errors.New(answer.Error)
		}
		finished <- err
	}()
	select {
	case err := <-finished:
		if err != nil {
			return nil, fmt.Errorf("%s: %s: %w", c.name, request.Verb, err)
		}
		return &answer, nil
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

// Configure gives the generator its share of the load. It must be the first call.
func (c *Controller) Configure(ctx context.Context, config ShardConfig) error {
	_, err := c.call(ctx, command{Verb: verbConfigure, Config: &config})
	return err
}

// ReadHostCounters returns the counters of the generator's host.
func (c *Controller) ReadHostCounters(ctx context.Context) (hoststat.Counters, error) {
	answer, err := c.call(ctx, command{Verb: verbReadHost})
	if err != nil {
		return hoststat.Counters{}, err
	}
	return answer.Host, nil
}

// FetchHistory copies the file of a closed generator on another machine into directory.
func (c *Controller) FetchHistory(ctx context.Context, directory string) error {
	chunk, err := c.call(ctx, command{Verb: verbReadHistory})
	if err != nil {
		return err
	}
	file, err := os.OpenFile(filepath.Join(directory, filepath.Base(chunk.HistoryName)),
		os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	for offset := int64(0); err == nil && len(chunk.HistoryData) > 0; {
		offset += int64(len(chunk.HistoryData))
		if _, err = file.Write(chunk.HistoryData); err == nil {
			chunk, err = c.call(ctx, command{Verb: verbReadHistory, Offset: offset})
		}
	}
	return errors.Join(err, file.Close())
}

// Controllers sends each command to several generators concurrently.
type Controllers []*Controller

func (controllers Controllers) broadcast(ctx context.Context, request command) ([]*reply, error) {
	replies := make([]*reply, len(controllers))
	tasks, ctx := errgroup.WithContext(ctx)
	for i, controller := range controllers {
		tasks.Go(func() (err error) {
			replies[i], err = controller.call(ctx, request)
			return err
		})
	}
	if err := tasks.Wait(); err != nil {
		return nil, err
	}
	return replies, nil
}

func (controllers Controllers) execute(ctx context.Context, request command) error {
	_, err := controllers.broadcast(ctx, request)
	return err
}

// EstablishLeases connects the clients and grants their leases.
func (controllers Controllers) EstablishLeases(ctx context.Context) error {
	return controllers.execute(ctx, command{Verb: verbEstablishLeases})
}

// EstablishWatches opens the watches and waits until they have caught up.
func (controllers Controllers) EstablishWatches(ctx context.Context) error {
	return controllers.execute(ctx, command{Verb: verbEstablishWatches})
}

// StartLoad starts the arrivals.
func (controllers Controllers) StartLoad(ctx context.Context) error {
	return controllers.execute(ctx, command{Verb: verbStartLoad})
}

// StartEvent applies event until EndEvent.
func (controllers Controllers) StartEvent(ctx context.Context, event GroupEvent) error {
	return controllers.execute(ctx, command{Verb: verbStartEvent, Event: &event})
}

// EndEvent ends an event.
func (controllers Controllers) EndEvent(ctx context.Context, event GroupEvent) error {
	return controllers.execute(ctx, command{Verb: verbEndEvent, Event: &event})
}

// TakeProgress returns what has completed since the previous call.
func (controllers Controllers) TakeProgress(ctx context.Context) (Progress, error) {
	replies, err := controllers.broadcast(ctx, command{Verb: verbTakeProgress})
	var total Progress
	for _, answer := range replies {
		total.Add(answer.Progress)
	}
	return total, err
}

// CountMisplaced counts the reachable clients of groups whose active session is
// not on the cluster at clusterIndex (SourceIndex or TargetIndex).
func (controllers Controllers) CountMisplaced(ctx context.Context, groups []string, clusterIndex int) (int, error) {
	replies, err := controllers.broadcast(ctx,
		command{Verb: verbCountMisplaced, Groups: groups, ClusterIndex: clusterIndex})
	total := 0
	for _, answer := range replies {
		total += answer.MisplacedCount
	}
	return total, err
}

// CountBypass adds up the generators' counts.
func (controllers Controllers) CountBypass(ctx context.Context) (GatewayBypass, error) {
	replies, err := controllers.broadcast(ctx, command{Verb: verbCountBypass})
	total := GatewayBypass{DialCounts: map[int64]int64{}}
	for _, answer := range replies {
		for second, count := range answer.Bypass.DialCounts {
			total.DialCounts[second] += count
		}
		total.ClientCount += answer.Bypass.ClientCount
	}
	return total, err
}

// StopLoad ends the arrivals, waits for outstanding requests, and returns how
// many microseconds after their scheduled times the arrivals were sent. Those of an overload count only in
// maxInOverloads.
func (controllers Controllers) StopLoad(ctx context.Context,
) (_ *hdrhistogram.Histogram, maxInOverloads time.Duration, _ error) {
	replies, err := controllers.broadcast(ctx, command{Verb: verbStopLoad})
	lateness := NewLatenessHistogram()
	for _, answer := range replies {
		lateness.Merge(hdrhistogram.Import(answer.Lateness))
		maxInOverloads = max(maxInOverloads, answer.MaxOverloadLateness)
	}
	return lateness, maxInOverloads, err
}

// DrainWatches ends each watch once it has delivered every event up to through.
func (controllers Controllers) DrainWatches(ctx context.Context, through kv.Revision) error {
	return controllers.execute(ctx, command{Verb: verbDrainWatches, Revision: through})
}

// Close stops the clients and completes the history files.
func (controllers Controllers) Close(ctx context.Context) error {
	return controllers.execute(ctx, command{Verb: verbClose})
}
