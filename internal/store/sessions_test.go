package store

import (
	"testing"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

func TestNoticeChangeWakesOnlyAffectedSessions(t *testing.T) {
	const local, remote = "local", "remote"
	const immediate, queued, heartbeat = "immediately", "from the queue", "by its heartbeat"
	newInputs := func(assigned kv.ClusterName, isServing bool) noticeInputs {
		return noticeInputs{cluster: local, serving: isServing, routes: replication.Routes{Default: replication.Route{Home: assigned, Epoch: 1}}}
	}
	recovering, linked := noticeInputs{cluster: local}, newInputs(local, true)
	linked.linked = true
	for _, test := range []struct {
		name                         string
		previous, next               noticeInputs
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
			s.notice = test.previous.getNotice(&s.hello)
			var table sessionTable
			table.add(s)

			actual := heartbeat
			if table.wakeAffected(test.previous, test.next); len(s.ready.GetChannel()) > 0 {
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
