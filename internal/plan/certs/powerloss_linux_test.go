package certs_test

import (
	"errors"
	"io/fs"
	"testing"

	"github.com/zorvanne/cutover/internal/network/security"
	"github.com/zorvanne/cutover/internal/plan/certs"
	"github.com/zorvanne/cutover/test/crashfs"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestPowerLossLeavesTreeThatCanBeCompleted(t *testing.T) {
	crashfs.RunIsolated(t, func() {
		files := crashfs.New(t)
		_, err := issueNode(files.GetPath("certs"))
		testsupport.RequireNoError(t, err)
		files.CheckPowerLosses(0, func(point crashfs.Point, crashed *crashfs.FileSystem) error {
			isSigned, err := issueNode(crashed.GetPath("certs"))
			if isSigned && point == files.GetPoint() {
				return errors.New("the issued certificate was lost")
			}
			_, loadError := security.Load(certs.GetDirectory(crashed.GetPath("certs"), node), node)
			return errors.Join(err, loadError)
		})
	})
}

func TestPowerLossInARevocationLeavesNoRevokedKeyToSign(t *testing.T) {
	crashfs.RunIsolated(t, func() {
		files := crashfs.New(t)
		revokeNode := func(root string) error {
			authority, err := certs.OpenAuthority(root)
			testsupport.RequireNoError(t, err)
			return authority.Revoke(node)
		}
		_, err := issueNode(files.GetPath("certs"))
		testsupport.RequireNoError(t, err)
		issued := files.GetPoint()
		testsupport.RequireNoError(t, revokeNode(files.GetPath("certs")))
		files.CheckPowerLosses(issued, func(_ crashfs.Point, crashed *crashfs.FileSystem) error {
			root := crashed.GetPath("certs")
			if err := revokeNode(root); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
			_, err := issueNode(root)
			_, loadError := certs.Load(root, node)
			return errors.Join(err, loadError)
		})
	})
}
