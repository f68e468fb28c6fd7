package protocol

import (
	"testing"

	"github.com/zorvanne/cutover/internal/replication"
)

func TestStoreReadsTheModeOfAnEncodedEpoch(t *testing.T) {
	for mode := ModeTransparent; mode <= ModeDraining; mode++ {
		epoch := Epoch{Number: 1<<64 - 1, Primary: Target, Mode: mode, Tenure: 1<<64 - 1}
		if actual := replication.RequiresEtcdGateways(encodeValue(epoch)); actual != epoch.RequiresAnchors() {
			t.Errorf("RequiresEtcdGateways is %t in mode %d, expected RequiresAnchors", actual, mode)
		}
		if actual := replication.HasAsyncEtcdLink(encodeValue(epoch)); actual != (epoch.HasLink() && !epoch.IsSync()) {
			t.Errorf("HasAsyncEtcdLink is %t in mode %d, expected the opposite", actual, mode)
		}
	}
}
