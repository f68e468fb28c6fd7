package simulation

import (
	"slices"
	"time"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state"
	"github.com/zorvanne/cutover/kv"
)

const (
	nodeCount  = 3
	quorumSize = 2
)

// cluster is one committed log and the nodes that apply it, each at its own pace.
type cluster struct {
	*site
	plan.Cluster
	peer  *cluster
	nodes []*node
	log   []logEntry
	// reference applies each command as it commits and never restarts. committed is its view.
	reference *state.Machine
	committed *state.View
	// startsAsPrimary is the role that a node without a checkpoint starts in.
	startsAsPrimary bool
	backups         []backup
	// needsRestart is true from the loss of the quorum until that is recorded in the log.
	needsRestart bool
	// isRestored is true from a replacement of the disks until the cluster is usable again.
	isRestored bool
	// visibleRevision is the latest that a node has made visible from the present disks.
	visibleRevision kv.Revision
	// erasedIndex is the log index of the latest erasure.
	erasedIndex int

	leader      *node
	term        uint64
	electionEnd time.Duration
	// isolated drops what the nodes send to the other cluster, and hidden their statuses to the orchestrator.
	isolated, hidden bool
	// controlDelay is added to every message between the nodes and the orchestrator.
	controlDelay time.Duration
	// clockOffset is added to the nodes' wall clock.
	clockOffset time.Duration
}

type logEntry struct {
	command *state.Command
	// outcome is what every replica must reach by applying command.
	outcome outcome
}

type outcome struct {
	position, acknowledged replication.Position
	digest                 replication.Digest
	retainedBytes          int64
	role                   state.Role
}

func getOutcome(v *state.View) outcome {
	replicated := v.GetRole()
	replicated.Superseded = false
	return outcome{v.Position, v.Local.Acknowledged, v.Digest, v.RetainedBytes, replicated}
}

func newCluster(s *site, planned plan.Cluster, startsAsPrimary bool) *cluster {
	c := &cluster{site: s, Cluster: planned, startsAsPrimary: startsAsPrimary, term: 1}
	c.reference = c.newMachine()
	c.refreshCommitted()
	c.backups = []backup{{image: c.saveCheckpoint(c.reference, 0)}}
	s.runEvery(backupInterval, c.takeBackup)
	for _, address := range planned.Endpoints {
		c.nodes = append(c.nodes, newNode(c, address))
	}
	c.leader = c.nodes[0]
	return c
}

func (c *cluster) newMachine() *state.Machine {
	machine := state.NewStandby(c.Name)
	if c.startsAsPrimary {
		machine.Apply(&state.Command{Control: &replication.Command{Init: &replication.InitCommand{Keyspace: 1}}})
		machine.Apply(&state.Command{Upgrade: &state.Upgrade{Version: version.Version3}})
	}
	return machine
}

func (c *cluster) refreshCommitted() { c.committed = c.reference.GetView(state.PeerState{}) }

// getUnixMicroseconds returns the wall clock, which differs a little between the clusters.
func (c *cluster) getUnixMicroseconds() int64 {
	if c == c.target {
		return c.GetTime().Add(c.clockOffset).UnixMicro() + 500
	}
	return c.GetTime().Add(c.clockOffset).UnixMicro()
}

func (c *cluster) crashAll() {
	for _, n := range c.nodes {
		n.crash()
	}
}

func (c *cluster) restartAll() {
	for _, n := range c.nodes {
		n.restart()
	}
}

func (c *cluster) countRunning() (count int) {
	for _, n := range c.nodes {
		if !n.down {
			count++
		}
	}
	return count
}

func (c *cluster) isAvailable() bool { return c.hasLeader() && !c.needsRestart }

func (c *cluster) hasLeader() bool {
	return c.Now >= c.electionEnd && !c.leader.down && c.countRunning() >= quorumSize
}

// startElection deposes the leader, which may not notice for a while.
func (c *cluster) startElection() {
	c.leader.leadsUntil = c.Now + c.drawDuration(time.Second)
	c.leader, c.term, c.electionEnd = drawElement(c.scheduler, c.nodes), c.term+1,
		c.Now+c.drawDuration(600*time.Millisecond)
}

// pickNode prefers the leader, as cluster.Client does. Any other node stands for a hedged attempt.
func (c *cluster) pickNode() *node {
	if c.leader.down || c.drawChance(0.2) {
		return drawElement(c.scheduler, c.nodes)
	}
	return c.leader
}

// propose may lose command, or commit it late or twice, even after the proposer has crashed.
func (c *cluster) propose(command *state.Command) {
	reference := c.reference
	c.send(func() {
		if c.isAvailable() && c.reference == reference {
			c.commit(command)
		}
	})
}

