package grpcserver

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"slices"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	spb "google.golang.org/genproto/googleapis/rpc/status"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/zorvanne/cutover/internal/flow/budget"
)

const (
	// MaxBodyBytes holds the largest gRPC message in base64.
	MaxBodyBytes = MaxMessageBytes * 3 / 2
	// bodyCopyCount counts a body, the JSON decoder's buffer, and the message before and after its encoding.
	bodyCopyCount = 4
	// replyCopyCount covers a reply's decoded and JSON forms, as a multiple of its encoded size.
	replyCopyCount = 3
	// A body is charged, and a response counts as progress, in steps of httpChunkBytes.
	httpChunkBytes = 32 << 10
)

var errBodyTooLarge = status.Errorf(codes.ResourceExhausted,
	"cutover: the request's body exceeds %d bytes", MaxBodyBytes)

type httpResponseKey struct{}

// IsHTTPRequest reports whether the call of ctx serves a request of Server.HTTPHandler, whose input is complete.
func IsHTTPRequest(ctx context.Context) bool { return ctx.Value(httpResponseKey{}) != nil }

// httpResponse charges for one HTTP request and its response.
type httpResponse struct {
	http.ResponseWriter
	account      *budget.Account
	requestBytes int64
	// reply is the last that LocalClient has returned, and copies the charge for its other forms.
	reply  *encodedMessage
	copies budget.Unsent
}

// serveHTTP passes a request of either HTTP version to Server.HTTPHandler.
func (c *Connection) serveHTTP(output http.ResponseWriter, request *http.Request) {
	response := &httpResponse{ResponseWriter: output, account: c.account}
	defer response.releaseAll()
	body, err := response.readBody(request.Body)
	switch {
	case errors.Is(err, errBodyTooLarge):
		WriteHTTPError(output, http.StatusRequestEntityTooLarge, err)
	case errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests):
		WriteHTTPError(output, http.StatusTooManyRequests, err)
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
	for {
		count, err := body.ReadFrom(io.LimitReader(input, httpChunkBytes))
		r.account.RecordProgress(int(count))
		switch {
		case err != nil || count == 0:
			return body.Bytes(), err
		case body.Len() > MaxBodyBytes:
			return nil, errBodyTooLarge
		}
		objectCount := bytes.Count(body.Bytes()[body.Len()-int(count):], []byte("{"))
		if err := r.reserve(bodyCopyCount*int(count) + objectCount*nestedMessageBytes); err != nil {
			return nil, err
		}
	}
}

// holdReply keeps message charged until the next Flush, or the end of the request.
func (r *httpResponse) holdReply(message *encodedMessage) {
	r.releaseReply()
	r.reply = message
	if size := len(message.data); size > budget.SmallReplyBytes {
		r.copies = r.account.ChargeUnsent(budget.Replies, replyCopyCount*size)
	}
}

func (r *httpResponse) releaseReply() {
	if r.reply != nil {
		r.reply.Release()
		r.copies.Release()
		r.reply, r.copies = nil, budget.Unsent{}
	}
}

func (r *httpResponse) releaseAll() {
	r.releaseReply()
	r.account.Release(budget.Requests, r.requestBytes)
}

func (r *httpResponse) Write(data []byte) (total int, err error) {
	for chunk := range slices.Chunk(data, httpChunkBytes) {
		count, err := r.ResponseWriter.Write(chunk)
		total += count
		r.account.RecordProgress(count)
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
