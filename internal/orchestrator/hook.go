package orchestrator

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"

	"github.com/zorvanne/cutover/internal/orchestrator/core"
)

// maxHookResponseBytes bounds what is read of an answer. maxHookReasonBytes of it can appear in a step's message.
const maxHookResponseBytes, maxHookReasonBytes = 1 << 20, 200

// hookClient follows no redirect, because one to a login page would pass.
var hookClient = &http.Client{CheckRedirect: func(*http.Request, []*http.Request) error {
	return http.ErrUseLastResponse
}}

// callHook returns nil if the hook passes.
func callHook(ctx context.Context, call *core.HookCall) error {
	if call.Hook.Query != "" {
		return queryPrometheus(ctx, call.Hook.URL, call.Hook.Query)
	}
	body, err := json.Marshal(call)
	if err == nil {
		_, err = postRequest(ctx, call.Hook.URL, "application/json", body)
	}
	return err
}

// queryPrometheus returns nil if query has no series. See https://prometheus.io/docs/prometheus/latest/querying/api/.
func queryPrometheus(ctx context.Context, baseURL, query string) error {
	endpoint, err := url.JoinPath(baseURL, "api/v1/query")
	if err != nil {
		return err
	}
	form := url.Values{"query": {query}, "limit": {"1"}}
	body, err := postRequest(ctx, endpoint, "application/x-www-form-urlencoded", []byte(form.Encode()))
	if err != nil {
		return err
	}
	var answer struct {
		Status string
		Data   struct {
			ResultType string
			Result     []json.RawMessage
		}
	}
	switch err := json.Unmarshal(body, &answer); {
	case err != nil || answer.Status != "success":
		return errors.New("the answer is not a result of Prometheus's query API")
	case answer.Data.ResultType != "vector":
		return fmt.Errorf("the query's result is a %.20q; expected an instant vector, as in an alert rule",
			answer.Data.ResultType)
	case len(answer.Data.Result) > 0:
		return fmt.Errorf("the query returns %s", formatHookReason(answer.Data.Result[0]))
	}
	return nil
}

// postRequest returns the body of an answer with a status from 200 to 299.
func postRequest(ctx context.Context, address, contentType string, body []byte) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, address, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", contentType)
	response, err := hookClient.Do(request)
	if err != nil {
		return nil, errors.Unwrap(err) // The *url.Error only adds the URL.
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(io.LimitReader(response.Body, maxHookResponseBytes))
	if response.StatusCode/100 != 2 {
		return nil, fmt.Errorf("status %d: %s", response.StatusCode, formatHookReason(answer))
	}
	return answer, err
}

func formatHookReason(text []byte) string {
	text = text[:min(len(text), maxHookReasonBytes)]
	return strings.Join(strings.Fields(strings.ToValidUTF8(string(text), "")), " ")
}
