package etcd

import (
	"context"
	"net"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/network/security"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/test/securitytest"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestAdapterLearnsOfABridgeAndItsFilesThroughAGateway(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testsupport.RequireNoError(t, err)
	var table replication.BridgeTable
	server := grpc.NewServer()
	RegisterGatewayStatus(server, func(_ context.Context, report *replication.BridgeReport) GatewayStatus {
		if report != nil {
			table.AddReport(time.Now(), *report)
		}
		return GatewayStatus{Bridges: table.ListReports(time.Now())}
	})
	root, address := t.TempDir(), listener.Addr().String()
	securitytest.Issue(t, root, "bridge/east/first")
	site := plan.Site{Gateways: []plan.Gateway{{Name: "gateway", Address: address}}}
	adapter := NewAdapter(site, network.DialTCP)
	site.Source.PeerTLS = plan.TLSFiles{
		Cert: filepath.Join(root, "bridge/east/first", security.CertificateFile),
		Key:  filepath.Join(root, "bridge/east/first", security.KeyFile),
	}
	files := NewCertificateFiles(site)
	var tasks sync.WaitGroup
	t.Cleanup(tasks.Wait)
	t.Cleanup(server.Stop)
	tasks.Go(func() { _ = server.Serve(listener) })
	tasks.Go(func() { adapter.pollGateway(t.Context(), address) })
	tasks.Go(func() {
		ReportBridge(t.Context(), site, network.DialTCP, func() replication.BridgeReport {
			return replication.BridgeReport{Name: "first", Certificates: files.ListCertificates("first")}
		})
	})
	testsupport.WaitUntil(t, time.Minute, "the gateway's status has the bridge's certificate", func() bool {
		status := adapter.GetGatewayView().Nodes[0].Status
		return status != nil && len(status.Bridges.Reports) == 1 &&
			strings.HasSuffix(status.Bridges.Reports[0].Certificates[0].Name, site.Source.PeerTLS.Cert)
	})
}

func TestAdapterReportsNoCountBeforeItHasCounted(t *testing.T) {
	planned := plan.Cluster{Endpoints: []string{"member"}}
	adapter := NewAdapter(plan.Site{Source: planned}, network.DialTCP)
	adapter.recordPoll("member", nil, func(server *polledServer) { server.view.Status = &replication.Status{} })
	if !adapter.GetView(protocol.Source).Nodes[0].Status.Adapter.LacksCounts {
		t.Error("a cluster that was never counted is reported with 0 keys")
	}
}
