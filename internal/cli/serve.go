package cli

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"net/http/pprof"
	"os"
	"runtime"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/zorvanne/cutover/internal/metrics"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/network/access"
	"github.com/zorvanne/cutover/internal/network/fault"
)

// The limits of a connection to --debug-listen.
const (
	debugTimeout     = 10 * time.Second
	debugIdleTimeout = 2 * time.Minute
	debugHeaderBytes = 16 << 10
)

// exporter describes the one server that this process runs.
var exporter metrics.Exporter

// minServerProcessorCount leaves the Go scheduler a processor while the log's fsync holds one.
// The runtime can take 10 ms to reclaim that, and syncs follow each other without a gap.
const minServerProcessorCount = 2

func newServeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "serve",
		Short:   "Run one server process",
		Example: "  cutover serve bridge --plan plan.yaml --name bridge-1",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	var supervised bool
	var debugAddress string
	flags := command.PersistentFlags()
	flags.StringVar(&debugAddress, "debug-listen", "",
		"serve /metrics, /livez, /readyz and /debug/pprof at this host:port")
	addIdentityFlag(flags)
	addInsecureFlag(flags)
	flags.String(bindHostFlag, "",
		"listen on this `host`, such as 0.0.0.0, and only advertise the hosts of the other addresses")
	flags.BoolVar(&supervised, "supervised", false, "read fault commands from standard input, and exit when it closes")
	cobra.CheckErr(flags.MarkHidden("supervised"))

	for _, subcommand := range []*cobra.Command{
		newServeNodeCommand(),
		newServeBridgeCommand(),
		newServeGatewayCommand(),
		newServeOrchestratorCommand(),
	} {
		serve := subcommand.RunE
		subcommand.RunE = func(subcommand *cobra.Command, arguments []string) error {
			if runtime.GOMAXPROCS(0) < minServerProcessorCount {
				runtime.GOMAXPROCS(minServerProcessorCount)
			}
			access.ProcessDenials.SetLogger(newServerLogger())
			tasks := []func(context.Context) error{func(ctx context.Context) error {
				subcommand.SetContext(ctx)
				return serve(subcommand, arguments)
			}}
			if supervised {
				tasks = append(tasks, func(ctx context.Context) error {
					return fault.Supervise(ctx, os.Stdin, os.Stdout)
				})
			}
			if debugAddress != "" {
				tasks = append(tasks, func(ctx context.Context) error {
					return serveDebug(ctx, subcommand, debugAddress)
				})
			}
			return runTogether(subcommand.Context(), tasks...)
		}
		command.AddCommand(subcommand)
	}
	return command
}

// runTogether runs tasks until one returns, stops the others, and returns the first failure.
func runTogether(ctx context.Context, tasks ...func(context.Context) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var group errgroup.Group
	for _, task := range tasks {
		group.Go(func() error {
			defer cancel()
			if err := task(ctx); !errors.Is(err, context.Canceled) {
				return err
			}
			return nil
		})
	}
	return group.Wait()
}

func newServerLogger() *slog.Logger { return slog.New(slog.NewJSONHandler(serverLog, nil)) }

// serveDebug also answers during an injected partition.
func serveDebug(ctx context.Context, command *cobra.Command, address string) error {
	listener, err := listenForDebug(command, address)
	if err != nil {
		return err
	}
	routes := http.NewServeMux()
	exporter.AddRoutes(routes)
	routes.HandleFunc("/debug/pprof/", pprof.Index)
	routes.HandleFunc("/debug/pprof/profile", pprof.Profile)
	routes.HandleFunc("/debug/pprof/trace", pprof.Trace)
	server := &http.Server{
		Handler: routes, ConnState: network.TrackHTTPState, MaxHeaderBytes: debugHeaderBytes,
		// Package pprof extends WriteTimeout by the duration of a profile.
		ReadTimeout: debugTimeout, WriteTimeout: debugTimeout, IdleTimeout: debugIdleTimeout,
	}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}
