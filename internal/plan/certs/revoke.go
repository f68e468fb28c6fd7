package certs

import (
	"bytes"
	"cmp"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/zorvanne/cutover/internal/consensus/disk"
	"github.com/zorvanne/cutover/internal/network/security"
)

// Revoke adds the key of identity to the list in every directory of the tree, and then deletes the key and its
// certificate, so that Issue creates another. It may be repeated after a crash.
func (a *Authority) Revoke(identity security.Identity) error {
	directory := GetDirectory(a.root, identity)
	certificatePath := filepath.Join(directory, security.CertificateFile)
	certificate, err := os.ReadFile(certificatePath)
	if err != nil {
		return fmt.Errorf("%s has no certificate to revoke: %w", identity, err)
	}
	block, _ := pem.Decode(certificate)
	if block == nil || block.Type != certificateBlock {
		return fmt.Errorf("%s is not a PEM certificate", certificatePath)
	}
	// The authority's list comes first, because Issue copies it.
	for _, holder := range append([]string{filepath.Join(a.root, authorityDirectory)},
		listIssuedDirectories(a.root)...) {
		if err := addRevocations(holder, pem.EncodeToMemory(block)); err != nil {
			return err
		}
	}
	// Issue would sign a key without a certificate again, and refuses a certificate without a key.
	if err := os.Remove(filepath.Join(directory, security.KeyFile)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := disk.SyncDirectory(directory); err != nil {
		return err
	}
	return os.Remove(certificatePath)
}

// CheckSoleIssuer fails if the tree holds a certificate of another authority, as after a change of authority. The keys
// in use may then be those of another tree, which Revoke has not listed.
func (a *Authority) CheckSoleIssuer() error {
	for _, directory := range listIssuedDirectories(a.root) {
		path := filepath.Join(directory, security.CertificateFile)
		certificate, err := readPEM(path, os.ReadFile, x509.ParseCertificate)
		if err != nil {
			return err
		}
		if certificate.CheckSignatureFrom(a.certificate) != nil {
			return fmt.Errorf("%s was signed by another authority than the one in %s, whose keys alone are revoked; "+
				"repeat the command with --dir and the other authority's tree", path,
				filepath.Join(a.root, authorityDirectory))
		}
	}
	return nil
}

// copyRevocations gives directory every block of the authority's list.
func (a *Authority) copyRevocations(directory string) error {
	revoked, err := readRevocations(filepath.Join(a.root, authorityDirectory))
	if err != nil {
		return err
	}
	return addRevocations(directory, revoked)
}

// addRevocations appends the PEM blocks of added that the list in directory lacks. It keeps what an operator has put
// there.
func addRevocations(directory string, added []byte) error {
	existing, err := readRevocations(directory)
	if err != nil {
		return err
	}
	combined := slices.Clip(existing)
	for block, rest := pem.Decode(added); block != nil; block, rest = pem.Decode(rest) {
		if encoded := pem.EncodeToMemory(block); !bytes.Contains(combined, encoded) {
			combined = append(append(combined, '\n'), encoded...)
		}
	}
	counted := security.SetBlockCount(combined)
	if combined == nil || bytes.Equal(counted, existing) {
		return nil
	}
	return writeFile(filepath.Join(directory, security.RevocationFile), counted, os.Rename)
}

// readRevocations refuses a partial list, which a new count of its blocks would make look whole.
func readRevocations(directory string) ([]byte, error) {
	contents, err := os.ReadFile(filepath.Join(directory, security.RevocationFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err = cmp.Or(err, security.CheckRevocationFile(contents)); err != nil {
		return nil, fmt.Errorf("directory %s: %w", directory, err)
	}
	return contents, nil
}
