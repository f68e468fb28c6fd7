package muxserver

import (
	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/network/security"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

// executeCommand gives the lock delay to a takeover by an orchestrator of v0.2.0, which does not say whether writes are
// lost. It also limits a gateway to the fence of a primary that depends on no other cluster.
func executeCommand(
	endpoint replication.Endpoint, call *serverCall, command *replication.Command,
) (*replication.Status, error) {
	if peer := call.channel.peer.Identity; peer.Role == security.RoleGateway {
		if command.Fence == nil || command.Fence.Configuration.Mode == replication.ModeSync {
			return nil, kv.NewError(kv.CodePermissionDenied,
				"%s is not permitted to call Execute, except to fence a cluster outside sync mode", peer)
		}
		command = &replication.Command{Fence: command.Fence}
	}
	transition, getClusterVersion := command.Transition, call.channel.connection.server.backend.GetRequiredVersion
	isUncompared := transition != nil && transition.Kind == replication.Takeover &&
		transition.Compared == replication.Position{}
	if isUncompared && call.channel.clientVersion < version.Version4 && getClusterVersion != nil {
		if getClusterVersion() < version.Version4 {
			return nil, kv.NewError(kv.CodeRefused, "a takeover from an orchestrator of v0.2.0 may lose writes, and "+
				"a cluster at feature version %d delays no lock; upgrade the orchestrator", getClusterVersion())
		}
		transition.LongestTTL = replication.DefaultLongestTTL
	}
	return endpoint.Execute(call.ctx, command)
}
