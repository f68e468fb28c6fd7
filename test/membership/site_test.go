package membership

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/cli"
	"github.com/zorvanne/cutover/internal/harness/testbed"
	"github.com/zorvanne/cutover/internal/membership"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/plan/certs"
	"github.com/zorvanne/cutover/test/testsupport"
)

const (
	// waitTimeout bounds every wait. It detects a hang, and is no latency limit.
	waitTimeout = time.Minute
	groupName   = "billing"
)

func TestMain(m *testing.M) { testsupport.RunTestsOrCommand(m, cli.Main) }

// site is a cluster called old, with a gateway and one orchestrator. Its target starts only for a migration.
type site struct {
	t         *testing.T
	directory string
	plan      plan.Plan
	free      []string
	// nodes holds those that the plan lists for the cluster old.
	nodes map[string]*node
}

type node struct {
	*testbed.Child
	address, peerAddress string
	arguments            []string
}

func startSite(t *testing.T, format codec.Format, hasTLS bool) *site {
	testsupport.SkipIfShort(t)
	addresses, release, err := testbed.ReserveAddresses(32)
	testsupport.RequireNoError(t, err)
	t.Cleanup(release)
	s := &site{t: t, directory: t.TempDir(), free: addresses, nodes: map[string]*node{}}
	s.plan = plan.Plan{Orchestrators: []string{s.takeAddress()},
		Settings: plan.Settings{BakeTime: new(time.Millisecond)}, Sites: []plan.Site{{
			Name: "site", Groups: []string{groupName},
			Source:   plan.Cluster{Name: "old", Version: format},
			Target:   plan.Cluster{Name: "new", Version: codec.V2, Endpoints: []string{s.takeAddress()}},
			Bridges:  []plan.Bridge{{Name: "bridge", SourceRelay: s.takeAddress(), TargetRelay: s.takeAddress()}},
			Gateways: []plan.Gateway{{Name: "gateway", Address: s.takeAddress()}},
		}}}
	if hasTLS {
		s.plan.Certs = "certs"
	}
	s.startNodes("n1", "n2", "n3")
	s.startServer("o1", s.addIdentity(certs.Orchestrator.String(), "orchestrator", "--listen", s.plan.Orchestrators[0],
		"--peers", "o1="+s.takeAddress(), "--data-dir", filepath.Join(s.directory, "o1"))...)
	s.repeatCommand("init", "--assume-empty")
	s.startServer("gateway", "gateway", "--plan", s.getPlanPath())
	return s
}

func (s *site) takeAddress() (address string) {
	address, s.free = s.free[0], s.free[1:]
	return address
}

func (s *site) getPlanPath() string { return filepath.Join(s.directory, "plan.yaml") }

func (s *site) getCertsRoot() string { return filepath.Join(s.directory, s.plan.Certs) }

func (s *site) addIdentity(identity string, arguments ...string) []string {
	if s.plan.Certs == "" {
		return arguments
	}
	return append(arguments, "--identity", filepath.Join(s.getCertsRoot(), identity))
}

// savePlan lists s.nodes as the endpoints.
func (s *site) savePlan() {
	source := &s.plan.Sites[0].Source
	source.Endpoints = nil
	for _, name := range slices.Sorted(maps.Keys(s.nodes)) {
		source.Endpoints = append(source.Endpoints, s.nodes[name].address)
	}
	testsupport.RequireNoError(s.t, s.plan.Save(s.getPlanPath()))
	if s.plan.Certs != "" {
		testsupport.RequireNoError(s.t, certs.IssuePlan(s.getCertsRoot(), &s.plan))
	}
}

// startNodes adds the nodes to the plan, and starts them with every node of the plan as their peers.
func (s *site) startNodes(names ...string) {
	for _, name := range names {
		s.nodes[name] = &node{address: s.takeAddress(), peerAddress: s.takeAddress()}
	}
	s.savePlan()
	planned := s.plan.Sites[0]
	var peers []string
	for name, peer := range s.nodes {
		peers = append(peers, name+"="+peer.peerAddress)
	}
	for _, name := range names {
		s.nodes[name].arguments = s.addIdentity(certs.GetNode(planned.Name, planned.Source).String(), "node",
			"--cluster", "old",
			"--version", planned.Source.Version.String(), "--listen", s.nodes[name].address, "--peers",
			strings.Join(peers, ","),
			"--data-dir", filepath.Join(s.directory, name))
		if planned.Source.Version == codec.V1 {
			s.nodes[name].arguments = append(s.nodes[name].arguments, "--etcd-endpoints",
				strings.Join(planned.Source.Endpoints, ","))
		}
		s.restartNode(name)
	}
}

