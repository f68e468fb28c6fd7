package backup

import (
	"context"
	"fmt"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"go.uber.org/zap"

	"github.com/zorvanne/cutover/internal/harness/testbed"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestWaitingStockCandidateDoesNotWinAfterAnOverride(t *testing.T) {
	s, ctx := startSite(t, false), newContext(t)
	stock, err := clientv3.New(clientv3.Config{Endpoints: s.ListGateways(), Logger: zap.NewNop()})
	testsupport.RequireNoError(t, err)
	defer stock.Close()
	campaign := func() error {
		session, err := concurrency.NewSession(stock, concurrency.WithContext(ctx))
		if err != nil {
			return err
		}
		return concurrency.NewElection(session, "/election").Campaign(ctx, "candidate")
	}
	testsupport.RequireNoError(t, campaign())
	result := make(chan error, 1)
	go func() { result <- campaign() }()
	waitUntil(t, func(ctx context.Context) error {
		response, err := stock.Get(ctx, "/election", clientv3.WithPrefix())
		if err == nil && response.Count != 2 {
			return fmt.Errorf("the election has %d keys, expected 2", response.Count)
		}
		return err
	})
	s.runSteps("seed")
	s.testbed.Select(0, testbed.RoleSource).Kill()
	s.runSteps(fmt.Sprintf("recover --primary %s --destroyed %s", s.Target.Name, s.Source.Name))
	if err := <-result; err == nil || ctx.Err() != nil {
		t.Errorf("the second campaign returned %v, expected the error of a candidate without a key", err)
	}
}
