package testbed

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/network/security"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/plan/certs"
	"github.com/zorvanne/cutover/kv"
)

const membersPerEtcdCluster = 3

// EtcdPrograms names the programs of a topology of unmodified etcd clusters.
type EtcdPrograms struct {
	// Source and Target are etcd servers. Etcdutl must be of the target's version.
	Source, Target, Etcdutl string
	// IsTargetV2 makes the target a v2 cluster. Target is then unused, and Etcdutl must be of the source's version.
	IsTargetV2 bool
}

// findPaths returns the absolute paths, and searches PATH for a name without a slash.
func (p EtcdPrograms) findPaths() (_ EtcdPrograms, err error) {
	if p.IsTargetV2 {
		p.Target = p.Source
	}
	for _, path := range []*string{&p.Source, &p.Target, &p.Etcdutl} {
		if *path, err = exec.LookPath(*path); err == nil {
			*path, err = filepath.Abs(*path)
		}
		if err != nil {
			return p,
				fmt.Errorf("%w; install etcd and etcdutl, or name them with --source-etcd, --target-etcd and --etcdutl",
					err)
		}
	}
	return p, nil
}

// EtcdMember is the part of a Spec that only an etcd server has.
type EtcdMember struct {
	// Binary and Etcdutl are absolute paths.
	Binary  string `json:"binary"`
	Etcdutl string `json:"etcdutl"`
	// BootstrapFlags are those that the server shares with "etcdutl snapshot restore".
	BootstrapFlags []string `json:"bootstrap_flags"`
	// Listeners holds the client listener, and then the peer listener.
	Listeners [2]EtcdListener `json:"listeners"`
}

// EtcdListener has two different addresses if a proxy of the testbed is in front of the server.
type EtcdListener struct {
	Advertised string `json:"advertised"`
	Bound      string `json:"bound"`
}

const (
	clientListener = iota
	peerListener
)

// listTLSFiles returns the absolute paths of identity's files in the tree that issueCertificates writes.
func (l *layout) listTLSFiles(identity security.Identity) plan.TLSFiles {
	directory := certs.GetDirectory(filepath.Join(l.directory, CertsDirectory), identity)
	return plan.TLSFiles{
		CA: filepath.Join(directory, security.AuthorityFile), Cert: filepath.Join(directory, security.CertificateFile),
		Key: filepath.Join(directory, security.KeyFile),
	}
}

func (l *layout) takeEtcdListener(role Role, isProxied bool) EtcdListener {
	bound := l.takeAddress(role, "")
	if isProxied {
		return EtcdListener{Advertised: l.takeAddress(RoleHarness, ""), Bound: bound}
	}
	return EtcdListener{Advertised: bound, Bound: bound}
}

// addEtcdCluster adds the members of one cluster of the site named siteName.
func (l *layout) addEtcdCluster(siteName string, siteIndex int, role Role, config Config) plan.Cluster {
	cluster := plan.Cluster{Name: kv.ClusterName(role), Version: codec.Etcd}
	// These flags leave room for the planned data, and for the gateways' wrapping of a request.
	scheme, sharedFlags := "http://", []string{"--quota-backend-bytes", fmt.Sprint(int64(8 << 30))}
	if !config.Etcd.IsTargetV2 {
		sharedFlags = append(sharedFlags, "--max-txn-ops", "1024")
	}
	if config.TLS {
		files := l.listTLSFiles(certs.GetNode(siteName, cluster))
		scheme, cluster.TLS, cluster.PeerTLS = "https://", l.listTLSFiles(certs.GetDefaultClient(siteName)), files
		for _, prefix := range []string{"--", "--peer-"} {
			sharedFlags = append(sharedFlags, prefix+"client-cert-auth", prefix+"trusted-ca-file", files.CA,
				prefix+"cert-file", files.Cert, prefix+"key-file", files.Key)
		}
	}
	specs := make([]Spec, membersPerEtcdCluster)
	var peers []string
	for index := range specs {
		name := fmt.Sprintf("%s-%s-%d", siteName, role, index+1)
		member := &EtcdMember{Binary: config.Etcd.Source, Etcdutl: config.Etcd.Etcdutl}
		if role == RoleTarget {
			member.Binary = config.Etcd.Target
		}
		for index := range member.Listeners {
			member.Listeners[index] = l.takeEtcdListener(role, config.ProxiesEtcd)
		}
		specs[index] = Spec{
			Name: name, Role: role, SiteIndex: siteIndex, Etcd: member,
			DataDirectory: filepath.Join(l.directory, DataDirectory, name), LogPath: l.getLogPath(name),
		}
		cluster.Endpoints = append(cluster.Endpoints, member.Listeners[clientListener].Advertised)
		cluster.Peers = append(cluster.Peers, member.Listeners[peerListener].Advertised)
		peers = append(peers, name+"="+scheme+cluster.Peers[index])
	}
	for _, spec := range specs {
		client, peer := spec.Etcd.Listeners[clientListener], spec.Etcd.Listeners[peerListener]
		spec.Etcd.BootstrapFlags = []string{
			"--name", spec.Name, "--data-dir", spec.DataDirectory, "--initial-cluster", strings.Join(peers, ","),
			"--initial-advertise-peer-urls", scheme + peer.Advertised,
		}
		spec.Arguments = slices.Concat(spec.Etcd.BootstrapFlags, sharedFlags, []string{
			"--listen-peer-urls", scheme + peer.Bound,
			"--listen-client-urls", scheme + client.Bound, "--advertise-client-urls", scheme + client.Advertised,
		})
		l.specs = append(l.specs, spec)
	}
	return cluster
}

// addV2Target adds the v2 target of an etcd source.
func (l *layout) addV2Target(siteName string, siteIndex int) plan.Cluster {
	firstIndex := len(l.specs)
	cluster := l.addCluster(siteName, siteIndex, RoleTarget, codec.V2, membersPerEtcdCluster)
	for index := firstIndex; index < len(l.specs); index++ {
		l.specs[index].AwaitsImport = true
	}
	return cluster
}

// awaitsSnapshot reports whether the process is the target of an etcd source, which only the operator starts.
func (s *Spec) awaitsSnapshot() bool { return s.Etcd != nil && s.Role == RoleTarget || s.AwaitsImport }
