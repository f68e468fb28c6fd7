package security

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"
)

// The files of an identity directory. Only RevocationFile is optional.
const (
	AuthorityFile   = "ca.crt"
	CertificateFile = "tls.crt"
	KeyFile         = "tls.key"
	RevocationFile  = "revoked.pem"
)

// maxCachedCount bounds the verified certificates that a process remembers.
const maxCachedCount = 4096

// keySet is one version of a directory's certificate, key and authorities.
type keySet struct {
	contents    [][]byte
	certificate tls.Certificate
	// chain is that of certificate.
	chain     chain
	authority *x509.CertPool
	// domains holds the SPIFFE trust domains whose identities count.
	domains []string

	mutex sync.Mutex
	// verified saves a signature check in each handshake with a known certificate.
	verified map[verification]chain
}

type verification struct {
	certificate string
	usage       x509.ExtKeyUsage
}

// chain leads from a verified certificate to its authority.
type chain []*x509.Certificate

// findFirstToExpire expects at least one certificate.
func (c chain) findFirstToExpire() *x509.Certificate {
	return slices.MinFunc(c, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) })
}

// ReadKeyFile returns the contents of a private key file that only its owner can write, and at most its group can read.
func ReadKeyFile(path string) ([]byte, error) {
	status, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	if mode := status.Mode().Perm(); mode&0o037 != 0 {
		return nil, fmt.Errorf("key %s has mode %04o, so other users can access it; run: chmod 600 %s", path, mode,
			path)
	}
	return os.ReadFile(path)
}

// readKeySet returns previous, which may be nil, if the files have not changed.
func readKeySet(directory string, previous *keySet) (*keySet, error) {
	certificate, err := os.ReadFile(filepath.Join(directory, CertificateFile))
	if err != nil {
		return nil, fmt.Errorf("%w; cutover certs issues it", err)
	}
	key, err := ReadKeyFile(filepath.Join(directory, KeyFile))
	if err != nil {
		return nil, err
	}
	authority, err := os.ReadFile(filepath.Join(directory, AuthorityFile))
	if err != nil {
		return nil, err
	}
	contents := [][]byte{certificate, key, authority}
	if previous != nil && slices.EqualFunc(contents, previous.contents, bytes.Equal) {
		return previous, nil
	}
	s, err := parseKeySet(CertificateFile, AuthorityFile, contents)
	if err == nil {
		s.chain, err = s.verifyChain(s.chain, x509.ExtKeyUsageClientAuth)
	}
	return s, err
}

// parseKeySet takes the contents of a certificate file, its key and optionally a file of authorities. It sets chain to
// the certificates of the first, which it does not verify.
func parseKeySet(certificateName, authorityName string, contents [][]byte) (_ *keySet, err error) {
	s := &keySet{contents: contents, verified: map[verification]chain{}}
	if s.certificate, err = ParseKeyPair(certificateName, contents[0], contents[1]); err != nil {
		return nil, err
	}
	if s.chain, err = x509.ParseCertificates(slices.Concat(s.certificate.Certificate...)); err != nil {
		return nil, err
	}
	if len(contents) > 2 {
		s.authority, s.domains = x509.NewCertPool(), listDomains(s.chain[0], contents[2])
		err = AddAuthorities(s.authority, authorityName, contents[2])
	}
	return s, err
}

// verifyChain accepts a current certificate that an authority has signed, directly or through the others of presented.
func (s *keySet) verifyChain(presented []*x509.Certificate, usage x509.ExtKeyUsage) (chain, error) {
	key := verification{string(presented[0].Raw), usage}
	s.mutex.Lock()
	known := s.verified[key]
	s.mutex.Unlock()
	if known != nil && time.Now().Before(known.findFirstToExpire().NotAfter) {
		return known, nil
	}
	options := x509.VerifyOptions{
		Roots: s.authority, Intermediates: x509.NewCertPool(), KeyUsages: []x509.ExtKeyUsage{usage},
	}
	for _, intermediate := range presented[1:] {
		options.Intermediates.AddCert(intermediate)
	}
	chains, err := presented[0].Verify(options)
	if err = cmp.Or(err, checkDomain(presented[0], s.domains)); err != nil {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.verified) >= maxCachedCount {
		clear(s.verified)
	}
	s.verified[key] = chains[0]
	return chains[0], nil
}
