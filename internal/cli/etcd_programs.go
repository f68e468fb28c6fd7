package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/zorvanne/cutover/internal/harness/testbed"
)

const (
	sourceEtcdFlag = "source-etcd"
	targetEtcdFlag = "target-etcd"
	etcdutlFlag    = "etcdutl"
	targetV2Flag   = "target-v2"
)

func addEtcdProgramFlags(command *cobra.Command, programs *testbed.EtcdPrograms) {
	flags := command.Flags()
	flags.StringVar(&programs.Source, sourceEtcdFlag, "etcd", "the source's etcd `program`")
	flags.StringVar(&programs.Target, targetEtcdFlag, "etcd", "the target's etcd `program`")
	flags.StringVar(&programs.Etcdutl, etcdutlFlag, "etcdutl",
		"the etcdutl `program` of the target's version, or with --target-v2 of the source's")
	flags.BoolVar(&programs.IsTargetV2, targetV2Flag, false, "migrate from etcd to a v2 cluster")
	command.MarkFlagsMutuallyExclusive(targetEtcdFlag, targetV2Flag)
}

// listEtcdProgramArguments returns the flags that give programs to another command.
func listEtcdProgramArguments(programs testbed.EtcdPrograms) []string {
	arguments := []string{"--" + sourceEtcdFlag, programs.Source, "--" + etcdutlFlag, programs.Etcdutl}
	if programs.IsTargetV2 {
		return append(arguments, "--"+targetV2Flag)
	}
	return append(arguments, "--"+targetEtcdFlag, programs.Target)
}

// checkEtcdProgramFlags refuses those flags if command starts no etcd, for which it would need requirement.
func checkEtcdProgramFlags(command *cobra.Command, startsEtcd bool, requirement string) error {
	for _, name := range []string{sourceEtcdFlag, targetEtcdFlag, etcdutlFlag, targetV2Flag} {
		if command.Flags().Changed(name) && !startsEtcd {
			return fmt.Errorf("--%s needs %s", name, requirement)
		}
	}
	return nil
}