func (c *cluster) commit(command *state.Command) {
	if c.reference.IsSeedCompletedBy(command) {
		seedID := command.Control.CompleteSeed.Link.SeedID
		index := slices.IndexFunc(c.nodes, func(n *node) bool { return n.staged.holds(seedID) })
		if index < 0 {
			failf("cluster %s committed the completion of seed %d, which no node has staged", c.Name, seedID)
		}
		*c.reference = *c.nodes[index].staged.load(c)
	}
	before := c.committed
	c.reference.Apply(command)
	c.refreshCommitted()
	if before.Control.HoldsCopy() && !c.committed.Control.HoldsCopy() {
		if command.Control != nil && command.Control.BeginSeed != nil &&
			c.wasReadAfterRewind(command.Control.BeginSeed) {
			c.checker.checkErasure(c.Name, c.visibleRevision)
		}
		c.visibleRevision, c.erasedIndex = 0, len(c.log)
	}
	if !before.IsReady() && c.committed.IsReady() {
		if command.Token == aloneToken && c.isRestored &&
			c.peer.committed.Control.Configuration.Epoch > c.committed.Control.Configuration.Epoch {
			// Its disks know nothing of the migration, and no orchestrator has fenced it in time.
			c.checker.allowRewind()
			c.checker.mayHaveTwoPrimaries = true
		}
		c.isRestored = false
	}
	if before.GetRole() != c.committed.GetRole() {
		c.tracef("%s commits %+v at %+v", c.Name, c.committed.GetRole(), c.committed.Position)
	}
	c.checker.checkCommit(command, before, c.committed)
	c.log = append(c.log, logEntry{command, getOutcome(c.committed)})
	index := len(c.log)
	for _, n := range c.nodes {
		n.startTimer(c.drawLatency(), func() { n.applyThrough(index) })
	}
}

// wasReadAfterRewind is false for a command that a primary issued before it lost its own history.
func (c *cluster) wasReadAfterRewind(command *replication.SeedCommand) bool {
	return !c.checker.mayRewind && command.History.Position.Revision >= c.checker.rewoundAt
}

// storedImage is an image on a disk, in the cluster's encoding.
type storedImage struct {
	header replication.Header
	local  state.Local
	chunks [][]byte
	// logIndex is the number of log entries that a checkpoint covers.
	logIndex int
}

func (i *storedImage) add(format codec.Format, chunk replication.Chunk) {
	chunk.Header = nil
	i.chunks = append(i.chunks, format.Append(nil, &chunk))
}

func (i *storedImage) load(c *cluster) *state.Machine {
	loader := state.NewLoader(c.Name, &i.header, i.local)
	for _, data := range i.chunks {
		var chunk replication.Chunk
		requireNoError(c.Version.Unmarshal(data, &chunk), "decode a chunk")
		requireNoError(loader.Add(&chunk), "load a chunk")
	}
	machine, err := loader.Finish()
	requireNoError(err, "load an image")
	return machine
}

func (c *cluster) saveCheckpoint(machine *state.Machine, logIndex int) *storedImage {
	image := machine.Capture()
	defer image.Release()
	stored := &storedImage{header: image.Header, local: image.Local, logIndex: logIndex}
	for chunk := (&replication.SeedChunk{}); !chunk.Last; {
		var err error
		chunk, err = image.ReadChunk(chunk.Next)
		requireNoError(err, "read a checkpoint chunk")
		stored.add(c.Version, chunk.Chunk)
	}
	return stored
}

// stagedSeed is the seed that a node is receiving. It is durable once complete.
type stagedSeed struct {
	storedImage
	progress replication.SeedProgress
}

func (s *stagedSeed) holds(seedID replication.SeedID) bool {
	return s.progress.SeedID == seedID && s.progress.Complete
}

// observer is one process's latest status of each node of a cluster, like cluster.Client.
type observer struct {
	cluster  *cluster
	statuses [nodeCount]*replication.Status
	takenAt  [nodeCount]time.Duration
}

func (o *observer) poll() { o.pollWithDelay(0) }

// pollWithDelay receives each status after delay, which its age does not include.
func (o *observer) pollWithDelay(delay time.Duration) {
	for index, n := range o.cluster.nodes {
		if n.down || n.status == nil || o.cluster.drawChance(o.cluster.faultRate) {
			continue
		}
		status, takenAt := n.status, n.statusAt+delay
		receive := func() { o.statuses[index], o.takenAt[index] = status, takenAt }
		if delay == 0 {
			receive()
		} else {
			n.Schedule(delay, receive)
		}
	}
}

func (o *observer) forget() { *o = observer{cluster: o.cluster} }

func (o *observer) getRecent(index int) *replication.Status {
	if o.cluster.Now-o.takenAt[index] > 300*time.Millisecond {
		return nil
	}
	return o.statuses[index]
}

func (o *observer) getLeader() (leader *replication.Status) {
	for index := range nodeCount {
		if status := o.getRecent(index); status != nil && status.IsLeader &&
			(leader == nil || status.Term > leader.Term) {
			leader = status
		}
	}
	return leader
}

func (s *site) getCluster(name kv.ClusterName) *cluster {
	if name == s.target.Name {
		return s.target
	}
	return s.source
}
