package orchestrator

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/internal/plan"
)

func TestHookPassesOnlyWithSuccessOrAnEmptyVector(t *testing.T) {
	const resultFormat = `{"status":"success","data":{"resultType":%q,"result":%s}}`
	for _, test := range []struct {
		query        string
		status       int
		body, reason string
	}{
		{"", http.StatusNoContent, "", ""},
		{"", http.StatusConflict, "change\nfreeze", "status 409: change freeze"},
		{"", http.StatusFound, "", "status 302"},
		{"errors > 0", http.StatusOK, fmt.Sprintf(resultFormat, "vector", "[]"), ""},
		{"errors > 0", http.StatusOK, fmt.Sprintf(resultFormat, "vector", `[{"value":[1,"7"]}]`),
			`returns {"value":[1,"7"]}`},
		{"0", http.StatusOK, fmt.Sprintf(resultFormat, "scalar", `[1,"0"]`), "expected an instant vector"},
		{"errors > 0", http.StatusOK, "<html>", "not a result"},
		{"errors > 0", http.StatusOK, "{}", "not a result"},
	} {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if test.query != "" &&
				(request.URL.Path != "/base/api/v1/query" || request.FormValue("query") != test.query) {
				t.Errorf("got the query %q at %s", request.FormValue("query"), request.URL)
			}
			if body, _ := io.ReadAll(request.Body); test.query == "" &&
				!strings.Contains(string(body), `"site":"east"`) {
				t.Errorf("got the body %s", body)
			}
			writer.Header().Set("Location", "/login")
			writer.WriteHeader(test.status)
			fmt.Fprint(writer, test.body)
		}))
		err := callHook(t.Context(),
			&core.HookCall{Hook: plan.Hook{URL: server.URL + "/base/", Query: test.query}, Site: "east"})
		server.Close()
		if (err == nil) != (test.reason == "") || err != nil && !strings.Contains(err.Error(), test.reason) {
			t.Errorf("%+v gave the error %v", test, err)
		}
	}
}
