package history

import (
	"slices"
	"time"

	"github.com/zorvanne/cutover/kv"
)

func (s *simulation) startClient() *simulatedClient {
	c := &simulatedClient{writer: s.writers[s.random.IntN(len(s.writers))]}
	c.id = c.writer.StartClient(0, []string{"group_1", "group_2"}[s.random.IntN(2)])
	s.grantLease(c)
	s.openWatch(c, Scope{ScopeKey, s.drawKeys(1)[0]})
	if s.random.IntN(3) == 0 {
		s.openWatch(c, Scope{ScopePrefix, s.drawPrefix()})
	}
	return c
}

func (s *simulation) drawPrefix() Key {
	return NewKey(s.random.IntN(2), s.random.Uint64N(s.store.keyspaces[dataKeyspace].PrefixCount))
}

// drawKeys returns up to maxCount consecutive keys of a prefix, most often the first keys.
func (s *simulation) drawKeys(maxCount int) []Key {
	first := s.random.Uint64N(1 + s.random.Uint64N(uint64(s.keyCount)))
	var keys []Key
	for i := range uint64(1 + s.random.IntN(maxCount)) {
		keys = append(keys, NewKey(dataKeyspace, first+i*s.store.keyspaces[dataKeyspace].PrefixCount))
	}
	return keys
}

// sendCall executes call after a delay and returns it after another. If c crashes
// first, the call is lost or executed, possibly much later.
func (s *simulation) sendCall(c *simulatedClient, call Invocation, onReply func(Reply)) {
	call.Client = c.id
	id, delay := c.writer.Invoke(&call), s.drawDelay(maxNetworkDelay)
	if call.Type == Put && c.pausedUntil == 0 && s.triggerBug(bugStalledWrite) {
		s.scheduleTask(200*millisecond, func() { c.writer.Return(id, new(s.executeCall(id, &call))) })
		return
	}
	s.scheduleTask(delay, func() {
		if c.isCrashed {
			if s.random.IntN(3) > 0 {
				s.scheduleTask(s.drawDelay(simulatedTTL/8), func() { s.executeCall(id, &call) })
			}
			// Some abandoned calls return an error, and the others never return.
			if s.random.IntN(2) == 0 {
				c.writer.Return(id, &Reply{Outcome: OutcomeUnknown})
			}
			return
		}
		reply := s.executeCall(id, &call)
		s.scheduleOnClient(c, s.drawDelay(maxNetworkDelay), func() {
			s.corruptItems(bugCorruptRead, reply.Items)
			c.writer.Return(id, &reply)
			if onReply != nil {
				onReply(reply)
			}
		})
	})
}

func (s *simulation) executeCall(id OperationID, call *Invocation) Reply {
	store := &s.store
	switch {
	case call.Type == Grant:
		s.lastLease++
		store.leases[s.lastLease] = &simulatedLease{keys: map[Key]bool{}}
		s.extendLease(s.lastLease)
		return Reply{Outcome: OutcomeOK, Revision: store.revision, Lease: s.lastLease}
	case call.Type == Renew && store.leases[call.Leases[0]] == nil:
		return Reply{Outcome: OutcomeOK, MissingLeases: call.Leases}
	case call.Type == Renew:
		s.extendLease(call.Leases[0])
		if id := call.Leases[0]; len(store.leases[id].keys) > 0 && s.triggerBug(bugEarlyExpiry) {
			store.endLease(id)
		}
		return Reply{Outcome: OutcomeOK}
	}
	if reply, isBuggy := s.executeBuggyCall(id, call); isBuggy {
		return reply
	}
	return store.executeCall(id, call)
}

// executeBuggyCall plants only bugs whose effect a client is certain to record.
func (s *simulation) executeBuggyCall(id OperationID, call *Invocation) (Reply, bool) {
	store := &s.store
	switch {
	case call.Type == Put && s.triggerBug(bugLostWrite):
		return Reply{Outcome: OutcomeOK, Revision: store.revision + 1}, true
	case call.Type == Put && s.triggerBug(bugRepeatedPut):
		store.executeCall(id, call)
		return store.executeCall(id, call), true
	case call.Type == Get && s.triggerBug(bugStaleRead):
		return Reply{Outcome: OutcomeOK, Revision: 1}, true
	case call.Type == Lock && store.getItem(call.Keys[0]).Version != 0 && store.leases[call.Lease] != nil &&
		s.triggerBug(bugDoubleLock):
		store.putKeys(call.Keys, id, call.Lease)
		return Reply{Outcome: OutcomeOK, Revision: store.revision}, true
	}
	return Reply{}, false
}

