package store_test

import (
	"slices"
	"testing"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/wire"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestGatewaySessionGetsOnlyItsMoveAtOnceAndMustAnswerOnlyThat(t *testing.T) {
	s := startSite(t)
	ctx, address := s.source.newContext(), s.source.address.Endpoints[0]
	multiplexer, err := wire.DialMultiplexer(ctx, codec.V1, address, nil)
	testsupport.RequireNoError(t, err)
	defer multiplexer.Close()
	receiveNotice := func(session *wire.Connection, isExpected func(*kv.Notice) bool) *kv.Update {
		for {
			update, err := session.Receive(ctx)
			testsupport.RequireNoError(t, err)
			if update.Notice != nil && isExpected(update.Notice) {
				return update
			}
		}
	}
	getClients := func(group string) replication.GroupClients {
		groups := s.source.getStatus(0).Groups
		return groups[slices.IndexFunc(groups, func(g replication.GroupClients) bool { return g.Group == group })]
	}
	sessions := map[string]*wire.Connection{}
	for _, group := range []string{"moving", "staying"} {
		session, err := multiplexer.OpenSession(kv.Hello{Client: 1, Group: group}, version.Current)
		testsupport.RequireNoError(t, err)
		receiveNotice(session, func(notice *kv.Notice) bool { return notice.Serving })
		testsupport.RequireNoError(t, session.Send(&kv.SessionMessage{Report: &kv.Report{Active: true}}))
		testsupport.WaitUntil(t, testTimeout, "the session is active", func() bool {
			return getClients(group).ActiveCount == 1
		})
		sessions[group] = session
	}

	s.seed()
	for group, session := range sessions {
		if update := receiveNotice(session, func(notice *kv.Notice) bool { return notice.Linked }); !update.IsPeriodic {
			t.Errorf("group %s got the start of the migration in an update without IsPeriodic", group)
		}
	}

	s.source.execute(replication.Command{Route: &replication.RouteUpdate{
		Group: "moving", ClusterEpoch: s.configuration.Epoch, Destination: "target", Fence: true,
		GroupEpoch: s.source.getStatus(0).Control.Routes.Get("moving").Epoch,
	}})
	if receiveNotice(sessions["moving"], (*kv.Notice).AssignsOtherCluster).IsPeriodic {
		t.Error("the move came in an update with IsPeriodic")
	}
	testsupport.WaitUntil(t, testTimeout, "the client that ignores its move is unresponsive", func() bool {
		// A message would answer the notice. A request only shows that the client is running.
		for _, session := range sessions {
			_, err := session.Do(ctx, newGet("key"))
			testsupport.RequireNoError(t, err)
		}
		return getClients("moving").UnresponsiveCount == 1
	})
	if clients := getClients("staying"); clients.ActiveCount != 1 {
		t.Errorf("the group that has ignored an earlier notice has counts %+v, expected one active client", clients)
	}
}
