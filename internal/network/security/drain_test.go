package security_test

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/network/security"
	"github.com/zorvanne/cutover/internal/wire/wireserver"
	"github.com/zorvanne/cutover/test/testsupport"
)

const (
	serverURI = "cutover:node/east/old"
	clientURI = "cutover:client/east/app"
	// shortLifetime leaves a busy machine time to connect, and to reload a renewal before the drain.
	shortLifetime = 10 * time.Second
)

type putServer struct{ pb.UnimplementedKVServer }

func (putServer) Put(context.Context, *pb.PutRequest) (*pb.PutResponse, error) {
	return &pb.PutResponse{}, nil
}

// listenWithDirectory returns a node's listener, or that of a gateway in front of etcd, which follows directory.
func listenWithDirectory(t *testing.T, directory string, isEtcdGateway bool) net.Listener {
	raw, err := net.Listen("tcp", "127.0.0.1:0")
	testsupport.RequireNoError(t, err)
	t.Cleanup(func() { raw.Close() })
	logger, own := slog.New(slog.DiscardHandler), loadDirectory(t, directory)
	listener := security.Policy{Credentials: own}.WrapListener(raw, security.ProtocolGRPC, eastClients)
	if isEtcdGateway {
		own, err = security.LoadEtcdCredentials(filepath.Join(directory, security.AuthorityFile),
			filepath.Join(directory, security.CertificateFile), filepath.Join(directory, security.KeyFile))
		testsupport.RequireNoError(t, err)
		listener = tls.NewListener(own.WrapEtcdListener(raw, "east", logger))
	}
	go own.FollowFiles(t.Context(), logger)
	return listener
}

func runForEachListener(t *testing.T, name string, test func(t *testing.T, isEtcdGateway bool)) {
	for kind, isEtcdGateway := range map[string]bool{"node": false, "etcd gateway": true} {
		t.Run(name+" at "+kind, func(t *testing.T) {
			t.Parallel()
			test(t, isEtcdGateway)
		})
	}
}

func TestRenewalFailsNoWriteOfAnIdleStockClient(t *testing.T) {
	testsupport.SkipIfShort(t)
	t.Parallel()
	for name, renewedURI := range map[string]string{"client's renewal": clientURI, "server's renewal": serverURI} {
		runForEachListener(t, name, func(t *testing.T, isEtcdGateway bool) {
			root, expiry := signPair(t, nil, 1, ""), time.Now().Add(shortLifetime)
			directories := map[string]string{}
			for _, uri := range []string{clientURI, serverURI} {
				leaf := signPair(t, root, 2, uri)
				if uri == renewedURI {
					leaf = signPairUntil(t, root, 2, uri, expiry)
				}
				directories[uri] = writeIdentityDirectory(t, root, leaf, nil)
			}
			listener := listenWithDirectory(t, directories[serverURI], isEtcdGateway)
			var serving sync.WaitGroup
			t.Cleanup(serving.Wait)
			serving.Go(func() {
				_ = wireserver.Serve(t.Context(), codec.V1, listener, wireserver.Backend{
					RegisterGRPC: func(server grpc.ServiceRegistrar) { pb.RegisterKVServer(server, putServer{}) },
				})
			})
			dial := loadDirectory(t, directories[clientURI]).WrapDialer(network.DialTCP, eastNodes)
			// clientv3 repeats no write that fails with Unavailable.
			conn, err := grpc.NewClient("passthrough:///"+listener.Addr().String(), grpc.WithContextDialer(dial),
				grpc.WithTransportCredentials(insecure.NewCredentials()))
			testsupport.RequireNoError(t, err)
			defer conn.Close()
			_, err = pb.NewKVClient(conn).Put(t.Context(), &pb.PutRequest{})
			testsupport.RequireNoError(t, err)

			renewal := writeIdentityDirectory(t, root, signPair(t, root, 3, renewedURI), nil)
			for _, file := range []string{security.CertificateFile, security.KeyFile} {
				testsupport.RequireNoError(t,
					os.Rename(filepath.Join(renewal, file), filepath.Join(directories[renewedURI], file)))
			}
			time.Sleep(time.Until(expiry))
			_, err = pb.NewKVClient(conn).Put(t.Context(), &pb.PutRequest{})
			testsupport.RequireNoError(t, err)
		})
	}
}

func TestIdleConnectionThatIgnoresADrainIsClosed(t *testing.T) {
	testsupport.SkipIfShort(t)
	t.Parallel()
	for name, isExpiring := range map[string]bool{"expiry": true, "removed authority": false} {
		runForEachListener(t, name, func(t *testing.T, isEtcdGateway bool) {
			root, oldRoot := signPair(t, nil, 1, ""), signPair(t, nil, 1, "")
			leaf := signPair(t, oldRoot, 3, clientURI)
			if isExpiring {
				leaf = signPairUntil(t, root, 3, clientURI, time.Now().Add(shortLifetime))
			}
			serverDirectory := writeIdentityDirectory(t, root, signPair(t, root, 2, serverURI), nil)
			clientDirectory := writeIdentityDirectory(t, root, leaf, nil)
			for _, directory := range []string{serverDirectory, clientDirectory} {
				writeFile(t, directory, security.AuthorityFile, oldRoot.encoded, root.encoded)
			}
			listener := listenWithDirectory(t, serverDirectory, isEtcdGateway)
			dial := loadDirectory(t, clientDirectory).WrapDialer(network.DialTCP, eastNodes)
			go func() {
				if dialed, err := dial(t.Context(), listener.Addr().String()); err == nil {
					_, _ = io.Copy(io.Discard, dialed)
					dialed.Close()
				}
			}()
			conn, err := listener.Accept()
			testsupport.RequireNoError(t, err)
			defer conn.Close()
			_, err = security.GetPeer(conn)
			testsupport.RequireNoError(t, err)
			defer security.DrainBeforeExpiry(conn, func() {})()

			writeFile(t, serverDirectory, security.AuthorityFile, root.encoded)
			// SetDeadline does not check the peer, unlike a read or a write.
			testsupport.WaitUntil(t, reloadTimeout, "the connection is closed", func() bool {
				return errors.Is(conn.SetDeadline(time.Time{}), net.ErrClosed)
			})
			if isExpiring && time.Now().Before(leaf.certificate.NotAfter) {
				t.Errorf("the connection was closed before the expiry at %s", leaf.certificate.NotAfter)
			}
		})
	}
}
