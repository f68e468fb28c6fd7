package muxserver

import (
	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/replication"
)

// executeCommand gives the lock delay to a takeover by an orchestrator of v0.2.0, which does not say whether writes are
// lost.
func executeCommand(
	endpoint replication.Endpoint, call *serverCall, command *replication.Command,
) (*replication.Status, error) {
	transition, getClusterVersion := command.Transition, call.channel.connection.server.backend.GetRequiredVersion
	isUncompared := transition != nil && transition.Kind == replication.Takeover &&
		transition.Compared == replication.Position{}
	if isUncompared && call.channel.clientVersion < version.Version4 &&
		getClusterVersion != nil && getClusterVersion() >= version.Version4 {
		transition.LongestTTL = replication.DefaultLongestTTL
	}
	return endpoint.Execute(call.ctx, command)
}
