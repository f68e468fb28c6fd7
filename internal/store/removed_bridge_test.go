package store

import (
	"context"
	"testing"

	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

// stubRelay answers Confirm with reply, and is unavailable if that is nil.
type stubRelay struct {
	RelayClient
	reply *replication.Confirmation
}

func (r stubRelay) Confirm(context.Context, *replication.Empty) (*replication.Confirmation, error) {
	if r.reply == nil {
		return nil, kv.ErrUnavailable
	}
	return r.reply, nil
}

func TestUpgradeWaitsOnlyForPlannedBridges(t *testing.T) {
	type replies = map[string]*replication.Confirmation
	for name, test := range map[string]struct {
		replies  replies
		expected version.Number
	}{
		"removed": {replies{"a": {SupportedVersion: 3, PlannedRelays: "a"}}, 3},
		"removed but runs": {
			replies{
				"a": {SupportedVersion: 3, PlannedRelays: "a"}, "b": {SupportedVersion: 2}, "c": {SupportedVersion: 3},
			}, 2,
		},
		"down": {replies{"a": {SupportedVersion: 3, PlannedRelays: "a b"}}, 0},
		"in one plan of two": {
			replies{
				"a": {SupportedVersion: 3, PlannedRelays: "a b"}, "b": {SupportedVersion: 3, PlannedRelays: "a b c"},
			}, 0,
		},
		"unknown plan": {replies{"a": {SupportedVersion: 3}}, 0},
		"no answer":    {nil, 0},
	} {
		relays := relaySet{dial: func(address string) RelayClient { return stubRelay{reply: test.replies[address]} }}
		relays.setAddresses([]string{"a", "b", "c"})
		if actual := relays.getSupportedVersion(t.Context(), &replication.Link{}); actual != test.expected {
			t.Errorf("%s: the supported version is %d, expected %d", name, actual, test.expected)
		}
	}
}
