package cli

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"runtime"
	"time"

	"github.com/spf13/cobra"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/internal/base/gcpace"
	"github.com/zorvanne/cutover/internal/harness/testbed"
	"github.com/zorvanne/cutover/internal/harness/workload"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/network/security"
	"github.com/zorvanne/cutover/internal/plan/certs"
)

const (
	generatorHeapBytes = 1 << 30
	// Each copy of the credentials limits its own concurrent handshakes, and real clients do not share one.
	credentialCopyCount = 64
	// generatorConnectTimeout lets a generator be started before the harness listens.
	generatorConnectTimeout = 5 * time.Minute
)

func newGeneratorCommand() *cobra.Command {
	var directory, address, debugAddress string
	var threadCount int
	command := &cobra.Command{
		Use:     "generator",
		Short:   "Run one shard of the load for cutover bench",
		Example: "  cutover generator --connect 10.0.0.1:7400",
		Hidden:  true,
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if (directory == "") == (address == "") {
				return errors.New("exactly one of --dir and --connect is required")
			}
			credentials := make([]*client.Credentials, credentialCopyCount)
			for index := range credentials {
				config, err := addCredentials(client.Config{}, getIdentityDirectory(command, "", security.Identity{}))
				if err != nil {
					return err
				}
				credentials[index] = config.Credentials
			}
			runtime.GOMAXPROCS(min(threadCount, runtime.GOMAXPROCS(0)))
			gcpace.UseHugePages(generatorHeapBytes)
			tasks := []func(context.Context) error{func(ctx context.Context) error {
				if address != "" {
					return serveRemoteGenerator(ctx, command, address, credentials)
				}
				return workload.Serve(ctx, command.InOrStdin(), command.OutOrStdout(), directory, credentials)
			}}
			if debugAddress != "" {
				tasks = append(tasks, func(ctx context.Context) error { return serveDebug(ctx, command, debugAddress) })
			}
			return runTogether(command.Context(), tasks...)
		},
	}
	command.Flags().IntVar(&threadCount, "threads", workload.MaxShardThreadCount, "most threads that run Go code")
	command.Flags().StringVar(&directory, "dir", "",
		"take commands from standard input, and write the history file into this directory")
	command.Flags().StringVar(&address, "connect", "",
		"take commands from cutover bench --generators at this address, and send it the history")
	command.Flags().StringVar(&debugAddress, "debug-listen", "", "serve /metrics and /debug/pprof at this host:port")
	addIdentityFlag(command.Flags())
	addInsecureFlag(command.Flags())
	return command
}

func serveRemoteGenerator(ctx context.Context, command *cobra.Command, address string,
	credentials []*client.Credentials,
) error {
	if _, _, err := net.SplitHostPort(address); err != nil {
		return fmt.Errorf("--connect: %w", err)
	}
	policy, err := loadPolicy(command, "", security.Identity{Role: security.RoleClient})
	if err != nil {
		return err
	}
	dial := policy.Credentials.WrapDialer(network.DialTCP, certs.AnyOperator)
	var connection net.Conn
	err = testbed.WaitUntil(ctx, generatorConnectTimeout, func(ctx context.Context) (err error) {
		connection, err = dial(ctx, address)
		return err
	})
	if err != nil {
		return err
	}
	defer connection.Close()
	directory, err := os.MkdirTemp("", "cutover-generator-")
	if err != nil {
		return err
	}
	return errors.Join(workload.Serve(ctx, connection, connection, directory, credentials), os.RemoveAll(directory))
}
