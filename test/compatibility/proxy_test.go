package compatibility

import (
	"context"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httputil"
	"sync/atomic"
	"testing"

	"github.com/zorvanne/cutover/test/testsupport"
)

// startHTTP2Proxy balances streams over backends, and returns its address. All clients share its connections.
func startHTTP2Proxy(t *testing.T, backends []string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testsupport.RequireNoError(t, err)
	var streamCount atomic.Uint64
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true)
	server := &http.Server{
		Protocols: &protocols, BaseContext: func(net.Listener) context.Context {
			return context.WithoutCancel(t.Context())
		},
		Handler: &httputil.ReverseProxy{
			Rewrite: func(request *httputil.ProxyRequest) {
				request.Out.URL.Scheme, request.Out.URL.Host = "http",
					backends[streamCount.Add(1)%uint64(len(backends))]
			},
			Transport: &http.Transport{Protocols: &protocols}, FlushInterval: -1, ErrorLog: log.New(io.Discard, "", 0),
		},
	}
	go func() { _ = server.Serve(listener) }() // It returns when the server closes.
	t.Cleanup(func() { server.Close() })
	return listener.Addr().String()
}
