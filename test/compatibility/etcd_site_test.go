//go:build external

package compatibility

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	cryptorand "crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.yaml.in/yaml/v3"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/harness/testbed"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/test/testsite"
	"github.com/zorvanne/cutover/test/testsupport"
)

var sourceEtcd = flag.String("source-etcd", "../../bin/etcd", "the etcd of a source behind gateways")

// etcdSite is two clusters of unmodified etcd with TLS, and a gateway for each member of the source. Every process has
// a loopback address of its own, so the ports are fixed.
type etcdSite struct {
	plan.Site
	t                   testing.TB
	directory, planPath string
	orchestrator        string
	// members is indexed by cluster, source first.
	members       [2][]*program
	gateways      []*program
	isInitialized bool
}

// newEtcdSite starts no process.
func newEtcdSite(t testing.TB, memberCount int) *etcdSite {
	subnet := fmt.Sprintf("127.%d.%d.", 1+rand.IntN(254), rand.IntN(256))
	s := &etcdSite{
		t: t, directory: t.TempDir(), orchestrator: subnet + "1:2400", gateways: make([]*program, memberCount),
	}
	files := writeCertificate(t, s.directory, subnet)
	s.Site = plan.Site{Name: "main", Migration: 1, GatewayTLS: files, Bridges: []plan.Bridge{{Name: "bridge-1"}},
		Source: plan.Cluster{Name: "old"}, Target: plan.Cluster{Name: "new"}}
	for side, cluster := range []*plan.Cluster{&s.Source, &s.Target} {
		cluster.Version, cluster.TLS, s.members[side] = codec.Etcd, files, make([]*program, memberCount)
		for index := range memberCount {
			host := fmt.Sprint(subnet, 10*(side+1)+index)
			cluster.Endpoints, cluster.Peers = append(cluster.Endpoints, host+":2479"),
				append(cluster.Peers, host+":2480")
		}
	}
	for index := range memberCount {
		s.Gateways = append(s.Gateways,
			plan.Gateway{Name: fmt.Sprint("gateway-", index), Address: fmt.Sprint(subnet, 30+index, ":2579")})
	}
	text, err := yaml.Marshal(plan.Plan{Orchestrators: []string{s.orchestrator}, Sites: []plan.Site{s.Site},
		Settings: plan.Settings{BakeTime: new(time.Millisecond)}})
	testsupport.RequireNoError(t, err)
	s.planPath = filepath.Join(s.directory, "plan.yaml")
	testsupport.RequireNoError(t, os.WriteFile(s.planPath, text, 0o600))
	return s
}

// writeCertificate returns a certificate for every host of subnet and for clients, which is its own authority.
func writeCertificate(t testing.TB, directory, subnet string) plan.TLSFiles {
	key, err := ecdsa.GenerateKey(elliptic.P256(), cryptorand.Reader)
	testsupport.RequireNoError(t, err)
	template := &x509.Certificate{NotAfter: time.Now().Add(time.Hour), IsCA: true, BasicConstraintsValid: true,
		KeyUsage:    x509.KeyUsageCertSign | x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth}}
	template.Subject.CommonName = "etcd"
	for index := range 40 {
		template.IPAddresses = append(template.IPAddresses, net.ParseIP(fmt.Sprint(subnet, index)))
	}
	certificate, certificateErr := x509.CreateCertificate(cryptorand.Reader, template, template, key.Public(), key)
	encodedKey, keyErr := x509.MarshalPKCS8PrivateKey(key)
	files := plan.TLSFiles{Cert: filepath.Join(directory, "etcd.crt"), Key: filepath.Join(directory, "etcd.key")}
	files.CA = files.Cert
	testsupport.RequireNoError(t, errors.Join(certificateErr, keyErr,
		os.WriteFile(files.Cert, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), 0o600),
		os.WriteFile(files.Key, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}), 0o600)))
	return files
}

func (s *etcdSite) getCluster(side int) plan.Cluster { return []plan.Cluster{s.Source, s.Target}[side] }

// listMemberFlags returns the flags that etcd and etcdutl share.
func (s *etcdSite) listMemberFlags(side, index int) []string {
	cluster := s.getCluster(side)
	var peers []string
	for index, peer := range cluster.Peers {
		peers = append(peers, fmt.Sprintf("%s-%d=http://%s", cluster.Name, index, peer))
	}
	name := fmt.Sprint(cluster.Name, "-", index)
	return []string{"--name", name, "--data-dir", filepath.Join(s.directory, name),
		"--initial-cluster", strings.Join(peers, ","), "--initial-advertise-peer-urls",
		"http://" + cluster.Peers[index]}
}

// startMember starts a member that also listens on the address of the gateway with its index, if isPublic.
func (s *etcdSite) startMember(side, index int, isPublic bool, flags ...string) {
	cluster, files := s.getCluster(side), s.GatewayTLS
	urls := "https://" + cluster.Endpoints[index]
	if isPublic {
		urls += ",https://" + s.Gateways[index].Address
	}
	defaults := append(s.listMemberFlags(side, index), "--listen-client-urls", urls, "--advertise-client-urls", urls,
		"--listen-peer-urls", "http://"+cluster.Peers[index], "--max-txn-ops", "130",
		"--cert-file", files.Cert, "--key-file", files.Key, "--trusted-ca-file", files.CA, "--client-cert-auth")
	binary := []string{*sourceEtcd, testsite.FindTool(s.t, "etcd")}[side]
	s.members[side][index] = startProgram(s.t, binary, append(defaults, flags...)...)
}

