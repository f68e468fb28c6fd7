package gateway_test

import (
	"strings"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/zorvanne/cutover/test/testsupport"
)

func TestKnownIssueGatewayWithoutAPlanRefusesMemberList(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	s.runSteps("resume") // It publishes a topology whose only gateways are those of the bridges.
	address, err := s.testbed.AddDebugAddress("gateway without a plan")
	testsupport.RequireNoError(t, err)
	startGateway(t, "--name", "unplanned", "--listen", address,
		"--cluster", "source", "--version", "v1", "--endpoints", strings.Join(s.Source.Endpoints, ","))
	s.requireServed(address)
	etcd := s.connectEtcd([]string{address})
	s.waitUntil(func() error {
		if _, err = etcd.MemberList(s.ctx); status.Code(err) == codes.FailedPrecondition {
			return nil
		}
		return err
	})
	testsupport.ExpectFailure(t, "bug-gateway-options-need-flags", err != nil, "MemberList fails: %v", err)
}
