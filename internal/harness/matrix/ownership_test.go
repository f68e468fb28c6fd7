package matrix_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/client/concurrency"
	"github.com/zorvanne/cutover/internal/cli"
	"github.com/zorvanne/cutover/internal/harness/testbed"
	"github.com/zorvanne/cutover/internal/network/fault"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/wire"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsite"
	"github.com/zorvanne/cutover/test/testsupport"
)

const waitTimeout = time.Minute

func TestMain(m *testing.M) { testsupport.RunTestsOrCommand(m, cli.Main) }

// holders names the groups. The client of holders[i] renews lease i+1 and holds the lock with the group's name.
var holders = []string{"first", "second"}

var errAcquired = errors.New("acquired")

// contender asks one cluster directly for each holder's lease ID and lock.
type contender struct {
	plan.Cluster
	// lease is the contender's own, for its lock attempts.
	lease kv.LeaseID
	// refusalCount counts the attempts in which every request got a definite refusal.
	refusalCount atomic.Int64
}

// attemptTakeover returns nil if all requests were refused, and errAcquired if one succeeded.
func (c *contender) attemptTakeover(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	connection, err := wire.DialSession(ctx, c.Version, c.Endpoints[rand.IntN(len(c.Endpoints))], kv.Hello{Client: 1},
		nil)
	if err != nil {
		return err
	}
	defer connection.Close()
	var problems []error
	for index, name := range holders {
		_, err := connection.Do(ctx, &kv.Request{Grant: &kv.GrantRequest{ID: kv.LeaseID(index + 1), TTLSeconds: 60}})
		if err == nil {
			err = fmt.Errorf("the lease ID of %s was %w", name, errAcquired)
		}
		if !errors.Is(err, kv.ErrLeaseExists) {
			problems = append(problems, err)
		}
		response, err := connection.Do(ctx, &kv.Request{Op: kv.Op{Txn: &kv.TxnRequest{
			If:   []kv.Compare{{Keys: kv.Prefix(name + "/"), Field: kv.FieldCreateRevision, Operator: kv.Equal}},
			Then: []kv.Op{{Put: &kv.PutRequest{Key: []byte(name + "/contender"), Lease: c.lease}}},
		}}})
		if err == nil && response.Result.Txn.Succeeded {
			err = fmt.Errorf("the lock of %s was %w", name, errAcquired)
		}
		problems = append(problems, err)
	}
	return errors.Join(problems...)
}

func TestLeaseAndLockAreRefusedThroughBothClustersInEveryPhase(t *testing.T) {
	ctx := t.Context()
	bed := testsite.Start(t, testbed.Config{Groups: holders})
	monitor := testsite.StartMonitor(t, bed, nil)
	site := bed.Plan.Sites[0]
	source, target := &contender{Cluster: site.Source}, &contender{Cluster: site.Target}

	var leases []*client.Lease
	for index, name := range holders {
		holder, err := client.New(ctx, client.Config{Group: name, Clusters: []client.Cluster{
			{Protocol: source.Version.String(), Endpoints: source.Endpoints},
			{Protocol: target.Version.String(), Endpoints: target.Endpoints},
		}})
		testsupport.RequireNoError(t, err)
		defer holder.Close()
		lease, err := holder.GrantWithID(ctx, kv.LeaseID(index+1), 10*time.Second)
		testsupport.RequireNoError(t, err)
		_, err = concurrency.NewLock(lease, name).Lock(ctx)
		testsupport.RequireNoError(t, err)
		leases = append(leases, lease)
	}
	spareLease, err := leases[0].GetClient().Grant(ctx, time.Hour)
	testsupport.RequireNoError(t, err)

	contendCtx, stopContenders := context.WithCancel(ctx)
	var contending sync.WaitGroup
	defer contending.Wait()
	defer stopContenders()
	for _, c := range []*contender{source, target} {
		c.lease = spareLease.GetID()
		contending.Go(func() {
			for ; contendCtx.Err() == nil; time.Sleep(5 * time.Millisecond) {
				// stopContenders cancels no attempt, because a cancelled grant could still take effect after the
				// revocations.
				if err := c.attemptTakeover(ctx); err == nil {
					c.refusalCount.Add(1)
				} else if errors.Is(err, errAcquired) {
					t.Errorf("through cluster %s: %v", c.Name, err)
					return
				}
			}
		})
	}
	waitForRefusals := func(phase string, contenders ...*contender) {
		t.Helper()
		for _, c := range contenders {
			// The attempt that is in progress may have begun in the previous phase.
			expectedCount := c.refusalCount.Load() + 2
			testsupport.RequireNoError(t, testbed.WaitUntil(ctx, waitTimeout, func(context.Context) error {
				if c.refusalCount.Load() < expectedCount && !t.Failed() {
					return fmt.Errorf("cluster %s has not refused an attempt after %s", c.Name, phase)
				}
				return nil
			}))
		}
	}
	runStep := func(text string, contenders ...*contender) {
		t.Helper()
		action, group, _ := strings.Cut(text, " ")
		testsupport.RequireNoError(t, testbed.WaitUntil(ctx, waitTimeout, func(ctx context.Context) error {
			_, err := monitor.Orchestrator.RunStep(ctx, site.Name, core.Step{Action: core.Action(action), Group: group},
				nil)
			return err
		}))
		waitForRefusals(text, contenders...)
	}

	waitForRefusals("the start", source)
	if err := target.attemptTakeover(ctx); !errors.Is(err, kv.ErrUnavailable) {
		t.Errorf("the unseeded target returned %v, expected %v", err, kv.ErrUnavailable)
	}
	for _, step := range []string{"seed", "move first", "promote", "rollback all", "seed", "move first", "promote"} {
		runStep(step, source, target)
	}
	heal := bed.Select(0, testbed.RoleBridge).Partition(fault.ClassLink)
	waitForRefusals("the forced rollback that follows a cut link", source)
	heal()
	for _, step := range []string{"seed", "move all", "promote"} {
		runStep(step, source, target)
	}
	runStep("retire", target)
	stopContenders()
	contending.Wait()

	// The same requests succeed once the holders are gone.
	for _, lease := range leases {
		_, err := lease.GetClient().Revoke(ctx, lease.GetID())
		testsupport.RequireNoError(t, err)
	}
	if err := target.attemptTakeover(ctx); strings.Count(fmt.Sprint(err), errAcquired.Error()) != 2*len(holders) {
		t.Errorf("after the revocations the result is %v, expected every lease ID and lock to be acquired", err)
	}
}