// startGateway first gives the source its migration id, if no gateway has run yet.
func (s *etcdSite) startGateway(index int) {
	if !s.isInitialized {
		testsupport.RequireNoError(s.t, testbed.InitializeEtcdSource(s.t.Context(), s.Site))
		s.isInitialized = true
	}
	s.gateways[index] = startProgram(s.t, os.Args[0], "serve", "gateway", "--plan", s.planPath,
		"--name", s.Gateways[index].Name)
}

// startSourceAndGateways returns a client of all gateways.
func (s *etcdSite) startSourceAndGateways(memberFlags ...string) *clientv3.Client {
	for index := range s.Gateways {
		s.startMember(0, index, false, memberFlags...)
	}
	for index := range s.Gateways {
		s.startGateway(index)
	}
	s.waitForEndpoints(s.ListGateways()...)
	return s.newClient(s.ListGateways()...)
}

func (s *etcdSite) startOrchestratorAndBridge() {
	startProgram(s.t, os.Args[0], "serve", "orchestrator", "--name", "only", "--listen", s.orchestrator,
		"--peers", "only="+s.orchestrator+"1", "--data-dir", filepath.Join(s.directory, "orchestrator"))
	startProgram(s.t, os.Args[0], "serve", "bridge", "--plan", s.planPath, "--name", s.Bridges[0].Name)
}

// runCommand repeats a command of cutover until it succeeds, because a slow machine may fail a gate.
func (s *etcdSite) runCommand(arguments ...string) error {
	start := time.Now()
	defer func() { s.t.Logf("%s: %v", arguments[0], time.Since(start).Round(time.Millisecond)) }()
	return testbed.WaitUntil(s.t.Context(), waitTimeout, func(context.Context) error {
		return runToEnd(s.t, os.Args[0], append(arguments, "--plan", s.planPath)...)
	})
}

func runToEnd(t testing.TB, binary string, arguments ...string) error {
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	if output, err := exec.CommandContext(ctx, binary, arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("%q: %w: %s", arguments, err, output)
	}
	return nil
}

// seedTarget does what `cutover seed` asks of the operator.
func (s *etcdSite) seedTarget(memberFlags ...string) {
	seeded, path := make(chan error, 1), filepath.Join(s.directory, "seed.db")
	go func() { seeded <- s.runCommand("seed") }()
	testsupport.RequireNoError(s.t, s.runCommand("snapshot", path))
	for index := range s.Target.Endpoints {
		arguments := append([]string{"snapshot", "restore", path}, s.listMemberFlags(1, index)...)
		testsupport.RequireNoError(s.t, runToEnd(s.t, testsite.FindTool(s.t, "etcdutl"), arguments...))
		s.startMember(1, index, false, memberFlags...)
	}
	testsupport.RequireNoError(s.t, <-seeded)
}

func (s *etcdSite) newClient(endpoints ...string) *clientv3.Client {
	config, err := s.GatewayTLS.LoadClientConfig()
	testsupport.RequireNoError(s.t, err)
	return newEtcdClient(s.t, clientv3.Config{Endpoints: endpoints, TLS: config,
		DialOptions: []grpc.DialOption{grpc.WithChainUnaryInterceptor(interceptTxn)}})
}

// interceptTxn removes a documented difference: etcd overlooks a put inside an open-ended delete, and a gateway does
// not.
func interceptTxn(ctx context.Context, method string, request, response any, connection *grpc.ClientConn,
	invoke grpc.UnaryInvoker, options ...grpc.CallOption,
) error {
	if transaction, isTxn := request.(*pb.TxnRequest); isTxn {
		request = closeDeletes(proto.CloneOf(transaction))
	}
	return invoke(ctx, method, request, response, connection, options...)
}

func closeDeletes(request *pb.TxnRequest) *pb.TxnRequest {
	for _, operation := range slices.Concat(request.GetSuccess(), request.GetFailure()) {
		closeDeletes(operation.GetRequestTxn())
		if deletion := operation.GetRequestDeleteRange(); string(deletion.GetRangeEnd()) == "\x00" {
			deletion.RangeEnd = []byte("\xff\xff\xff")
		}
	}
	return request
}

func (s *etcdSite) waitForEndpoints(endpoints ...string) {
	for _, endpoint := range endpoints {
		waitUntil(s.t, func(ctx context.Context) error {
			connection, err := net.Dial("tcp", endpoint)
			if err != nil {
				return err
			}
			connection.Close()
			client := s.newClient(endpoint)
			defer client.Close()
			_, err = client.Get(ctx, "ready")
			return err
		})
	}
}

// findLeader returns the index of the leader of a cluster whose members all run.
func (s *etcdSite) findLeader(side int) (leaderIndex int) {
	endpoints := s.getCluster(side).Endpoints
	client := s.newClient(endpoints...)
	waitUntil(s.t, func(ctx context.Context) error {
		for index, endpoint := range endpoints {
			if status, err := client.Status(ctx, endpoint); err == nil && status.Leader == status.Header.MemberId {
				leaderIndex = index
				return nil
			}
		}
		return errors.New("no member is the leader")
	})
	return leaderIndex
}

// stopGracefully sends SIGTERM, and waits for the program's end.
func (p *program) stopGracefully() {
	p.SendSignal(syscall.SIGTERM)
	<-p.Exited()
}