func (s *simulation) extendLease(id kv.LeaseID) {
	lease := s.store.leases[id]
	lease.deadline = s.now + simulatedTTL
	s.scheduleTask(simulatedTTL+s.drawDelay(100*millisecond), func() {
		if s.store.leases[id] == nil || s.now < lease.deadline {
			return
		}
		isAbandoned := !slices.ContainsFunc(s.clients, func(c *simulatedClient) bool { return c.lease == id })
		if isAbandoned && len(lease.keys) > 0 && s.triggerBug(bugImmortalLease) {
			delete(s.store.leases, id)
		} else {
			s.store.endLease(id)
		}
	})
}

func (s *simulation) grantLease(c *simulatedClient) {
	c.lease = 0
	s.sendCall(c, Invocation{Type: Grant, TTL: time.Duration(simulatedTTL) * time.Microsecond}, func(reply Reply) {
		c.lease = reply.Lease
		s.sendCall(c, Invocation{Type: Put, Keys: []Key{NewKey(leaseKeyspace, uint64(c.lease))}, Lease: c.lease}, nil)
		s.renewLease(c, c.lease)
	})
}

func (s *simulation) renewLease(c *simulatedClient, lease kv.LeaseID) {
	s.scheduleOnClient(c, simulatedTTL/3, func() {
		if c.lease != lease {
			return
		}
		s.sendCall(c, Invocation{Type: Renew, Leases: []kv.LeaseID{lease}}, func(reply Reply) {
			if len(reply.MissingLeases) == 0 {
				s.renewLease(c, lease)
			} else if c.lease == lease {
				c.writer.RecordLeaseLost(c.id, lease)
				s.grantLease(c)
			}
		})
	})
}

func (s *simulation) startOperation() {
	index := s.random.IntN(len(s.clients))
	c := s.clients[index]
	if s.now < c.pausedUntil {
		return
	}
	switch choice := s.random.IntN(100); {
	case choice < 30:
		s.sendCall(c, Invocation{Type: Get, Scope: Scope{ScopeKey, s.drawKeys(1)[0]}}, nil)
	case choice < 40:
		call := Invocation{Type: Range, Scope: Scope{ScopePrefix, s.drawPrefix()}, Limit: s.random.IntN(6)}
		call.From, call.HasFrom, call.ExcludeFrom = call.Scope.Key, s.random.IntN(2) == 0, s.random.IntN(2) == 0
		s.sendCall(c, call, nil)
	case choice < 60:
		s.sendCall(c, Invocation{Type: Put, Keys: s.drawKeys(3)}, nil)
	case choice < 75:
		s.sendCall(c, Invocation{Type: Delete, Keys: s.drawKeys(3)}, nil)
	case choice < 85:
		s.compareAndSwap(c)
	case c.lease != 0:
		s.attemptLock(c)
	}
	s.injectClientFault(index)
}

// injectClientFault acts while the client has a request outstanding. It does nothing
// just before and after a planted bug, whose evidence a crash could remove.
func (s *simulation) injectClientFault(index int) {
	c := s.clients[index]
	if s.bug != bugNone && s.bug != bugImmortalLease && s.now > simulatedLoadTime/2-second {
		return
	}
	switch choice := s.random.IntN(s.operationCount / s.clientCount * 2); {
	case choice < 10:
		s.scheduleOnClient(c, s.drawDelay(maxNetworkDelay), func() {
			c.writer.CrashClient(c.id)
			c.isCrashed, s.clients[index] = true, s.startClient()
		})
	case choice == 10:
		c.writer.BeginFault(c.id, FaultPause)
		c.pausedUntil = s.now + s.drawDelay(2*simulatedTTL)
		s.scheduleTask(c.pausedUntil-s.now, func() { c.writer.EndFault(c.id, FaultPause) })
	case choice == 11 && c.lease != 0:
		s.sendCall(c, Invocation{Type: Revoke, Lease: c.lease}, nil)
		s.grantLease(c)
	}
}

func (s *simulation) compareAndSwap(c *simulatedClient) {
	keys := s.drawKeys(1)
	s.sendCall(c, Invocation{Type: Get, Scope: Scope{ScopeKey, keys[0]}}, func(reply Reply) {
		swap := Invocation{Type: Swap, Keys: keys}
		if len(reply.Items) > 0 {
			swap.Revision = reply.Items[0].ModRevision
		}
		s.sendCall(c, swap, nil)
	})
}

func (s *simulation) attemptLock(c *simulatedClient) {
	keys := []Key{NewLockKey(lockKeyspace, s.random.Uint64N(uint64(s.clientCount)))}
	s.sendCall(c, Invocation{Type: Lock, Keys: keys, Lease: c.lease}, func(reply Reply) {
		if reply.Outcome != OutcomeOK {
			return
		}
		c.writer.RecordToken(c.id, keys[0], reply.Revision)
		s.scheduleOnClient(c, s.drawDelay(300*millisecond), func() {
			c.writer.RecordToken(c.id, keys[0], reply.Revision)
			s.sendCall(c, Invocation{Type: Unlock, Keys: keys, Revision: reply.Revision}, nil)
		})
	})
}
