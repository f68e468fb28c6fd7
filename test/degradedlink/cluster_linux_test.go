//go:build faults

package degradedlink_test

import (
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/cli"
	"github.com/zorvanne/cutover/test/testsite"
	"github.com/zorvanne/cutover/test/testsupport"
)

const (
	nodeCount    = 5
	setupTimeout = time.Minute
)

var (
	binaryPath  = flag.String("cutover", os.Args[0], "path of the cutover binary to test, instead of this tree")
	usesGateway = flag.Bool("gateway", false, "connect the clients through a gateway")
	showsLogs   = flag.Bool("node-logs", false, "print the logs of the nodes also if the test passes")
	etcdPath    = flag.String("etcd", "", "path of an etcd binary to measure instead, with clientv3 alone")

	lastClusterNumber atomic.Int32
)

func TestMain(m *testing.M) {
	testsite.EnterNamespace("--net")
	testsupport.RunTestsOrCommand(m, cli.Main)
}

// node is a server behind a veth pair, whose other end is routerDevice in the test's namespace.
type node struct {
	name, host, routerDevice, logPath string
	// namespacePrefix starts a command in the node's namespace.
	namespacePrefix []string
	process         *os.Process
}

type cluster struct {
	t     *testing.T
	nodes []*node
	// gateways is empty, or has the address of a gateway in the test's namespace.
	gateways []string
}

func runCommand(t *testing.T, prefix []string, arguments ...string) {
	t.Helper()
	arguments = append(prefix[:len(prefix):len(prefix)], arguments...)
	if output, err := exec.Command(arguments[0], arguments[1:]...).CombinedOutput(); err != nil {
		t.Fatalf("%q failed: %v\n%s", arguments, err, output)
	}
}

func startProcess(t *testing.T, command *exec.Cmd) *os.Process {
	testsupport.RequireNoError(t, command.Start())
	t.Cleanup(func() {
		_ = command.Process.Kill()
		_ = command.Wait()
	})
	return command.Process
}

// newNode disables segmentation offload, so that the faults apply to packets of at most the MTU.
func newNode(t *testing.T, clusterNumber int32, number int) *node {
	subnet := fmt.Sprintf("10.%d.%d", clusterNumber, number)
	n := &node{
		name: fmt.Sprint("n", number), host: subnet + ".2",
		routerDevice: fmt.Sprintf("veth%d-%d", clusterNumber, number),
	}
	holder := exec.Command("sleep", "infinity")
	holder.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
	processID := strconv.Itoa(startProcess(t, holder).Pid)
	n.namespacePrefix = []string{"nsenter", "--net", "--target", processID}
	runCommand(t, nil, "ip", "link", "add", "name", n.routerDevice, "type", "veth", "peer", "name", "eth0", "netns",
		processID)
	runCommand(t, nil, "ip", "address", "add", subnet+".1/24", "dev", n.routerDevice)
	runCommand(t, nil, "ip", "link", "set", n.routerDevice, "gso_max_segs", "1", "up")
	runCommand(t, n.namespacePrefix, "sh", "-ec", fmt.Sprintf(
		"ip link set lo up; ip address add %s/24 dev eth0; ip link set eth0 gso_max_segs 1 up; ip route add default "+
			"via %s.1", n.host, subnet))
	return n
}

