package security

import (
	"bytes"
	"cmp"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/big"
	"os"
	"path/filepath"
	"strconv"
	"time"
)

// blockCountSetting heads a RevocationFile that cutover certs writes. Only it shows a copy that ends between blocks.
const blockCountSetting = "blocks"

// revocationList holds all that a process has read from any RevocationFile, so that no missing or partial file admits
// a revoked key. It has no signature to check: whoever can write the file can write AuthorityFile. It is immutable.
type revocationList struct {
	// keys holds SubjectPublicKeyInfo, so that a revocation covers every renewal of a certificate.
	keys    map[string]bool
	serials map[issuedSerial]bool
	// issuers holds those of the CRLs.
	issuers map[string]bool
}

func newRevocationList() *revocationList {
	return &revocationList{keys: map[string]bool{}, serials: map[issuedSerial]bool{}, issuers: map[string]bool{}}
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

// revocationFile follows the RevocationFile of one directory.
type revocationFile struct {
	directory string
	// contents is nil while the file is missing. err says what is wrong with that version.
	contents []byte
	err      error
	// listed holds the whole blocks of every version.
	listed *revocationList
}

// reload adds the whole blocks of the file to f.listed, also if it returns an error.
func (f *revocationFile) reload() error {
	path := filepath.Join(f.directory, RevocationFile)
	contents, err := os.ReadFile(path)
	if err != nil {
		// A symbolic link whose target is missing is no deleted file.
		if _, linkErr := os.Lstat(path); !errors.Is(linkErr, fs.ErrNotExist) {
			return err
		}
	}
	if f.listed != nil && (contents == nil) == (f.contents == nil) && bytes.Equal(contents, f.contents) {
		return f.err
	}
	current, earlier := newRevocationList(), cmp.Or(f.listed, newRevocationList())
	f.contents, f.err = contents, nil
	if contents != nil {
		f.err = current.addFile(contents)
	}
	f.listed = earlier.merge(current)
	// A later CRL of an issuer omits the certificates that have expired.
	lostCount := len(f.listed.keys) + len(f.listed.issuers) - len(current.keys) - len(current.issuers)
	if lostCount > 0 && f.err == nil {
		f.err = fmt.Errorf("%s lacks %d earlier certificates or CRLs, which stay revoked until the process restarts",
			RevocationFile, lostCount)
	}
	return f.err
}

// merge returns l itself if other adds nothing.
func (l *revocationList) merge(other *revocationList) *revocationList {
	merged := &revocationList{keys: maps.Clone(l.keys), serials: maps.Clone(l.serials), issuers: maps.Clone(l.issuers)}
	maps.Copy(merged.keys, other.keys)
	maps.Copy(merged.serials, other.serials)
	maps.Copy(merged.issuers, other.issuers)
	if len(merged.keys) == len(l.keys) && len(merged.serials) == len(l.serials) &&
		len(merged.issuers) == len(l.issuers) {
		return l
	}
	return merged
}

// SetBlockCount returns the contents of a RevocationFile with a first line that counts its blocks.
func SetBlockCount(contents []byte) []byte {
	prefix := "# " + blockCountSetting + ":"
	counted := fmt.Appendf(nil, "%s %d\n", prefix, bytes.Count(contents, []byte(blockStart)))
	for line := range bytes.Lines(bytes.TrimPrefix(contents, []byte(byteOrderMark))) {
		if !bytes.HasPrefix(line, []byte(prefix)) {
			counted = append(counted, line...)
		}
	}
	return counted
}

// CheckRevocationFile returns an error unless contents is a whole RevocationFile.
func CheckRevocationFile(contents []byte) error { return newRevocationList().addFile(contents) }

// addFile adds every valid block, and returns an error unless contents is a whole RevocationFile.
func (l *revocationList) addFile(contents []byte) error {
	blocks, err := decodeBlocks(RevocationFile, contents)
	expectedCount := 0
	// Concatenated files have a count each.
	for _, value := range listSettings(contents, blockCountSetting) {
		count, countErr := strconv.Atoi(value)
		if countErr != nil || count < 0 {
			err = cmp.Or(err, fmt.Errorf("%s has the block count %.20q, expected a number", RevocationFile, value))
		}
		expectedCount += count
	}
	switch {
	case string(bytes.TrimSpace(contents)) == "# "+blockCountSetting+": 0":
		return nil
	case len(blocks) == 0:
		return fmt.Errorf("%w; copy it again, or to revoke nothing delete it", err)
	case len(blocks) < expectedCount:
		err = cmp.Or(err, fmt.Errorf("%s has %d PEM blocks, and its line \"# %s:\" counts %d; copy it again",
			RevocationFile, len(blocks), blockCountSetting, expectedCount))
	}
	for index, block := range blocks {
		if blockErr := l.addBlock(block); blockErr != nil {
			err = cmp.Or(err, fmt.Errorf("%s, block %d: %w", RevocationFile, index+1, blockErr))
		}
	}
	return err
}

func (l *revocationList) addBlock(block *pem.Block) error {
	switch block.Type {
	case certificateBlock:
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
		l.issuers[string(parsed.Signed.Issuer.FullBytes)] = true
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
