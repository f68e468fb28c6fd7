package store

import (
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/wire/mux/muxserver"
	"github.com/zorvanne/cutover/kv"
)

func TestRequestReplacesAPeriodicReportButNotTheAnswerToANotice(t *testing.T) {
	now := time.Unix(1000, 0)
	s := &session{active: true, heardAt: now}
	var table sessionTable
	table.add(s)
	var recorder muxserver.RequestRecorder = s
	requireActiveCount := func(elapsed time.Duration, expected int64) {
		t.Helper()
		now = now.Add(elapsed)
		s.updateTally(now)
		if counts := table.getCounts()[0]; counts.ActiveCount != expected || counts.UnresponsiveCount != 1-expected {
			t.Fatalf("counts are %+v, expected ActiveCount %d", counts, expected)
		}
	}
	for range 5 {
		recorder.RecordRequest()
		requireActiveCount(kv.ReportInterval, 1)
	}
	requireActiveCount(idleTimeout+time.Second, 0)
	recorder.RecordRequest()
	requireActiveCount(0, 1)
	s.unansweredSince = now
	recorder.RecordRequest()
	requireActiveCount(noticeTimeout+time.Second, 0)
}
