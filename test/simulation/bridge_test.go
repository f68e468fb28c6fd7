package simulation

import (
	"time"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state"
	"github.com/zorvanne/cutover/internal/store/serving"
)

const (
	bridgeInterval = 100 * time.Millisecond
	// mirrorTimeout restarts a mirror whose call was lost, in place of a hedged attempt.
	mirrorTimeout = 400 * time.Millisecond
)

// bridge carries out the decisions of package replication, and the node calls those of package serving.
type bridge struct {
	process
	*site
	directions [2]*direction
}

type direction struct {
	*bridge
	from, to *observer
	// witness observes to.
	witness replication.Witness
	// mirrorSerial identifies the running mirror. Its read is given up at readDeadline.
	mirrorSerial int
	readDeadline time.Duration
	// quorumSince is when a quorum of the standby was first seen to hold the seed, or 0.
	quorumSince time.Duration
}

func newBridge(s *site) *bridge {
	b := &bridge{process: process{clock: s.scheduler}, site: s}
	source, target := &observer{cluster: s.source}, &observer{cluster: s.target}
	b.directions = [2]*direction{{bridge: b, from: source, to: target}, {bridge: b, from: target, to: source}}
	s.runEvery(bridgeInterval, func() {
		if b.down {
			b.clearWitnesses()
			return
		}
		source.poll()
		target.poll()
		for _, d := range b.directions {
			if to := d.to.getLeader(); to != nil && !to.Recovering {
				if fence := d.witness.ObserveStatus(to); fence != nil {
					d.execute(fence)
				}
			}
			if from, to := d.from.getLeader(), d.to.getLeader(); from != nil && to != nil {
				d.startMirror(from, to)
				d.advanceSeed(from, to)
				if fence := replication.GetFence(from, to); fence != nil {
					d.execute(fence)
				}
			}
		}
	})
	return b
}

func (b *bridge) clearWitnesses() {
	for _, d := range b.directions {
		d.witness = replication.Witness{}
	}
}

// callNode runs serve on n, unless the link of n's cluster is cut.
func (b *bridge) callNode(n *node, serve func(respond func(func()))) {
	if respond := b.openReplyPath(); !n.isolated {
		n.receive(func() {
			if !n.recovering {
				serve(respond)
			}
		})
	}
}

func (d *direction) startMirror(from, to *replication.Status) {
	if request, _ := replication.GetMirrorStart(from, to); request != nil && d.Now >= d.readDeadline {
		request.ExtraPageCount, request.Bridge = uint8(d.random.IntN(3)), "bridge"
		d.mirrorSerial++
		d.readChanges(d.mirrorSerial, *request)
	}
}

func (d *direction) readChanges(serial int, request replication.ReadChangesRequest) {
	d.readDeadline = d.Now + mirrorTimeout
	n, maxBytes := d.from.cluster.pickNode(), drawElement(d.scheduler, []int{400, 1 << 20, 1 << 20})
	d.callNode(n, func(respond func(func())) {
		hasChanges := func() bool { return n.view.RetainedBytes > 0 && n.view.Position.Sequence > request.After }
		n.waitUntil(d.Now+mirrorTimeout+bridgeInterval, hasChanges, func() {
			batch, err := serving.ReadChangePages(n.view, request, maxBytes)
			respond(func() {
				if err != nil || len(batch.Changes) == 0 || serial != d.mirrorSerial {
					return
				}
				batches, next := append([]replication.ChangeBatch{*batch}, batch.Following...), request
				for _, page := range batches {
					page.Following, next.After = nil, page.Changes[len(page.Changes)-1].Position.Sequence
					d.applyChanges(&page)
				}
				if next.After > request.After {
					d.mirrorSerial++
					d.readChanges(d.mirrorSerial, next)
				}
			})
		})
	})
}

func (d *direction) applyChanges(batch *replication.ChangeBatch) {
	n, applied := d.to.cluster.pickNode(), false
	d.startTimer(mirrorTimeout/2, func() {
		if !applied {
			d.mirrorSerial, d.readDeadline = d.mirrorSerial+1, 0
		}
	})
	d.callNode(n, func(respond func(func())) {
		n.proposeChanges(batch)
		n.waitUntil(d.Now+mirrorTimeout, func() bool { return serving.HoldsBatch(n.view, batch) }, func() {
			if acknowledgement, err := n.view.GetAcknowledgement(batch.SeedID); err == nil {
				respond(func() {
					applied = true
					d.sendAcknowledgements(*acknowledgement)
				})
			}
		})
	})
}

