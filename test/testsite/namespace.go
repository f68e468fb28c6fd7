package testsite

import (
	"fmt"
	"os"
	"os/exec"
	"syscall"
)

// namespaceVariable is set in a process that EnterNamespace has restarted, and so in its children.
const namespaceVariable = "CUTOVER_TEST_HAS_NAMESPACE"

// EnterNamespace restarts the test binary as the root of a new user namespace, and in the namespace that unshareFlag
// of unshare(1) names. It returns in the restarted process. Call it first in TestMain.
func EnterNamespace(unshareFlag string) {
	if os.Getenv(namespaceVariable) != "" {
		return
	}
	unshare, err := exec.LookPath("unshare")
	if err == nil {
		err = syscall.Exec(unshare, append([]string{unshare, "--map-root-user", unshareFlag}, os.Args...),
			append(os.Environ(), namespaceVariable+"=1"))
	}
	fmt.Fprintf(os.Stderr, "run unshare %s: %v\n", unshareFlag, err)
	os.Exit(1)
}
