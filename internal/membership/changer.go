package membership

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/cluster"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

const (
	// firstAnswerTimeout covers an election, and callTimeout a node's own wait for a change.
	firstAnswerTimeout = 10 * time.Second
	callTimeout        = 3 * time.Second
	retryInterval      = 50 * time.Millisecond
)

var (
	// ErrNoQuorum means that nothing has changed, because no endpoint is a member that reaches a quorum.
	ErrNoQuorum = errors.New("no endpoint answers as a member with a quorum")
	// ErrInterrupted means that some steps may have taken effect.
	ErrInterrupted = errors.New("the change is not finished")
)

// Changer changes the members of one cluster.
type Changer struct {
	// OnProgress, if set, gets each step with an empty wait when it starts, and again with what it waits for.
	OnProgress func(step, wait string)

	planned plan.Cluster
	client  *cluster.Client
	stop    context.CancelFunc
	poller  sync.WaitGroup
	// instance is that of the first member that answered.
	instance replication.InstanceID
	// nextIndex is the endpoint to try first.
	nextIndex int
}

// Connect starts polling the endpoints of planned, whose name may be empty. The caller must call Close.
func Connect(planned plan.Cluster, dial network.DialFunc) *Changer {
	c := &Changer{
		planned: planned, client: cluster.New(cluster.Address{Format: planned.Version, Endpoints: planned.Endpoints},
			dial),
	}
	ctx, stop := context.WithCancel(context.Background())
	c.stop = stop
	c.poller.Go(func() { c.client.Run(ctx) })
	return c
}

// Close ends the polls.
func (c *Changer) Close() {
	c.stop()
	c.poller.Wait()
}

// ListMembers describes the cluster. Without a quorum it fails.
func (c *Changer) ListMembers(ctx context.Context) (Result, error) {
	return c.PreviewChange(ctx, Request{})
}

// PreviewChange returns the result that RunChange would have, and changes nothing.
func (c *Changer) PreviewChange(ctx context.Context, request Request) (Result, error) {
	observed, steps, members, err := c.planChange(ctx, request)
	if err != nil {
		return Result{}, err
	}
	return observed.describeResult(members, steps), nil
}

// RunChange takes the remaining steps of request, and keeps the topology equal to the voters.
func (c *Changer) RunChange(ctx context.Context, request Request) (Result, error) {
	observed, steps, _, err := c.planChange(ctx, request)
	if err != nil {
		return Result{}, err
	}
	for _, step := range steps {
		if err := c.publishTopology(ctx, &observed); err != nil {
			return Result{}, err
		}
		if step.Role == replication.NodeLeaving && observed.isRunning(step.Name) {
			c.waitForClients(ctx, observed.current)
		}
		if observed, err = c.runStep(ctx, describeStep(step), &replication.MemberCommand{Member: &step}); err != nil {
			return Result{}, err
		}
	}
	if observed.current.Membership.IsChanged {
		if err := c.publishTopology(ctx, &observed); err != nil {
			return Result{}, err
		}
	}
	return observed.describeResult(observed.current.Membership, steps), nil
}

func (c *Changer) planChange(
	ctx context.Context, request Request,
) (o observation, steps []replication.RaftMember, members replication.Membership, err error) {
	c.waitForEndpoints(ctx, request)
	ctx, cancel := context.WithTimeout(ctx, firstAnswerTimeout)
	defer cancel()
	if err := c.checkEndpoints(); err != nil {
		return o, nil, members, fmt.Errorf("%w; nothing changed", err)
	}
	if o, err = c.execute(ctx, &replication.MemberCommand{}, func(string) {}); errors.Is(err, kv.ErrUnavailable) {
		return o, nil, members, fmt.Errorf("%w: %w; nothing changed; next: cutover status", ErrNoQuorum, err)
	} else if err == nil {
		steps, members, err = o.planSteps(request)
	}
	if err != nil {
		return o, nil, members, fmt.Errorf("%w; nothing changed", err)
	}
	return o, steps, members, nil
}

// waitForEndpoints waits for each endpoint's first poll, and for an unresponsive one while it may be a new node that is
// starting.
func (c *Changer) waitForEndpoints(ctx context.Context, request Request) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	for {
		polled := observation{nodes: c.client.GetView().Nodes}
		lacksNode := slices.ContainsFunc(request.Added, func(name string) bool { return polled.findNode(name) == nil })
		isAwaited := func(node cluster.NodeView) bool { return node.Status == nil && (node.Err == nil || lacksNode) }
		if !slices.ContainsFunc(polled.nodes, isAwaited) || !wakeup.Sleep(ctx, retryInterval) {
			return
		}
	}
}

