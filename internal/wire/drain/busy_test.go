package drain

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestBusyReportOutlastsAPauseOfTheServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stream := Stream{table: &Table{}}
		stream.table.RecordBusyPeer()
		// A paused server makes no checks.
		time.Sleep(time.Minute)
		go stream.table.MeasureOutages(t.Context(), nil, func() bool { return true })
		if time.Sleep(BusyReportLifetime - 2*outageCheckInterval); !stream.IsAnyServerBusy() {
			t.Error("the report has expired, expected it to last for BusyReportLifetime after the pause")
		}
		if time.Sleep(3 * outageCheckInterval); stream.IsAnyServerBusy() {
			t.Error("the report lasts, expected it to expire BusyReportLifetime after the pause")
		}
	})
}
