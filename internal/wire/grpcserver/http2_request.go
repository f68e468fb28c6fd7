package grpcserver

import (
	"bytes"
	"context"
	"net/http"
	"strconv"
	"strings"

	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/zorvanne/cutover/internal/flow/budget"
	"github.com/zorvanne/cutover/internal/wire/h2server"
)

// http2Request is a stream that is not gRPC. It implements h2server.Observer, http.ResponseWriter and io.Reader.
type http2Request struct {
	connection *Connection
	stream     *h2server.Stream
	ctx        context.Context
	cancel     context.CancelFunc
	isStarted  bool

	header        http.Header
	hasSentHeader bool
}

func newHTTP2Request(c *Connection, stream *h2server.Stream) *http2Request {
	r := &http2Request{connection: c, stream: stream, header: http.Header{}}
	r.ctx, r.cancel = context.WithCancel(c.base)
	return r
}

// HandleInput implements h2server.Observer.
func (r *http2Request) HandleInput([]byte, bool) {
	if !r.isStarted {
		r.isStarted = true
		r.connection.handlers.Go(r.serve)
	}
}

// HandleClose implements h2server.Observer.
func (r *http2Request) HandleClose() { r.cancel() }

func (r *http2Request) serve() {
	defer r.cancel()
	request, err := http.NewRequestWithContext(r.ctx, r.stream.GetField(":method"), r.stream.GetField(":path"), r)
	if err != nil {
		WriteHTTPError(r, http.StatusBadRequest, status.Error(codes.InvalidArgument, "cutover: invalid method or path"))
	} else {
		for _, field := range r.stream.Fields {
			if !field.IsPseudo() {
				request.Header.Add(field.Name, field.Value)
			}
		}
		r.connection.serveHTTP(r, request)
	}
	r.WriteHeader(http.StatusOK)
	_ = r.stream.Write(h2server.Part{IsLast: true}) // It fails only if the client has left.
}

func (r *http2Request) Read(buffer []byte) (int, error) {
	data, err := r.stream.Peek(1)
	count := copy(buffer, data)
	r.stream.Discard(count)
	return count, err
}

func (r *http2Request) Header() http.Header { return r.header }

func (r *http2Request) WriteHeader(code int) {
	if r.hasSentHeader {
		return
	}
	r.hasSentHeader = true
	// HTTP/2 forbids this field, which the JSON gateway sets for a stream.
	r.header.Del("Transfer-Encoding")
	fields := []hpack.HeaderField{{Name: ":status", Value: strconv.Itoa(code)}}
	for name, values := range r.header {
		for _, value := range values {
			fields = append(fields, hpack.HeaderField{Name: strings.ToLower(name), Value: value})
		}
	}
	_ = r.stream.Write(h2server.Part{Fields: fields}) // The next Write reports a client that has left.
}

func (r *http2Request) Write(data []byte) (int, error) {
	r.WriteHeader(http.StatusOK)
	if r.stream.GetField(":method") == http.MethodHead {
		return len(data), nil
	}
	charge := r.connection.account.ChargeUnsent(budget.Requests, len(data))
	if err := r.stream.Write(h2server.Part{Data: bytes.Clone(data), Owner: charge}); err != nil {
		return 0, err
	}
	return len(data), nil
}

// Flush implements http.Flusher. Write has already queued its data.
func (r *http2Request) Flush() { r.WriteHeader(http.StatusOK) }
