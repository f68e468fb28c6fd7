package state_test

import (
	"testing"

	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state"
	"github.com/zorvanne/cutover/kv"
)

var versionsAroundVersion3 = []version.Number{version.Version2, version.Version3}

func (c *testCluster) raiseFeatureVersionTo(number version.Number) {
	c.requireApply(state.Command{Upgrade: &state.Upgrade{Version: number, SeedID: c.getView().Control.Link.SeedID}})
}

func TestRetiredSourceTakesNoEpochUpToItsRetire(t *testing.T) {
	for _, number := range versionsAroundVersion3 {
		s := newTestSite(t)
		s.source.raiseFeatureVersionTo(number)
		s.promote()
		fence := s.source.getView().Control.NewFence()
		for _, fence.LaterEpoch = range []replication.Epoch{0, 4} {
			s.source.requireApply(state.Command{Control: &replication.Command{Fence: fence}})
		}
		s.source.restart()
		takeOver := func(epoch replication.Epoch) *kv.Error {
			takeover := &replication.Transition{
				Kind: replication.Takeover, To: replication.Configuration{Epoch: epoch, Primary: "source"},
			}
			return s.source.Apply(&state.Command{Control: &replication.Command{Transition: takeover}}).Error
		}
		requireEqual(t, "the refusal of epoch 4", takeOver(4) != nil, number == version.Version3)
		requireEqual(t, "the error of epoch 5", takeOver(5), nil)
		requireEqual(t, "the retired epoch", s.source.getView().Control.LaterEpoch, 0)
	}
}

func TestRouteUpdateOfAnEarlierStepIsRefused(t *testing.T) {
	for _, number := range versionsAroundVersion3 {
		s := newTestSite(t)
		s.source.raiseFeatureVersionTo(number)
		s.source.requireApply(state.Command{
			Control: &replication.Command{Generation: 1, LastStep: replication.StepSummary{Serial: 3}},
		})
		s.source.restart()
		update := &replication.RouteUpdate{
			Group: "g", ClusterEpoch: 2, GroupEpoch: s.source.getView().Control.Routes.Default.Epoch,
			Destination: "target", Admitted: 1,
		}
		result := s.source.Apply(&state.Command{
			Control: &replication.Command{Generation: 1, LastStep: replication.StepSummary{Serial: 2}, Route: update},
		})
		requireEqual(t, "the refusal", result.Error != nil, number == version.Version3)
	}
}

func TestRestartOfAStandalonePrimaryKeepsItsGroupEpochs(t *testing.T) {
	for _, number := range versionsAroundVersion3 {
		source := &testCluster{Machine: state.NewPrimary("source"), t: t, name: "source"}
		source.raiseFeatureVersionTo(number)
		before := source.getView().Control.Routes.Default
		source.requireApply(state.Command{Restart: &state.RestartCommand{}, UnixMicroseconds: 1_800_000_000_000_000})
		requireEqual(t, "the equality of the routes", source.getView().Control.Routes.Default == before,
			number == version.Version3)
	}
}

// Entries of version 2 must replay without the refusal; see journal/bugs/bug-stale-lease-leaves-lock-key.md.
func TestPutUsesNoLaterLeaseThanTheExpectedOne(t *testing.T) {
	for name, number := range map[string]version.Number{"version 2": version.Version2, "version 3": version.Version3} {
		t.Run(name, func(t *testing.T) {
			s := newTestSite(t)
			s.source.raiseFeatureVersionTo(number)
			grantLease := func(id kv.LeaseID) kv.Lease {
				return s.source.Apply(
					new(s.newWrite(kv.Request{Grant: &kv.GrantRequest{ID: id, TTLSeconds: 60}}))).Response.Leases[0]
			}
			putKey := func(expected kv.Lease) *kv.Error {
				put := &kv.PutRequest{Key: []byte("key"), Lease: expected.ID}
				return s.source.Apply(
					new(s.newWrite(kv.Request{
						Op: kv.Op{Put: put}, ExpectedLease: &kv.LeaseGrant{ID: expected.ID, GrantID: expected.GrantID},
					}))).Error
			}
			for _, id := range []kv.LeaseID{0, 41} {
				earlier := grantLease(id)
				requireEqual(t, "the error before the revocation", putKey(earlier), nil)
				s.source.requireApply(s.newWrite(kv.Request{Revoke: &kv.RevokeRequest{ID: earlier.ID}}))
				requireEqual(t, "the error with the later lease", putKey(grantLease(earlier.ID)), nil)
				err := putKey(earlier)
				requireEqual(t, "the refusal of the earlier lease", err != nil && err.Code == kv.CodeLeaseNotFound,
					number == version.Version3)
			}
		})
	}
}
