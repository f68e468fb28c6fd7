package hoststat

import (
	"runtime"
	"testing"
	"time"
)

func TestCPUMeterAveragesOverItsWindow(t *testing.T) {
	runtime.LockOSThread()
	var meter CPUMeter
	if millicores := meter.GetMillicores(); millicores != 0 {
		t.Fatalf("the first window has %d millicores, expected 0", millicores)
	}
	for start := GetThreadCPUTime(); GetThreadCPUTime()-start < 200*time.Millisecond; {
		runtime.Gosched()
	}
	meter.windowStart = time.Now().Add(-2 * meterWindow)
	if millicores := meter.GetMillicores(); millicores < 19 || millicores > 100 {
		t.Errorf("200 ms in %v gave %d millicores, expected about 20", 2*meterWindow, millicores)
	}
}
