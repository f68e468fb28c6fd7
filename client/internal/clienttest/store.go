package clienttest

import (
	"cmp"
	"sync"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state/mvcc"
	"github.com/zorvanne/cutover/internal/state/watch"
	"github.com/zorvanne/cutover/kv"
)

// store is the data that every node of a Site serves. Its leases end only by Revoke.
type store struct {
	keys *mvcc.Store
	hub  *watch.Hub

	mutex      sync.Mutex
	compaction kv.Revision
	fence      kv.Assignment
	leases     map[kv.LeaseID]kv.Lease
	lastLease  kv.LeaseID
	replies    map[kv.RequestID]*kv.Response
}

func newStore() *store {
	s := &store{keys: mvcc.New(), leases: map[kv.LeaseID]kv.Lease{}, replies: map[kv.RequestID]*kv.Response{}}
	s.hub = watch.NewHub(s.keys)
	s.hub.Advance(s.keys.GetRevision(), 0)
	return s
}

func (s *store) executeRequest(request *kv.Request) (*kv.Response, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if reply := s.replies[request.ID]; reply != nil {
		return reply, nil
	}
	if request.IsWrite() && request.GroupEpoch != 0 && request.GroupEpoch < s.fence.Epoch {
		return nil, &kv.Error{Code: kv.CodeFenced, Message: "group has moved", Assignment: s.fence}
	}
	response := &kv.Response{}
	if err := s.applyRequest(request, response); err != nil {
		return nil, err
	}
	response.Revision = s.keys.GetRevision()
	s.hub.Advance(response.Revision, s.compaction)
	if request.ID.Writer != 0 {
		s.replies[request.ID] = response
	}
	return response, nil
}

func (s *store) applyRequest(request *kv.Request, response *kv.Response) (err error) {
	switch {
	case request.GetRevision != nil:
	case request.Compact != nil:
		s.compaction = request.Compact.Revision
	case request.Grant != nil:
		s.lastLease++
		id := cmp.Or(request.Grant.ID, s.lastLease)
		granted := kv.Lease{ID: id, TTLSeconds: request.Grant.TTLSeconds}
		if request.Grant.ID != 0 {
			granted.GrantID = replication.ComputeGrantID(request.ID)
		}
		s.leases[id], response.Leases = granted, []kv.Lease{granted}
	case request.Revoke != nil:
		if stored, found := s.leases[request.Revoke.ID]; !found ||
			request.Revoke.ChecksGrant && request.Revoke.GrantID != stored.GrantID {
			return kv.ErrLeaseNotFound
		}
		delete(s.leases, request.Revoke.ID)
		s.keys.DeleteLeaseKeys(request.Revoke.ID, 0)
	case request.Renew != nil:
		for _, id := range request.Renew.IDs {
			response.Leases = append(response.Leases,
				kv.Lease{ID: id, TTLSeconds: s.leases[id].TTLSeconds, GrantID: s.leases[id].GrantID})
		}
	case request.InspectLease != nil:
		stored := s.leases[request.InspectLease.ID]
		response.Leases = []kv.Lease{
			{ID: request.InspectLease.ID, TTLSeconds: stored.TTLSeconds, GrantID: stored.GrantID},
		}
	default:
		response.Result, _, err = s.keys.Execute(&request.Op, mvcc.Environment{
			Compaction: s.compaction,
			HasLease: func(id kv.LeaseID) bool {
				stored, expected := s.leases[id], request.ExpectedLease
				return stored.TTLSeconds != 0 &&
					(expected == nil || id != expected.ID || stored.GrantID == expected.GrantID)
			},
		})
	}
	return err
}
