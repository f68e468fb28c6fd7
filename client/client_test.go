package client_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/client/internal/clienttest"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

type executeFunc = func() (*kv.Response, error)

func startSiteAndClient(t *testing.T) (context.Context, *clienttest.Site, *client.Client) {
	t.Parallel()
	site := clienttest.StartSite(t)
	c := clienttest.StartClient(t, site.GetConfig())
	// A client falls back to the target if the source is slow to answer its first dial.
	waitForCluster(t, c, clienttest.Source)
	return clienttest.NewContext(t), site, c
}

func waitForCluster(t *testing.T, c *client.Client, cluster int) {
	t.Helper()
	clienttest.WaitUntil(t, fmt.Sprintf("cluster %d serves the client", cluster), func() bool {
		return c.GetStatus().ClusterIndex == cluster
	})
}

// requestLog records the requests that nodes receive.
type requestLog struct {
	mutex    sync.Mutex
	requests []kv.Request
}

func (l *requestLog) addRequest(request *kv.Request) (count int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.requests = append(l.requests, *request)
	return len(l.requests)
}

func (l *requestLog) getRequests() []kv.Request {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return append([]kv.Request(nil), l.requests...)
}

func TestNewRejectsInvalidConfig(t *testing.T) {
	valid := client.Cluster{Protocol: "v1", Endpoints: []string{"127.0.0.1:1"}}
	for expected, clusters := range map[string][]client.Cluster{
		"0 clusters":       nil,
		"3 clusters":       {valid, valid, valid},
		"has no endpoints": {{Protocol: "v1"}},
		"not host:port":    {{Protocol: "v1", Endpoints: []string{"localhost"}}},
		"v3":               {{Protocol: "v3", Endpoints: valid.Endpoints}},
	} {
		if _, err := client.New(t.Context(), client.Config{Clusters: clusters}); err == nil ||
			!strings.Contains(err.Error(), expected) {
			t.Errorf("New(%v) returned %v, expected an error with %q", clusters, err, expected)
		}
	}
}

func TestNewReportsWhyItCannotConnect(t *testing.T) {
	t.Parallel()
	site := clienttest.StartSite(t)
	config := site.GetConfig()
	config.Clusters[0].Protocol, config.Clusters[1].Protocol = "v2", "v1"
	if _, err := client.New(clienttest.NewContext(t), config); !errors.Is(err, kv.ErrIncompatible) {
		t.Errorf("New with swapped protocols returned %v, expected ErrIncompatible", err)
	}
	site.SetFaults(clienttest.Source, clienttest.Faults{Paused: true})
	site.SetFaults(clienttest.Target, clienttest.Faults{Unseeded: true})
	ctx, cancel := context.WithTimeout(t.Context(), 400*time.Millisecond)
	defer cancel()
	if _, err := client.New(ctx, site.GetConfig()); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("New with only unseeded nodes returned %v, expected a timeout", err)
	}
}

func TestNewFindsTheAssignedCluster(t *testing.T) {
	testsupport.SkipIfShort(t)
	for name, test := range map[string]struct {
		prepare  func(*clienttest.Site)
		expected int
	}{
		"unseeded target": {func(s *clienttest.Site) {
			s.SetFaults(clienttest.Target, clienttest.Faults{Unseeded: true})
		}, clienttest.Source},
		"unresponsive target": {func(s *clienttest.Site) {
			s.SetFaults(clienttest.Target, clienttest.Faults{Paused: true})
		}, clienttest.Source},
		"no progress": {func(s *clienttest.Site) {
			s.SetFaults(clienttest.Source, clienttest.Faults{Lagging: true})
		}, clienttest.Source},
		"moved group": {func(s *clienttest.Site) { s.Assign(clienttest.Target) }, clienttest.Target},
		"retired source": {func(s *clienttest.Site) {
			s.Assign(clienttest.Target)
			for _, node := range s.Nodes[clienttest.Source] {
				node.Kill()
			}
		}, clienttest.Target},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			site := clienttest.StartSite(t)
			revision := site.Put("key", "value")
			test.prepare(site)
			c := clienttest.StartClient(t, site.GetConfig())
			if c.GetFloor() == 0 {
				t.Errorf("minimum revision is 0 after New, with the store at revision %d", revision)
			}
			waitForCluster(t, c, test.expected)
			idleCount := 0
			if name == "unseeded target" {
				idleCount = 1
			}
			clienttest.WaitUntil(t, "the surplus sessions have closed", func() bool {
				return site.GetCounts(test.expected).Sessions == 1 &&
					site.GetCounts(1-test.expected).Sessions == idleCount
			})
		})
	}
}

