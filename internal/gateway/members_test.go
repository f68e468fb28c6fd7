package gateway_test

import (
	"fmt"
	"maps"
	"testing"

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
