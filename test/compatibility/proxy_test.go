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

// listenForProxy returns a listener, and a function that yields backends in turn.
func listenForProxy(t *testing.T, backends []string) (listener net.Listener, selectBackend func() string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testsupport.RequireNoError(t, err)
	t.Cleanup(func() { listener.Close() })
	var count atomic.Uint64
	return listener, func() string { return backends[count.Add(1)%uint64(len(backends))] }
}

// startTCPProxy balances connections over backends, and returns its address.
func startTCPProxy(t *testing.T, backends []string) string {
	listener, selectBackend := listenForProxy(t, backends)
	copyUntilEnd := func(to, from net.Conn) {
		_, _ = io.Copy(to, from) // The client sees any failure.
		to.Close()
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			server, err := net.Dial("tcp", selectBackend())
			if err != nil {
				client.Close()
				continue
			}
			go copyUntilEnd(client, server)
			go copyUntilEnd(server, client)
		}
	}()
	return listener.Addr().String()
}

// startHTTP2Proxy balances streams over backends, and returns its address. All clients share its connections.
func startHTTP2Proxy(t *testing.T, backends []string) string {
	listener, selectBackend := listenForProxy(t, backends)
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true)
	server := &http.Server{
		Protocols: &protocols, BaseContext: func(net.Listener) context.Context { return context.WithoutCancel(t.Context()) },
		Handler: &httputil.ReverseProxy{
			Rewrite: func(request *httputil.ProxyRequest) {
				request.Out.URL.Scheme, request.Out.URL.Host = "http", selectBackend()
			},
			Transport: &http.Transport{Protocols: &protocols}, FlushInterval: -1, ErrorLog: log.New(io.Discard, "", 0),
		},
	}
	go func() { _ = server.Serve(listener) }() // It returns when the listener closes.
	t.Cleanup(func() { server.Close() })
	return listener.Addr().String()
}