func TestRangeReadsAllPagesAtOneRevision(t *testing.T) {
	ctx, site, c := startSiteAndClient(t)
	for i := range 25 {
		site.Put(fmt.Sprintf("/r/%02d", i), "old")
	}
	expectedRevision := site.Put("/s", "outside")
	site.SetInterceptor(func(_ context.Context, _ *clienttest.Node, _ *kv.Request,
		execute executeFunc) (*kv.Response, error) {
		defer site.Put("/r/24", "new")
		return execute()
	})
	keyValues, revision, err := c.Range(ctx, kv.Prefix("/r/"), client.WithPageSize(4))
	testsupport.RequireNoError(t, err)
	if len(keyValues) != 25 || revision != expectedRevision {
		t.Fatalf("Range returned %d keys at revision %d, expected 25 at %d", len(keyValues), revision, expectedRevision)
	}
	for i, keyValue := range keyValues {
		if string(keyValue.Key) != fmt.Sprintf("/r/%02d", i) || string(keyValue.Value) != "old" {
			t.Errorf("key %d is %s=%s", i, keyValue.Key, keyValue.Value)
		}
	}
	keyValues, _, err = c.Range(ctx, kv.Prefix("/r/"), client.WithPageSize(4), client.WithLimit(10), client.KeysOnly())
	if err != nil || len(keyValues) != 10 || len(keyValues[9].Value) != 0 {
		t.Errorf("limited Range returned %v, %v; expected 10 keys without values", keyValues, err)
	}
}

func TestRangeShrinksAPageThatIsTooLarge(t *testing.T) {
	ctx, site, c := startSiteAndClient(t)
	for i := range 25 {
		site.Put(fmt.Sprintf("/r/%02d", i), "value")
	}
	site.SetInterceptor(func(_ context.Context, _ *clienttest.Node, request *kv.Request,
		execute executeFunc) (*kv.Response, error) {
		if request.Op.Range != nil && request.Op.Range.Limit > 10 {
			return nil, kv.ErrReplyTooLarge
		}
		return execute()
	})
	if keyValues, _, err := c.Range(ctx, kv.Prefix("/r/")); err != nil || len(keyValues) != 25 {
		t.Fatalf("Range returned %d keys and %v, expected 25", len(keyValues), err)
	}
}

func TestRequestsCarryTheMinRevisionAndTheOldestPendingWrite(t *testing.T) {
	ctx, site, c := startSiteAndClient(t)
	var log requestLog
	arrived, release := make(chan struct{}), make(chan struct{})
	signalArrival := sync.OnceFunc(func() { close(arrived) })
	site.SetInterceptor(func(_ context.Context, _ *clienttest.Node, request *kv.Request,
		execute executeFunc) (*kv.Response, error) {
		if request.ID.Sequence == 1 {
			signalArrival()
			<-release
		} else {
			log.addRequest(request)
		}
		return execute()
	})
	var firstWrite sync.WaitGroup
	firstWrite.Go(func() { _, _ = c.Put(ctx, "slow", nil) })
	<-arrived
	_, err := c.Put(ctx, "second", nil)
	close(release)
	testsupport.RequireNoError(t, err)
	firstWrite.Wait()
	revision, err := c.Put(ctx, "third", nil)
	testsupport.RequireNoError(t, err)
	_, _, err = c.Get(ctx, "third", client.Monotonic())
	testsupport.RequireNoError(t, err)
	for _, request := range log.getRequests() {
		expectedOldest := map[kv.RequestSequence]kv.RequestSequence{2: 1, 3: 3}[request.ID.Sequence]
		if request.OldestPending != expectedOldest || request.Group != "group" || request.GroupEpoch != 1 ||
			(!request.IsWrite() && (request.Floor != revision || !request.Monotonic)) {
			t.Errorf("request is %+v, expected OldestPending %d and, for the read, Floor %d", request, expectedOldest,
				revision)
		}
	}
}

