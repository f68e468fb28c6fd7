//go:build knownissues

package knownissues_test

import (
	"context"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"golang.org/x/time/rate"

	"github.com/zorvanne/cutover/internal/harness/testbed"
	"github.com/zorvanne/cutover/internal/network/fault"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/test/testsite"
	"github.com/zorvanne/cutover/test/testsupport"
)

// bridgeLinks holds the proxies through which the bridges reach the nodes, and the nodes the relays.
type bridgeLinks struct {
	sourceProxies []*testsite.Proxy
	// limiters has one element for each bridge, and limits all that it receives.
	limiters []*rate.Limiter
}

// addProxies gives bridge, which must not have started, its own plan with the addresses of proxies.
func (l *bridgeLinks) addProxies(s *site, bridgeIndex int) {
	limiter := rate.NewLimiter(rate.Inf, 32<<10)
	l.limiters = append(l.limiters, limiter)
	proxied := s.Site
	for _, cluster := range []*plan.Cluster{&proxied.Source, &proxied.Target} {
		cluster.Endpoints = slices.Clone(cluster.Endpoints)
		for index, endpoint := range cluster.Endpoints {
			proxy := testsite.StartProxy(s.t, testsite.ProxyConfig{Backends: []string{endpoint}, ReplyLimiter: limiter})
			cluster.Endpoints[index] = proxy.Address
			if cluster == &proxied.Source {
				l.sourceProxies = append(l.sourceProxies, proxy)
			}
		}
	}
	addresses, release, err := testbed.ReserveAddresses(2)
	testsupport.RequireNoError(s.t, err)
	s.t.Cleanup(release)
	proxied.Bridges = slices.Clone(s.Bridges)
	own := &proxied.Bridges[bridgeIndex]
	for index, relay := range []*string{&own.SourceRelay, &own.TargetRelay} {
		testsite.StartProxy(s.t, testsite.ProxyConfig{
			Address: *relay, Backends: addresses[index : index+1], RequestLimiter: limiter,
		})
		*relay = addresses[index]
	}

	ownPlan, path := *s.testbed.Plan, filepath.Join(s.t.TempDir(), testbed.PlanFile)
	ownPlan.Sites = []plan.Site{proxied}
	testsupport.RequireNoError(s.t, ownPlan.Save(path))
	arguments := s.testbed.Select(0, testbed.RoleBridge)[bridgeIndex].Arguments
	arguments[slices.Index(arguments, "--plan")+1] = path
}

// startPromotedSite returns a site in sync mode, whose primary is the target.
func startPromotedSite(t *testing.T) (*site, *bridgeLinks) {
	s, links := startSource(t, ""), &bridgeLinks{}
	for index := range s.Bridges {
		links.addProxies(s, index)
	}
	s.testbed.StartDeferred()
	testsupport.RequireNoError(t, s.monitor.WaitUntilReady(t.Context()))
	for _, step := range []string{"seed", "move all", "promote"} {
		testsupport.RequireNoError(t, testsite.RunStep(t, s.monitor.Orchestrator, s.Name, step))
	}
	return s, links
}

// openStockClient returns a function that puts valueBytes with a clientv3 client of endpoints.
func (s *site) openStockClient(endpoints ...string) (put func(timeout time.Duration, valueBytes int) error) {
	stock, err := clientv3.New(clientv3.Config{Endpoints: endpoints, Logger: zap.NewNop()})
	testsupport.RequireNoError(s.t, err)
	s.t.Cleanup(func() { stock.Close() })
	put = func(timeout time.Duration, valueBytes int) error {
		ctx, cancel := context.WithTimeout(s.t.Context(), timeout)
		defer cancel()
		_, err := stock.Put(ctx, testKey, strings.Repeat("v", valueBytes))
		return err
	}
	testsupport.RequireNoError(s.t, put(waitTimeout, 0))
	return put
}

func TestLossOfTheSourceLinkLeavesBothSidesServed(t *testing.T) {
	s, links := startPromotedSite(t)
	putAtSource, putAtGateway := s.openStockClient(s.Source.Endpoints...), s.openStockClient(s.ListGateways()...)
	s.testbed.Select(0, testbed.RoleSource).Partition(fault.ClassLink)
	for _, proxy := range links.sourceProxies {
		proxy.DropRequests()
		proxy.DropReplies()
	}
	testsupport.WaitUntil(t, waitTimeout, "one side is served", func() bool {
		return putAtSource(time.Second, 0) == nil || putAtGateway(time.Second, 0) == nil
	})
	sourceError, gatewayError := putAtSource(outageTimeout, 0), putAtGateway(outageTimeout, 0)
	if sourceError != nil && gatewayError != nil {
		t.Fatalf("both sides failed after the recovery: %v; %v", sourceError, gatewayError)
	}
	testsupport.ExpectFailure(t, "bug-link-loss-strands-gateways", sourceError != nil || gatewayError != nil,
		"the error of a put was %v at the source, and %v at the gateways", sourceError, gatewayError)
}

func TestLargePutThroughTheStandbyOnSlowLinksTakesAtMostTwoSeconds(t *testing.T) {
	const linkBytesPerSecond, valueBytes = 10e6 / 8, 1_000_000
	s, links := startPromotedSite(t)
	put := s.openStockClient(s.Source.Endpoints[0])
	for _, limiter := range links.limiters {
		limiter.SetLimit(linkBytesPerSecond)
	}
	start := time.Now()
	testsupport.RequireNoError(t, put(waitTimeout, valueBytes))
	elapsed := time.Since(start)
	testsupport.ExpectFailure(t, "bug-forwarded-put-livelock", elapsed > 2*time.Second,
		"the put took %v, and one copy takes 0.8 s", elapsed)
}
