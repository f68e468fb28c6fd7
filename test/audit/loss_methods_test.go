//go:build faults

package audit_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/zorvanne/cutover/internal/cluster"
	"github.com/zorvanne/cutover/internal/harness/testbed"
	"github.com/zorvanne/cutover/internal/network/fault"
	"github.com/zorvanne/cutover/internal/plan"
)

// lossPlan has the revisions that a loss must keep. execute destroys the later ones, and runs the operator's commands.
type lossPlan struct {
	lossRecord
	execute func()
}

type backupFile struct {
	path                     string
	minRevision, maxRevision int64
}

func (r *lossRun) recordSchedule() {
	methods := []func(lossPhase) lossPlan{r.prepareFileRestore, r.prepareDirectoryRestore, r.prepareTakeover}
	// Each nine consecutive seeds have every method in every phase.
	schedule := lossSchedules[r.seed%3]
	for index, phase := range schedule {
		r.reachState(phase.state)
		phase.isLast = index == len(schedule)-1
		r.recordLoss(phase, methods[(index+int(r.seed%3+r.seed/3))%len(methods)])
		if !phase.isLast {
			r.completeCommands("seed", "verify", "rollback all") // The migration must go on from the loss.
		}
	}
}

func (r *lossRun) getPrimary(phase lossPhase) (primary, standby testbed.Role) {
	if phase.state == promoted || phase.state == retired {
		return target, source
	}
	return source, target
}

// waitForRevision waits until every node of role has applied revision.
func (r *lossRun) waitForRevision(role testbed.Role, revision int64) {
	monitored := map[testbed.Role]*cluster.Client{
		source: r.monitor.Sites[0].Source, target: r.monitor.Sites[0].Target,
	}[role]
	r.waitUntil(fmt.Sprintf("each node of the %s has revision %d", role, revision), func() bool {
		return !slices.ContainsFunc(monitored.GetView().Nodes, func(node cluster.NodeView) bool {
			return node.Status == nil || int64(node.Status.Position.Revision) < revision
		})
	})
}

// prepareFileRestore takes a backup. One restore in three uses any earlier one, which may be of a lost branch.
func (r *lossRun) prepareFileRestore(phase lossPhase) lossPlan {
	backup := backupFile{path: filepath.Join(r.t.TempDir(), "backup.db"), minRevision: r.writeMarker()}
	r.completeCommands("backup " + backup.path)
	backup.maxRevision = r.writeMarker()
	r.backups = append(r.backups, backup)
	if r.random.IntN(3) == 0 {
		backup = r.backups[r.random.IntN(len(r.backups))]
	}
	loss := lossRecord{
		Name: "restore of a file", MinKeptRevision: backup.minRevision, MaxKeptRevision: backup.maxRevision,
	}
	return lossPlan{loss, func() { r.restoreCluster(phase, backup.path) }}
}

// copyPrimary calls copyNodes with the nodes of the primary, and bounds the revision of each copy.
func (r *lossRun) copyPrimary(phase lossPhase, name string, copyNodes func(testbed.Processes) error) lossRecord {
	primary, _ := r.getPrimary(phase)
	loss := lossRecord{Name: name, MinKeptRevision: r.writeMarker()}
	r.waitForRevision(primary, loss.MinKeptRevision)
	r.requireSuccess(copyNodes(r.testbed.Select(0, primary)))
	loss.MaxKeptRevision = r.writeMarker()
	return loss
}

func (r *lossRun) prepareDirectoryRestore(phase lossPhase) lossPlan {
	var copies *testbed.DirectoryCopies
	loss := r.copyPrimary(phase, "restore of a data directory", func(nodes testbed.Processes) (err error) {
		defer nodes.Pause()() // An election during the copy could replace the entries at its end.
		copies, err = testbed.Processes{nodes[r.random.IntN(len(nodes))]}.CopyDirectories()
		return err
	})
	loss.MayRenumber = true
	return lossPlan{loss, func() {
		r.restoreCluster(phase, "--from-data-dir "+copies.Paths[0])
		r.requireSuccess(os.RemoveAll(copies.Paths[0]))
	}}
}

