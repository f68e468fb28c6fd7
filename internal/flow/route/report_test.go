package route

import (
	"testing"
	"time"

	"github.com/zorvanne/cutover/kv"
)

func TestOnlyAClientWithoutRequestsReportsPeriodically(t *testing.T) {
	s := startSimulation(t, 1, true)
	s.reportCount = 0
	for range 20 {
		s.startRequest()
		s.runFor(3 * time.Second)
	}
	s.requireTrue(s.reportCount == 0, "a client with a request every 3 s sent %d reports", s.reportCount)
	for expected := 1; expected <= 3; expected++ {
		s.runUntil(kv.ReportInterval, "the client has reported", func() bool { return s.reportCount == expected })
	}
}

func TestClientBehindAGatewayAnswersOnlyNoticesThatAwaitAReport(t *testing.T) {
	m := startGatewayClient(t, 1, 2, false)
	requireReports := func(change string, expectedCount int) {
		t.Helper()
		m.runFor(time.Second)
		m.requireTrue(m.reportCount == expectedCount, "after %s the client sent %d reports, expected %d", change,
			m.reportCount, expectedCount)
		m.reportCount = 0
	}
	m.runFor(time.Second)
	m.reportCount = 0
	target := newModelCluster("b", "v2")
	// The client stays, so no report is that of a changed kv.Report.Active.
	target.isDown = true
	m.beginMigration(m.clusters[0], target)
	requireReports("the start of a migration", 0)
	m.assignCluster(m.clusters[0])
	requireReports("a higher epoch", 0)
	m.notice.Assignment.Epoch--
	requireReports("an epoch below its own", 1)
	m.notice.Assignment.Epoch++
	m.assignCluster(target)
	requireReports("a move that it cannot follow", 1)
}
