package certs_test

import (
	"bytes"
	"crypto/x509"
	"encoding/pem"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/zorvanne/cutover/internal/network/security"
	"github.com/zorvanne/cutover/internal/plan/certs"
	"github.com/zorvanne/cutover/test/testsupport"
)

var node = security.Identity{Role: security.RoleNode, Site: "../east wing", Name: "old"}

func issueNode(root string, hosts ...string) (bool, error) {
	authority, err := certs.OpenAuthority(root)
	if err != nil {
		return false, err
	}
	return authority.Issue(certs.Request{Identity: node, Hosts: hosts})
}

func readNodeFile(t *testing.T, root, name string) []byte {
	data, err := os.ReadFile(filepath.Join(certs.GetDirectory(root, node), name))
	testsupport.RequireNoError(t, err)
	return data
}

func TestIssueKeepsKeyAndSignsOnlyWhenNeeded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		root := filepath.Join(t.TempDir(), "certs")
		requireSigned := func(expected bool, hosts ...string) {
			t.Helper()
			if isSigned, err := issueNode(root, hosts...); err != nil || isSigned != expected {
				t.Fatalf("Issue for %v returned %t and %v; expected %t", hosts, isSigned, err, expected)
			}
		}
		requireSigned(true, "10.0.0.1")
		key := readNodeFile(t, root, security.KeyFile)
		requireSigned(false, "10.0.0.1")
		requireSigned(true, "etcd.example")
		time.Sleep(certs.Lifetime - time.Hour)
		requireSigned(true)
		time.Sleep(certs.Lifetime / 2)
		_, err := certs.Load(root, node)
		testsupport.RequireNoError(t, err)

		if !bytes.Equal(key, readNodeFile(t, root, security.KeyFile)) {
			t.Error("the key was overwritten")
		}
		block, _ := pem.Decode(readNodeFile(t, root, security.CertificateFile))
		certificate, err := x509.ParseCertificate(block.Bytes)
		testsupport.RequireNoError(t, err)
		testsupport.RequireNoError(t, certificate.VerifyHostname("10.0.0.1"))
		testsupport.RequireNoError(t, certificate.VerifyHostname("etcd.example"))
		fileCount := 0
		testsupport.RequireNoError(t, filepath.Walk(root, func(path string, status fs.FileInfo, err error) error {
			testsupport.RequireNoError(t, err)
			if status.Mode().Perm()&0o077 != 0 {
				t.Errorf("%s has mode %v", path, status.Mode())
			}
			if !status.IsDir() {
				fileCount++
			}
			return nil
		}))
		if fileCount != 5 {
			t.Errorf("the tree has %d files; expected 2 of the authority and 3 of the node", fileCount)
		}
	})
}

func TestIssueRefusesIncompleteTree(t *testing.T) {
	for removed, expected := range map[string]string{
		"ca":        "signed by another authority",
		"ca/ca.key": "ca.key: no such file",
		filepath.Join(node.String(), security.KeyFile): "tls.key: no such file",
	} {
		root := t.TempDir()
		_, err := issueNode(root)
		testsupport.RequireNoError(t, err)
		testsupport.RequireNoError(t, os.RemoveAll(filepath.Join(root, removed)))
		if _, err := issueNode(root); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("without %s, Issue returned %v; expected %q", removed, err, expected)
		}
	}
}
