package client_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/client/internal/clienttest"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

const testCredit = 6

// heldPuts is a client with testCredit, whose nodes hold each put until the channel of its key is closed.
type heldPuts struct {
	*client.Client
	site         *clienttest.Site
	releases     map[string]chan struct{}
	arrivedCount atomic.Int64
}

func startHeldPuts(t *testing.T, endsCancelledPuts, isPool bool) (context.Context, *heldPuts) {
	t.Parallel()
	site := clienttest.StartSite(t)
	for _, cluster := range []int{clienttest.Source, clienttest.Target} {
		site.SetFaults(cluster, clienttest.Faults{Credit: testCredit})
	}
	config := site.GetConfig()
	config.IsPool = isPool
	c := clienttest.StartClient(t, config)
	waitForCluster(t, c, clienttest.Source)
	h := &heldPuts{Client: c, site: site, releases: map[string]chan struct{}{}}
	for _, key := range []string{"early", "late"} {
		h.releases[key] = make(chan struct{})
	}
	site.SetInterceptor(func(callContext context.Context, _ *clienttest.Node, request *kv.Request,
		execute executeFunc) (*kv.Response, error) {
		if request.Op.Put == nil {
			return execute()
		}
		if !endsCancelledPuts {
			callContext = t.Context()
		}
		h.arrivedCount.Add(1)
		select {
		case <-h.releases[string(request.Op.Put.Key)]:
			return execute()
		case <-callContext.Done():
			return nil, callContext.Err()
		}
	})
	return clienttest.NewContext(t), h
}

// startPuts returns once arrivedCount puts have reached a node since the start of the test.
func (h *heldPuts) startPuts(ctx context.Context, t *testing.T, key string, count int, arrivedCount int64,
) *errgroup.Group {
	t.Helper()
	var calls errgroup.Group
	for range count {
		calls.Go(func() error { _, err := h.Put(ctx, key, nil); return err })
	}
	h.waitForArrivals(t, arrivedCount)
	return &calls
}

func (h *heldPuts) waitForArrivals(t *testing.T, count int64) {
	t.Helper()
	clienttest.WaitUntil(t, "the puts have arrived", func() bool { return h.arrivedCount.Load() >= count })
}

func (h *heldPuts) requireNoCredit(ctx context.Context, t *testing.T) {
	t.Helper()
	ctx, cancel := context.WithTimeout(ctx, 50*time.Millisecond)
	defer cancel()
	if _, err := h.Put(ctx, "late", nil); err == nil || !strings.Contains(err.Error(), "which is its credit") {
		t.Fatalf("a further put returned %v, expected a timeout without credit", err)
	}
}

func TestCancelledRequestHoldsItsCreditUntilTheNodeEndsIt(t *testing.T) {
	ctx, h := startHeldPuts(t, false, false)
	cancelled, cancel := context.WithCancel(ctx)
	early := h.startPuts(cancelled, t, "early", testCredit, testCredit)
	cancel()
	_ = early.Wait()
	first := h.startPuts(ctx, t, "late", 1, testCredit+1)
	h.requireNoCredit(ctx, t)
	late := h.startPuts(ctx, t, "late", testCredit-1, testCredit+1)
	h.requireNoCredit(ctx, t)
	// No call ends, so only the replies to the cancelled ones can admit the rest.
	close(h.releases["early"])
	h.waitForArrivals(t, 2*testCredit)
	close(h.releases["late"])
	testsupport.RequireNoError(t, errors.Join(first.Wait(), late.Wait()))
}

func TestClientWithoutASessionKeepsItsLastCredit(t *testing.T) {
	ctx, h := startHeldPuts(t, true, false)
	cancelled, cancel := context.WithCancel(ctx)
	early := h.startPuts(cancelled, t, "early", testCredit, testCredit)
	for _, node := range slices.Concat(h.site.Nodes[clienttest.Target], h.site.Nodes[clienttest.Source]) {
		node.Kill()
	}
	waitForCluster(t, h.Client, -1)
	h.requireNoCredit(ctx, t)
	cancel()
	_ = early.Wait()
}

// expiringContext reports its cancellation as the end of a deadline.
type expiringContext struct{ context.Context }

func (c expiringContext) Err() error {
	if c.Context.Err() != nil {
		return context.DeadlineExceeded
	}
	return nil
}

// expirePuts lets testCredit puts time out on a node.
func (h *heldPuts) expirePuts(ctx context.Context, t *testing.T) {
	t.Helper()
	expiring, expire := context.WithCancel(ctx)
	early := h.startPuts(expiringContext{expiring}, t, "early", testCredit, testCredit)
	// A shorter wait would lower no limit.
	time.Sleep(time.Second)
	expire()
	if err := early.Wait(); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("a held put returned %v, expected a timeout", err)
	}
}

func TestTimeoutsOfOneApplicationDoNotLimitAGatewaysPool(t *testing.T) {
	ctx, h := startHeldPuts(t, true, true)
	h.expirePuts(ctx, t)
	// A limit would end 10s after the timeouts.
	ctx, cancel := context.WithTimeout(ctx, 9*time.Second)
	defer cancel()
	late := h.startPuts(ctx, t, "late", testCredit, 2*testCredit)
	close(h.releases["late"])
	testsupport.RequireNoError(t, late.Wait())
}

func TestTimeoutsLowerTheNumberOfRequestsInProgress(t *testing.T) {
	ctx, h := startHeldPuts(t, true, false)
	h.expirePuts(ctx, t)
	late := h.startPuts(ctx, t, "late", 2, testCredit+2)
	h.requireNoCredit(ctx, t)
	close(h.releases["late"])
	testsupport.RequireNoError(t, late.Wait())
}
