package security_test

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/network/security"
	"github.com/zorvanne/cutover/internal/plan/certs"
	"github.com/zorvanne/cutover/test/securitytest"
	"github.com/zorvanne/cutover/test/testsupport"
)

func readFile(t *testing.T, directory, name string) []byte {
	contents, err := os.ReadFile(filepath.Join(directory, name))
	testsupport.RequireNoError(t, err)
	return contents
}

func loadDirectory(t *testing.T, directory string) *security.Credentials {
	credentials, err := security.Load(directory, eastNodes, eastClients)
	testsupport.RequireNoError(t, err)
	return credentials
}

// startReloadingServer returns the address of an echo server that follows its files.
func startReloadingServer(t *testing.T, server *security.Credentials) string {
	go server.FollowFiles(t.Context(), slog.New(slog.DiscardHandler))
	return startEchoServer(t, server)
}

func waitForReloadError(t *testing.T, server *security.Credentials) {
	testsupport.WaitUntil(t, reloadTimeout, "the reload fails", func() bool { return server.GetReloadError() != nil })
}

func callEchoServer(t *testing.T, caller *security.Credentials, address string) error {
	return exchangeText(caller.WrapDialer(network.DialTCP, eastNodes)(t.Context(), address))
}

// revokeCopy revokes a new client in the tree at root, and returns an earlier copy of its credentials.
func revokeCopy(t *testing.T, root, name string) *security.Credentials {
	identity, copyDirectory := securitytest.Issue(t, root, name).GetIdentity(), t.TempDir()
	for _, file := range []string{security.AuthorityFile, security.CertificateFile, security.KeyFile} {
		writeFile(t, copyDirectory, file, readFile(t, filepath.Join(root, name), file))
	}
	authority, err := certs.OpenAuthority(root)
	testsupport.RequireNoError(t, err)
	testsupport.RequireNoError(t, authority.Revoke(identity))
	return loadDirectory(t, copyDirectory)
}

func TestNoChangeOfTheFilesLiftsARevocation(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(directory, path string, list []byte) error{
		"empty file":   func(_, path string, _ []byte) error { return os.WriteFile(path, nil, 0o600) },
		"missing file": func(_, path string, _ []byte) error { return os.Remove(path) },
		"missing directory": func(directory, _ string, _ []byte) error {
			return os.Rename(directory, directory+".old")
		},
		"first block without a count": func(_, path string, list []byte) error {
			first := list[bytes.IndexByte(list, '\n'):bytes.LastIndex(list, []byte("-----BEGIN"))]
			return os.WriteFile(path, first, 0o600)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			root := t.TempDir()
			revokeCopy(t, root, "client/east/first")
			leaked, server := revokeCopy(t, root, "client/east/second"), securitytest.Issue(t, root, nodeIdentity)
			address, directory := startReloadingServer(t, server), filepath.Join(root, nodeIdentity)
			testsupport.RequireNoError(t, change(directory, filepath.Join(directory, security.RevocationFile),
				readFile(t, directory, security.RevocationFile)))
			waitForReloadError(t, server)
			requireError(t, callEchoServer(t, leaked, address), "refused the certificate")
			testsupport.RequireNoError(t, callEchoServer(t, securitytest.Issue(t, root, clientIdentity), address))
		})
	}
}

func TestNoProcessStartsWithAPartialFile(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	revokeCopy(t, root, "client/east/first")
	revokeCopy(t, root, "client/east/second")
	securitytest.Issue(t, root, nodeIdentity)
	directory, other := filepath.Join(root, nodeIdentity), signPair(t, nil, 1, "").encoded
	requireRefusals := func(name string, whole []byte, firstSize int) {
		// The last byte is a newline.
		for size := firstSize; size < len(whole)-1; size++ {
			writeFile(t, directory, name, whole[:size])
			if _, err := security.Load(directory, eastNodes); err == nil {
				t.Fatalf("%s was accepted with %d of its %d bytes", name, size, len(whole))
			}
		}
		writeFile(t, directory, name, whole)
		loadDirectory(t, directory)
	}
	requireRefusals(security.RevocationFile, readFile(t, directory, security.RevocationFile), 0)
	for _, name := range []string{security.AuthorityFile, security.CertificateFile} {
		first := readFile(t, directory, name)
		requireRefusals(name, append(first, other...), len(first)+1)
	}
	writeFile(t, directory, security.RevocationFile, []byte("# blocks: 0\n"))
	loadDirectory(t, directory)
	path := filepath.Join(directory, security.RevocationFile)
	testsupport.RequireNoError(t, errors.Join(os.Remove(path), os.Symlink("unmounted", path)))
	_, err := security.Load(directory, eastNodes)
	requireError(t, err, security.RevocationFile)
}

