package network_test

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/cli"
	"github.com/zorvanne/cutover/internal/harness/testbed"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/test/testsite"
	"github.com/zorvanne/cutover/test/testsupport"
)

const descriptorCount = 768

func TestMain(m *testing.M) { testsupport.RunTestsOrCommand(m, cli.Main) }

// listAddresses returns the addresses of process other than its debug address.
func listAddresses(bed *testbed.Testbed, process *testbed.Process) []string {
	if process.Role == testbed.RoleBridge {
		bridge := bed.Plan.Sites[0].Bridges[0]
		return []string{bridge.SourceRelay, bridge.TargetRelay, bridge.Gateway}
	}
	getFlag := func(name string) string { return process.Arguments[slices.Index(process.Arguments, name)+1] }
	_, peers, _ := strings.Cut(getFlag("--peers"), process.Name+"=")
	peerAddress, _, _ := strings.Cut(peers, ",")
	return []string{getFlag("--listen"), peerAddress}
}

// openIdleConnections opens more connections than the server has descriptors. Each sends opening and no more.
func openIdleConnections(t *testing.T, address, opening string) {
	for range descriptorCount + 32 {
		conn, err := net.Dial("tcp", address)
		testsupport.RequireNoError(t, err)
		t.Cleanup(func() { conn.Close() })
		_, _ = conn.Write([]byte(opening)) // The server may have closed the connection.
	}
}

func TestIdleConnectionsLeaveEveryListenerUsable(t *testing.T) {
	binary := filepath.Join(t.TempDir(), "cutover")
	script := fmt.Sprintf("#!/bin/sh\nulimit -n %d\nexec %q \"$@\"\n", descriptorCount, os.Args[0])
	testsupport.RequireNoError(t, os.WriteFile(binary, []byte(script), 0o700))
	bed := testsite.Start(t, testbed.Config{Binary: binary, Groups: []string{"native"}})
	testsite.StartMonitor(t, bed, nil)

	for _, role := range []testbed.Role{
		testbed.RoleSource, testbed.RoleTarget, testbed.RoleBridge, testbed.RoleOrchestrator,
	} {
		t.Run(string(role), func(t *testing.T) {
			process := bed.Select(0, role)[0]
			debugAddress := bed.GetDebugAddress(process.Name)
			openIdleConnections(t, debugAddress, "GET /livez HTTP/1.1\r\nHost: localhost\r\n\r\n")
			openIdleConnections(t, debugAddress, "GET /li")
			for _, address := range listAddresses(bed, process) {
				openIdleConnections(t, address, "")
			}
			// The idle connections outlast this timeout, so it is not their expiry that lets the checks pass.
			testsupport.RequireNoError(t, testbed.WaitUntil(t.Context(), time.Minute, func(ctx context.Context) error {
				request, _ := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+debugAddress+"/readyz", nil)
				request.Close = true
				response, err := http.DefaultClient.Do(request)
				if err != nil {
					return err
				}
				response.Body.Close()
				if response.StatusCode != http.StatusOK {
					return fmt.Errorf("/readyz returned %s", response.Status)
				}
				return nil
			}))
			// A new monitor needs a new connection to each node, and a seed needs files.
			fresh := testbed.StartMonitor(bed.Plan, nil)
			defer fresh.Close()
			testsupport.RequireNoError(t, fresh.WaitUntilReady(t.Context()))
			testsupport.RequireNoError(t, testbed.WaitUntil(t.Context(), time.Minute, func(ctx context.Context) error {
				_, err := fresh.Orchestrator.RunStep(ctx, bed.Plan.Sites[0].Name, core.Step{Action: core.ActionSeed},
					nil)
				return err
			}))
		})
	}
}
