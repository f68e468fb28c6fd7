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