// prepareVolumeRevert loses writes without a command, which the promises exclude.
func (r *lossRun) prepareVolumeRevert(phase lossPhase) lossPlan {
	var revert func() error
	loss := r.copyPrimary(phase, "revert of the volumes", func(nodes testbed.Processes) (err error) {
		revert, err = nodes.CopyDisks()
		return err
	})
	return lossPlan{loss, func() {
		defer r.testbed.Select(0, source).Kill()()
		r.requireSuccess(revert())
	}}
}

// restoreCluster erases both clusters, and restores one of them from origin. A restored target ends the migration, so
// only the last loss restores it. That one may also have another membership.
func (r *lossRun) restoreCluster(phase lossPhase, origin string) {
	restored, other := source, target
	if phase.state == retired || phase.isLast && r.random.IntN(2) == 0 {
		restored, other = other, restored
	}
	startRestored, startOther := r.testbed.Select(0, restored).Kill(), r.testbed.Select(0, other).Kill()
	r.requireSuccess(r.testbed.Select(0, source, target).EraseDisks())
	if phase.isLast && r.seed%2 == 1 {
		r.replaceMembers(restored)
	}
	startRestored()
	line := fmt.Sprintf("restore %s --cluster %s --longest-ttl %s", origin, restored, holderTTL)
	if r.random.IntN(2) == 0 {
		line += " --destroyed " + string(other)
		defer startOther()
	} else {
		startOther()
	}
	r.completeCommands(line)
}

// replaceMembers turns the stopped nodes of role into a cluster of three with other names, in the plan of later
// commands too.
func (r *lossRun) replaceMembers(role testbed.Role) {
	const memberCount = 3
	nodes := r.testbed.Select(0, role)
	nodes[memberCount:].Terminate()
	for _, node := range nodes[:memberCount] {
		name, peers := slices.Index(node.Arguments, "--name")+1, slices.Index(node.Arguments, "--peers")+1
		node.Arguments[name] = "new-" + node.Arguments[name]
		node.Arguments[peers] = "new-" + strings.Join(strings.Split(node.Arguments[peers], ",")[:memberCount], ",new-")
	}
	replaced, site := *r.testbed.Plan, r.getSite()
	planned := map[testbed.Role]*plan.Cluster{source: &site.Source, target: &site.Target}[role]
	planned.Endpoints = planned.Endpoints[:memberCount]
	replaced.Sites = []plan.Site{site}
	r.requireSuccess(replaced.Save(r.planPath))
	r.logEvent("the %s has %d new members", role, memberCount)
}

// prepareTakeover isolates the standby, which takes over after the primary is destroyed.
func (r *lossRun) prepareTakeover(phase lossPhase) lossPlan {
	if phase.state == standalone || phase.state == retired {
		return r.prepareFileRestore(phase)
	}
	primary, standby := r.getPrimary(phase)
	loss := lossRecord{Name: "takeover by the " + string(standby), MinKeptRevision: r.writeMarker()}
	r.waitForRevision(standby, loss.MinKeptRevision)
	var reconnect func()
	if primary == source {
		reconnect = r.testbed.Select(0, bridges).Partition(fault.ClassLink)
	} else {
		// The orchestrator detaches it. A bridge would go on reading changes, and could deliver them when it returns.
		restart, heal := r.testbed.Select(0, standby).Kill(), r.testbed.Select(0, bridges).Partition(fault.ClassLink)
		reconnect = func() { heal(); restart() }
	}
	time.Sleep(loadInterval)
	loss.MaxKeptRevision = r.writeMarker()
	return lossPlan{loss, func() {
		defer r.testbed.Select(0, primary).Kill()()
		r.requireSuccess(r.testbed.Select(0, primary).EraseDisks())
		reconnect()
		r.completeCommands(fmt.Sprintf("recover --primary %s --destroyed %s --longest-ttl %s", standby, primary,
			holderTTL))
	}}
}
