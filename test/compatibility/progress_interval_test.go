//go:build external

package compatibility

import (
	"context"
	"os"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
)

func TestGatewaySendsProgressAtTheIntervalOfItsFlag(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	address := s.reserveAddress("gateway")
	startProgram(t, os.Args[0], "serve", "gateway", "--name", "extra", "--listen", address, "--etcd-progress-interval",
		"200ms",
		"--cluster", string(s.Source.Name), "--version", "v1", "--endpoints", strings.Join(s.Source.Endpoints, ","))
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	watch := newEtcdClient(t, clientv3.Config{Endpoints: []string{address}}).Watch(ctx, "idle",
		clientv3.WithProgressNotify())
	for range 3 {
		if response := <-watch; !response.IsProgressNotify() {
			t.Fatalf("the watch got %+v, expected a progress response", response)
		}
	}
}