// proposeChanges sometimes bypasses the intake, so that the state machine meets every gap and duplicate.
func (n *node) proposeChanges(batch *replication.ChangeBatch) {
	if serving.HoldsBatch(n.view, batch) {
		return
	}
	if n.drawChance(0.3) {
		n.propose(&state.Command{Mirror: batch})
		return
	}
	selected, hasGap, _ := n.intake.SelectChanges(n.GetTime(), n.view, n.term, batch)
	if selected != nil {
		n.intake.RecordProposal(selected)
		n.propose(&state.Command{Mirror: selected})
	} else if hasGap {
		isNext := func() bool { return n.view.Position.Sequence+1 >= batch.Changes[0].Position.Sequence }
		n.waitUntil(n.Now+mirrorTimeout, isNext, func() { n.proposeChanges(batch) })
	}
}

func (d *direction) sendAcknowledgements(acknowledgement replication.Acknowledgement) {
	for _, n := range d.from.cluster.nodes {
		d.callNode(n, func(func(func())) {
			n.updatePeer(func(peer *state.PeerState) { peer.RecordAcknowledgement(acknowledgement) })
		})
	}
}

func (d *direction) advanceSeed(from, to *replication.Status) {
	if command := replication.GetSeedStep(from, to); command != nil &&
		(command.CompleteSeed == nil || d.stageOnQuorum(command.CompleteSeed.Link.SeedID)) {
		d.execute(command)
	}
}

func (d *direction) execute(command *replication.Command) {
	n := d.to.cluster.pickNode()
	d.callNode(n, func(func(func())) {
		if seed := command.CompleteSeed; seed == nil || n.view.CanCompleteSeed(seed.Link.SeedID, n.staged.progress) {
			n.propose(&state.Command{Control: command})
		}
	})
}

func (d *direction) stageOnQuorum(seedID replication.SeedID) bool {
	completeCount := 0
	for index, n := range d.to.cluster.nodes {
		if status := d.to.getRecent(index); status != nil && status.Staged.SeedID == seedID && status.Staged.Complete {
			completeCount++
		} else {
			d.stageChunk(n, seedID, nil)
		}
	}
	if completeCount < quorumSize {
		d.quorumSince = d.Now
	}
	return completeCount == nodeCount || completeCount >= quorumSize && d.Now-d.quorumSince > 200*time.Millisecond
}

// stageChunk delivers chunk to n, and continues from n's cursor with a chunk from any node of the primary.
func (d *direction) stageChunk(n *node, seedID replication.SeedID, chunk *replication.SeedChunk) {
	d.callNode(n, func(respond func(func())) {
		if control := &n.view.Control; control.Phase != replication.PhaseSeeding || control.Link.SeedID != seedID {
			return
		}
		staged := &n.staged
		if staged.progress.SeedID != seedID {
			*staged = stagedSeed{progress: replication.SeedProgress{SeedID: seedID}}
		}
		if chunk != nil {
			if chunk.Next.ChunkIndex != staged.progress.Next.ChunkIndex+1 {
				return
			}
			if header := chunk.Chunk.Header; header != nil {
				staged.header, staged.local = *header, state.NewSeedLocal(header)
			}
			staged.add(n.Version, chunk.Chunk)
			staged.progress.Next, staged.progress.Complete = chunk.Next, chunk.Last
		}
		if progress := staged.progress; !progress.Complete {
			respond(func() { d.copyChunk(n, progress) })
		}
	})
}

func (d *direction) copyChunk(destination *node, progress replication.SeedProgress) {
	origin := drawElement(d.scheduler, d.from.cluster.nodes)
	d.callNode(origin, func(respond func(func())) {
		if image := origin.view.PinnedSeed; image != nil && image.Header.Control.Link.SeedID == progress.SeedID {
			chunk, err := image.ReadChunk(progress.Next)
			requireNoError(err, "read a seed chunk")
			respond(func() { d.stageChunk(destination, progress.SeedID, chunk) })
		}
	})
}
