package orchestrator_test

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/harness/testbed"
	"github.com/zorvanne/cutover/internal/orchestrator"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestFinishedTargetMigratesToNewNodes(t *testing.T) {
	p := startTopology(t)
	source, firstSite := p.Select(0, testbed.RoleSource), p.Plan.Sites[0]
	restoreDisks, err := source.CopyDisks()
	testsupport.RequireNoError(t, err)
	p.runSteps("run", "retire")
	p.Select(0, testbed.RoleBridge).Terminate()
	restartSource := source.Kill()

	p.startNextMigration()
	p.replaceWriters()
	p.runSteps("seed")
	testsupport.RequireNoError(t, restoreDisks())
	restartSource()
	p.waitUntilSourceIsFenced(firstSite)
	source.Terminate()
	p.runSteps("move billing", "cancel", "run")
	p.checkWrites()
	p.runSteps("rollback all")
	p.waitForStatus("the earlier target as primary", func(status core.SiteStatus) bool {
		return status.Primary == "target"
	})
	p.runSteps("run", "retire")
	p.Select(0, testbed.RoleTarget).Terminate()
	p.checkWrites()
	p.expectCommand("status", 0, "newer, epoch", "standalone")
}

// waitUntilSourceIsFenced waits for a source of site that was restored from before its migration.
func (p *topology) waitUntilSourceIsFenced(site plan.Site) {
	observer := orchestrator.NewObserver(site, nil)
	ctx, cancel := context.WithCancel(p.t.Context())
	var group sync.WaitGroup
	defer group.Wait()
	defer cancel()
	group.Go(func() { observer.Run(ctx) })
	p.waitUntil(func(context.Context) error {
		status, found := observer.GetCluster(core.RoleSource).GetView().GetLeader()
		if !found || status.Control.Phase != replication.PhaseFenced || status.Control.Configuration.Epoch != 1 {
			return fmt.Errorf("the restored source has status %+v, expected it fenced at epoch 1", status)
		}
		return nil
	})
}

// startNextMigration starts a v2 cluster of three nodes and a bridge, and makes the plan lead from the target to them.
func (p *topology) startNextMigration() {
	directory, addressCount := p.t.TempDir(), 0
	reserveAddress := func() string {
		addressCount++
		address, err := p.AddDebugAddress(fmt.Sprint("next-", addressCount))
		if err != nil {
			p.t.Fatal(err)
		}
		return address
	}
	startServer := func(name string, arguments ...string) {
		arguments = append([]string{"serve"}, append(arguments, "--name", name)...)
		child, err := testbed.StartChild(os.Args[0], arguments, filepath.Join(directory, name+".log"),
			func(output io.Reader) {
				_, _ = io.Copy(io.Discard, output)
			})
		if err != nil {
			p.t.Fatal(err)
		}
		p.t.Cleanup(child.Kill)
	}

	site, names := &p.Plan.Sites[0], []string{"n1", "n2", "n3"}
	site.Source, site.Target = site.Target, plan.Cluster{Name: "newer", Version: codec.V2}
	site.Bridges = []plan.Bridge{{Name: "next-bridge", SourceRelay: reserveAddress(), TargetRelay: reserveAddress()}}
	var peers []string
	for _, name := range names {
		site.Target.Endpoints = append(site.Target.Endpoints, reserveAddress())
		peers = append(peers, name+"="+reserveAddress())
	}
	if err := p.Plan.Save(p.planPath); err != nil {
		p.t.Fatal(err)
	}
	for index, name := range names {
		startServer(name, "node", "--version", "v2", "--cluster", "newer",
			"--listen", site.Target.Endpoints[index], "--peers", strings.Join(peers, ","), "--data-dir",
			filepath.Join(directory, name))
	}
	startServer("next-bridge", "bridge", "--plan", p.planPath)
}

// replaceWriters redeploys the clients with the clusters of the current plan.
func (p *topology) replaceWriters() {
	for _, stop := range p.stopWriters {
		stop()
	}
	p.clients, p.stopWriters = nil, nil
	for _, group := range testGroups {
		p.startWriter(group)
	}
}
