//go:build external

package compatibility

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
	"github.com/zorvanne/cutover/test/testsite"
	"github.com/zorvanne/cutover/test/testsupport"
)

// findProgressFlag returns the flag with which binary keeps an idle watch's resume point ahead of the compactions.
func findProgressFlag(binary string) string {
	help, _ := exec.Command(binary, "--help").CombinedOutput() // etcd 3.4 exits with an error.
	return regexp.MustCompile(`--[a-z-]*watch-progress-notify-interval`).FindString(string(help)) + "=1s"
}

// compactionLine captures the time at which kube-apiserver finished a compaction.
var compactionLine = regexp.MustCompile(`(?m)^I(\d{4} [0-9:.]+) .*compacted rev`)

// getNextPeriodicWrite returns the earliest time at which the server compacts or renews its identity lease.
func (s *apiServer) getNextPeriodicWrite(ctx context.Context) (time.Time, error) {
	const leaseRenewalInterval = 10 * time.Second
	log, err := os.ReadFile(s.logPath)
	if err != nil {
		return time.Time{}, err
	}
	lines := compactionLine.FindAllSubmatch(log, -1)
	compactedAt, err := time.ParseInLocation("2006 0102 15:04:05",
		fmt.Sprintf("%d %s", time.Now().Year(), lines[len(lines)-1][1]), time.Local)
	if err != nil {
		return time.Time{}, err
	}
	response, err := s.sendRequest(ctx, http.MethodGet, "/apis/coordination.k8s.io/v1/namespaces/kube-system/leases",
		nil)
	if err != nil {
		return time.Time{}, err
	}
	defer response.Close()
	var leases struct {
		Items []struct{ Spec struct{ RenewTime time.Time } }
	}
	err = json.NewDecoder(response).Decode(&leases)
	next := compactedAt.Add(compactionInterval)
	for _, lease := range leases.Items {
		if renewal := lease.Spec.RenewTime.Add(leaseRenewalInterval); renewal.Before(next) {
			next = renewal
		}
	}
	return next, err
}

// stopMember stops a member as a follower. With or without gateways, etcd can fail the writes in progress while it
// stops or transfers its leadership. So the test's calls wait for that, and it happens between the server's periodic
// writes.
func stopMember(s *etcdSite, server *apiServer, side, index int) {
	endpoints := s.getCluster(side).Endpoints
	client, isLeader := s.newClient(endpoints[index]), s.findLeader(side) == index
	other, err := client.Status(s.t.Context(), endpoints[(index+len(endpoints)-1)%len(endpoints)])
	testsupport.RequireNoError(s.t, err)
	waitUntil(s.t, func(ctx context.Context) error {
		next, err := server.getNextPeriodicWrite(ctx)
		if err != nil {
			return err
		}
		// The calls in progress may take any part of the remaining time.
		server.callMutex.Lock()
		if time.Until(next) < compactionInterval/2 {
			server.callMutex.Unlock()
			return fmt.Errorf("the server's next periodic write is due at %v", next)
		}
		return nil
	})
	defer server.callMutex.Unlock()
	if isLeader {
		_, err = client.MoveLeader(s.t.Context(), other.Header.MemberId)
	}
	testsupport.RequireNoError(s.t, err)
	// At SIGTERM, 3.4 with TLS ends its watches with an error after which no client resumes them.
	if !strings.HasPrefix(other.Version, "3.4.") {
		s.members[side][index].SendSignal(syscall.SIGTERM)
	}
	// The member would wait 7 s for the watch streams of one listener, and only then send GOAWAY on the next.
	time.Sleep(stepPause / 5)
	s.members[side][index].Kill()
	time.Sleep(stepPause / 10)
}

// The server's three addresses lead first to the source's members, then to gateways, and then to the target's members.
func TestKubernetesThroughEtcdMigration(t *testing.T) {
	t.Parallel()
	testsupport.SkipIfShort(t)
	s := newEtcdSite(t, 3)
	sourceFlag, targetFlag := findProgressFlag(*sourceEtcd), findProgressFlag(testsite.FindTool(t, "etcd"))
	for index := range s.Gateways {
		s.startMember(0, index, true, sourceFlag)
	}
	s.waitForEndpoints(s.ListGateways()...)
	server := startAPIServer(t, s.orchestrator+"2",
		"--etcd-servers=https://"+strings.Join(s.ListGateways(), ",https://"),
		"--etcd-cafile="+s.GatewayTLS.CA, "--etcd-certfile="+s.GatewayTLS.Cert, "--etcd-keyfile="+s.GatewayTLS.Key)
	// This lease precedes the gateways, and must outlive them and the source.
	holder := s.newClient(s.ListGateways()...)
	lease, err := holder.Grant(t.Context(), 10)
	testsupport.RequireNoError(t, err)
	_, err = holder.Put(t.Context(), "holder", "", clientv3.WithLease(lease.ID))
	testsupport.RequireNoError(t, err)
	renewals, err := holder.KeepAlive(t.Context(), lease.ID)
	testsupport.RequireNoError(t, err)

	checkAPIServer(t, server, func(loads []load) {
		for index, gateway := range s.Gateways {
			stopMember(s, server, 0, index)
			s.startMember(0, index, false, sourceFlag)
			s.startGateway(index)
			s.waitForEndpoints(s.Source.Endpoints[index], gateway.Address)
			waitForRounds(t, "insert "+gateway.Name, loads)
		}
		s.startOrchestratorAndBridge()
		s.seedTarget(targetFlag)
		for _, step := range []string{"verify", "promote", "rollback all", "verify", "promote", "retire --yes"} {
			testsupport.RequireNoError(t, s.runCommand(strings.Fields(step)...))
			waitForRounds(t, step, loads)
		}
		for index, gateway := range s.Gateways {
			s.members[0][index].Kill()
			s.gateways[index].stopGracefully()
			stopMember(s, server, 1, index)
			s.startMember(1, index, true, targetFlag)
			s.waitForEndpoints(gateway.Address)
			waitForRounds(t, "remove "+gateway.Name, loads)
		}
	})

	for len(renewals) > 0 {
		<-renewals
	}
	if renewal := <-renewals; renewal == nil {
		t.Error("the holder has lost its lease")
	}
	held, err := holder.TimeToLive(t.Context(), lease.ID, clientv3.WithAttachedKeys())
	testsupport.RequireNoError(t, err)
	reserved, err := holder.Get(t.Context(), protocol.ReservedStart, clientv3.WithFromKey())
	testsupport.RequireNoError(t, err)
	if len(held.Keys) != 1 || string(held.Keys[0]) != "holder" || reserved.Count != 2 {
		t.Errorf("the lease has the keys %q, and the reserved keys are %v; expected holder, and two",
			held.Keys, reserved.Kvs)
	}
}