// checkEndpoints sets c.instance, and fails unless the endpoints that answer are distinct nodes of one cluster of this
// release.
func (c *Changer) checkEndpoints() error {
	addresses := map[string]string{}
	for _, node := range c.client.GetView().Nodes {
		status := node.Status
		if status == nil {
			continue
		}
		if c.planned.Name == "" {
			c.planned.Name = status.Cluster
		}
		switch {
		case status.Cluster != c.planned.Name:
			return fmt.Errorf("%s is a node of cluster %q, expected %s", node.Address, status.Cluster, c.planned.Name)
		case len(status.Membership.Members) == 0:
			return fmt.Errorf("node %s runs an earlier release; upgrade every node", status.Node)
		case addresses[status.Node] != "":
			return fmt.Errorf("%s and %s both answer as node %s; a new node needs a new name", addresses[status.Node],
				node.Address, status.Node)
		case status.Instance.DiffersFrom(c.instance):
			return fmt.Errorf(
				"the endpoints belong to several clusters called %s; a new node needs an empty data directory, "+
					"and --peers that list the present members and itself", c.planned.Name)
		case status.Instance != 0:
			c.instance = status.Instance
		}
		addresses[status.Node] = node.Address
	}
	return nil
}

// execute repeats command on the members in turn, until one accepts or refuses it. After the end of ctx it returns
// kv.ErrUnavailable.
func (c *Changer) execute(
	ctx context.Context, command *replication.MemberCommand, onWait func(string),
) (observation, error) {
	for wait := ""; ; onWait(wait) {
		nodes := c.client.GetView().Nodes
		if index, problems := c.chooseNode(nodes); index < 0 {
			wait = strings.Join(problems, "; ")
		} else {
			callContext, cancel := context.WithTimeout(ctx, callTimeout)
			status, err := c.client.GetController(index).Execute(callContext, &replication.Command{Members: command})
			isTimeout := callContext.Err() != nil
			cancel()
			if err == nil {
				c.instance = status.Instance
				return observation{current: status, nodes: c.client.GetView().Nodes}, nil
			} else if !isTimeout && !errors.Is(err, kv.ErrUnavailable) {
				return observation{}, err
			}
			c.nextIndex = index + 1
			if ctx.Err() == nil || wait == "" {
				wait = describeError(err)
			}
		}
		if !wakeup.Sleep(ctx, retryInterval) {
			return observation{}, kv.NewError(kv.CodeUnavailable, "%s", wait)
		}
	}
}

func describeError(err error) string {
	if coded, isCoded := errors.AsType[*kv.Error](err); isCoded {
		return coded.Message
	}
	return err.Error()
}

// chooseNode returns the index of a voter that has a leader, or -1 and the problem of each endpoint.
func (c *Changer) chooseNode(nodes []cluster.NodeView) (index int, problems []string) {
	for offset := range nodes {
		index = (c.nextIndex + offset) % len(nodes)
		switch node, status := nodes[index], nodes[index].Status; {
		case !node.IsRecent():
			problems = append(problems, fmt.Sprintf("%s does not answer (%v)", node.Address, node.Err))
		case c.planned.Name != "" && status.Cluster != c.planned.Name || status.Instance.DiffersFrom(c.instance):
			problems = append(problems, node.Address+" is of another cluster")
		case status.Recovering || status.Leader == "" ||
			status.Membership.FindMember(status.Node).Role != replication.NodeVoter:
			problems = append(problems, status.Node+" is not a voter with a leader")
		default:
			return index, nil
		}
	}
	return -1, problems
}

func (c *Changer) runStep(ctx context.Context, step string, command *replication.MemberCommand) (observation, error) {
	c.reportProgress(step, "")
	observed, err := c.execute(ctx, command, func(wait string) { c.reportProgress(step, wait) })
	if err != nil {
		return observed, fmt.Errorf("%w: cannot %s: %s; next: repeat the command, or see cutover member list",
			ErrInterrupted, step, describeError(err))
	}
	return observed, nil
}

func (c *Changer) reportProgress(step, wait string) {
	if c.OnProgress != nil {
		c.OnProgress(step, wait)
	}
}

// publishTopology tells the clients and gateways of the voters, and updates observed.
// It repeats that if the orchestrator has taken the same version.
func (c *Changer) publishTopology(ctx context.Context, observed *observation) (err error) {
	for err == nil {
		topology := observed.getNextTopology()
		if status := observed.current; topology == nil ||
			status.Control.CheckVotersMayChange(status.Cluster, status.Membership) != nil {
			return nil
		}
		*observed, err = c.runStep(ctx, "publish the topology", &replication.MemberCommand{Topology: topology})
	}
	return err
}

// waitForClients gives a new topology the time to reach every session, so that a client of a leaving node knows where
// to go.
func (c *Changer) waitForClients(ctx context.Context, status *replication.Status) {
	// The version is truncated to seconds.
	publishedAt := time.Unix(int64(status.Control.Topology.Version), 0).Add(time.Second)
	if age := time.UnixMicro(status.UnixMicroseconds).Sub(publishedAt); age < kv.IdleHeartbeatInterval {
		c.reportProgress("wait until the clients have the topology", "")
		wakeup.Sleep(ctx, kv.IdleHeartbeatInterval-max(age, 0))
	}
}
