package plan

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"path/filepath"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/network/security"
)

// TLSFiles names PEM files of etcd's own PKI. Each process opens them on its own machine. The zero value is plaintext.
type TLSFiles struct {
	CA   string `yaml:"ca,omitempty" json:"ca,omitempty"`
	Cert string `yaml:"cert,omitempty" json:"cert,omitempty"`
	Key  string `yaml:"key,omitempty" json:"key,omitempty"`
}

// IsEtcd reports whether the site migrates from unmodified etcd, to etcd or to v2.
func (s Site) IsEtcd() bool { return s.Source.Version == codec.Etcd }

// Capabilities says what the clusters of a site do by themselves. The orchestrator replaces or omits the rest.
type Capabilities struct {
	// ServesClients is false if all clients use gateways, which follow the primary. No group then has a route.
	ServesClients bool
	// InstallsSeeds is false if the operator restores the standby from a snapshot.
	InstallsSeeds bool
	// IsAlwaysPrepared is false if sync mode and a handover need a replication.PrepareCommand first.
	IsAlwaysPrepared bool
	// TracksHistory is false if a cluster has no lineage, restart record, fence or copy of the operator's last step.
	TracksHistory bool
	// ReportsSettings is false if only an inspection shows a cluster's limits and the agreement of its nodes.
	ReportsSettings bool
}

// GetCapabilities returns what both clusters of the site can do.
func (s Site) GetCapabilities() Capabilities {
	if s.IsEtcd() {
		return Capabilities{}
	}
	return Capabilities{
		ServesClients: true, InstallsSeeds: true, IsAlwaysPrepared: true, TracksHistory: true, ReportsSettings: true,
	}
}

// LoadClientConfig returns nil for plaintext. A server must have a certificate of f.CA, or of one of otherCAs that is
// not "", for the dialed host.
func (f TLSFiles) LoadClientConfig(otherCAs ...string) (*tls.Config, error) {
	config, err := f.loadCertificate()
	if config != nil {
		config.RootCAs, err = loadAuthorities(append([]string{f.CA}, otherCAs...))
	}
	return config, err
}

func (f TLSFiles) loadCertificate() (*tls.Config, error) {
	if f == (TLSFiles{}) {
		return nil, nil
	}
	config := &tls.Config{MinVersion: tls.VersionTLS12}
	if f.Cert != "" {
		certificate, err := loadKeyPair(f.Cert, f.Key)
		if err != nil {
			return nil, fmt.Errorf("load cert %s and key %s: %w", f.Cert, f.Key, err)
		}
		config.Certificates = []tls.Certificate{certificate}
	}
	return config, nil
}

func loadKeyPair(certificatePath, keyPath string) (tls.Certificate, error) {
	certificate, err := os.ReadFile(certificatePath)
	if err != nil {
		return tls.Certificate{}, err
	}
	key, err := os.ReadFile(keyPath)
	if err != nil {
		return tls.Certificate{}, err
	}
	return security.ParseKeyPair(certificatePath, certificate, key)
}

func loadAuthorities(paths []string) (*x509.CertPool, error) {
	pool := x509.NewCertPool()
	for _, path := range paths {
		if path == "" {
			continue
		}
		data, err := os.ReadFile(path)
		if err == nil {
			err = security.AddAuthorities(pool, path, data)
		}
		if err != nil {
			return nil, fmt.Errorf("load ca: %w", err)
		}
	}
	return pool, nil
}

// resolveTLSFiles makes each path absolute, because the orchestrator gets the plan without its directory.
func (s *Site) resolveTLSFiles(planDirectory string) (err error) {
	paths := []*string{&s.Target.Identity}
	for _, files := range []*TLSFiles{&s.Source.TLS, &s.Source.PeerTLS, &s.Target.TLS, &s.Target.PeerTLS,
		&s.GatewayTLS} {
		paths = append(paths, &files.CA, &files.Cert, &files.Key)
	}
	for _, path := range paths {
		if *path != "" && !filepath.IsAbs(*path) && err == nil {
			*path, err = filepath.Abs(filepath.Join(planDirectory, *path))
		}
	}
	return err
}

func (v *validator) checkKeyPair(path fieldPath, files TLSFiles) {
	v.require((files.Cert == "") == (files.Key == ""), path, "cert and key must be set together")
}

func (v *validator) checkEtcdCluster(path fieldPath, cluster Cluster) {
	if cluster.Version != codec.Etcd {
		v.require(len(cluster.Peers) == 0 && cluster.TLS == TLSFiles{} && cluster.PeerTLS == TLSFiles{}, path,
			"peers, tls and peer_tls apply only to version etcd")
		return
	}
	v.require(len(cluster.Peers) == len(cluster.Endpoints), path.appendKey("peers"),
		"expected the peer address of each of the %d endpoints, in their order, got %d",
		len(cluster.Endpoints), len(cluster.Peers))
	v.checkAddresses(path.appendKey("peers"), cluster.Peers)
	for index, files := range []TLSFiles{cluster.TLS, cluster.PeerTLS} {
		filesPath := path.appendKey([]string{"tls", "peer_tls"}[index])
		v.require(files == TLSFiles{} || files.CA != "", filesPath, "ca is required")
		v.checkKeyPair(filesPath, files)
	}
}

func (v *validator) checkEtcdSite(path fieldPath, site Site) {
	targetPath, isToV2 := path.appendKey("target"), site.IsEtcd() && site.Target.Version == codec.V2
	v.require(isToV2 || site.IsEtcd() == (site.Target.Version == codec.Etcd), targetPath.appendKey("version"),
		"a migration from %s to %s is not supported; etcd migrates to etcd or v2, and nothing else to etcd",
		site.Source.Version, site.Target.Version)
	const misplacedIdentity = "it applies only to the v2 target of a source with version etcd"
	v.require(site.Source.Identity == "", path.appendKey("source").appendKey("identity"), misplacedIdentity)
	v.require(isToV2 || site.Target.Identity == "", targetPath.appendKey("identity"), misplacedIdentity)
	tlsPath := path.appendKey("gateway_tls")
	if !site.IsEtcd() {
		v.require(site.GatewayTLS == TLSFiles{}, tlsPath, "it applies only to version etcd")
		v.require(site.Migration == 0, path.appendKey("migration"), "it applies only to a source with version etcd")
		return
	}
	v.require(site.GatewayTLS == TLSFiles{} || site.GatewayTLS.Cert != "", tlsPath, "cert is required")
	v.checkKeyPair(tlsPath, site.GatewayTLS)
	v.require(site.GatewayTLS != TLSFiles{} || site.Source.TLS == TLSFiles{}, tlsPath,
		"it is required, because the gateways would otherwise serve in plaintext what the source protects with tls")
	v.require(site.GatewayTLS == TLSFiles{} || site.Source.TLS != TLSFiles{}, tlsPath,
		"it requires the source's tls, with which the orchestrator polls the gateways")
	v.require(len(site.Gateways) > 0, path.appendKey("gateways"), "version etcd requires at least one gateway")
	v.require(len(site.Groups) == 0, path.appendKey("groups"),
		"version etcd has no groups: all clients move with the promote")
	v.require(site.Keyspace == 0, path.appendKey("keyspace"), "version etcd has no keyspace pin")
	for index, bridge := range site.Bridges {
		v.require(bridge == Bridge{Name: bridge.Name}, path.appendKey("bridges").appendIndex(index),
			"a bridge of a source with version etcd listens on no address; expected only a name")
	}
}
