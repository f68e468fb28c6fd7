package simulation

import (
	"fmt"
	"time"

	"github.com/zorvanne/cutover/internal/state/lease"
	"github.com/zorvanne/cutover/internal/store/serving"
	"github.com/zorvanne/cutover/kv"
)

const (
	clientInterval = 250 * time.Millisecond
	leaseTTL       = 2 * time.Second
	// longestTTL is what a node grants for leaseTTL.
	longestTTL = max(leaseTTL, lease.MinTTLSeconds*time.Second)
	lockKey    = "lock"
)

var (
	groupNames = []string{"billing", "routing"}
	dataKeys   = []string{"a", "b", "c"}
)

// client has one operation in progress, which it retries on any node, and may hold a lease.
type client struct {
	*site
	id         kv.ClientID
	group      string
	assignment kv.Assignment
	// routing is nil on a site without gateways. With it, session is nil while there is no active one.
	routing     *routing
	session     *node
	minRevision kv.Revision
	sequence    kv.RequestSequence
	renewals    kv.RenewalSequencer
	// retry sends the operation in progress again. It is nil if there is none.
	retry func()
	// lease is nil if the client has none.
	lease *leaseRecord
	// writeStartedAt is when the latest successful write was first sent.
	writeStartedAt time.Duration
}

// newClient returns a client that has seen nothing, and starts on any node.
func newClient(s *site, index int) *client {
	s.checker.lastClient += 301
	c := &client{site: s, id: s.checker.lastClient, group: groupNames[index%len(groupNames)], session: s.drawNode()}
	c.renewals.Writer = kv.WriterID(c.id)
	if len(s.gateways) > 0 {
		c.routing = newRouting(c, index)
	}
	return c
}

func (s *site) drawNode() *node {
	return drawElement(s.scheduler, drawElement(s.scheduler, []*cluster{s.source, s.target}).nodes)
}

// runClients keeps the client at index running, and replaces it now and then.
func (s *site) runClients(index int) {
	s.runEvery(clientInterval, func() {
		if !s.keepsClients && (s.clients[index].id < s.checker.firstClient || !s.leasesEnded && s.drawChance(0.01)) {
			s.clients[index] = newClient(s, index)
		}
		c := s.clients[index]
		if c.routing == nil {
			c.followNotices()
		}
		if c.lease != nil && c.drawChance(0.5) {
			c.renewLease(c.lease)
		}
		if c.retry == nil {
			c.startOperation()
		} else {
			c.retry()
		}
	})
}

func isServing(n *node) bool { return n.status != nil && n.status.Serving }

func (c *client) learnAssignment(assignment kv.Assignment) {
	c.checker.checkAssignment(c.group, assignment)
	if assignment.Epoch > c.assignment.Epoch {
		c.assignment = assignment
	}
}

// followNotices keeps the session on a serving node, of the assigned cluster if possible.
func (c *client) followNotices() {
	if n := c.session; !n.down && n.view.IsReady() && c.drawChance(0.7) {
		c.learnAssignment(n.view.Control.Routes.Get(c.group).GetAssignment(c.id))
	}
	home := c.getCluster(c.assignment.Cluster)
	for _, candidate := range []*cluster{home, home.peer} {
		if c.session.cluster == candidate && isServing(c.session) {
			return
		}
		if n := drawElement(c.scheduler, candidate.nodes); isServing(n) {
			c.session = n
			return
		}
	}
}

// sendRequest sends one attempt, sometimes to a node that the client has no reason to trust.
func (c *client) sendRequest(request *kv.Request, handle func(*kv.Response, *kv.Error)) {
	switch {
	case c.routing != nil:
		c.routing.sendRequest(request, handle)
	case c.drawChance(0.3):
		c.callNode(c.drawNode(), request, handle)
	default:
		c.callNode(c.session, request, handle)
	}
}

func (c *client) callNode(n *node, request *kv.Request, handle func(*kv.Response, *kv.Error)) {
	n.receive(func() {
		n.startCall(request, serving.LocalOrigin, func(response *kv.Response, err *kv.Error) {
			c.send(func() { handle(response, err) })
		})
	})
}

