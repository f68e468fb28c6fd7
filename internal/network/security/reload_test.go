package security_test

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/pem"
	"io"
	"log/slog"
	"math/big"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/network/security"
	"github.com/zorvanne/cutover/internal/plan/certs"
	"github.com/zorvanne/cutover/test/securitytest"
	"github.com/zorvanne/cutover/test/testsupport"
)

const reloadTimeout = 30 * time.Second

func echoText(conn net.Conn) error {
	_, _ = conn.Write([]byte("text"))
	_, err := io.ReadFull(conn, make([]byte, 4))
	return err
}

func dialEchoServer(t *testing.T, credentials *security.Credentials, address string) net.Conn {
	conn, err := credentials.WrapDialer(network.DialTCP, eastNodes)(t.Context(), address)
	testsupport.RequireNoError(t, err)
	t.Cleanup(func() { conn.Close() })
	testsupport.RequireNoError(t, echoText(conn))
	return conn
}

func writeFile(t *testing.T, directory, name string, contents ...[]byte) {
	testsupport.RequireNoError(t, os.WriteFile(filepath.Join(directory, name), slices.Concat(contents...), 0o600))
}

func TestRevocationEndsConnectionsOfEveryRenewal(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	server := securitytest.Issue(t, root, nodeIdentity)
	go server.FollowFiles(t.Context(), slog.New(slog.DiscardHandler))
	address := startEchoServer(t, server)
	// The leaked copy is older than the certificate in the tree, and has no list.
	identity, leakedDirectory := securitytest.Issue(t, root, clientIdentity).GetIdentity(), t.TempDir()
	for _, name := range []string{security.AuthorityFile, security.CertificateFile, security.KeyFile} {
		contents, err := os.ReadFile(filepath.Join(root, clientIdentity, name))
		testsupport.RequireNoError(t, err)
		writeFile(t, leakedDirectory, name, contents)
	}
	leaked, err := security.Load(leakedDirectory, identity)
	testsupport.RequireNoError(t, err)
	leakedConn, otherConn := dialEchoServer(t, leaked, address),
		dialEchoServer(t, securitytest.Issue(t, root, "client/east/other"), address)

	authority, err := certs.OpenAuthority(root)
	testsupport.RequireNoError(t, err)
	_, err = authority.Issue(certs.Request{Identity: identity, ForcesRenewal: true})
	testsupport.RequireNoError(t, err)
	testsupport.RequireNoError(t, authority.Revoke(identity))
	testsupport.WaitUntil(t, reloadTimeout, "the connection ends", func() bool { return echoText(leakedConn) != nil })
	requireError(t, exchangeText(leaked.WrapDialer(network.DialTCP, eastNodes)(t.Context(), address)),
		"refused the certificate")
	testsupport.RequireNoError(t, echoText(otherConn))
	dialEchoServer(t, securitytest.Issue(t, root, clientIdentity), address)
	if _, err := os.Stat(filepath.Join(root, clientIdentity, security.RevocationFile)); err != nil {
		t.Errorf("the new directory lacks the list: %v", err)
	}
}

func TestReloadKeepsTheLastValidFiles(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	server, client := securitytest.Issue(t, root, nodeIdentity), securitytest.Issue(t, root, clientIdentity)
	go server.FollowFiles(t.Context(), slog.New(slog.DiscardHandler))
	address, directory := startEchoServer(t, server), filepath.Join(root, nodeIdentity)
	conn := dialEchoServer(t, client, address)
	original, err := os.ReadFile(filepath.Join(directory, security.CertificateFile))
	testsupport.RequireNoError(t, err)

	writeFile(t, directory, security.CertificateFile, original[:100])
	testsupport.WaitUntil(t, reloadTimeout, "the reload fails", func() bool { return server.GetReloadError() != nil })
	dialEchoServer(t, client, address)

	writeFile(t, directory, security.CertificateFile, original)
	authority, err := certs.OpenAuthority(root)
	testsupport.RequireNoError(t, err)
	_, err = authority.Issue(certs.Request{Identity: server.GetIdentity(), Lifetime: time.Hour, ForcesRenewal: true})
	testsupport.RequireNoError(t, err)
	testsupport.WaitUntil(t, reloadTimeout, "the server has the new certificate", func() bool {
		return server.GetReloadError() == nil && time.Until(server.GetValidity().End) <= time.Hour
	})
	dialEchoServer(t, client, address)
	if first := client.ListValidities()[0]; first != server.GetValidity() {
		t.Errorf("the client's first certificate to expire is %v, expected %v", first, server.GetValidity())
	}
	testsupport.RequireNoError(t, echoText(conn))
}

// signedPair is a certificate of an outside authority.
type signedPair struct {
	certificate *x509.Certificate
	key         *ecdsa.PrivateKey
	encoded     []byte
}

// signPair returns an authority if uri is empty, and a self-signed one if parent is nil.
func signPair(t *testing.T, parent *signedPair, serial int64, uri string) *signedPair {
	return signPairUntil(t, parent, serial, uri, time.Now().Add(24*time.Hour))
}

