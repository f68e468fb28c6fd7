//go:build faults

package audit_test

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/cluster"
	"github.com/zorvanne/cutover/internal/harness/testbed"
	"github.com/zorvanne/cutover/internal/network/fault"
	"github.com/zorvanne/cutover/internal/replication"
)

// An unobserved node is one that clients and peers reach, and the orchestrator does not.
func TestDecisionsAllowForAClientOnAnUnobservedNode(t *testing.T) {
	binary := buildBinary(t)
	t.Run("follower", func(t *testing.T) { checkDecisionsWithUnobservedNode(t, binary, false) })
	t.Run("leader", func(t *testing.T) { checkDecisionsWithUnobservedNode(t, binary, true) })
}

func checkDecisionsWithUnobservedNode(t *testing.T, binary string, isLeader bool) {
	t.Run("retire is refused until the node stops", func(t *testing.T) {
		r := startPromotedSite(t, binary)
		index := r.findSourceNode(isLeader)
		node := r.testbed.Select(0, testbed.RoleSource)[index]
		dependent := r.connectUnobservedClient(index)
		if !r.recordRefusal(t.Context(), stepRetire, node.Name) ||
			!strings.Contains(r.recorder.record.Refusals[0].Message, node.Name) {
			t.Fatalf("retire ended as %+v, expected a refusal that names the node", r.recorder.record.Refusals[0])
		}
		r.requirePut(dependent)
		testbed.Processes{node}.Terminate()
		r.requireSuccess(r.retrySteps(t.Context(), progressTimeout, stepPromote, stepRetire))
	})
	t.Run("a cut link causes no detach", func(t *testing.T) {
		r := startPromotedSite(t, binary)
		dependent := r.connectUnobservedClient(r.findSourceNode(isLeader))
		syncEpoch := r.getLatestConfiguration(testbed.RoleTarget).Epoch
		defer r.testbed.Select(0, testbed.RoleBridge).Partition(fault.ClassLink)()
		r.waitForForcedRollback(syncEpoch)
		r.requirePut(dependent)
	})
	t.Run("a killed target causes a forced rollback", func(t *testing.T) {
		r := startPromotedSite(t, binary)
		dependent := r.connectUnobservedClient(r.findSourceNode(isLeader))
		syncEpoch := r.getLatestConfiguration(testbed.RoleTarget).Epoch
		defer r.testbed.Select(0, testbed.RoleTarget).Kill()()
		r.waitForForcedRollback(syncEpoch)
		r.requirePut(dependent)
	})
}

func (r *auditRun) waitForForcedRollback(syncEpoch replication.Epoch) {
	r.requireSuccess(testbed.WaitUntil(r.t.Context(), progressTimeout, func(context.Context) error {
		if slices.ContainsFunc(r.monitor.Sites[0].Source.GetView().Nodes, func(node cluster.NodeView) bool {
			return node.Status != nil && node.Status.Control.Configuration.Epoch > syncEpoch &&
				node.Status.Control.IsPrimary(r.getSite().Source.Name)
		}) {
			return nil
		}
		return fmt.Errorf("the target has configuration %+v, expected a forced rollback",
			r.getLatestConfiguration(testbed.RoleTarget))
	}))
}

func startPromotedSite(t *testing.T, binary string) *auditRun {
	r := &auditRun{t: t, binary: binary, recorder: &recorder{startedAt: time.Now()}}
	r.startTopology()
	r.requireSuccess(r.monitor.WaitUntilReady(t.Context()))
	r.requireSuccess(r.retrySteps(t.Context(), progressTimeout, stepSeed, stepMoveAll, stepPromote))
	return r
}

func (r *auditRun) findSourceNode(isLeader bool) (index int) {
	r.requireSuccess(testbed.WaitUntil(r.t.Context(), progressTimeout, func(context.Context) error {
		index = slices.IndexFunc(r.monitor.Sites[0].Source.GetView().Nodes, func(node cluster.NodeView) bool {
			return node.Status != nil && node.Status.IsLeader == isLeader
		})
		if index < 0 {
			return fmt.Errorf("no source node reports IsLeader %v", isLeader)
		}
		return nil
	}))
	return index
}

// connectUnobservedClient connects a client that knows only source node index, and replaces that node's endpoint
// in the plan with an unresponsive listener. A move delivers that plan to the orchestrator, and must name the node.
func (r *auditRun) connectUnobservedClient(index int) *actor {
	dependent, source := r.createActor("dependent"), r.getSite().Source
	source.Endpoints = source.Endpoints[index : index+1]
	r.t.Cleanup(r.connectLibrary(dependent, groups[0], source))
	r.requirePut(dependent)
	unresponsive, err := net.Listen("tcp", "127.0.0.1:0")
	r.requireSuccess(err)
	r.t.Cleanup(func() { _ = unresponsive.Close() })
	r.monitor.Orchestrator.ReplacePlan = true
	planned := &r.testbed.Plan.Sites[0].Source
	planned.Endpoints = slices.Clone(planned.Endpoints)
	planned.Endpoints[index] = unresponsive.Addr().String()
	name := r.testbed.Select(0, testbed.RoleSource)[index].Name
	r.requireSuccess(testbed.WaitUntil(r.t.Context(), progressTimeout, func(ctx context.Context) error {
		progress, err := r.recordStep(ctx, stepMoveAll)
		if err == nil && !strings.Contains(progress.Message, name) {
			r.t.Errorf("the move's result is %q, expected it to name %s", progress.Message, name)
		}
		return err
	}))
	return dependent
}

func (r *auditRun) requirePut(a *actor) {
	r.t.Helper()
	if put := a.recordOperation(operation{Kind: kindPut, Key: dataPrefix + a.name, Value: a.createValue(0)},
		0); !put.HadEffect {
		r.t.Fatalf("%+v, expected an acknowledged put", put)
	}
}
