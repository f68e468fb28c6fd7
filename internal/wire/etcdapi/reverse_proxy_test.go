package etcdapi_test

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"
	"time"

	"github.com/zorvanne/cutover/test/testsupport"
)

// The proxy passes on a reset that precedes its first read of the request, so one attempt may not show the issue.
func TestKnownIssueGoReverseProxyHidesTheEndOfAStream(t *testing.T) {
	t.Parallel()
	if isResetHidden(t, false, testTimeout) {
		t.Fatal("without a proxy, the client has not seen the end of its stream")
	}
	isHidden := false
	for attempt := 0; attempt < 20 && !isHidden; attempt++ {
		isHidden = isResetHidden(t, true, 2*time.Second)
	}
	testsupport.ExpectFailure(t, "shared-connections", isHidden, "the client has not seen the end of its stream")
}

// isResetHidden uses net/http's server, which resets a stream as this project's does when its client has stopped
// reading.
func isResetHidden(t *testing.T, usesProxy bool, timeout time.Duration) bool {
	protocols := new(http.Protocols)
	protocols.SetUnencryptedHTTP2(true)
	startServer := func(handler http.Handler) *url.URL {
		server := httptest.NewUnstartedServer(handler)
		server.Config.Protocols = protocols
		server.Start()
		t.Cleanup(server.Close)
		return &url.URL{Scheme: "http", Host: server.Listener.Addr().String()}
	}
	newTransport := func() *http.Transport {
		transport := &http.Transport{Protocols: protocols}
		t.Cleanup(transport.CloseIdleConnections)
		return transport
	}
	hasHeader := make(chan struct{})
	resetStream := func(w http.ResponseWriter, _ *http.Request) {
		_ = http.NewResponseController(w).Flush()
		<-hasHeader
		time.Sleep(50 * time.Millisecond)
		panic(http.ErrAbortHandler)
	}
	address := startServer(http.HandlerFunc(resetStream))
	if usesProxy {
		proxy := httputil.NewSingleHostReverseProxy(address)
		proxy.Transport, proxy.FlushInterval = newTransport(), -1
		address = startServer(proxy)
	}

	// As in a watch stream, the request stays open and idle.
	body, bodyWriter := io.Pipe()
	request, err := http.NewRequestWithContext(context.Background(), http.MethodPost, address.String(), body)
	testsupport.RequireNoError(t, err)
	response, err := newTransport().RoundTrip(request)
	close(hasHeader)
	testsupport.RequireNoError(t, err)
	defer response.Body.Close()
	defer bodyWriter.Close()
	ended := make(chan struct{})
	go func(responseBody io.Reader) {
		defer close(ended)
		_, _ = io.Copy(io.Discard, responseBody)
	}(response.Body)
	select {
	case <-ended:
		return false
	case <-time.After(timeout):
		return true
	}
}