func signPairUntil(t *testing.T, parent *signedPair, serial int64, uri string, expiry time.Time) *signedPair {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	testsupport.RequireNoError(t, err)
	template := &x509.Certificate{
		SerialNumber: big.NewInt(serial), Subject: pkix.Name{CommonName: rand.Text()},
		NotAfter: expiry,
		IsCA:     uri == "", BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign | x509.KeyUsageCRLSign,
	}
	if uri != "" {
		parsed, err := url.Parse(uri)
		testsupport.RequireNoError(t, err)
		template.URIs, template.KeyUsage = []*url.URL{parsed}, x509.KeyUsageDigitalSignature
	}
	if parent == nil {
		parent = &signedPair{certificate: template, key: key}
	}
	signed, err := x509.CreateCertificate(rand.Reader, template, parent.certificate, key.Public(), parent.key)
	testsupport.RequireNoError(t, err)
	certificate, err := x509.ParseCertificate(signed)
	testsupport.RequireNoError(t, err)
	return &signedPair{certificate, key, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: signed})}
}

func writeIdentityDirectory(t *testing.T, root, leaf *signedPair, intermediates []byte) string {
	directory := t.TempDir()
	key, err := x509.MarshalPKCS8PrivateKey(leaf.key)
	testsupport.RequireNoError(t, err)
	writeFile(t, directory, security.AuthorityFile, root.encoded)
	writeFile(t, directory, security.CertificateFile, leaf.encoded, intermediates)
	writeFile(t, directory, security.KeyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}))
	testsupport.RequireNoError(t, os.Chmod(filepath.Join(directory, security.KeyFile), 0o440))
	return directory
}

func TestOutsideAuthorityWithAnIntermediateAndACRL(t *testing.T) {
	t.Parallel()
	root := signPair(t, nil, 1, "")
	intermediate := signPair(t, root, 2, "")
	writeDirectory := func(serial int64, uri string) string {
		return writeIdentityDirectory(t, root, signPair(t, intermediate, serial, uri), intermediate.encoded)
	}
	_, err := security.Load(writeDirectory(3, "spiffe://example.test/client/east/app"), eastClients)
	requireError(t, err, "has no role")
	serverDirectory := writeDirectory(4, "cutover:node/east/old")
	writeFile(t, serverDirectory, security.AuthorityFile, []byte("# spiffe-domain: example.test\n"), root.encoded)
	server := loadDirectory(t, serverDirectory)
	go server.FollowFiles(t.Context(), slog.New(slog.DiscardHandler))
	address := startEchoServer(t, server)
	listed := dialEchoServer(t, loadDirectory(t, writeDirectory(5, "spiffe://example.test/cutover/client/east/app")),
		address)
	other := dialEchoServer(t, loadDirectory(t, writeDirectory(6, "cutover:client/east/app")), address)

	list, err := x509.CreateRevocationList(rand.Reader, &x509.RevocationList{
		Number: big.NewInt(1), RevokedCertificateEntries: []x509.RevocationListEntry{
			{SerialNumber: big.NewInt(5), RevocationTime: time.Now()},
		},
	}, intermediate.certificate, intermediate.key)
	testsupport.RequireNoError(t, err)
	encoded := pem.EncodeToMemory(&pem.Block{Type: "X509 CRL", Bytes: list})
	writeFile(t, serverDirectory, security.RevocationFile, []byte("\ufeff"), encoded)
	testsupport.WaitUntil(t, reloadTimeout, "the listed connection ends", func() bool {
		return echoText(listed) != nil
	})
	testsupport.RequireNoError(t, echoText(other))
	writeFile(t, serverDirectory, security.RevocationFile, root.encoded)
	testsupport.WaitUntil(t, reloadTimeout, "the authority's connection ends", func() bool {
		return echoText(other) != nil
	})

	for expected, contents := range map[string][]byte{
		"no PEM block": list, "only 1 are whole": slices.Concat(encoded[:60], []byte("\n"), encoded),
		"is revoked": intermediate.encoded,
	} {
		writeFile(t, serverDirectory, security.RevocationFile, contents)
		_, err := security.Load(serverDirectory, eastNodes)
		requireError(t, err, expected)
	}
}

// "openssl ca -gencrl" writes version 1, which has no version field, unless its configuration has a crlnumber.
func TestRevocationListOfVersion1IsAccepted(t *testing.T) {
	root := t.TempDir()
	identity, directory := securitytest.Issue(t, root, nodeIdentity).GetIdentity(), filepath.Join(root, nodeIdentity)
	encoded, err := os.ReadFile(filepath.Join(directory, security.CertificateFile))
	testsupport.RequireNoError(t, err)
	block, _ := pem.Decode(encoded)
	certificate, err := x509.ParseCertificate(block.Bytes)
	testsupport.RequireNoError(t, err)
	algorithm := pkix.AlgorithmIdentifier{Algorithm: asn1.ObjectIdentifier{1, 2, 840, 10045, 4, 3, 2}}
	entries := []any{[]any{certificate.SerialNumber, time.Now()}}
	signed := []any{algorithm, asn1.RawValue{FullBytes: certificate.RawIssuer}, time.Now(), time.Now(), entries}
	list, err := asn1.Marshal([]any{signed, algorithm, asn1.BitString{}})
	testsupport.RequireNoError(t, err)
	writeFile(t, directory, security.RevocationFile, pem.EncodeToMemory(&pem.Block{Type: "X509 CRL", Bytes: list}))
	_, err = security.Load(directory, identity)
	requireError(t, err, "is revoked")
}

func TestBindHostReplacesTheAdvertisedHost(t *testing.T) {
	listener, err := security.Policy{BindHost: "127.0.0.1"}.Listen(network.ClassClient, "node.invalid:0",
		security.ProtocolGRPC)
	testsupport.RequireNoError(t, err)
	listener.Close()
	requireError(t, security.Policy{BindHost: "0.0.0.0"}.CheckAddress("127.0.0.1:1"), "--insecure")
}
