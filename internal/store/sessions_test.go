package store

import (
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/store/serving"
	"github.com/zorvanne/cutover/kv"
)

func TestNoticeChangeWakesOnlyAffectedSessions(t *testing.T) {
	const local, remote = "local", "remote"
	const immediate, queued, heartbeat = "immediately", "from the queue", "by its heartbeat"
	newInputs := func(assigned kv.ClusterName, isServing bool) serving.NoticeInputs {
		return serving.NoticeInputs{
			Cluster: local, IsServing: isServing,
			Routes: replication.Routes{Default: replication.Route{Home: assigned, Epoch: 1}},
		}
	}
	recovering, linked := serving.NoticeInputs{Cluster: local}, newInputs(local, true)
	linked.IsLinked = true
	for _, test := range []struct {
		name                         string
		previous, next               serving.NoticeInputs
		expectedActive, expectedIdle string
	}{
		{"first assignment to this cluster", recovering, newInputs(local, false), immediate, queued},
		{"first assignment to the other cluster", recovering, newInputs(remote, false), immediate, heartbeat},
		{"first assignment to the other cluster while serving", recovering, newInputs(remote, true), immediate, queued},
		{"starts serving", newInputs(remote, false), newInputs(remote, true), immediate, queued},
		{"stops serving", newInputs(remote, true), newInputs(remote, false), immediate, heartbeat},
		{"start of a migration", newInputs(local, true), linked, queued, heartbeat},
		{"end of a migration", linked, newInputs(local, true), heartbeat, heartbeat},
		{"reassignment", newInputs(remote, true), newInputs(local, true), immediate, heartbeat},
	} {
		for isActive, expected := range map[bool]string{true: test.expectedActive, false: test.expectedIdle} {
			s := &session{active: isActive}
			s.ready.Initialize()
			s.notice = test.previous.GetNotice(&s.hello)
			var table sessionTable
			table.add(s)

			actual := heartbeat
			table.wakeAffected(test.previous, test.next)
			if len(s.ready.GetChannel()) > 0 {
				actual = immediate
			} else if table.wakeQueued(1); len(s.ready.GetChannel()) > 0 {
				actual = queued
			}
			if actual != expected {
				t.Errorf("%s: a session with active=%v is woken %s, expected %s", test.name, isActive, actual, expected)
			}
		}
	}
}

// After a forced rollback, a client can leave the target before that stops serving. Its blocked requests need the
// notice.
func TestIdleSessionWithRecentRequestIsWokenWhenNodeStopsServing(t *testing.T) {
	for _, test := range []struct {
		name string
		// tallyAge is the time since the updateTally that followed the request, or 0 if none has.
		tallyAge     time.Duration
		expectedWake bool
	}{
		{"request since the last sweep", 0, true},
		{"request blocked since the link was cut", 1200 * time.Millisecond, true},
		{"request older than recentRequestAge", recentRequestAge, false},
	} {
		previous, next := serving.NoticeInputs{Cluster: "target", IsServing: true},
			serving.NoticeInputs{Cluster: "target", IsDisconnected: true}
		s := &session{}
		s.ready.Initialize()
		s.notice = previous.GetNotice(&s.hello)
		var table sessionTable
		table.add(s)
		s.RecordRequest()
		if test.tallyAge > 0 {
			s.updateTally(time.Now().Add(-test.tallyAge))
		}

		table.wakeAffected(previous, next)
		if isWoken := len(s.ready.GetChannel()) > 0; isWoken != test.expectedWake {
			t.Errorf("%s: isWoken is %t, expected %t", test.name, isWoken, test.expectedWake)
		}
	}
}
