// Package certs issues the certificates of a plan into a directory tree, and
// connects to a plan's processes with them.
package certs

import (
	"cmp"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/zorvanne/cutover/internal/consensus/disk"
	"github.com/zorvanne/cutover/internal/network/security"
)

const (
	authorityDirectory = "ca"
	authorityKeyFile   = "ca.key"
	authorityLifetime  = 10 * 365 * 24 * time.Hour
	// Lifetime is how long a certificate is valid by default. Issue renews one in the last 1/renewalDivisor of its
	// life.
	Lifetime       = 365 * 24 * time.Hour
	renewalDivisor = 4
	// clockSkew backdates certificates for machines whose clocks are behind.
	clockSkew = time.Hour
)

// Authority signs the certificates of one tree.
type Authority struct {
	root        string
	key         *ecdsa.PrivateKey
	certificate *x509.Certificate
}

// OpenAuthority loads the authority of the tree at root, or creates it.
func OpenAuthority(root string) (*Authority, error) {
	a := &Authority{root: root}
	keyPath, certificatePath := filepath.Join(root, authorityDirectory, authorityKeyFile),
		filepath.Join(root, authorityDirectory, security.AuthorityFile)
	if _, err := os.Stat(certificatePath); errors.Is(err, fs.ErrNotExist) {
		if issued := listIssuedDirectories(root); len(issued) > 0 {
			return nil,
				fmt.Errorf("%s is missing, and %s was signed by another authority than a new one; restore it, or "+
					"use an empty directory", certificatePath,
					filepath.Join(issued[0], security.CertificateFile))
		}
	}
	var err error
	if a.key, a.certificate, err = openKeyPair(keyPath, certificatePath); err != nil || a.certificate != nil {
		return a, err
	}
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: "cutover CA"}, NotBefore: time.Now().Add(-clockSkew),
		NotAfter: time.Now().Add(authorityLifetime),
		IsCA:     true, BasicConstraintsValid: true, MaxPathLenZero: true, KeyUsage: x509.KeyUsageCertSign,
	}
	signed, err := x509.CreateCertificate(rand.Reader, template, template, a.key.Public(), a.key)
	if err != nil {
		return nil, err
	}
	if a.certificate, err = x509.ParseCertificate(signed); err != nil {
		return nil, err
	}
	return a, writePEM(certificatePath, certificateBlock, signed, os.Rename)
}

// listIssuedDirectories returns the identity directories with a certificate in the tree at root.
func listIssuedDirectories(root string) (found []string) {
	_ = fs.WalkDir(os.DirFS(root), ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Name() == security.CertificateFile {
			if _, err := security.ParseIdentity(filepath.Dir(path)); err == nil {
				found = append(found, filepath.Join(root, filepath.Dir(path)))
			}
		}
		return nil
	})
	return found
}

// Request describes a certificate.
type Request struct {
	// If Identity has no limits, it keeps those of its current or last revoked certificate, unless RemovesLimits is
	// true.
	Identity      security.Identity
	RemovesLimits bool
	// Hosts are the names and IP addresses that standard clients verify.
	Hosts []string
	// Lifetime is the constant of that name if 0.
	Lifetime time.Duration
	// ForcesRenewal replaces an existing certificate.
	ForcesRenewal bool
}

// GetDirectory returns the identity directory of identity in the tree at root, or "" if root is "".
func GetDirectory(root string, identity security.Identity) string {
	if root == "" {
		return ""
	}
	return filepath.Join(root, identity.OmitLimits().String())
}