// startCluster runs each server behind commandPrefix.
func startCluster(t *testing.T, commandPrefix ...string) *cluster {
	runCommand(t, nil, "ip", "link", "set", "lo", "up")
	testsupport.RequireNoError(t, os.WriteFile("/proc/sys/net/ipv4/ip_forward", []byte("1"), 0))
	c, number, directory := &cluster{t: t}, lastClusterNumber.Add(1), t.TempDir()
	var peers []string
	for index := range nodeCount {
		n := newNode(t, number, index+1)
		c.nodes, peers = append(c.nodes, n), append(peers, n.name+"="+n.host+":2380")
	}
	for _, n := range c.nodes {
		n.logPath = filepath.Join(directory, n.name+".log")
		logFile, err := os.Create(n.logPath)
		testsupport.RequireNoError(t, err)
		arguments := append(append(n.namespacePrefix[1:], commandPrefix...),
			n.getServeArguments(directory, strings.Join(peers, ","))...)
		command := exec.Command(n.namespacePrefix[0], arguments...)
		command.Stderr = logFile
		n.process = startProcess(t, command)
		testsupport.RequireNoError(t, logFile.Close())
	}
	t.Cleanup(func() {
		if (t.Failed() || *showsLogs) && *etcdPath == "" {
			for _, n := range c.nodes {
				t.Logf("log of %s:\n%s", n.name, n.readLog())
			}
		}
	})
	c.waitForLeader()
	if *etcdPath == "" {
		runCommand(t, nil, *binaryPath, "init", "--protocol", "v1", "--endpoints", strings.Join(c.listEndpoints(), ","))
	}
	if *usesGateway {
		c.gateways = []string{fmt.Sprintf("10.%d.1.1:2379", number)}
		startProcess(t, exec.Command(*binaryPath, "serve", "gateway", "--name", "gateway", "--listen", c.gateways[0],
			"--insecure",
			"--cluster", "source", "--version", "v1", "--endpoints", strings.Join(c.listEndpoints(), ",")))
	}
	return c
}

func (n *node) getServeArguments(directory, peers string) []string {
	dataDirectory := filepath.Join(directory, n.name)
	if *etcdPath != "" {
		clientURL, peerURL := "http://"+n.host+":2379", "http://"+n.host+":2380"
		return []string{
			*etcdPath, "--name", n.name, "--data-dir", dataDirectory, "--initial-cluster",
			strings.ReplaceAll(peers, "=", "=http://"),
			"--listen-client-urls", clientURL, "--advertise-client-urls", clientURL, "--listen-peer-urls", peerURL,
			"--initial-advertise-peer-urls", peerURL, "--listen-metrics-urls", "http://" + n.host + ":2390",
		}
	}
	return []string{
		*binaryPath, "serve", "node", "--version", "v1", "--cluster", "source", "--name", n.name, "--data-dir",
		dataDirectory,
		"--peers", peers, "--listen", n.host + ":2379", "--debug-listen", n.host + ":2390", "--insecure",
	}
}

func (n *node) readLog() string {
	text, _ := os.ReadFile(n.logPath) // startCluster has created it
	return string(text)
}

// fetchPage returns a page of the node's debug listener, and whether its status was OK.
func (n *node) fetchPage(path string) (text string, isOK bool) {
	response, err := (&http.Client{
		Timeout: time.Second, Transport: &http.Transport{DisableKeepAlives: true},
	}).Get("http://" + n.host + ":2390" + path)
	if err != nil {
		return "", false
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return string(body), err == nil && response.StatusCode == http.StatusOK
}

func (n *node) isReady() bool {
	_, isOK := n.fetchPage("/readyz")
	return isOK
}

func (n *node) isLeader() bool {
	text, _ := n.fetchPage("/metrics")
	for line := range strings.Lines(text) {
		if strings.Contains(line, "_is_leader") && strings.HasSuffix(line, " 1\n") {
			return true
		}
	}
	return false
}

func (c *cluster) waitForLeader() (index int) {
	testsupport.WaitUntil(c.t, setupTimeout, "a leader is elected", func() bool {
		index = (index + 1) % nodeCount
		return c.nodes[index].isLeader()
	})
	return index
}

// countElections returns the largest number of terms with a leader that one node has logged.
func (c *cluster) countElections() (count int) {
	for _, n := range c.nodes {
		terms := map[string]bool{}
		for line := range strings.Lines(n.readLog()) {
			if strings.Contains(line, "leader elected") {
				terms[line[strings.LastIndex(line, "term"):]] = true
			}
		}
		count = max(count, len(terms))
	}
	return count
}

func (c *cluster) listEndpoints() (endpoints []string) {
	for _, n := range c.nodes {
		endpoints = append(endpoints, n.host+":2379")
	}
	return endpoints
}
