package etcdapi

import (
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/zorvanne/cutover/internal/base/snapshot"
	"github.com/zorvanne/cutover/internal/wire/etcdconn"
	"github.com/zorvanne/cutover/kv"
)

// snapshotMessageBytes is etcd's.
const snapshotMessageBytes = 32 << 10

// Snapshot streams a backup. Unlike etcd's, it is linearizable, so it needs a quorum.
func (s *server) Snapshot(request *pb.SnapshotRequest, stream pb.Maintenance_SnapshotServer) error {
	if err := etcdconn.GetCall(stream.Context()).GetPolicy().AdmitRead(kv.Prefix("")); err != nil {
		return convertError(err)
	}
	if s.member.WriteSnapshot == nil {
		return s.UnimplementedMaintenanceServer.Snapshot(request, stream)
	}
	err := s.member.WriteSnapshot(stream.Context(), &snapshotSender{stream: stream})
	if err != nil && kv.ConvertError(err).Code == kv.CodeLimitExceeded {
		// etcd's error for this code would hide the limit.
		err = kv.NewError(kv.CodeUnavailable, "%s", kv.ConvertError(err).Message)
	}
	return convertError(err)
}

type snapshotSender struct {
	stream         pb.Maintenance_SnapshotServer
	remainingBytes int64
}

// Write needs at least the first page in its first call.
func (s *snapshotSender) Write(data []byte) (_ int, err error) {
	if s.remainingBytes == 0 {
		if s.remainingBytes, err = snapshot.ReadFileSize(data); err != nil {
			return 0, err
		}
	}
	for blob := range slices.Chunk(data, snapshotMessageBytes) {
		s.remainingBytes -= int64(len(blob))
		if err := s.stream.Send(&pb.SnapshotResponse{Blob: blob, RemainingBytes: uint64(s.remainingBytes)}); err !=
			nil {
			return 0, err
		}
	}
	return len(data), nil
}
