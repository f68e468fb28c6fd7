package orchestrator_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/orchestrator"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/internal/plan"
)

func TestClientErrorNamesTheAddressWithoutAScheme(t *testing.T) {
	cause := errors.New("handshake failed")
	client := orchestrator.NewClient(&plan.Plan{Orchestrators: []string{"127.0.0.1:1"}},
		func(context.Context, string) (net.Conn, error) {
			return nil, cause
		})
	defer client.Close()
	_, _, err := client.FindLeader(t.Context())
	if !errors.Is(err, cause) || !strings.HasSuffix(err.Error(), ": 127.0.0.1:1: handshake failed") ||
		strings.Contains(err.Error(), "http:") {
		t.Errorf("FindLeader returned %v, expected the address and the cause without a URL", err)
	}
}

func TestFollowerShowsALeaderThatIsUnreachable(t *testing.T) {
	for _, leader := range []string{"o2", ""} {
		follower := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Cutover-Version", fmt.Sprint(version.Current))
			_ = json.NewEncoder(writer).Encode(orchestrator.Replica{Name: "o1", Leader: leader})
		}))
		client := orchestrator.NewClient(&plan.Plan{Orchestrators: []string{follower.Listener.Addr().String()}},
			network.DialTCP)
		if _, replica, err := client.FindReplicaWithLeader(t.Context()); replica.Leader != leader ||
			(err == nil) != (leader != "") {
			t.Errorf("for a follower of %q, FindReplicaWithLeader returned %+v and %v", leader, replica, err)
		}
		client.Close()
		follower.Close()
	}
}

func TestPreviewNamesALeaderThatIsTooOldForIt(t *testing.T) {
	leader := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Cutover-Version", fmt.Sprint(version.Oldest))
		if request.URL.Path != "/v1/replica" {
			http.NotFound(writer, request)
			return
		}
		_ = json.NewEncoder(writer).Encode(orchestrator.Replica{Name: "o1", IsLeader: true})
	}))
	defer leader.Close()
	migration := &plan.Plan{Orchestrators: []string{leader.Listener.Addr().String()}}
	client := orchestrator.NewClient(migration, network.DialTCP)
	defer client.Close()
	_, err := client.PreviewSequence(t.Context(), nil, core.Step{Action: core.ActionSeed})
	if err == nil || errors.Is(err, orchestrator.ErrNoAnswer) ||
		!strings.Contains(err.Error(), "upgrade its replicas") {
		t.Errorf("PreviewSequence returned %v, expected a refusal that names the upgrade", err)
	}
}
