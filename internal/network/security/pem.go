package security

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"strings"
)

const (
	blockStart       = "-----BEGIN"
	certificateBlock = "CERTIFICATE"
	byteOrderMark    = "\ufeff"
)

// decodeBlocks returns the whole PEM blocks of the file called name, and an error if it has another, or none.
// pem.Decode alone skips what it cannot read, and so takes a partial copy for a shorter file.
func decodeBlocks(name string, contents []byte) (blocks []*pem.Block, _ error) {
	contents = bytes.TrimPrefix(contents, []byte(byteOrderMark))
	startCount := bytes.Count(contents, []byte(blockStart))
	lastLine := string(contents[bytes.LastIndexByte(contents, '\n')+1:])
	if lastLine != "" && lastLine != blockStart && strings.HasPrefix(blockStart, lastLine) {
		startCount++
	}
	for block, rest := pem.Decode(contents); block != nil; block, rest = pem.Decode(rest) {
		blocks = append(blocks, block)
	}
	switch {
	case startCount == 0:
		return nil, fmt.Errorf("%s holds no PEM block", name)
	case len(blocks) < startCount:
		return blocks, fmt.Errorf("%s has %d PEM blocks, of which only %d are whole", name, startCount, len(blocks))
	}
	return blocks, nil
}

// listSettings returns the VALUE of each line "# key: VALUE" in a PEM file. Other readers skip such lines.
func listSettings(contents []byte, key string) (values []string) {
	for line := range strings.Lines(strings.TrimPrefix(string(contents), byteOrderMark)) {
		if value, isFound := strings.CutPrefix(line, "# "+key+":"); isFound {
			values = append(values, strings.TrimSpace(value))
		}
	}
	return values
}

// AddAuthorities adds the certificates of the PEM file called name to pool, unless any of them is invalid.
func AddAuthorities(pool *x509.CertPool, name string, contents []byte) error {
	blocks, err := decodeBlocks(name, contents)
	if err != nil {
		return err
	}
	var authorities []*x509.Certificate
	for index, block := range blocks {
		if block.Type != certificateBlock {
			continue
		}
		authority, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return fmt.Errorf("%s, block %d: %w", name, index+1, err)
		}
		authorities = append(authorities, authority)
	}
	if len(authorities) == 0 {
		return fmt.Errorf("%s holds no PEM certificate", name)
	}
	for _, authority := range authorities {
		pool.AddCert(authority)
	}
	return nil
}

// ParseKeyPair is tls.X509KeyPair, but refuses a certificate file, called name, that ends inside an intermediate.
func ParseKeyPair(name string, certificate, key []byte) (tls.Certificate, error) {
	if _, err := decodeBlocks(name, certificate); err != nil {
		return tls.Certificate{}, err
	}
	return tls.X509KeyPair(bytes.TrimPrefix(certificate, []byte(byteOrderMark)),
		bytes.TrimPrefix(key, []byte(byteOrderMark)))
}