func TestInheritedIdentityFollowsBothDirectories(t *testing.T) {
	t.Parallel()
	root, inheritedDirectory := t.TempDir(), t.TempDir()
	gateway, node := securitytest.Issue(t, root, "gateway/east/first"), securitytest.Issue(t, root, nodeIdentity)
	authority, err := certs.OpenAuthority(root)
	testsupport.RequireNoError(t, err)
	_, err = authority.Issue(certs.Request{Identity: node.GetIdentity(), Lifetime: time.Hour, ForcesRenewal: true})
	testsupport.RequireNoError(t, err)
	for _, name := range []string{security.AuthorityFile, security.CertificateFile, security.KeyFile} {
		writeFile(t, inheritedDirectory, name, readFile(t, filepath.Join(root, nodeIdentity), name))
	}
	testsupport.RequireNoError(t, gateway.Inherit(inheritedDirectory, eastNodes))
	if remaining := time.Until(gateway.GetValidity().End); remaining > time.Hour {
		t.Errorf("the gateway reports an expiry in %s, expected that of the inherited certificate", remaining)
	}
	address, leaked := startReloadingServer(t, gateway), revokeCopy(t, root, "client/east/first")
	testsupport.WaitUntil(t, reloadTimeout, "the list of the gateway's own directory applies", func() bool {
		return callEchoServer(t, leaked, address) != nil
	})
	writeFile(t, inheritedDirectory, security.CertificateFile)
	waitForReloadError(t, gateway)
	testsupport.RequireNoError(t, callEchoServer(t, securitytest.Issue(t, root, clientIdentity), address))
}

func TestConnectionEndsWithItsAuthorityOrCertificate(t *testing.T) {
	t.Parallel()
	root, oldRoot := signPair(t, nil, 1, ""), signPair(t, nil, 1, "")
	serverDirectory := writeIdentityDirectory(t, root, signPair(t, root, 2, "cutover:node/east/old"), nil)
	writeFile(t, serverDirectory, security.AuthorityFile, oldRoot.encoded, root.encoded)
	address := startReloadingServer(t, loadDirectory(t, serverDirectory))
	loadClient := func(issuer *signedPair, expiry time.Time) *security.Credentials {
		leaf := signPairUntil(t, issuer, 3, "cutover:client/east/app", expiry)
		directory := writeIdentityDirectory(t, root, leaf, nil)
		writeFile(t, directory, security.AuthorityFile, oldRoot.encoded, root.encoded)
		return loadDirectory(t, directory)
	}
	distrusted := dialEchoServer(t, loadClient(oldRoot, root.certificate.NotAfter), address)
	trusted := dialEchoServer(t, loadClient(root, root.certificate.NotAfter), address)
	expiry := time.Now().Add(6 * time.Second).Truncate(time.Second)
	expiring := dialEchoServer(t, loadClient(root, expiry), address)

	writeFile(t, serverDirectory, security.AuthorityFile, root.encoded)
	testsupport.WaitUntil(t, reloadTimeout, "the old authority's connection ends", func() bool {
		return echoText(distrusted) != nil
	})
	time.Sleep(time.Until(expiry) + time.Millisecond)
	if echoText(expiring) == nil {
		t.Error("a connection was served after its certificate's expiry")
	}
	testsupport.RequireNoError(t, echoText(trusted))
}

func TestIdentityOfAnotherSPIFFEDomainIsRefused(t *testing.T) {
	t.Parallel()
	root := signPair(t, nil, 1, "")
	loadURI := func(uri string) *security.Credentials {
		return loadDirectory(t, writeIdentityDirectory(t, root, signPair(t, root, 2, uri), nil))
	}
	own, foreign := loadURI("spiffe://own.test/cutover/client/east/app"),
		loadURI("spiffe://foreign.test/cutover/client/east/app")
	address := startEchoServer(t, loadURI("spiffe://own.test/cutover/node/east/old"))
	testsupport.RequireNoError(t, callEchoServer(t, own, address))
	requireError(t, callEchoServer(t, foreign, address), `SPIFFE domain "own.test"`)
	requireError(t, callEchoServer(t, foreign, startEchoServer(t, loadURI("cutover:node/east/old"))),
		"refused the certificate")
}
