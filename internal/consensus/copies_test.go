package consensus

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/zorvanne/cutover/test/testsupport"
)

// replaceWithCopy gives a stopped node a detectable copy of its directory.
func (c *testCluster) replaceWithCopy(index int) {
	node := c.nodes[index]
	original := node.directory
	node.directory = c.t.TempDir()
	testsupport.RequireNoError(c.t, os.CopyFS(node.directory, os.DirFS(original)))
}

func TestMinorityOfCopiesCatchesUp(t *testing.T) {
	c := newRecordingCluster(t, 3)
	c.startAll()
	// Each node must count as intact again before the next one is replaced.
	for index := range c.nodes {
		c.write(index, 1)
		c.stopAll()
		c.replaceWithCopy(index)
		c.startAll()
		c.verify()
	}
	if c.hasRestartFromCopies.Load() {
		t.Fatal("a restart has IsFromCopies, although a majority of the disks were originals")
	}
}

func TestMajorityOfCopiesWaitsAndKeepsItsData(t *testing.T) {
	for _, size := range []int{1, 3} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			c := newRecordingCluster(t, size)
			c.writeAndStop()
			for index := range getQuorumSize(size) {
				c.replaceWithCopy(index)
			}
			expected := c.readLogFiles(0)
			for index := range c.nodes {
				c.start(index)
			}
			c.requireBlocked()
			for index, node := range c.nodes {
				testsupport.WaitUntil(t, testTimeout, "the state and the log name the restore", func() bool {
					return c.getProcess(index).GetState().Wait.NeedsRestore &&
						strings.Contains(node.log.String(), "cutover restore --from-data-dir")
				})
			}
			c.stopAll()
			if c.readLogFiles(0) != expected {
				t.Fatal("the node has modified its copied log")
			}

			c.acceptsCopies = true
			c.startAll()
			c.verify()
			if !c.hasRestartFromCopies.Swap(false) {
				t.Fatal("no restart has IsFromCopies")
			}
			c.stopAll()
			c.startAll()
			if c.hasRestartFromCopies.Load() {
				t.Fatal("a plain restart has IsFromCopies")
			}
		})
	}
}

// readLogFiles returns the names and contents of a node's log segments.
func (c *testCluster) readLogFiles(index int) string {
	root := c.nodes[index].directory + "/" + backends[c.format].LogDirectory + "/"
	entries, err := os.ReadDir(root)
	testsupport.RequireNoError(c.t, err)
	var text strings.Builder
	for _, entry := range entries {
		contents, err := os.ReadFile(root + entry.Name())
		testsupport.RequireNoError(c.t, err)
		fmt.Fprintf(&text, "%s %x\n", entry.Name(), contents)
	}
	return text.String()
}
