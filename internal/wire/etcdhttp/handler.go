// Package etcdhttp serves etcd's HTTP API: the JSON form of its gRPC services, /health and /version.
// It calls the services of the same grpcserver.Server, so it works in front of any implementation of them.
package etcdhttp

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	etcdgateway "go.etcd.io/etcd/api/v3/etcdserverpb/gw"
	"go.etcd.io/etcd/api/v3/version"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	electiongateway "go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb/gw"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	lockgateway "go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb/gw"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/grpclog"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/zorvanne/cutover/internal/wire/grpcserver"
)

// healthTimeout outlasts a promote, a rollback and an election.
const healthTimeout = 3 * time.Second

var errBrowser = status.Error(codes.PermissionDenied,
	"cutover: a request with an Origin header is refused, so that no web page can use a browser's access to the store")

// The generated gateway would write an error to stderr for each client that leaves a watch.
func init() { grpclog.SetLoggerV2(grpclog.NewLoggerV2(io.Discard, io.Discard, io.Discard)) }

// NewHandler returns a grpcserver.Server's HTTPHandler.
func NewHandler() http.Handler {
	api, routes := grpcserver.ConvertRepliesToJSON(newJSONHandler()), http.NewServeMux()
	routes.Handle("/v3/", api)
	// Clients of etcd 3.3 use this prefix, which etcd still accepts.
	routes.HandleFunc("/v3beta/", func(output http.ResponseWriter, request *http.Request) {
		request.URL.Path = strings.Replace(request.URL.Path, "/v3beta/", "/v3/", 1)
		api.ServeHTTP(output, request)
	})
	routes.HandleFunc("GET /health", serveHealth)
	routes.HandleFunc("GET /version", serveVersion)
	return http.HandlerFunc(func(output http.ResponseWriter, request *http.Request) {
		if request.Header.Get("Origin") != "" {
			grpcserver.WriteHTTPError(output, http.StatusForbidden, errBrowser)
			return
		}
		routes.ServeHTTP(output, request)
	})
}

// newJSONHandler has etcd's options: fields keep the names of the .proto files, and unknown ones are ignored.
func newJSONHandler() http.Handler {
	ctx, local := context.Background(), grpcserver.LocalClient{}
	routes := runtime.NewServeMux(runtime.WithMarshalerOption(runtime.MIMEWildcard, &runtime.JSONPb{
		MarshalOptions:   protojson.MarshalOptions{UseProtoNames: true},
		UnmarshalOptions: protojson.UnmarshalOptions{DiscardUnknown: true},
	}))
	err := errors.Join(
		etcdgateway.RegisterKVHandlerClient(ctx, routes, pb.NewKVClient(local)),
		etcdgateway.RegisterWatchHandlerClient(ctx, routes, pb.NewWatchClient(local)),
		etcdgateway.RegisterLeaseHandlerClient(ctx, routes, pb.NewLeaseClient(local)),
		etcdgateway.RegisterClusterHandlerClient(ctx, routes, pb.NewClusterClient(local)),
		etcdgateway.RegisterMaintenanceHandlerClient(ctx, routes, pb.NewMaintenanceClient(local)),
		etcdgateway.RegisterAuthHandlerClient(ctx, routes, pb.NewAuthClient(local)),
		lockgateway.RegisterLockHandlerClient(ctx, routes, v3lockpb.NewLockClient(local)),
		electiongateway.RegisterElectionHandlerClient(ctx, routes, v3electionpb.NewElectionClient(local)),
	)
	if err != nil {
		panic(err) // The generated functions only add routes.
	}
	return routes
}

// serveHealth makes a linearizable read. With serializable=true it shows only that the process is running.
func serveHealth(output http.ResponseWriter, request *http.Request) {
	var err error
	if request.URL.Query().Get("serializable") != "true" {
		ctx, cancel := context.WithTimeout(request.Context(), healthTimeout)
		defer cancel()
		_, err = pb.NewKVClient(grpcserver.LocalClient{}).Range(ctx,
			&pb.RangeRequest{Key: []byte("health"), CountOnly: true})
	}
	// A client that may not read the key is denied after a linearizable read.
	if err != nil && status.Code(err) != codes.PermissionDenied {
		reason := "RANGE ERROR:" + status.Convert(err).Message()
		writeJSON(output, http.StatusServiceUnavailable, map[string]string{"health": "false", "reason": reason})
		return
	}
	writeJSON(output, http.StatusOK, map[string]string{"health": "true", "reason": ""})
}

func serveVersion(output http.ResponseWriter, request *http.Request) {
	member, err := pb.NewMaintenanceClient(grpcserver.LocalClient{}).Status(request.Context(), &pb.StatusRequest{})
	if err != nil {
		grpcserver.WriteHTTPError(output, runtime.HTTPStatusFromCode(status.Code(err)), err)
		return
	}
	writeJSON(output, http.StatusOK, version.Versions{
		Server: member.Version, Cluster: version.Cluster(member.Version) + ".0", Storage: member.StorageVersion,
	})
}

func writeJSON(output http.ResponseWriter, httpStatus int, value any) {
	body, _ := json.Marshal(value) // The callers pass only strings.
	output.Header().Set("Content-Type", "application/json")
	output.WriteHeader(httpStatus)
	_, _ = output.Write(body) // It fails only if the client has left.
}
