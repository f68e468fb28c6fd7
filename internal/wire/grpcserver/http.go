package grpcserver

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	spb "google.golang.org/genproto/googleapis/rpc/status"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/zorvanne/cutover/internal/flow/budget"
)

const (
	// MaxBodyBytes holds the largest gRPC message in base64.
	MaxBodyBytes = MaxMessageBytes * 3 / 2
	// bodyCopyCount counts a body, the JSON decoder's buffer, and the message before and after its encoding.
	bodyCopyCount = 4
	// maxJSONDepth also counts the arrays, one of which stands between two transactions.
	maxJSONDepth = maxDepth * 3 / 2
	// A larger reply is not decoded, because its structs and its JSON would take up to 20 times its size.
	maxDecodedReplyBytes = 1 << 10
	// A body is charged, and a response counts as progress, in steps of httpChunkBytes.
	httpChunkBytes = 32 << 10
)

var errBodyTooLarge = status.Errorf(codes.ResourceExhausted,
	"cutover: the request's body exceeds %d bytes", MaxBodyBytes)

type httpResponseKey struct{}

// IsHTTPRequest reports whether the call of ctx serves a request of Server.HTTPHandler, whose input is complete.
func IsHTTPRequest(ctx context.Context) bool { return ctx.Value(httpResponseKey{}) != nil }

// ConvertRepliesToJSON wraps a handler, within Server.HTTPHandler, that only passes each reply of LocalClient on as
// JSON, in one Write. It gets an empty message in place of a large one, which the server converts as it sends it.
func ConvertRepliesToJSON(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(output http.ResponseWriter, request *http.Request) {
		request.Context().Value(httpResponseKey{}).(*httpResponse).convertsReplies = true
		handler.ServeHTTP(output, request)
	})
}

// httpResponse charges for one HTTP request and its response.
type httpResponse struct {
	http.ResponseWriter
	account      *budget.Account
	requestBytes int64
	// reply is the last that LocalClient has returned. If undecodedType is set, the handler got an empty message of
	// that type instead, whose JSON the next Write replaces.
	reply         *encodedMessage
	undecodedType protoreflect.MessageDescriptor
	// convertsReplies is set by ConvertRepliesToJSON.
	convertsReplies bool
	// chunkedConn is the connection of an HTTP/1.1 request, and otherwise nil.
	chunkedConn io.Writer
}

// serveHTTP passes a request of either HTTP version to Server.HTTPHandler.
func (c *Connection) serveHTTP(output http.ResponseWriter, request *http.Request) {
	response := &httpResponse{ResponseWriter: output, account: c.account}
	defer response.releaseAll()
	if request.ProtoMajor == 1 && request.ProtoMinor > 0 {
		response.chunkedConn, _ = request.Context().Value(http1ConnKey{}).(io.Writer)
	}
	body, err := response.readBody(request.Body)
	switch {
	case errors.Is(err, errBodyTooLarge):
		WriteHTTPError(output, http.StatusRequestEntityTooLarge, err)
	case errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests):
		WriteHTTPError(output, http.StatusTooManyRequests, err)
	case errors.Is(err, rpctypes.ErrGRPCTooManyOps):
		WriteHTTPError(output, http.StatusBadRequest, err)
	case err != nil:
		WriteHTTPError(output, http.StatusBadRequest,
			status.Errorf(codes.InvalidArgument, "cutover: read the body: %v", err))
	default:
		ctx := metadata.NewIncomingContext(request.Context(), metadata.Pairs("user-agent", request.UserAgent()))
		request = request.WithContext(context.WithValue(ctx, httpResponseKey{}, response))
		request.Body = io.NopCloser(bytes.NewReader(body))
		c.server.HTTPHandler.ServeHTTP(response, request)
	}
}

// WriteHTTPError answers with the gRPC status err, in the form of etcd's JSON API.
func WriteHTTPError(output http.ResponseWriter, httpStatus int, err error) {
	result := status.Convert(err)
	// Marshal fails only for a message that is not UTF-8, and a write only if the client has left.
	body, _ := protojson.Marshal(&spb.Status{Code: int32(result.Code()), Message: result.Message()})
	output.Header().Set("Content-Type", "application/json")
	output.WriteHeader(httpStatus)
	_, _ = output.Write(body)
}

func (r *httpResponse) reserve(size int) error {
	if !r.account.TryReserve(budget.Requests, int64(size)) {
		return rpctypes.ErrGRPCRequestTooManyRequests
	}
	r.requestBytes += int64(size)
	return nil
}

