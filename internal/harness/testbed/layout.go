package testbed

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"strings"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/network/security"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/plan/certs"
	"github.com/zorvanne/cutover/kv"
)

const (
	nodesPerCluster   = 5
	bridgesPerSite    = 2
	orchestratorCount = 3
	// Each process has two service addresses and a debug address. A bridge also has a gateway.
	addressesPerProcess = 3
)

// The files and subdirectories of a testbed's directory.
const (
	PlanFile       = "plan.yaml"
	EndpointsFile  = "endpoints.json"
	DebugFile      = "debug.json"
	LogDirectory   = "logs"
	DataDirectory  = "data"
	CertsDirectory = "certs"
)

// Role is the job of a process.
type Role string

// The roles.
const (
	RoleSource       Role = "source"
	RoleTarget       Role = "target"
	RoleBridge       Role = "bridge"
	RoleGateway      Role = "gateway"
	RoleOrchestrator Role = "orchestrator"
	RoleGenerator    Role = "generator"
	// RoleHarness is the process that runs the testbed.
	RoleHarness Role = "harness"
)

// Spec says how to start one server process.
type Spec struct {
	// Name is unique in the testbed.
	Name string `json:"name"`
	Role Role   `json:"role"`
	// SiteIndex is 0 for an orchestrator.
	SiteIndex     int      `json:"site_index"`
	Arguments     []string `json:"arguments"`
	DataDirectory string   `json:"data_directory,omitempty"`
	LogPath       string   `json:"log_path"`
	// Etcd is nil for a process of the cutover binary.
	Etcd *EtcdMember `json:"etcd,omitempty"`
	// AwaitsImport marks a node of the v2 target of an etcd source.
	AwaitsImport bool `json:"awaits_import,omitempty"`
}

// layout assigns addresses and paths to the processes of a topology.
type layout struct {
	directory string
	ports     portAllocator
	plan      plan.Plan
	specs     []Spec
	// debugAddresses maps a process name to its --debug-listen address.
	debugAddresses map[string]string
	// addressRoles gives the role that listens at each address of a server.
	// dialerRoles gives the role that dials each peer address and relay.
	addressRoles, dialerRoles map[netip.AddrPort]Role
}

// createLayout reserves ports and writes the topology's files. The caller releases the ports.
func createLayout(config Config) (*layout, error) {
	directory, err := filepath.Abs(config.Directory)
	if err != nil {
		return nil, err
	}
	if config.Etcd != nil {
		programs, err := config.Etcd.findPaths()
		if err != nil {
			return nil, err
		}
		config.Etcd, config.Groups, config.EtcdGroups = &programs, nil, nil
	}
	if err := os.MkdirAll(filepath.Join(directory, LogDirectory), 0o700); err != nil {
		return nil, err
	}
	// Mkdir fails if the directory exists, so the data that Close removes is the testbed's own.
	if err := os.Mkdir(filepath.Join(directory, DataDirectory), 0o700); err != nil {
		return nil, err
	}
	l := &layout{directory: directory, plan: plan.Plan{Settings: config.Settings}, debugAddresses: map[string]string{}}
	l.addressRoles, l.dialerRoles = map[netip.AddrPort]Role{}, map[netip.AddrPort]Role{}
	processCount := orchestratorCount + config.SiteCount*(2*nodesPerCluster+bridgesPerSite+config.GatewayCount)
	if err = l.ports.reserveAddresses(processCount*addressesPerProcess + config.SiteCount*bridgesPerSite); err == nil {
		l.plan.Orchestrators = l.addRaftGroup("orchestrator", RoleOrchestrator, 0, orchestratorCount, "orchestrator")
		for siteIndex := range config.SiteCount {
			l.addSite(siteIndex, config)
		}
		if config.TLS {
			err = l.issueCertificates()
		}
	}
	if err == nil {
		err = l.writeFiles()
	}
	if err != nil {
		l.ports.releaseBlocks()
		_ = os.Remove(filepath.Join(directory, DataDirectory))
		return nil, err
	}
	return l, nil
}

// takeAddress returns an address for role to listen at. dialer is "" if several roles dial it.
func (l *layout) takeAddress(role, dialer Role) string {
	address := l.ports.takeAddress()
	parsed := netip.MustParseAddrPort(address)
	l.addressRoles[parsed], l.dialerRoles[parsed] = role, dialer
	return address
}

