package etcd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

// maxStrayKeyCount bounds replication.StrayWrites.Keys.
const maxStrayKeyCount = 5

// Monitor describes both clusters as the orchestrator expects them. It needs a task of Poll for each side, and one of
// ScanStrays.
type Monitor struct {
	Site

	mutex sync.Mutex
	view  siteView
	// reconnectionTimes holds, by name, when each gateway that has lost the standby should have all connections again.
	reconnectionTimes map[string]time.Duration
}

// NewMonitor takes the clusters' names by protocol.Side.
func NewMonitor(site Site, names [2]kv.ClusterName) *Monitor {
	now := site.Clock.GetTime()
	return &Monitor{Site: site, view: siteView{names: names, readTimes: [2]time.Duration{now, now}},
		reconnectionTimes: map[string]time.Duration{}}
}

// Poll reads the state of side until ctx ends.
func (m *Monitor) Poll(ctx context.Context, side protocol.Side, interval time.Duration) {
	for {
		_ = m.Refresh(ctx, side) // The other cluster's status shows a failure as its PeerContactAge.
		if m.Clock.Sleep(ctx, interval) != nil {
			return
		}
	}
}

// Refresh reads the state of side once.
func (m *Monitor) Refresh(ctx context.Context, side protocol.Side) error {
	m.mutex.Lock()
	start, witness := m.Clock.GetTime(), m.view.states[side.GetOther()].GetWitness()
	previous := m.view.states[side]
	m.mutex.Unlock()
	state, err := m.readStateAfter(ctx, side, previous)
	if err == nil && state.IsBehind(witness) {
		state, err = m.withLoggedReads(side).ReadState(ctx, side, 0)
	}
	state.IsReverted = state.IsReverted || state.IsBehind(witness) // A gateway or a bridge stores that.
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if err == nil {
		m.view.recordState(state, start, m.Clock.GetTime())
	}
	return err
}

// DescribeCluster returns the part of a status that the members of side share. It is Recovering before the first read.
func (m *Monitor) DescribeCluster(side protocol.Side) replication.Status {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.view.describeCluster(side, m.Clock.GetTime())
}

// ScanStrays reads the revisions that only a former standby holds, until ctx ends.
func (m *Monitor) ScanStrays(ctx context.Context) {
	for m.Clock.Sleep(ctx, idleInterval) == nil {
		for _, side := range []protocol.Side{protocol.Source, protocol.Target} {
			m.mutex.Lock()
			scan, head := m.view.getStrayScan(side), m.view.states[side].Revision
			m.mutex.Unlock()
			if scan.through < head {
				_ = m.extendStrayScan(ctx, side, &scan, head) // The status stays incomplete, and the scan continues.
				m.mutex.Lock()
				m.view.strayScans[side] = scan
				m.mutex.Unlock()
			}
		}
	}
}

// strayScan covers the revisions after the one that a standby in link shares with its primary.
type strayScan struct {
	link            uint64
	shared, through int64
	strays          replication.StrayWrites
}

func (s *strayScan) addRevisions(first, last int64) {
	s.strays.First, s.strays.Last = cmp.Or(s.strays.First, kv.Revision(first)), kv.Revision(last)
}

// extendStrayScan reads through head. Revisions that have been compacted count as stray.
func (s Site) extendStrayScan(ctx context.Context, side protocol.Side, scan *strayScan, head int64) error {
	scan.through = max(scan.through, 1) // etcd's first revision has no event.
	var err error
	scan.through, err = s.visitRevisions(ctx, side, scan.through, head, func(revision protocol.Revision) error {
		for _, event := range revision.ListStrayEvents() {
			scan.addRevisions(revision.Number, revision.Number)
			if len(scan.strays.Keys) == maxStrayKeyCount {
				break
			}
			if key := fmt.Sprintf("%.80q", event.Kv.Key); !slices.Contains(scan.strays.Keys, key) {
				scan.strays.Keys = append(slices.Clip(scan.strays.Keys), key)
			}
		}
		return nil
	})
	if errors.Is(err, rpctypes.ErrGRPCCompacted) {
		scan.addRevisions(scan.through+1, head)
		scan.through, err = head, nil
	}
	return err
}

// visitRevisions passes the revisions of side from after+1 through at least head to visit. It returns the last one that
// visit has accepted, or after.
func (s Site) visitRevisions(ctx context.Context, side protocol.Side, after, head int64,
	visit func(protocol.Revision) error,
) (int64, error) {
	if after >= head {
		return after, nil
	}
	reader := s.Clusters[side].OpenReader(ctx, after)
	defer reader.Close()
	for after < head {
		revisions, err := reader.Read(ctx, callTimeout)
		if err != nil {
			return after, err
		}
		if len(revisions) == 0 {
			return after, fmt.Errorf("the %s sent no revision after %d, expected %d", side, after, head)
		}
		for _, revision := range revisions {
			if err := visit(revision); err != nil {
				return after, err
			}
			after = revision.Number
		}
	}
	return after, nil
}
