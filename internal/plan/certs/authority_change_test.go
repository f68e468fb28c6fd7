package certs_test

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/zorvanne/cutover/internal/network/security"
	"github.com/zorvanne/cutover/internal/plan/certs"
	"github.com/zorvanne/cutover/test/testsupport"
)

func createTree(t *testing.T) (root string) {
	root = t.TempDir()
	_, err := issueNode(root)
	testsupport.RequireNoError(t, err)
	return root
}

func TestRenewalKeepsASecondAuthority(t *testing.T) {
	root := createTree(t)
	expected := append(readNodeFile(t, createTree(t), security.AuthorityFile),
		readNodeFile(t, root, security.AuthorityFile)...)
	testsupport.RequireNoError(t,
		os.WriteFile(filepath.Join(certs.GetDirectory(root, node), security.AuthorityFile), expected, 0o600))
	if isSigned, err := issueNode(root, "etcd.example"); err != nil || !isSigned {
		t.Fatalf("Issue returned %t and %v; expected a new certificate", isSigned, err)
	}
	if !bytes.Equal(readNodeFile(t, root, security.AuthorityFile), expected) {
		t.Error("the identity no longer trusts both authorities")
	}
}

func TestTreeWithoutItsAuthorityGetsNoNewOne(t *testing.T) {
	root := createTree(t)
	testsupport.RequireNoError(t, os.RemoveAll(filepath.Join(root, "ca")))
	if _, err := certs.OpenAuthority(root); err == nil || !strings.Contains(err.Error(), "restore") {
		t.Errorf("error = %v, expected a refusal", err)
	}
	if _, err := os.Stat(filepath.Join(root, "ca")); !os.IsNotExist(err) {
		t.Errorf("stat of the authority's directory = %v, expected that it does not exist", err)
	}
}