func (l *layout) addSite(siteIndex int, config Config) {
	site := plan.Site{Name: fmt.Sprintf("site-%d", siteIndex+1), Groups: config.Groups, EtcdGroups: config.EtcdGroups}
	addPlannedServer := func(role Role, name string) {
		l.addSpec(Spec{Name: site.Name + "-" + name, Role: role, SiteIndex: siteIndex},
			string(role), "--plan", filepath.Join(l.directory, PlanFile), "--site", site.Name, "--name", name)
	}
	nodeCount, bridgeCount := nodesPerCluster, bridgesPerSite
	if config.IsMinimal {
		nodeCount, bridgeCount = 1, 1
	}
	addCluster := func(role Role, version codec.Format) plan.Cluster {
		switch {
		case config.Etcd == nil:
			return l.addCluster(site.Name, siteIndex, role, version, nodeCount)
		case role == RoleTarget && config.Etcd.IsTargetV2:
			return l.addV2Target(site.Name, siteIndex)
		}
		return l.addEtcdCluster(site.Name, siteIndex, role, config)
	}
	if config.Etcd != nil {
		site.Migration = 1 + rand.Uint64N(1<<53-1)
	}
	site.Source = addCluster(RoleSource, codec.V1)
	site.Target = addCluster(RoleTarget, codec.V2)
	for index := range bridgeCount {
		bridge := plan.Bridge{Name: fmt.Sprintf("bridge-%d", index+1)}
		if config.Etcd == nil {
			bridge.SourceRelay, bridge.TargetRelay = l.takeAddress(RoleBridge, RoleSource),
				l.takeAddress(RoleBridge, RoleTarget)
		}
		if config.GatewayCount == 0 {
			bridge.Gateway = l.takeAddress(RoleBridge, "")
		}
		site.Bridges = append(site.Bridges, bridge)
		addPlannedServer(RoleBridge, bridge.Name)
	}
	for index := range config.GatewayCount {
		gateway := plan.Gateway{Name: getGatewayName(index), Address: l.takeAddress(RoleGateway, "")}
		site.Gateways = append(site.Gateways, gateway)
		addPlannedServer(RoleGateway, gateway.Name)
	}
	if config.Etcd != nil && config.TLS {
		// The plan has one certificate for all gateways, and they share their host.
		site.GatewayTLS = l.listTLSFiles(certs.GetGateway(site.Name, site.Gateways[0].Name))
	}
	etcdEndpoints := strings.Join(append(site.ListGateways(), site.Source.Endpoints...), ",")
	for index := range l.specs {
		if spec := &l.specs[index]; spec.Role == RoleSource && spec.SiteIndex == siteIndex && spec.Etcd == nil {
			spec.Arguments = append(spec.Arguments, "--etcd-endpoints", etcdEndpoints)
		}
	}
	l.plan.Sites = append(l.plan.Sites, site)
}

func getGatewayName(index int) string { return fmt.Sprintf("gateway-%d", index+1) }

func (l *layout) addCluster(
	siteName string, siteIndex int, role Role, version codec.Format, nodeCount int,
) plan.Cluster {
	endpoints := l.addRaftGroup(siteName+"-"+string(role), role, siteIndex, nodeCount,
		"node", "--version", version.String(), "--cluster", string(role))
	return plan.Cluster{Name: kv.ClusterName(role), Version: version, Endpoints: endpoints}
}

// addRaftGroup adds count replicas and returns their service addresses.
func (l *layout) addRaftGroup(namePrefix string, role Role, siteIndex, count int, command ...string) []string {
	var names, peers, endpoints []string
	for index := range count {
		names = append(names, fmt.Sprintf("%s-%d", namePrefix, index+1))
		endpoints = append(endpoints, l.takeAddress(role, ""))
		peers = append(peers, names[index]+"="+l.takeAddress(role, role))
	}
	for index, name := range names {
		dataDirectory := filepath.Join(l.directory, DataDirectory, name)
		l.addSpec(Spec{Name: name, Role: role, SiteIndex: siteIndex, DataDirectory: dataDirectory},
			append(command[:len(command):len(command)],
				"--name", name, "--listen", endpoints[index], "--peers", strings.Join(peers, ","), "--data-dir",
				dataDirectory)...)
	}
	return endpoints
}

func (l *layout) addSpec(spec Spec, arguments ...string) {
	l.debugAddresses[spec.Name] = l.takeAddress(spec.Role, "")
	spec.LogPath = l.getLogPath(spec.Name)
	spec.Arguments = append(append([]string{"serve"}, arguments...), "--debug-listen", l.debugAddresses[spec.Name])
	l.specs = append(l.specs, spec)
}

func (l *layout) getLogPath(name string) string {
	return filepath.Join(l.directory, LogDirectory, name+".log")
}

// issueCertificates gives each process its identity. A bridge or a gateway finds its own through the plan.
func (l *layout) issueCertificates() error {
	l.plan.Certs = CertsDirectory
	root := filepath.Join(l.directory, CertsDirectory)
	for index := range l.specs {
		spec := &l.specs[index]
		site := l.plan.Sites[spec.SiteIndex]
		identities := map[Role]security.Identity{
			RoleOrchestrator: certs.Orchestrator, RoleSource: certs.GetNode(site.Name, site.Source),
			RoleTarget: certs.GetNode(site.Name, site.Target),
		}
		if identity, found := identities[spec.Role]; found && spec.Etcd == nil {
			spec.Arguments = append(spec.Arguments, "--identity", certs.GetDirectory(root, identity))
		}
	}
	return certs.IssuePlan(root, &l.plan)
}

func (l *layout) writeFiles() error {
	planPath := filepath.Join(l.directory, PlanFile)
	if err := l.plan.Save(planPath); err != nil {
		return err
	}
	loaded, err := plan.Load(planPath)
	if err != nil {
		return err
	}
	l.plan = *loaded
	site := l.plan.Sites[0]
	endpoints := map[string][]string{
		"source": site.Source.Endpoints, "target": site.Target.Endpoints, "gateway": site.ListGateways(),
	}
	if err := writeJSON(filepath.Join(l.directory, EndpointsFile), endpoints); err != nil {
		return err
	}
	return l.writeDebugFile()
}

func (l *layout) writeDebugFile() error {
	return writeJSON(filepath.Join(l.directory, DebugFile), l.debugAddresses)
}

// writeJSON replaces the file at path atomically.
func writeJSON(path string, value any) error {
	data, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	if err := os.WriteFile(path+".new", append(data, '\n'), 0o600); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}
