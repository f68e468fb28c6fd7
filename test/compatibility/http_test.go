package compatibility

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// postJSON calls etcd's JSON API at address, and decodes the answer into reply.
func postJSON(ctx context.Context, address, path, body string, reply any) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+address+path, strings.NewReader(body))
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		answer, _ := io.ReadAll(response.Body)
		return fmt.Errorf("%s gave %s: %s", path, response.Status, answer)
	}
	return json.NewDecoder(response.Body).Decode(reply)
}

// startServiceContender uses the Lock service of one server, over HTTP.
func (l *contendedLock) startServiceContender(t *testing.T, etcd *clientv3.Client, address string) load {
	request := fmt.Sprintf(`{"name":"bG9jaw==","lease":"%d"}`, newSession(t, etcd).Lease())
	return startLoad(t, "the Lock service at "+address, func(ctx context.Context) error {
		var held struct{ Key string }
		if err := postJSON(ctx, address, "/v3/lock/lock", request, &held); err != nil {
			return err
		}
		if err := l.runCriticalSection(); err != nil {
			return err
		}
		return postJSON(ctx, address, "/v3/lock/unlock", fmt.Sprintf(`{"key":%q}`, held.Key), &held)
	})
}