// restartNode kills the node if it runs, and starts it with its first flags.
func (s *site) restartNode(name string) {
	restarted := s.nodes[name]
	if restarted.Child != nil {
		restarted.Kill()
	}
	restarted.Child = s.startServer(name, restarted.arguments...)
}

// dropNode removes the node from the plan.
func (s *site) dropNode(name string) *node {
	dropped := s.nodes[name]
	delete(s.nodes, name)
	s.savePlan()
	return dropped
}

func (s *site) startServer(name string, arguments ...string) *testbed.Child {
	arguments = slices.Concat([]string{"serve"}, arguments, []string{"--name", name})
	child, err := testbed.StartChild(os.Args[0], arguments, filepath.Join(s.directory, name+".log"),
		func(output io.Reader) {
			_, _ = io.Copy(io.Discard, output)
		})
	testsupport.RequireNoError(s.t, err)
	s.t.Cleanup(func() {
		child.Kill()
		if s.t.Failed() {
			s.t.Log(child.DescribeExit(name))
		}
	})
	return child
}

// runCommand returns the standard output, and an error with the standard error. It calls each of faults once, when a
// progress line has its key.
func (s *site) runCommand(faults map[string]func(), arguments ...string) (string, error) {
	ctx, cancel := context.WithTimeout(s.t.Context(), waitTimeout)
	defer cancel()
	var output, progress bytes.Buffer
	command := exec.CommandContext(ctx, os.Args[0], append(arguments, "--plan", s.getPlanPath())...)
	command.Stdout = &output
	pipe, err := command.StderrPipe()
	testsupport.RequireNoError(s.t, errors.Join(err, command.Start()))
	for lines := bufio.NewScanner(io.TeeReader(pipe, &progress)); lines.Scan(); {
		for key, inject := range faults {
			if strings.Contains(lines.Text(), key) {
				delete(faults, key)
				inject()
			}
		}
	}
	if err := command.Wait(); err != nil {
		return output.String(),
			fmt.Errorf("cutover %s: %w\n%s%s", strings.Join(arguments, " "), err, &progress, &output)
	}
	if len(faults) > 0 {
		s.t.Fatalf("no progress line had %q:\n%s", slices.Collect(maps.Keys(faults)), &progress)
	}
	return output.String(), nil
}

// repeatCommand repeats a command until it succeeds, since a process may be starting, and a slow machine may fail a
// gate.
func (s *site) repeatCommand(arguments ...string) {
	s.t.Helper()
	s.waitUntil(func(context.Context) error {
		_, err := s.runCommand(nil, arguments...)
		return err
	})
}

func (s *site) waitUntil(check func(context.Context) error) {
	s.t.Helper()
	testsupport.RequireNoError(s.t, testbed.WaitUntil(s.t.Context(), waitTimeout, check))
}

// runMemberCommand runs a member command, which must succeed at its first attempt.
func (s *site) runMemberCommand(faults map[string]func(), arguments ...string) (result membership.Result) {
	s.t.Helper()
	output, err := s.runCommand(faults,
		slices.Concat([]string{"member"}, arguments, []string{"--cluster", "old", "--json"})...)
	testsupport.RequireNoError(s.t, err)
	testsupport.RequireNoError(s.t, json.Unmarshal([]byte(output), &result))
	return result
}

func (s *site) requireRefusal(expected string, arguments ...string) {
	s.t.Helper()
	if _, err := s.runCommand(nil, arguments...); err == nil || !strings.Contains(err.Error(), expected) {
		s.t.Fatalf("%q returned %v, expected a refusal with %q", arguments, err, expected)
	}
}

// waitForVoters waits until the members are exactly the plan's nodes, all of them current voters, and returns the
// leader.
func (s *site) waitForVoters() (leader string) {
	s.t.Helper()
	s.waitUntil(func(context.Context) error {
		members := s.runMemberCommand(nil, "list").Members
		for _, member := range members {
			planned := s.nodes[member.Name]
			if member.State == "leader" {
				leader = member.Name
			}
			if len(members) != len(s.nodes) || planned == nil || member.Role != "voter" ||
				member.Address != planned.address || member.State != "leader" && member.State != "follower" {
				return fmt.Errorf("the members are %+v, expected the voters %q", members,
					slices.Sorted(maps.Keys(s.nodes)))
			}
		}
		return nil
	})
	return leader
}

// requireRemoval waits until the process has exited for good.
func (s *site) requireRemoval(name string, removed *node) {
	s.t.Helper()
	select {
	case <-removed.Exited():
	case <-time.After(waitTimeout):
		s.t.Fatalf("node %s still runs", name)
	}
	if exit := removed.DescribeExit(name).Error(); !strings.Contains(exit, "exit status 78") ||
		!strings.Contains(exit, "has been removed") {
		s.t.Fatal(exit)
	}
}
