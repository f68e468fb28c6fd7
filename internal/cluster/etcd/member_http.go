package etcd

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/plan"
)

// maxPageBytes bounds a member's /metrics and /debug/vars, which have about 200 KiB.
const maxPageBytes = 16 << 20

var errPageNotFound = errors.New("404 Not Found")

// httpClient calls members over HTTP, with or without TLS. It uses no proxy and follows no redirect.
type httpClient struct {
	*http.Client
	scheme string
	dial   network.DialFunc
}

// newHTTPClient reads files again for each connection.
func newHTTPClient(files plan.TLSFiles, dial network.DialFunc) httpClient {
	client := httpClient{scheme: "http://", dial: dial, Client: &http.Client{
		Timeout:       callTimeout,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		Transport: &http.Transport{
			IdleConnTimeout: time.Minute, DisableCompression: true,
			DialContext: func(ctx context.Context, _, address string) (net.Conn, error) { return dial(ctx, address) },
			DialTLSContext: func(ctx context.Context, _, address string) (net.Conn, error) {
				config, err := files.LoadClientConfig()
				if err != nil {
					return nil, err
				}
				raw, err := dial(ctx, address)
				if err != nil {
					return nil, err
				}
				config.ServerName, _, _ = net.SplitHostPort(address)
				return tls.Client(raw, config), nil // The transport completes the handshake.
			},
		},
	}}
	if files != (plan.TLSFiles{}) {
		client.scheme = "https://"
	}
	return client
}

func (c httpClient) getPage(ctx context.Context, address, path string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, c.scheme+address+path, nil)
	if err != nil {
		return nil, err
	}
	response, err := c.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusNotFound {
		return nil, fmt.Errorf("%s: %w", request.URL, errPageNotFound)
	}
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s answered %s", request.URL, response.Status)
	}
	return io.ReadAll(io.LimitReader(response.Body, maxPageBytes))
}

// memberMetrics holds what etcd 3.4 and 3.5 report only as metrics.
type memberMetrics struct{ quotaBytes, expiredLeaseCount int64 }

func (c *Connections) readMetrics(ctx context.Context, side protocol.Side, address string) (memberMetrics, error) {
	if node := c.Clients[side].v2Nodes[address]; node != nil {
		return node.getMetrics(), nil
	}
	var metrics memberMetrics
	err := c.httpClients[side].readMetrics(ctx, address, map[string]*int64{
		"etcd_server_quota_backend_bytes":           &metrics.quotaBytes,
		"etcd_debugging_server_lease_expired_total": &metrics.expiredLeaseCount,
	})
	return metrics, err
}

// readMetrics sets each of fields that the member at address reports, and leaves the others alone.
func (c httpClient) readMetrics(ctx context.Context, address string, fields map[string]*int64) error {
	page, err := c.getPage(ctx, address, "/metrics")
	for line := range strings.Lines(string(page)) {
		if name, text, _ := strings.Cut(line, " "); fields[name] != nil && err == nil {
			var value float64
			value, err = strconv.ParseFloat(strings.TrimSpace(text), 64)
			*fields[name] = int64(value)
		}
	}
	return err
}
