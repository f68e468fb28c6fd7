package cli

import (
	"net"
	"os"

	"github.com/spf13/cobra"

	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/network/security"
	"github.com/zorvanne/cutover/internal/orchestrator"
	"github.com/zorvanne/cutover/internal/plan/certs"
)

func newServeOrchestratorCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "orchestrator",
		Short: "Run one of the three orchestrator replicas",
		Long: `Run one of the three orchestrator replicas. They keep the decision log, run the
steps and recover from failures. They carry no client traffic and read no plan
file: each step brings the plan with it.`,
		Example: `  cutover serve orchestrator --name o1 --listen 127.0.0.1:7000 --data-dir o1 \
    --peers o1=127.0.0.1:7010,o2=127.0.0.1:7011,o3=127.0.0.1:7012`,
		Args: cobra.NoArgs,
	}
	config := orchestrator.Config{Exporter: &exporter, ControlDial: network.NewDialer(network.ClassControl)}
	command.Flags().StringVar(&config.Name, "name", "", "this replica's `name` in --peers")
	command.Flags().StringVar(&config.DataDirectory, "data-dir", "", "`directory` of the decision log")
	listen := command.Flags().String("listen", "127.0.0.1:7000",
		"`address` of the HTTP API and the dashboard, as in the plan's orchestrators")
	peers := command.Flags().StringToString("peers", nil,
		"every replica as `name=address,...`; this replica listens on its own address")
	command.Flags().StringSliceVar(&config.HostNames, "host", nil,
		"a further DNS `name` under which browsers and HTTP tools reach this replica; may be repeated")
	for _, name := range []string{"name", "data-dir", "peers"} {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if config.Peers, err = listPeers(*peers, config.Name); err != nil {
			return err
		}
		policy, err := loadServerPolicy(command, "", certs.Orchestrator)
		if err != nil {
			return err
		}
		config.Credentials = policy.Credentials
		config.PeerDial = policy.Credentials.WrapDialer(network.NewDialer(network.ClassPeer), certs.Orchestrator)
		if config.Listener, err = policy.Listen(network.ClassClient, *listen, security.ProtocolHTTP, certs.AnyOperator,
			certs.AnyMonitor, certs.Orchestrator); err != nil {
			return err
		}
		if config.PeerListener, err = policy.Listen(network.ClassPeer, (*peers)[config.Name], security.ProtocolGRPC,
			certs.Orchestrator); err != nil {
			config.Listener.Close()
			return err
		}
		config.HostNames = append(config.HostNames, listOwnHostNames(*listen, (*peers)[config.Name])...)
		config.Logger = newServerLogger().With("orchestrator", config.Name)
		return orchestrator.Run(command.Context(), config)
	}
	return command
}

// listOwnHostNames returns the machine's name and the hosts of addresses.
func listOwnHostNames(addresses ...string) []string {
	var names []string
	if name, err := os.Hostname(); err == nil {
		names = append(names, name)
	}
	for _, address := range addresses {
		if host, _, _ := net.SplitHostPort(address); host != "" {
			names = append(names, host)
		}
	}
	return names
}