// run retries request until it has a definite reply, and calls complete with it.
// The checker also sees the replies to the other attempts.
func (c *client) run(request kv.Request, complete func(*kv.Response)) {
	request.Floor, request.Group = c.minRevision, c.group
	if request.IsWrite() {
		c.sequence++
		request.ID, request.OldestPending = kv.RequestID{Writer: kv.WriterID(c.id), Sequence: c.sequence}, c.sequence
	}
	startedAt, done, operation := c.Now, false, c.checker.beginOperation(&request)
	c.retry = func() {
		attempt := request
		attempt.GroupEpoch = c.assignment.Epoch
		c.sendRequest(&attempt, func(response *kv.Response, err *kv.Error) {
			switch {
			case err != nil && err.Code == kv.CodeFenced:
				c.coverage["fenced write"]++
				c.learnAssignment(err.Assignment)
				return
			case err != nil && (err.Code == kv.CodeUnavailable || err.Code == kv.CodeUnknownOutcome && done):
				return
			}
			if c.checker.isPromised(c.id) {
				c.checker.checkReply(operation, response, err)
			}
			if done {
				return
			}
			done, c.retry = true, nil
			if err != nil {
				return
			}
			c.minRevision = max(c.minRevision, response.Revision)
			if request.IsWrite() {
				c.writeStartedAt, c.longestWrite = startedAt, max(c.longestWrite, c.Now-startedAt)
			}
			complete(response)
		})
	}
	c.retry()
}

// newPut returns a put whose value identifies the client's next write.
func (c *client) newPut(key string, lease kv.LeaseID) kv.Op {
	return kv.Op{
		Put: &kv.PutRequest{Key: []byte(key), Value: fmt.Appendf(nil, "%d/%d", c.id, c.sequence+1), Lease: lease},
	}
}

func (c *client) startOperation() {
	ignoreResponse := func(*kv.Response) {}
	switch choice := c.random.IntN(20); {
	case choice < 6:
		c.run(kv.Request{Op: c.newPut(drawElement(c.scheduler, dataKeys), 0)}, ignoreResponse)
	case choice < 14:
		c.run(kv.Request{Op: kv.Op{Range: &kv.RangeRequest{Keys: kv.Prefix("")}}, Monotonic: choice < 8},
			ignoreResponse)
	case choice < 16:
		c.run(kv.Request{Compact: &kv.CompactRequest{Revision: c.minRevision}}, ignoreResponse)
	case c.lease != nil:
		c.useLease(c.lease)
	case !c.leasesEnded:
		c.grantLease()
	}
}

func (c *client) grantLease() {
	sentAt, sendTime := c.Now, c.GetTime()
	c.run(kv.Request{Grant: &kv.GrantRequest{TTLSeconds: int64(leaseTTL / time.Second)}}, func(response *kv.Response) {
		c.lease = c.checker.addLease(c.id, response.Leases[0].ID, sentAt+getGrantedTTL(response))
		c.lease.clockSample = kv.LeaseClockSample{Reading: response.LeaseClock, SentAt: sendTime}
		c.run(kv.Request{Op: c.newPut(c.lease.getKey(), c.lease.id)}, func(*kv.Response) {})
	})
}

func (c *client) useLease(lease *leaseRecord) {
	switch choice := c.random.IntN(8); choice {
	case 0:
		c.lease = nil // The holder dies.
	case 1:
		c.lease, lease.revoked = nil, true
		c.run(kv.Request{Revoke: &kv.RevokeRequest{ID: lease.id}}, func(*kv.Response) {})
	case 2, 3:
		c.run(kv.Request{InspectLease: &kv.InspectLeaseRequest{ID: lease.id}}, func(response *kv.Response) {
			if response.Leases[0].TTLSeconds == 0 {
				c.checker.recordLeaseEnd(lease)
			}
		})
	default:
		isFree := []kv.Compare{{Keys: kv.SingleKey(lockKey), Field: kv.FieldVersion}}
		c.run(kv.Request{Op: kv.Op{Txn: &kv.TxnRequest{If: isFree, Then: []kv.Op{c.newPut(lockKey, lease.id)}}}},
			func(response *kv.Response) {
				if response.Result.Txn.Succeeded {
					c.coverage["lock"]++
					c.checker.recordLockHolder(lease, response.Revision)
				}
			})
	}
}

func (c *client) renewLease(lease *leaseRecord) {
	if c.leasesEnded {
		c.lease = nil
		return
	}
	sentAt, sendTime, request := c.Now, c.GetTime(), c.renewals.NewRequest([]kv.LeaseID{lease.id})
	request.Renew.SendClocks = []time.Duration{lease.clockSample.GetSendClock(sendTime)}
	c.sendRequest(request, func(response *kv.Response, err *kv.Error) {
		switch {
		case err != nil:
		case response.Leases[0].TTLSeconds != 0:
			lease.clockSample = kv.LeaseClockSample{Reading: response.LeaseClock, SentAt: sendTime}
			c.checker.recordRenewal(lease, sentAt+getGrantedTTL(response))
		default:
			c.checker.recordLeaseEnd(lease)
			if c.lease == lease {
				c.lease = nil
			}
		}
	})
}

// getGrantedTTL returns the TTL in the reply to a grant or a renewal, which can exceed the requested one.
func getGrantedTTL(response *kv.Response) time.Duration {
	return time.Duration(response.Leases[0].TTLSeconds) * time.Second
}
