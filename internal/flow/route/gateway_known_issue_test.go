package route

import (
	"testing"
	"time"

	"github.com/zorvanne/cutover/test/testsupport"
)

func TestKnownIssueClientsAreDirectAfterAnOutageOfTheNodes(t *testing.T) {
	const clientCount = 60
	directCount := 0
	for seed := range uint64(clientCount) {
		m := newSiteModel(t, seed, 3)
		m.notice.SessionCount = 40_000
		m.startClient([]string{"g:0", "g:1", "g:2"})
		m.runFor(2 * time.Second)
		cluster := m.clusters[0]
		cluster.isDown = true
		m.runFor(30 * time.Second)
		cluster.isDown = false
		m.runFor(10 * time.Second)
		if m.isServedBy(cluster) && m.getActiveGateway() == "" {
			directCount++
		}
	}
	testsupport.ExpectFailure(t, "known-issue-tests", directCount > 0,
		"%d of %d clients are direct 10 s after the outage", directCount, clientCount)
}

func TestKnownIssueNewClientOfOnlyStoppedServersCannotStart(t *testing.T) {
	m := newSiteModel(t, 1, 0)
	source, target := m.clusters[0], newModelCluster("b", "v2")
	m.startClient(nil, source.describe(""))
	m.settle()
	m.runMigration(source, target, 2*aliasTimeout)
	source.isDown = true
	m.runFor(time.Second)
	m.requireTrue(m.isServedBy(target), "the running client has not followed the migration")
	m.sessions, m.requestSession = nil, 0
	m.startClient(nil, source.describe("")) // The application restarts with the same configuration.
	m.runFor(time.Minute)
	testsupport.ExpectFailure(t, "known-issue-tests", !m.router.HasStarted(), "the client finds no server")
}
