package certs_test

import (
	"errors"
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
