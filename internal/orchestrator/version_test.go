package orchestrator_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/orchestrator"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/internal/plan"
)

func TestReplicaOfFirstReleaseGetsNoStep(t *testing.T) {
	replica := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method != http.MethodGet {
			t.Errorf("the replica received a %s", request.Method)
		}
		_, _ = io.WriteString(writer, `{"name": "o1", "leader": "o1", "is_leader": true, "term": 1}`)
	}))
	defer replica.Close()
	client := orchestrator.NewClient(&plan.Plan{Orchestrators: []string{replica.Listener.Addr().String()}},
		network.DialTCP)
	defer client.Close()
	if _, err := client.RunStep(t.Context(), "site-1", core.Step{}, nil); err == nil ||
		!strings.Contains(err.Error(), "runs release v0.1.0") {
		t.Fatalf("error = %v, expected a refusal that names the release", err)
	}
}
