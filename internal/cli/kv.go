package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/internal/network/security"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/plan/certs"
	"github.com/zorvanne/cutover/kv"
)

// kvFlags holds the flags that all kv commands share.
type kvFlags struct {
	planPath  string
	site      string
	endpoints []string
	protocol  string
	group     string
	keyspace  uint64
	timeout   time.Duration
	direct    bool
	json      bool
}

func newKVCommand() *cobra.Command {
	flags := &kvFlags{}
	command := &cobra.Command{
		Use:   "kv",
		Short: "Read, write, watch and lock keys",
		Long: "Read, write, watch and lock keys through the client library.\n\n" +
			"By default a command uses the gateways or both clusters of a site of the plan, and follows a " +
			"migration.\n" +
			"With --endpoints it uses one cluster.",
		Example: "  cutover kv put /config/color blue --plan plan.yaml\n" +
			"  cutover kv get /config/ --prefix --endpoints 127.0.0.1:2379 --protocol v1",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	set := command.PersistentFlags()
	set.StringVar(&flags.planPath, "plan", defaultPlanPath, "plan `FILE` that lists the clusters")
	set.StringVar(&flags.site, "site", "", "site of the plan; required if it has several")
	set.StringSliceVar(&flags.endpoints, "endpoints", nil,
		"comma-separated `ADDRESSES` of one cluster, instead of --plan")
	set.StringVar(&flags.protocol, "protocol", "", "protocol of --endpoints: v1 or v2")
	set.StringVar(&flags.group, "group", "", "client group to route with (default: the site's first group)")
	set.Uint64Var(&flags.keyspace, "keyspace", 0,
		"use no cluster whose keyspace has another `ID` (default: the site's keyspace in the plan)")
	set.BoolVar(&flags.direct, "direct", false, "connect to the nodes even if the site has gateways")
	set.DurationVar(&flags.timeout, "timeout", 10*time.Second, "timeout for connecting and for each request")
	set.BoolVar(&flags.json, "json", false, "print one JSON object a line")
	addIdentityFlag(set)
	command.AddCommand(newKVGetCommand(flags), newKVPutCommand(flags), newKVDeleteCommand(flags),
		newKVWatchCommand(flags), newKVLockCommand(flags), newKVSupervisorCommand(), newKVLauncherCommand())
	return command
}

func (f *kvFlags) buildConfig(command *cobra.Command) (client.Config, error) {
	config := client.Config{Group: f.group, Keyspace: kv.KeyspaceID(f.keyspace), Direct: f.direct}
	switch {
	case f.timeout <= 0:
		return config, fmt.Errorf("--timeout is %v; it must be positive", f.timeout)
	case len(f.endpoints) > 0 && command.Flags().Changed("plan"):
		return config, errors.New("--plan and --endpoints exclude each other")
	case (f.protocol == "") != (len(f.endpoints) == 0):
		return config, errors.New("--endpoints and --protocol (v1 or v2) require each other")
	case len(f.endpoints) > 0 && f.site != "":
		return config, errors.New("--site and --endpoints exclude each other")
	case len(f.endpoints) > 0:
		config.Clusters = []client.Cluster{{Protocol: f.protocol, Endpoints: f.endpoints}}
		config.DisableDiscovery = true
		return addCredentials(config, getIdentityDirectory(command, "", security.Identity{}))
	}
	loaded, err := plan.Load(f.planPath)
	if err != nil {
		return config, err
	}
	site, err := loaded.GetSite(f.site)
	if err == nil {
		err = refuseEtcdSite(site, "use etcdctl with a gateway, or --endpoints for a v2 target after the retire")
	}
	if err != nil {
		return config, err
	}
	for _, cluster := range site.ListClusters() {
		config.Clusters = append(config.Clusters,
			client.Cluster{Protocol: cluster.Version.String(), Endpoints: cluster.Endpoints, Name: cluster.Name})
	}
	if !f.direct {
		config.Gateways = site.ListDedicatedGateways()
	}
	config.Keyspace = cmp.Or(config.Keyspace, site.Keyspace)
	if config.Group == "" && len(site.Groups) > 0 {
		config.Group = site.Groups[0]
	}
	return addCredentials(config, getIdentityDirectory(command, loaded.Certs, certs.GetDefaultClient(site.Name)))
}

func addCredentials(config client.Config, directory string) (_ client.Config, err error) {
	if directory != "" {
		config.Credentials, err = client.LoadCredentials(directory)
	}
	return config, err
}

// runWithClient connects and calls run with a context that has the request timeout.
func (f *kvFlags) runWithClient(
	command *cobra.Command, run func(requestCtx context.Context, store *client.Client) error,
) error {
	config, err := f.buildConfig(command)
	if err != nil {
		return err
	}
	connectCtx, cancelConnect := context.WithTimeout(command.Context(), f.timeout)
	defer cancelConnect()
	store, err := client.New(connectCtx, config)
	if err != nil {
		return err
	}
	defer store.Close()
	requestCtx, cancelRequest := context.WithTimeout(command.Context(), f.timeout)
	defer cancelRequest()
	if err = run(requestCtx, store); errors.Is(err, context.DeadlineExceeded) {
		return fmt.Errorf("no answer within --timeout %v: %w", f.timeout, err)
	}
	return err
}

// printResult writes value with --json, and otherwise the formatted text.
func (f *kvFlags) printResult(output io.Writer, value any, format string, arguments ...any) error {
	if f.json {
		return json.NewEncoder(output).Encode(value)
	}
	_, err := fmt.Fprintf(output, format+"\n", arguments...)
	return err
}

func selectKeys(key string, isPrefix bool) kv.KeyRange {
	if isPrefix {
		return kv.Prefix(key)
	}
	return kv.SingleKey(key)
}

// keyValueJSON is a key as --json prints it. Bytes that are not UTF-8 use the base64 fields.
type keyValueJSON struct {
	Type           string      `json:"type,omitempty"`
	Key            *string     `json:"key,omitempty"`
	KeyBase64      []byte      `json:"key_base64,omitempty"`
	Value          *string     `json:"value,omitempty"`
	ValueBase64    []byte      `json:"value_base64,omitempty"`
	CreateRevision kv.Revision `json:"create_revision,omitempty"`
	ModRevision    kv.Revision `json:"mod_revision"`
	Version        int64       `json:"version,omitempty"`
	Lease          kv.LeaseID  `json:"lease,omitempty,string"`
}

func convertKeyValue(keyValue *kv.KeyValue, withValue bool) keyValueJSON {
	converted := keyValueJSON{
		CreateRevision: keyValue.CreateRevision, ModRevision: keyValue.ModRevision, Version: keyValue.Version,
		Lease: keyValue.Lease,
	}
	converted.Key, converted.KeyBase64 = splitText(keyValue.Key)
	if withValue {
		converted.Value, converted.ValueBase64 = splitText(keyValue.Value)
	}
	return converted
}

func splitText(data []byte) (text *string, binary []byte) {
	if utf8.Valid(data) {
		return new(string(data)), nil
	}
	return nil, data
}
