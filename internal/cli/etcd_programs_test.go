package cli

import (
	"testing"

	"github.com/spf13/cobra"

	"github.com/zorvanne/cutover/internal/harness/testbed"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestMatrixPassesItsEtcdProgramsToBench(t *testing.T) {
	for _, expected := range []testbed.EtcdPrograms{
		{Source: "old", Target: "new", Etcdutl: "restore"},
		{Source: "old", Target: "etcd", Etcdutl: "restore", IsTargetV2: true},
	} {
		var command cobra.Command
		var parsed testbed.EtcdPrograms
		addEtcdProgramFlags(&command, &parsed)
		testsupport.RequireNoError(t, command.ParseFlags(listEtcdProgramArguments(expected)))
		testsupport.RequireNoError(t, command.ValidateFlagGroups())
		if parsed != expected {
			t.Errorf("got %+v, expected %+v", parsed, expected)
		}
	}
}
