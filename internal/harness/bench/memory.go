package bench

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/harness/testbed"
)

// sampleInterval separates two readings of the nodes' memory, and of the bridges' lag histograms.
const sampleInterval = time.Second

// NodeMemory is one node's memory during the load.
type NodeMemory struct {
	Name    string         `json:"name"`
	Samples []MemorySample `json:"samples"`
}

// MemorySample is a node's resident set size next to what it holds.
type MemorySample struct {
	OffsetS       float64 `json:"offset_s"`
	ResidentBytes int64   `json:"resident_bytes"`
	// DataBytes counts keys and history, and RetainedBytes the changes kept for the standby.
	DataBytes     int64 `json:"data_bytes"`
	RetainedBytes int64 `json:"retained_bytes"`
	SessionCount  int64 `json:"session_count"`
}

// sampleNodeMemory samples each node that runs and answers, until ctx ends.
func (r *run) sampleNodeMemory(ctx context.Context) []NodeMemory {
	var nodes []NodeMemory
	var samplers []func()
	for _, s := range r.sites {
		for _, member := range s.listClusters() {
			for index, process := range r.testbed.Select(s.index, member.role) {
				nodeIndex := len(nodes)
				nodes = append(nodes, NodeMemory{Name: process.Name})
				samplers = append(samplers, func() {
					if sample, found := r.takeMemorySample(member, index, process); found {
						nodes[nodeIndex].Samples = append(nodes[nodeIndex].Samples, sample)
					}
				})
			}
		}
	}
	for isRunning := true; isRunning; isRunning = wakeup.Sleep(ctx, sampleInterval) {
		for _, takeSample := range samplers {
			takeSample()
		}
	}
	return nodes
}

func (r *run) takeMemorySample(member siteCluster, index int, process *testbed.Process) (MemorySample, bool) {
	node, residentBytes := member.getView().Nodes[index], process.GetUsage().ResidentBytes
	if !node.IsRecent() || residentBytes == 0 {
		return MemorySample{}, false
	}
	sample := MemorySample{
		OffsetS: time.Since(r.manifest.LoadStart).Seconds(), ResidentBytes: residentBytes,
		DataBytes: node.Status.DataBytes, RetainedBytes: node.Status.RetainedBytes,
	}
	for _, clients := range node.Status.Groups {
		sample.SessionCount += clients.ActiveCount + clients.IdleCount + clients.UnresponsiveCount
	}
	return sample, true
}

// writeNodeMemory writes each node's first sample with data, its last one, and the one with the most resident memory.
func (r *Report) writeNodeMemory(table io.Writer) {
	if len(r.Nodes) > 0 {
		fmt.Fprintln(table, "\nNODE: RESIDENT / DATA\tFIRST\tLAST\tPEAK")
	}
	for _, node := range r.Nodes {
		if len(node.Samples) == 0 {
			continue
		}
		first := max(0, slices.IndexFunc(node.Samples, func(sample MemorySample) bool { return sample.DataBytes > 0 }))
		peak := slices.MaxFunc(node.Samples, func(a, b MemorySample) int {
			return int(a.ResidentBytes - b.ResidentBytes)
		})
		fmt.Fprint(table, node.Name)
		for _, sample := range []MemorySample{node.Samples[first], node.Samples[len(node.Samples)-1], peak} {
			fmt.Fprintf(table, "\t%d / %d MiB", sample.ResidentBytes>>20, (sample.DataBytes+sample.RetainedBytes)>>20)
		}
		fmt.Fprintln(table)
	}
}
