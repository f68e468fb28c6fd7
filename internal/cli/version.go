package cli

import (
	"errors"
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"
)

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "version",
		Short:   "Print the version of this binary",
		Long:    "Print the git tag, or else the pseudo-version of the commit, that this binary was built from.",
		Example: "  cutover version",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			build, found := debug.ReadBuildInfo()
			if !found {
				return errors.New("this binary was built without module information")
			}
			_, err := fmt.Fprintf(command.OutOrStdout(), "cutover %s %s/%s %s\n", build.Main.Version, runtime.GOOS,
				runtime.GOARCH, build.GoVersion)
			return err
		},
	}
}
