package gateway_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"github.com/zorvanne/cutover/internal/flow/admission"
	"github.com/zorvanne/cutover/internal/gateway"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/wire/etcdconn"
	"github.com/zorvanne/cutover/test/testsupport"
)

// tryHandshake opens an HTTP/2 connection, and reports whether the server answered instead of closing it.
func tryHandshake(t *testing.T, address string) (net.Conn, bool) {
	conn, err := network.DialTCP(t.Context(), address)
	testsupport.RequireNoError(t, err)
	testsupport.RequireNoError(t, conn.SetDeadline(time.Now().Add(waitTimeout)))
	opening := bytes.NewBufferString(http2.ClientPreface)
	testsupport.RequireNoError(t, http2.NewFramer(opening, nil).WriteSettings())
	_, err = opening.WriteTo(conn)
	testsupport.RequireNoError(t, err)
	_, err = io.ReadFull(conn, make([]byte, 1))
	return conn, err == nil
}

// TestRefusalsAtTheSessionLimitAreLogged is not parallel, because it lowers the descriptor limit of the process.
func TestRefusalsAtTheSessionLimitAreLogged(t *testing.T) {
	const descriptorCount, maxClientCount, excessCount = 512, 256, 50
	s := startSite(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testsupport.RequireNoError(t, err)
	var original syscall.Rlimit
	testsupport.RequireNoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &original))
	testsupport.RequireNoError(t,
		syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: descriptorCount, Max: original.Max}))
	restoreLimit := sync.OnceFunc(func() {
		testsupport.RequireNoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &original))
	})
	defer restoreLimit()

	var output bytes.Buffer
	ctx, stop := context.WithCancel(s.ctx)
	defer stop()
	stopped := make(chan error, 1)
	go func() {
		stopped <- gateway.Serve(ctx, listener, gateway.Config{
			Site: s.Site, Own: s.ListAllGateways()[0], Dial: network.DialTCP, Source: s.monitor.Source,
			Target: s.monitor.Target,
			Queue:  admission.NewQueue(), EtcdClients: &etcdconn.Table{IsGateway: true},
			Logger: slog.New(slog.NewTextHandler(&output, nil)),
		})
	}()
	var connections []net.Conn
	startTime := time.Now()
	for index := range maxClientCount + excessCount {
		conn, isAccepted := tryHandshake(t, listener.Addr().String())
		connections = append(connections, conn)
		if expected := index < maxClientCount; isAccepted != expected {
			t.Fatalf("connection %d: accepted = %t, expected %t", index, isAccepted, expected)
		}
		// The gateway has read its limit, and this process holds both ends of each connection.
		restoreLimit()
	}
	maxLineCount := 1 + int(time.Since(startTime)/time.Second)
	for _, conn := range connections {
		conn.Close()
	}
	stop()
	testsupport.RequireNoError(t, <-stopped)

	log := output.String()
	if expected := fmt.Sprintf("limit=%d refused_count=1\n", maxClientCount); !strings.Contains(log, "level=WARN") ||
		!strings.Contains(log, expected) {
		t.Errorf("the log is %q; expected a warning with %q", log, expected)
	}
	if lineCount := strings.Count(log, "\n"); lineCount > maxLineCount {
		t.Errorf("%d refusals logged %d lines; expected at most %d", excessCount, lineCount, maxLineCount)
	}
}
