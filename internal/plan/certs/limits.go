package certs

import (
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/zorvanne/cutover/internal/network/access"
	"github.com/zorvanne/cutover/internal/network/security"
)

// ReadIssuedIdentity returns the identity, with its limits, of the certificate in directory.
func ReadIssuedIdentity(directory string) (security.Identity, error) {
	certificate, err := readPEM(filepath.Join(directory, security.CertificateFile), os.ReadFile, x509.ParseCertificate)
	if err != nil {
		return security.Identity{}, err
	}
	return security.ReadIdentity(certificate)
}

// resolveLimits returns the identity to sign for request. Limits change only with the key, because the earlier
// certificates of a key stay valid.
func (a *Authority) resolveLimits(request Request) (security.Identity, error) {
	requested, name := request.Identity, request.Identity.OmitLimits()
	keepsLimits := requested.Limits == "" && !request.RemovesLimits
	issued, err := ReadIssuedIdentity(GetDirectory(a.root, name))
	switch {
	case errors.Is(err, fs.ErrNotExist) && keepsLimits:
		return a.findRevokedIdentity(name)
	case errors.Is(err, fs.ErrNotExist):
		return requested, a.checkLeaseTag(requested)
	case err == nil && !keepsLimits && requested.Limits != issued.Limits:
		err = fmt.Errorf("the certificate of %s (%s) would stay valid; first run: cutover certs --revoke %s",
			name, issued.Limits, name)
	}
	requested.Limits = issued.Limits
	return requested, err
}

// findRevokedIdentity returns name with the limits of its last revoked certificate, so that a new key gains no access.
func (a *Authority) findRevokedIdentity(name security.Identity) (security.Identity, error) {
	found := name
	revoked, err := readRevocations(filepath.Join(a.root, authorityDirectory))
	for block, rest := pem.Decode(revoked); block != nil; block, rest = pem.Decode(rest) {
		// The list may also hold CRLs, and certificates without an identity.
		if certificate, err := x509.ParseCertificate(block.Bytes); err == nil {
			if identity, _ := security.ReadIdentity(certificate); identity.OmitLimits() == name {
				found = identity
			}
		}
	}
	return found, err
}

// checkLeaseTag refuses a limited client that would own the leases of another in the tree.
func (a *Authority) checkLeaseTag(requested security.Identity) error {
	if requested.Limits == "" {
		return nil
	}
	tag := access.ComputeLeaseTag(requested.OmitLimits().String())
	for _, directory := range listIssuedDirectories(a.root) {
		other, err := ReadIssuedIdentity(directory)
		if err != nil {
			return err
		}
		other = other.OmitLimits()
		if other.Site == requested.Site && access.ComputeLeaseTag(other.String()) == tag {
			return fmt.Errorf("%s would get the same lease IDs as %s; choose another name", requested.OmitLimits(),
				other)
		}
	}
	return nil
}