func TestWriteCarriesOnlyTheSequenceOfItsMinRevision(t *testing.T) {
	ctx, site, c := startSiteAndClient(t)
	var log requestLog
	site.SetInterceptor(func(_ context.Context, _ *clienttest.Node, request *kv.Request,
		execute executeFunc) (*kv.Response, error) {
		log.addRequest(request)
		return execute()
	})
	testsupport.WaitUntil(t, 30*time.Second, "a write that takes no revision carries a sequence", func() bool {
		_, _, err := c.Delete(ctx, kv.SingleKey("missing"))
		testsupport.RequireNoError(t, err)
		return slices.ContainsFunc(log.getRequests(), func(request kv.Request) bool {
			return request.FloorSequence != 0
		})
	})
	for range 3 {
		_, err := c.Put(ctx, "key", nil)
		testsupport.RequireNoError(t, err)
	}
	for _, request := range log.getRequests() {
		if sequence := request.FloorSequence; sequence != 0 &&
			sequence != kv.ChangeSequence(request.Floor*clienttest.SequencesPerRevision) {
			t.Errorf("a write has minimum revision %d and sequence %d, which belongs to another revision",
				request.Floor, sequence)
		}
	}
}

func TestWriteWithALostReplyTakesEffectOnce(t *testing.T) {
	ctx, site, c := startSiteAndClient(t)
	var log requestLog
	site.SetInterceptor(func(ctx context.Context, node *clienttest.Node, request *kv.Request,
		execute executeFunc) (*kv.Response, error) {
		response, err := execute()
		site.Put("other", "raises the minimum revision")
		switch log.addRequest(request) {
		case 1:
			return nil, kv.ErrUnavailable
		case 2:
			go node.Kill() // Kill waits for this handler to return.
			<-ctx.Done()
			return nil, kv.ErrUnavailable
		}
		return response, err
	})
	result, revision, err := c.Txn(ctx, &kv.TxnRequest{
		If:   []kv.Compare{{Keys: kv.SingleKey("key"), Field: kv.FieldVersion}},
		Then: []kv.Op{{Put: &kv.PutRequest{Key: []byte("key")}}},
	})
	if err != nil || !result.Succeeded || revision != 2 {
		t.Fatalf("Txn returned %+v, %d, %v; expected the first execution's success at revision 2", result, revision,
			err)
	}
	requests := log.getRequests()
	for _, request := range requests {
		if len(requests) < 3 || request.ID != requests[0].ID || request.Floor != requests[0].Floor ||
			request.OldestPending != 1 {
			t.Errorf("one of %d copies is %+v; the first is %+v", len(requests), request, requests[0])
		}
	}
}

func TestFencedWriteDoesNotWaitForWatches(t *testing.T) {
	ctx, site, c := startSiteAndClient(t)
	watch, err := c.Watch(ctx, kv.SingleKey("key"), client.WatchOptions{})
	testsupport.RequireNoError(t, err)
	site.SetFaults(clienttest.Target, clienttest.Faults{Lagging: true})
	site.Fence(clienttest.Target)
	_, err = c.Put(ctx, "key", nil)
	testsupport.RequireNoError(t, err)
	_, err = watch.Next(ctx)
	testsupport.RequireNoError(t, err)
	clienttest.WaitUntil(t, "the target has the watch", func() bool {
		return site.GetCounts(clienttest.Target).Watches == 1
	})
	if status := c.GetStatus(); status.Cluster != "source" ||
		status.Assignment != (kv.Assignment{Cluster: "target", Epoch: 2}) {
		t.Errorf("status is %+v before the target caught up", status)
	}
	site.SetFaults(clienttest.Target, clienttest.Faults{})
	waitForCluster(t, c, clienttest.Target)
}

func TestRequestsSurviveIdleTime(t *testing.T) {
	for name, pause := range map[string]func(*clienttest.Site, *client.Client){
		"node": func(s *clienttest.Site, c *client.Client) { s.FindNode(c).SetFaults(clienttest.Faults{Paused: true}) },
		"cluster": func(s *clienttest.Site, _ *client.Client) {
			s.SetFaults(clienttest.Source, clienttest.Faults{Paused: true})
		},
	} {
		t.Run(name, func(t *testing.T) {
			ctx, site, c := startSiteAndClient(t)
			pause(site, c)
			revision, err := c.Put(ctx, "key", []byte("value"))
			testsupport.RequireNoError(t, err)
			keyValue, _, err := c.Get(ctx, "key")
			if err != nil || keyValue.ModRevision != revision || keyValue.Version != 1 {
				t.Errorf("Get returned %+v, %v; expected version 1 at revision %d", keyValue, err, revision)
			}
		})
	}
}

