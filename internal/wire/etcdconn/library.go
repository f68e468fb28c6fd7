package etcdconn

import (
	"context"
	"strings"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/metadata"

	"github.com/zorvanne/cutover/internal/replication"
)

const (
	maxLibraryBytes = 64
	// libraryUnknown is that of a call without a user agent, and of a connection without a call.
	libraryUnknown replication.EtcdLibrary = "unknown"
	// nodeUserAgent starts the user agent of @grpc/grpc-js, to which the npm package etcd3 adds nothing.
	nodeUserAgent = "grpc-node-js/"
)

// IdentifyLibrary returns the library that made the call of ctx.
func IdentifyLibrary(ctx context.Context) replication.EtcdLibrary {
	if len(metadata.ValueFromIncomingContext(ctx, rpctypes.MetadataClientAPIVersionKey)) > 0 {
		return replication.LibraryClientv3
	}
	name, _, _ := strings.Cut(strings.Join(metadata.ValueFromIncomingContext(ctx, "user-agent"), " "), " ")
	library := replication.EtcdLibrary(strings.Clone(name[:min(len(name), maxLibraryBytes)]))
	switch {
	case strings.HasPrefix(name, nodeUserAgent):
		return replication.LibraryNode
	case library == "" || library == replication.LibraryClientv3:
		return libraryUnknown
	}
	return library
}
