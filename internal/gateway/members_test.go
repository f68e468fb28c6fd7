package gateway_test

import (
	"fmt"
	"maps"
	"strings"
	"testing"

	"github.com/zorvanne/cutover/internal/harness/testbed"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestEndpointsReportWhatEtcdctlNeeds(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	endpoints := append(s.ListGateways(), s.Source.Endpoints...)
	expectedIDs, terms := map[string]uint64{}, map[uint64]bool{}
	for _, endpoint := range endpoints {
		etcd := s.connectEtcd([]string{endpoint})
		status, err := etcd.Status(s.ctx, endpoint)
		testsupport.RequireNoError(t, err)
		expectedIDs["http://"+endpoint], terms[status.Header.RaftTerm] = status.Header.MemberId, true
		if alarms, err := etcd.AlarmList(s.ctx); err != nil || len(alarms.Alarms) > 0 || status.DbSize == 0 {
			t.Errorf("%s has the alarms %v (error %v) and size %d, expected no alarm and a positive size", endpoint,
				alarms, err, status.DbSize)
		}
	}
	if len(terms) != 1 {
		t.Errorf("the headers have the terms %v, expected one", terms)
	}
	for _, endpoint := range endpoints {
		etcd := s.connectEtcd([]string{endpoint})
		s.waitUntil(func() error {
			list, err := etcd.MemberList(s.ctx)
			testsupport.RequireNoError(t, err)
			ids := map[string]uint64{}
			for _, member := range list.Members {
				ids[member.ClientURLs[0]] = member.ID
			}
			if !maps.Equal(ids, expectedIDs) {
				return fmt.Errorf("%s lists the member IDs %v, expected %v", endpoint, ids, expectedIDs)
			}
			return nil
		})
	}
}

func TestGatewayWithoutAPlanListsTheDedicatedGateways(t *testing.T) {
	t.Parallel()
	s := startSiteWithConfig(t, testbed.Config{GatewayCount: 2})
	s.runSteps("seed", "move all", "promote", "retire")
	s.testbed.Select(0, testbed.RoleSource).Terminate()
	address := s.Source.Endpoints[0]
	startGateway(t, "--name", "old-1", "--listen", address,
		"--cluster", "target", "--version", "v2", "--endpoints", strings.Join(s.Target.Endpoints, ","))
	etcd := s.connectEtcd([]string{address})
	s.waitUntil(func() error { return s.checkMembers(etcd, append(s.ListGateways(), address)) })
}
