package security

import (
	"bytes"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"math/big"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"
)

// revocationList is one version of a RevocationFile. It has no signature to check: whoever can write it can write
// AuthorityFile.
type revocationList struct {
	contents []byte
	// keys holds SubjectPublicKeyInfo, so that a revocation covers every renewal of a certificate.
	keys    map[string]bool
	serials map[issuedSerial]bool
}

type issuedSerial struct{ issuer, serial string }

// certificateList has the leading fields of a CRL (RFC 5280, section 5.1). x509.ParseRevocationList refuses
// version 1, which "openssl ca -gencrl" writes unless its configuration has a crlnumber.
type certificateList struct {
	Signed struct {
		Version    int `asn1:"optional"`
		Algorithm  pkix.AlgorithmIdentifier
		Issuer     asn1.RawValue
		ThisUpdate time.Time
		NextUpdate time.Time                         `asn1:"optional"`
		Entries    []struct{ SerialNumber *big.Int } `asn1:"optional"`
	}
}

// readRevocationList returns previous, which may be nil, if the file has not changed. A missing file revokes nothing.
func readRevocationList(directory string, previous *revocationList) (*revocationList, error) {
	contents, err := os.ReadFile(filepath.Join(directory, RevocationFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	// A copy truncates the file before it writes, and leaves it empty on a full disk.
	if err == nil && len(contents) == 0 && previous != nil && len(previous.contents) > 0 {
		return nil, fmt.Errorf("%s has become empty; copy it again, or delete it to revoke nothing", RevocationFile)
	}
	if previous != nil && bytes.Equal(contents, previous.contents) {
		return previous, nil
	}
	list := &revocationList{contents: contents, keys: map[string]bool{}, serials: map[issuedSerial]bool{}}
	// pem.Decode skips what it cannot read, so the blocks are counted first.
	rest := bytes.TrimPrefix(contents, []byte("\ufeff"))
	blockCount := bytes.Count(rest, []byte("-----BEGIN"))
	if blockCount == 0 && len(bytes.TrimSpace(rest)) > 0 {
		return nil, fmt.Errorf("%s holds no PEM block; expected certificates or X509 CRLs", RevocationFile)
	}
	for index := range blockCount {
		var block *pem.Block
		block, rest = pem.Decode(rest)
		if block == nil {
			return nil, fmt.Errorf("%s has %d PEM blocks, of which only %d are whole", RevocationFile, blockCount,
				index)
		}
		if err := list.addBlock(block); err != nil {
			return nil, fmt.Errorf("%s, block %d: %w", RevocationFile, index+1, err)
		}
	}
	return list, nil
}

func (l *revocationList) addBlock(block *pem.Block) error {
	switch block.Type {
	case "CERTIFICATE":
		certificate, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return err
		}
		l.keys[string(certificate.RawSubjectPublicKeyInfo)] = true
	case "X509 CRL":
		var parsed certificateList
		if _, err := asn1.Unmarshal(block.Bytes, &parsed); err != nil {
			return err
		}
		for _, entry := range parsed.Signed.Entries {
			l.serials[issuedSerial{string(parsed.Signed.Issuer.FullBytes), entry.SerialNumber.String()}] = true
		}
	default:
		return fmt.Errorf("the type is %.50q; expected CERTIFICATE or X509 CRL", block.Type)
	}
	return nil
}

func (l *revocationList) checkChain(verified chain) error {
	for _, certificate := range verified {
		if l.keys[string(certificate.RawSubjectPublicKeyInfo)] ||
			len(l.serials) > 0 &&
				l.serials[issuedSerial{string(certificate.RawIssuer), certificate.SerialNumber.String()}] {
			return fmt.Errorf("the certificate of %.200q is revoked", certificate.Subject.CommonName)
		}
	}
	return nil
}

// verifiedPeer is the other end of an established connection.
type verifiedPeer struct {
	chain chain
	// checkedList is the latest list that was found not to revoke chain.
	checkedList atomic.Pointer[revocationList]
}

// checkRevocation costs one comparison unless the list of own has changed.
func (p *verifiedPeer) checkRevocation(own *Credentials) error {
	list := own.revoked.Load()
	if list == p.checkedList.Load() {
		return nil
	}
	err := list.checkChain(p.chain)
	if err == nil {
		p.checkedList.Store(list)
	}
	return err
}