// readBody reserves memory for the body as it arrives, and for what decoding it can take.
func (r *httpResponse) readBody(input io.Reader) ([]byte, error) {
	if err := r.reserve(callOverheadBytes); err != nil {
		return nil, err
	}
	r.account.BeginTransfer()
	defer r.account.EndTransfer()
	var body bytes.Buffer
	var scanner jsonScanner
	for {
		count, err := body.ReadFrom(io.LimitReader(input, httpChunkBytes))
		r.account.RecordProgress(int(count))
		switch {
		case err != nil || count == 0:
			return body.Bytes(), err
		case body.Len() > MaxBodyBytes:
			return nil, errBodyTooLarge
		}
		structureBytes := scanner.measurePart(body.Bytes()[body.Len()-int(count):])
		if scanner.maxDepth > maxJSONDepth {
			return nil, rpctypes.ErrGRPCTooManyOps
		}
		if err := r.reserve(bodyCopyCount*int(count) + structureBytes); err != nil {
			return nil, err
		}
	}
}

// holdReply keeps message charged until the next Flush, or the end of the request. It decodes only a small one.
func (r *httpResponse) holdReply(message *encodedMessage, reply proto.Message) error {
	r.releaseReply()
	r.reply = message
	if len(message.data) > maxDecodedReplyBytes && r.convertsReplies {
		r.undecodedType = reply.ProtoReflect().Descriptor()
		return nil
	}
	return proto.Unmarshal(message.data[prefixBytes:], reply)
}

func (r *httpResponse) releaseReply() {
	if r.reply != nil {
		r.reply.Release()
		r.reply, r.undecodedType = nil, nil
	}
}

func (r *httpResponse) releaseAll() {
	r.releaseReply()
	r.account.Release(budget.Requests, r.requestBytes)
}

func (r *httpResponse) Write(data []byte) (int, error) {
	direct, message := progressWriter{r.ResponseWriter, r.account}, r.undecodedType
	if message == nil {
		return direct.Write(data)
	}
	r.undecodedType = nil
	// A stream's message is wrapped in another object.
	before, after, _ := bytes.Cut(data, []byte("{}"))
	writeMessage := func(destination io.Writer, prefix, suffix string) error {
		output := bufio.NewWriterSize(destination, min(len(r.reply.data), httpChunkBytes))
		_, _ = output.WriteString(prefix) // output keeps its first error.
		_, _ = output.Write(before)
		if err := writeJSON(output, r.reply.data[prefixBytes:], message); err != nil {
			return err
		}
		_, _ = output.Write(after)
		_, _ = output.WriteString(suffix)
		return output.Flush()
	}
	if len(before) == 0 || r.chunkedConn == nil {
		return len(data), writeMessage(direct, "", "")
	}
	// Some clients parse each chunk as a message, as etcd sends it. net/http frames each Write, so this one chunk
	// bypasses it. A flushed response without a length is chunked, and has nothing buffered.
	if err := http.NewResponseController(r.ResponseWriter).Flush(); err != nil {
		return 0, err
	}
	return len(data), writeSingleChunk(progressWriter{r.chunkedConn, r.account}, writeMessage)
}

// writeSingleChunk calls writeMessage twice, first to count its bytes. That is progress too: it can take seconds, for
// which the client must not be evicted.
func writeSingleChunk(output progressWriter, writeMessage func(_ io.Writer, prefix, suffix string) error) error {
	var size byteCounter
	if err := writeMessage(progressWriter{&size, output.account}, "", ""); err != nil {
		return err
	}
	return writeMessage(output, fmt.Sprintf("%x\r\n", int(size)), "\r\n")
}

type byteCounter int

func (c *byteCounter) Write(data []byte) (int, error) {
	*c += byteCounter(len(data))
	return len(data), nil
}

// progressWriter reports what it writes as the progress of account.
type progressWriter struct {
	output  io.Writer
	account interface{ RecordProgress(size int) }
}

func (w progressWriter) Write(data []byte) (total int, err error) {
	for chunk := range slices.Chunk(data, httpChunkBytes) {
		count, err := w.output.Write(chunk)
		total += count
		w.account.RecordProgress(count)
		if err != nil {
			return total, err
		}
	}
	return total, nil
}

// Flush implements http.Flusher.
func (r *httpResponse) Flush() {
	r.ResponseWriter.(http.Flusher).Flush()
	r.releaseReply()
}