func TestRequestMovesWhenAServingNodeNeverAnswersIt(t *testing.T) {
	ctx, site, c := startSiteAndClient(t)
	stuck := site.FindNode(c)
	site.SetInterceptor(func(ctx context.Context, node *clienttest.Node, _ *kv.Request,
		execute executeFunc) (*kv.Response, error) {
		if node == stuck {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		return execute()
	})
	_, err := c.Put(ctx, "key", nil)
	testsupport.RequireNoError(t, err)
}

func TestUnknownOutcomeIsReportedOnlyForASentWrite(t *testing.T) {
	ctx, site, c := startSiteAndClient(t)
	var onArrival atomic.Pointer[context.CancelFunc]
	site.SetInterceptor(func(ctx context.Context, _ *clienttest.Node, _ *kv.Request,
		_ executeFunc) (*kv.Response, error) {
		go (*onArrival.Load())()
		<-ctx.Done()
		return nil, ctx.Err()
	})
	newInterruptedContext := func() context.Context {
		interrupted, cancel := context.WithCancel(ctx)
		onArrival.Store(&cancel)
		return interrupted
	}
	interrupted := newInterruptedContext()
	if _, err := c.Put(interrupted, "key", nil); !errors.Is(err, context.Canceled) ||
		!errors.Is(err, kv.ErrUnknownOutcome) {
		t.Errorf("interrupted Put returned %v", err)
	}
	if _, err := c.Put(interrupted, "key", nil); !errors.Is(err, context.Canceled) ||
		errors.Is(err, kv.ErrUnknownOutcome) {
		t.Errorf("unsent Put returned %v", err)
	}
	if _, _, err := c.Get(newInterruptedContext(), "key"); !errors.Is(err, context.Canceled) ||
		errors.Is(err, kv.ErrUnknownOutcome) {
		t.Errorf("interrupted Get returned %v", err)
	}
	onArrival.Store(new(context.CancelFunc(c.Close)))
	if _, err := c.Put(ctx, "key", nil); !errors.Is(err, client.ErrClosed) || !errors.Is(err, kv.ErrUnknownOutcome) {
		t.Errorf("Put interrupted by Close returned %v", err)
	}
	if _, err := c.Put(ctx, "key", nil); !errors.Is(err, client.ErrClosed) || errors.Is(err, kv.ErrUnknownOutcome) {
		t.Errorf("Put after Close returned %v", err)
	}
}

func TestDefiniteErrorsAreNotRetried(t *testing.T) {
	ctx, _, c := startSiteAndClient(t)
	if _, err := c.PutWithLease(ctx, "key", nil, 99); !errors.Is(err, kv.ErrLeaseNotFound) ||
		errors.Is(err, kv.ErrUnknownOutcome) {
		t.Errorf("Put with a missing lease returned %v", err)
	}
	if _, err := c.Put(ctx, "key",
		make([]byte, kv.MaxRequestBytes)); kv.ConvertError(err).Code != kv.CodeRequestTooLarge {
		t.Errorf("oversized Put returned %v", err)
	}
}

func TestClientFallsBackAndReturns(t *testing.T) {
	_, site, c := startSiteAndClient(t)
	site.SetLinked(true)
	clienttest.WaitUntil(t, "the target has an idle session", func() bool {
		counts := site.GetCounts(clienttest.Target)
		return counts.Sessions == 1 && counts.Active == 0
	})
	site.SetFaults(clienttest.Source, clienttest.Faults{NotServing: true})
	waitForCluster(t, c, clienttest.Target)
	site.SetFaults(clienttest.Source, clienttest.Faults{})
	waitForCluster(t, c, clienttest.Source)
	clienttest.WaitUntil(t, "only the source has an active session", func() bool {
		return site.GetCounts(clienttest.Source).Active == 1 && site.GetCounts(clienttest.Target).Active == 0
	})
}
