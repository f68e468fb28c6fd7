package client_test

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

func TestLibraryLinksNoServerOrFaultCode(t *testing.T) {
	const internalPrefix = "github.com/zorvanne/cutover/internal/"
	allowed := []string{
		"base/bootclock", "base/codec", "base/fifo", "base/inputlag", "base/version", "base/wakeup",
		"flow/headroom", "flow/peak", "flow/route", "flow/upstream", "network/access", "network/security",
		"network/socket",
		"replication", "wire", "wire/mux", "wire/wirev1", "wire/wirev2",
	}
	output, err := exec.CommandContext(t.Context(), "go", "list", "-deps", ".", "./concurrency").Output()
	dependencies := strings.Fields(string(output))
	if err != nil || !slices.Contains(dependencies, internalPrefix+"wire/mux") {
		t.Fatalf("go list printed %q with error %v, expected a list with wire/mux", output, err)
	}
	for _, dependency := range dependencies {
		name, isInternal := strings.CutPrefix(dependency, internalPrefix)
		if isInternal && !slices.Contains(allowed, name) || dependency == "google.golang.org/grpc" {
			t.Errorf("the client library links %s", dependency)
		}
	}
}