// Issue fills the identity directory of request, and reports whether it signed a certificate.
// It keeps an existing key always, and an existing certificate unless that lacks a host or expires soon.
// A new certificate keeps the hosts of the one that it replaces.
func (a *Authority) Issue(request Request) (isSigned bool, err error) {
	directory := GetDirectory(a.root, request.Identity)
	if request.Identity, err = a.resolveLimits(request); err != nil {
		return false, err
	}
	certificatePath := filepath.Join(directory, security.CertificateFile)
	key, existing, err := openKeyPair(filepath.Join(directory, security.KeyFile), certificatePath)
	if err != nil {
		return false, err
	}
	if err := a.copyRevocations(directory); err != nil {
		return false, err
	}
	if existing != nil {
		if existing.CheckSignatureFrom(a.certificate) != nil {
			return false,
				fmt.Errorf("%s was signed by another authority than the one in %s; restore that one, or use an "+
					"empty directory",
					certificatePath, filepath.Join(a.root, authorityDirectory))
		}
		lacksHost := slices.ContainsFunc(request.Hosts, func(host string) bool {
			return existing.VerifyHostname(host) != nil
		})
		isDue := time.Until(existing.NotAfter) <= existing.NotAfter.Sub(existing.NotBefore)/renewalDivisor
		if !lacksHost && !isDue && !request.ForcesRenewal {
			return false, nil
		}
		request.Hosts = slices.Concat(request.Hosts, existing.DNSNames)
		for _, address := range existing.IPAddresses {
			request.Hosts = append(request.Hosts, address.String())
		}
	}
	signed, err := x509.CreateCertificate(rand.Reader, newTemplate(request), a.certificate, key.Public(), a.key)
	if err != nil {
		return false, fmt.Errorf("sign the certificate of %s: %w", request.Identity, err)
	}
	// During a change of authority the file has two certificates, and both must stay.
	authorityPath := filepath.Join(directory, security.AuthorityFile)
	if _, err := os.Stat(authorityPath); existing == nil || err != nil {
		if err := writePEM(authorityPath, certificateBlock, a.certificate.Raw, os.Rename); err != nil {
			return false, err
		}
	}
	return true, writePEM(certificatePath, certificateBlock, signed, os.Rename)
}

func newTemplate(request Request) *x509.Certificate {
	template := &x509.Certificate{
		Subject:   pkix.Name{CommonName: request.Identity.OmitLimits().String()},
		URIs:      []*url.URL{request.Identity.GetURI()},
		NotBefore: time.Now().Add(-clockSkew), NotAfter: time.Now().Add(cmp.Or(request.Lifetime, Lifetime)),
		BasicConstraintsValid: true,
		KeyUsage:              x509.KeyUsageDigitalSignature,
		ExtKeyUsage:           []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	// An operator serves the remote generators of a bench.
	if role := request.Identity.Role; role != security.RoleClient && role != security.RoleMonitor {
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	}
	for _, host := range slices.Compact(slices.Sorted(slices.Values(request.Hosts))) {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return template
}

const (
	certificateBlock = "CERTIFICATE"
	keyBlock         = "EC PRIVATE KEY"
)

// openKeyPair returns the certificate, or nil if there is none, and its key. It creates a key if both are missing.
func openKeyPair(keyPath, certificatePath string) (*ecdsa.PrivateKey, *x509.Certificate, error) {
	certificate, err := readPEM(certificatePath, os.ReadFile, x509.ParseCertificate)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, nil, err
	}
	key, err := readPEM(keyPath, security.ReadKeyFile, x509.ParseECPrivateKey)
	switch {
	case certificate == nil && errors.Is(err, fs.ErrNotExist):
		key, err = createKey(keyPath)
	case certificate != nil && err == nil && !key.PublicKey.Equal(certificate.PublicKey):
		err = fmt.Errorf("%s is not the key of %s", keyPath, certificatePath)
	}
	return key, certificate, err
}

func createKey(path string) (*ecdsa.PrivateKey, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	encoded, err := x509.MarshalECPrivateKey(key)
	if err != nil {
		return nil, err
	}
	// Unlike a rename, a link fails if the path exists.
	return key, writePEM(path, keyBlock, encoded, os.Link)
}

func readPEM[T any](path string, read func(string) ([]byte, error), parse func([]byte) (*T, error)) (*T, error) {
	data, err := read(path)
	if err != nil {
		return nil, err
	}
	block, _ := pem.Decode(data)
	if block == nil {
		return nil, fmt.Errorf("%s is not a PEM file", path)
	}
	parsed, err := parse(block.Bytes)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return parsed, nil
}

func writePEM(path, blockType string, contents []byte, publish func(temporaryPath, path string) error) error {
	return writeFile(path, pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: contents}), publish)
}

// writeFile writes a temporary file of mode 0600, and has publish give it its name, durably:
// a certificate must not survive a power loss without its key and its authority.
func writeFile(path string, contents []byte, publish func(temporaryPath, path string) error) error {
	if err := disk.CreateDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	file, err := os.CreateTemp(filepath.Dir(path), ".new-")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	_, err = file.Write(contents)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := publish(file.Name(), path); err != nil {
		return err
	}
	return disk.SyncDirectory(filepath.Dir(path))
}
