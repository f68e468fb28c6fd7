package store_test

import (
	"testing"

	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestOnlyStandbyReportsDisconnectionInAsyncMode(t *testing.T) {
	s := startSite(t)
	s.seed()
	waitForNotice := func(c *testCluster, serving, disconnected bool) {
		session, err := c.nodes[0].Open(kv.Hello{Client: 1})
		testsupport.RequireNoError(t, err)
		defer session.Close()
		testsupport.RequireNoError(t, session.Send(&kv.SessionMessage{Report: &kv.Report{Active: true}}))
		for ctx := c.newContext(); ; {
			update, err := session.Receive(ctx)
			testsupport.RequireNoError(t, err)
			if notice := update.Notice; notice != nil && notice.Serving == serving &&
				notice.Disconnected == disconnected {
				return
			}
		}
	}
	s.stopBridge()
	waitForNotice(s.target, false, true)
	waitForNotice(s.source, true, false)
	s.startBridge()
	waitForNotice(s.target, true, false)
}
