// Package grpcserver serves gRPC services, and an http.Handler beside them, over HTTP/2 and HTTP/1.1.
// It charges every call and message to its connection's budget.Account, and parks the unary calls of an overload
// before they have a goroutine.
package grpcserver

import (
	"context"
	"net/http"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/zorvanne/cutover/internal/wire/wirev1"
)

// MaxMessageBytes is etcd's limit on a gRPC message from a client.
const MaxMessageBytes = wirev1.MaxMessageBytes

// Server holds the services of one listener. Set its fields and register its services before its first connection.
type Server struct {
	// HTTPHandler gets the requests that are not gRPC, with their whole bodies. It may use LocalClient.
	HTTPHandler http.Handler
	// UnknownMethodError, if set, replaces Unimplemented.
	UnknownMethodError error
	// MaxStreamCount limits the streams that are no renewals, apart from reservedStreamCount of each connection.
	MaxStreamCount int64

	methods map[string]*method
	// uploadScheduler has the calls whose request is still arriving when they start, so that a client which stalls
	// inside those takes no slot from the others.
	scheduler, uploadScheduler *scheduler
	// streamCount counts the streams that MaxStreamCount limits.
	streamCount atomic.Int64
}

// method has either a unary or a stream handler.
type method struct {
	name    string
	service any
	unary   grpc.MethodHandler
	stream  grpc.StreamHandler
	// isRead selects a lane. isRenewal exempts a stream from refusals for lack of memory.
	isRead, isRenewal bool
}

// New returns a server without services. Close it when its connections have ended.
func New() *Server {
	return &Server{
		HTTPHandler: http.NotFoundHandler(), MaxStreamCount: defaultMaxStreamCount, methods: map[string]*method{},
		scheduler: newScheduler(), uploadScheduler: newScheduler(),
	}
}

// Close ends the server's idle workers.
func (s *Server) Close() {
	s.scheduler.workers.Close()
	s.uploadScheduler.workers.Close()
}

// RegisterService implements grpc.ServiceRegistrar. Its handlers cannot send metadata.
func (s *Server) RegisterService(description *grpc.ServiceDesc, service any) {
	prefix := "/" + description.ServiceName + "/"
	for _, unary := range description.Methods {
		name := prefix + unary.MethodName
		s.methods[name] = &method{
			name: name, service: service, unary: unary.Handler, isRead: name == pb.KV_Range_FullMethodName,
		}
	}
	for _, stream := range description.Streams {
		name := prefix + stream.StreamName
		s.methods[name] = &method{
			name: name, service: service, stream: stream.Handler,
			isRenewal: name == pb.Lease_LeaseKeepAlive_FullMethodName,
		}
	}
}

func (s *Server) findMethod(name string) (*method, error) {
	switch found := s.methods[name]; {
	case found != nil:
		return found, nil
	case s.UnknownMethodError != nil:
		return nil, s.UnknownMethodError
	}
	return nil, status.Errorf(codes.Unimplemented, "unknown method %.200q", name)
}

// Interceptors surround the calls of one connection. Each may be nil.
type Interceptors struct {
	Unary  grpc.UnaryServerInterceptor
	Stream grpc.StreamServerInterceptor
	// ConvertError replaces the error of a unary call, also of one that was refused before Unary.
	ConvertError func(context.Context, error) error
}
