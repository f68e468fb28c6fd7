//go:build external

package backup

import (
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"golang.org/x/sync/errgroup"

	"github.com/zorvanne/cutover/internal/harness/testbed"
	"github.com/zorvanne/cutover/test/testsite"
	"github.com/zorvanne/cutover/test/testsupport"
)

// findFreeAddresses returns distinct loopback addresses.
func findFreeAddresses(t testing.TB, count int) (addresses []string) {
	for range count {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		testsupport.RequireNoError(t, err)
		defer listener.Close()
		addresses = append(addresses, listener.Addr().String())
	}
	return addresses
}

func startProgram(t testing.TB, binary string, arguments ...string) *testbed.Child {
	t.Helper()
	child, err := testbed.StartChild(binary, arguments, filepath.Join(t.TempDir(), "stderr.log"),
		func(output io.Reader) {
			_, _ = io.Copy(io.Discard, output)
		})
	testsupport.RequireNoError(t, err)
	t.Cleanup(child.Kill)
	return child
}

func newEtcdClient(t testing.TB, endpoints ...string) *clientv3.Client {
	t.Helper()
	etcd, err := clientv3.New(clientv3.Config{Endpoints: endpoints, Logger: zap.NewNop()})
	testsupport.RequireNoError(t, err)
	t.Cleanup(func() { etcd.Close() })
	return etcd
}

// startEtcd returns once a stock cluster of memberCount members serves. If snapshotPath is set, etcdutl first restores
// it for each member.
func startEtcd(t testing.TB, memberCount int, snapshotPath string) (endpoints []string, stop func()) {
	t.Helper()
	addresses, directory := findFreeAddresses(t, 2*memberCount), t.TempDir()
	endpoints = addresses[:memberCount]
	var members []string
	for index, peer := range addresses[memberCount:] {
		members = append(members, fmt.Sprintf("m%d=http://%s", index, peer))
	}
	etcdutl := testsite.FindTool(t, "etcdutl")
	var restores errgroup.Group
	memberFlags := make([][]string, memberCount)
	for index, member := range members {
		name, peerURL, _ := strings.Cut(member, "=")
		memberFlags[index] = []string{
			"--name", name, "--data-dir", filepath.Join(directory, name), "--initial-cluster",
			strings.Join(members, ","), "--initial-advertise-peer-urls", peerURL,
		}
		if snapshotPath != "" {
			restores.Go(func() error {
				if output, err := runProgram(t, "", etcdutl,
					append([]string{"snapshot", "restore", snapshotPath}, memberFlags[index]...)...); err != nil {
					return fmt.Errorf("etcdutl: %w: %s", err, output)
				}
				return nil
			})
		}
	}
	testsupport.RequireNoError(t, restores.Wait())
	var children []*testbed.Child
	for index, endpoint := range endpoints {
		children = append(children,
			startProgram(t, testsite.FindTool(t, "etcd"),
				append(memberFlags[index], "--listen-peer-urls", "http://"+addresses[memberCount+index],
					"--listen-client-urls", "http://"+endpoint, "--advertise-client-urls", "http://"+endpoint)...))
	}
	// A new client for each attempt keeps gRPC's backoff out of a measurement.
	for _, endpoint := range endpoints {
		waitUntil(t, func(ctx context.Context) error {
			connection, err := net.Dial("tcp", endpoint)
			if err != nil {
				return err
			}
			connection.Close()
			etcd := newEtcdClient(t, endpoint)
			defer etcd.Close()
			_, err = etcd.Get(ctx, "key")
			return err
		})
	}
	return endpoints, func() {
		for _, child := range children {
			child.Kill()
		}
		testsupport.RequireNoError(t, os.RemoveAll(directory))
	}
}
