package forwarding

import (
	"context"
	"errors"
	"fmt"
	"io"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/zorvanne/cutover/internal/wire"
	"github.com/zorvanne/cutover/kv"
)

// WriteSnapshot writes a backup to output, from the side that gets the requests of stock clients.
func (s *Service) WriteSnapshot(ctx context.Context, output io.Writer) error {
	if s.GetPool() == nil {
		_, err := wire.CopyBackup(ctx, output, s.config.Node)
		return err
	}
	var failures []error
	for _, address := range s.record.listGatewayAddresses() {
		hasWritten, err := s.copyGatewaySnapshot(ctx, output, address)
		if err == nil || ctx.Err() != nil {
			return err
		}
		failures = append(failures, fmt.Errorf("gateway %s: %w", address, err))
		if hasWritten {
			break
		}
	}
	return kv.NewError(kv.CodeUnavailable, "no gateway wrote a backup: %v", errors.Join(failures...))
}

// copyGatewaySnapshot uses etcd's API, because the v1 protocol gives a node's certificate no backup.
func (s *Service) copyGatewaySnapshot(
	ctx context.Context, output io.Writer, address string,
) (hasWritten bool, _ error) {
	// Config.Dial adds any TLS.
	conn, err := grpc.NewClient("passthrough:///"+address,
		grpc.WithContextDialer(s.config.Dial), grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		return false, err
	}
	defer conn.Close()
	maintenance := pb.NewMaintenanceClient(conn)
	if err := s.checkGatewayKeyspace(ctx, maintenance); err != nil {
		return false, err
	}
	stream, err := maintenance.Snapshot(ctx, &pb.SnapshotRequest{})
	for err == nil {
		var response *pb.SnapshotResponse
		if response, err = stream.Recv(); err == nil {
			hasWritten = true
			_, err = output.Write(response.GetBlob())
		}
	}
	if errors.Is(err, io.EOF) {
		return hasWritten, nil
	}
	return hasWritten, err
}

func (s *Service) checkGatewayKeyspace(ctx context.Context, maintenance pb.MaintenanceClient) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	status, err := maintenance.Status(ctx, &pb.StatusRequest{})
	if err != nil {
		return err
	}
	if found, expected := kv.KeyspaceID(status.GetHeader().GetClusterId()), s.record.getKeyspace(); found != expected {
		return fmt.Errorf("it serves keyspace %d, expected %d", found, expected)
	}
	return nil
}
