package etcd

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/replication"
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

// fileCacheDuration spares each poll the parsing of the keys.
const fileCacheDuration = time.Second

// CertificateFiles reads the certificates of a plan's files, as far as this machine has them.
type CertificateFiles struct {
	site plan.Site

	mutex  sync.Mutex
	readAt time.Time
	leaves map[string]*x509.Certificate
}

// NewCertificateFiles reads nothing yet.
func NewCertificateFiles(site plan.Site) *CertificateFiles { return &CertificateFiles{site: site} }

// ListCertificates returns them with process as their Process.
func (c *CertificateFiles) ListCertificates(process string) (certificates []replication.Certificate) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if site := c.site; time.Since(c.readAt) >= fileCacheDuration {
		c.readAt, c.leaves = time.Now(), map[string]*x509.Certificate{}
		for _, files := range []plan.TLSFiles{site.Source.TLS, site.Source.PeerTLS, site.Target.TLS,
			site.Target.PeerTLS, site.GatewayTLS} {
			if pair, err := tls.LoadX509KeyPair(files.Cert, files.Key); err == nil {
				c.leaves[files.Cert] = pair.Leaf
			}
		}
	}
	for path, leaf := range c.leaves {
		certificate := describeCertificate("file "+path, leaf)
		certificate.Process = process
		certificates = append(certificates, certificate)
	}
	return certificates
}

func describeCertificate(user string, certificate *x509.Certificate) replication.Certificate {
	return replication.Certificate{
		Name: fmt.Sprintf("%q of %s", certificate.Subject, user), IsExternal: true,
		StartUnixSeconds: certificate.NotBefore.Unix(), EndUnixSeconds: certificate.NotAfter.Unix(),
	}
}

// ListCertificates returns those of the plan's files that this machine or a gateway has, and the first to expire in the
// chain of each member and gateway that has answered.
func (a *Adapter) ListCertificates() []replication.Certificate {
	site, certificates := a.site, a.Files.ListCertificates("")
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, address := range slices.Concat(site.Source.Endpoints, site.Target.Endpoints, site.ListGateways()) {
		if served := a.servers[address].certificate; served != nil {
			certificates = append(certificates, describeCertificate("server "+address, served))
		}
		certificates = append(certificates, a.servers[address].gateway.Certificates...)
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
