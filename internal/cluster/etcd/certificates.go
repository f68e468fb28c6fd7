package etcd

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"net"
	"slices"

	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/zorvanne/cutover/internal/plan"
)

// fileCredentials reads the plan's files again for each handshake, so a renewed certificate or authority needs no
// restart.
type fileCredentials struct {
	credentials.TransportCredentials
	loadConfig func() (*tls.Config, error)
}

// newCredentials has the arguments of plan.TLSFiles.LoadClientConfig. It fails if the files cannot be read now.
func newCredentials(files plan.TLSFiles, otherCAs ...string) (credentials.TransportCredentials, error) {
	loadConfig := func() (*tls.Config, error) { return files.LoadClientConfig(otherCAs...) }
	config, err := loadConfig()
	if config == nil || err != nil {
		return insecure.NewCredentials(), err
	}
	return fileCredentials{credentials.NewTLS(config), loadConfig}, nil
}

func (c fileCredentials) ClientHandshake(ctx context.Context, authority string, raw net.Conn,
) (net.Conn, credentials.AuthInfo, error) {
	config, err := c.loadConfig()
	if err != nil {
		return nil, nil, err
	}
	return credentials.NewTLS(config).ClientHandshake(ctx, authority, raw)
}

// Certificate is one of etcd's own PKI.
type Certificate struct {
	// Name says where it is in use.
	Name string
	*x509.Certificate
}

// ListCertificates returns those of the plan's files that this machine has, and the first to expire in the chain of
// each member and gateway that has answered.
func (a *Adapter) ListCertificates() (certificates []Certificate) {
	site := a.site
	for _, files := range []plan.TLSFiles{site.Source.TLS, site.Source.PeerTLS, site.Target.TLS, site.Target.PeerTLS,
		site.GatewayTLS} {
		if pair, err := tls.LoadX509KeyPair(files.Cert, files.Key); err == nil {
			certificates = append(certificates, Certificate{"file " + files.Cert, pair.Leaf})
		}
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, address := range slices.Concat(site.Source.Endpoints, site.Target.Endpoints, site.ListGateways()) {
		if served := a.servers[address].certificate; served != nil {
			certificates = append(certificates, Certificate{"server " + address, served})
		}
	}
	return certificates
}

// recordCertificate takes the peer of a call that has succeeded.
func (s *polledServer) recordCertificate(information credentials.AuthInfo) {
	if handshake, isTLS := information.(credentials.TLSInfo); isTLS {
		s.certificate = slices.MinFunc(handshake.State.VerifiedChains[0],
			func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) })
	}
}
