package admission

import (
	"math"
	"testing"
	"time"

	"github.com/zorvanne/cutover/kv"
)

func TestAllClientsLeaveARepeatedlyPausedNode(t *testing.T) {
	const pause = 800 * time.Millisecond
	f := newMeterFixture()
	f.runSamples(10, 0, 0)
	if flow := GetFlow(math.MaxUint16, kv.Flow{}, SessionLoad{}, GroupLoad{QueueDelay: pause},
		f.runSamples(2, pause, 0)); !flow.ShouldLeave || flow.Delay != 0 {
		t.Errorf("after two pauses the flow is %+v, expected ShouldLeave and no Delay", flow)
	}
	if load := f.runSamples(10, 0, 0); load.LeavingShare > 0.05 || load.WasPaused {
		t.Errorf("1 s after the pauses, the load is %+v", load)
	}
	f.sample.SharedSlowness = pause
	if load := f.runSamples(10, pause, 0); load.LeavingShare != 0 || load.WasPaused {
		t.Errorf("with another node as slow, the load is %+v", load)
	}
}

func TestRetransmissionsToAFailedHostAreNoCongestion(t *testing.T) {
	f := newMeterFixture()
	for range 20 {
		f.sample.RetransmittedCount += 1000
		if load := f.runSamples(1, 0, 0); load != (NodeLoad{}) {
			t.Fatalf("the load is %+v, expected zero", load)
		}
	}
}

func TestOneResponsiveRetransmissionConfirmsNoCongestion(t *testing.T) {
	meter, sample := NewMeter(), newMeterFixture().sample
	meter.RecordSample(sample)
	sample.At = sample.At.Add(sample.Interval)
	sample.SentCount, sample.RetransmittedCount, sample.ResponsiveSentCount, sample.ResponsiveRetransmittedCount = 2000,
		1000, 50, 1
	if load := meter.RecordSample(sample); load.ReadDelay != 0 {
		t.Errorf("the load is %+v, expected no ReadDelay", load)
	}
}
