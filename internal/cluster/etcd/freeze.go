package etcd

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/credentials"

	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

// A cluster that the operator is told to erase is frozen first, so that the scan for stray writes covers all that it
// will ever hold. See journal/etcd-frozen-standby.md.

// freezeMemberID is "cutover" in ASCII. It tells the alarm of a freeze from those of etcd's members.
const freezeMemberID = 0x6375746f766572

// Freeze implements Cluster. On etcd it raises the CORRUPT alarm, which stops expiries and compactions too.
func (c *Client) Freeze(ctx context.Context, standby protocol.State) error {
	return c.callMember(ctx, func(ctx context.Context, selected *member) error {
		if c.v2Nodes != nil {
			own, err := c.v2Nodes[selected.address].readStatus(ctx)
			if err != nil {
				return err
			}
			if used := own.Control.GetFeatureVersion(); used < version.Version5 {
				return fmt.Errorf("%w: cluster %s is at feature version %d, expected %d; upgrade all its nodes",
					protocol.ErrRefused, own.Cluster, used, version.Version5)
			}
			endpoint := c.v2Nodes[selected.address].endpoint
			_, err = endpoint.Execute(ctx, &replication.Command{Freeze: kv.KeyspaceID(standby.ClusterID)})
			return err
		}
		// An alarm has no condition. On a connection that is never replaced, it reaches only the process that was read.
		connection, err := c.dialMember(selected.address, &singleUseCredentials{TransportCredentials: c.credentials})
		if err != nil {
			return err
		}
		defer connection.Close()
		response, err := pb.NewKVClient(connection).Txn(ctx, protocol.NewStateRequest(0))
		if err != nil {
			return err
		}
		state, err := protocol.ParseState(standby.Side, response)
		if err != nil {
			return err
		}
		if state.ClusterID != standby.ClusterID || state.Epoch.Link != standby.Epoch.Link {
			return fmt.Errorf("%w: %s has been restored since it was read", protocol.ErrRefused, selected.address)
		}
		alarm := &pb.AlarmRequest{
			Action: pb.AlarmRequest_ACTIVATE, MemberID: freezeMemberID, Alarm: pb.AlarmType_CORRUPT,
		}
		_, err = pb.NewMaintenanceClient(connection).Alarm(ctx, alarm)
		return err
	})
}

// singleUseCredentials refuses every connection after the first.
type singleUseCredentials struct {
	credentials.TransportCredentials
	isUsed atomic.Bool
}

func (c *singleUseCredentials) ClientHandshake(ctx context.Context, authority string, raw net.Conn,
) (net.Conn, credentials.AuthInfo, error) {
	if c.isUsed.Swap(true) {
		return nil, nil, errors.New("the connection to the member has been lost")
	}
	return c.TransportCredentials.ClientHandshake(ctx, authority, raw)
}

// freezeStandby returns the last state that standby will have. primary must have been read after it.
func (s Site) freezeStandby(ctx context.Context, standby, primary protocol.State) (protocol.State, error) {
	err := standby.CheckAbandoned(primary)
	if err == nil {
		err = s.Clusters[standby.Side].Freeze(ctx, standby)
	}
	if err != nil {
		return protocol.State{}, fmt.Errorf("make the %s refuse writes: %w", standby.Side, err)
	}
	return s.ReadState(ctx, standby.Side, 0)
}

// FreezeSource makes the retired source of keyspace refuse writes. Its status then covers all of its stray writes.
func (m *Monitor) FreezeSource(ctx context.Context, keyspace kv.KeyspaceID) error {
	source, err := m.ReadState(ctx, protocol.Source, 0)
	if err != nil {
		return err
	}
	if source.Epoch.Keyspace != keyspace {
		return fmt.Errorf("%w: the source holds keyspace %d, expected %d", protocol.ErrRefused, source.Epoch.Keyspace,
			keyspace)
	}
	target, err := m.ReadState(ctx, protocol.Target, 0)
	if err == nil {
		source, err = m.freezeStandby(ctx, source, target)
	}
	if err == nil {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.view.frozenRevisions[protocol.Source] = source.Revision
	}
	return err
}
