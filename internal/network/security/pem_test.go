package security_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/zorvanne/cutover/test/testsupport"
)

func TestIdentityFilesMayStartWithAByteOrderMark(t *testing.T) {
	root := signPair(t, nil, 1, "")
	directory := writeIdentityDirectory(t, root, signPair(t, root, 2, "cutover:client/east/app"), nil)
	for _, name := range []string{"ca.crt", "tls.crt", "tls.key"} {
		contents, err := os.ReadFile(filepath.Join(directory, name))
		testsupport.RequireNoError(t, err)
		writeFile(t, directory, name, []byte("\ufeff"), contents)
	}
	loadDirectory(t, directory)
}
