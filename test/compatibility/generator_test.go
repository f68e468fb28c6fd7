//go:build external

package compatibility

import (
	"math/rand/v2"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// keyUniverse has 12 keys. etcd's sort is stable up to that size, so the order of ties is defined.
var keyUniverse = []string{"a", "a/1", "a/2", "a/3", "b", "b/1", "b/2", "b\x00", "c", "c/1", "\xff", "\xff\xff"}

var leaseIDs = []int64{1, 2, 3, -4, 1 << 62}

// generator makes random requests, valid and invalid.
type generator struct {
	random *rand.Rand
	// head and compaction are the store's revisions, which the caller keeps current.
	head, compaction int64
}

func pickOne[T any](g *generator, values ...T) T { return values[g.random.IntN(len(values))] }

func (g *generator) drawPercent(percent float64) bool { return g.random.Float64()*100 < percent }

// drawOrZero returns value with a probability of percent, and otherwise the zero value.
func drawOrZero[T any](g *generator, percent float64, value T) (result T) {
	if g.drawPercent(percent) {
		return value
	}
	return result
}

func (g *generator) drawKey() []byte {
	return drawOrZero(g, 99, []byte(pickOne(g, keyUniverse...)))
}

func (g *generator) drawValue() []byte { return []byte(pickOne(g, "", "x", "y", "z", "xy", "\x00")) }

// drawRange returns one key, or a range that may be empty, inverted, unbounded or everything.
func (g *generator) drawRange(rangePercent float64) (key, end []byte) {
	switch {
	case !g.drawPercent(rangePercent):
		return g.drawKey(), nil
	case g.drawPercent(25):
		return []byte{0}, []byte{0}
	case g.drawPercent(30):
		return g.drawKey(), []byte{0}
	case g.drawPercent(50):
		return []byte("a"), []byte(pickOne(g, "a0", "b0", "c0"))
	}
	return g.drawKey(), g.drawKey()
}

// drawRevision favors recent revisions and the edges of the readable interval.
func (g *generator) drawRevision() int64 {
	readable := g.compaction + g.random.Int64N(g.head-g.compaction+1)
	recent := max(g.head-g.random.Int64N(20), 0)
	return pickOne(g, readable, readable, readable, recent, recent, recent, g.compaction-1, g.compaction,
		g.compaction+1, g.head, g.head+1, -1)
}

func (g *generator) drawRangeRequest() *pb.RangeRequest {
	request := &pb.RangeRequest{
		Revision: drawOrZero(g, 30, g.drawRevision()), Limit: drawOrZero(g, 40, g.random.Int64N(7)-1),
		SortOrder:  drawOrZero(g, 60, pb.RangeRequest_SortOrder(g.random.IntN(3))),
		SortTarget: drawOrZero(g, 60, pb.RangeRequest_SortTarget(g.random.IntN(5))),
		KeysOnly:   g.drawPercent(15), CountOnly: g.drawPercent(10),
		MinModRevision: drawOrZero(g, 10, g.drawRevision()), MaxModRevision: drawOrZero(g, 10, g.drawRevision()),
		MinCreateRevision: drawOrZero(g, 10, g.drawRevision()), MaxCreateRevision: drawOrZero(g, 10, g.drawRevision()),
	}
	request.Key, request.RangeEnd = g.drawRange(80)
	if request.SortOrder == pb.RangeRequest_NONE && request.SortTarget != pb.RangeRequest_KEY {
		request.Limit = 0 // A documented difference: etcd would sort only the first Limit+1 keys.
	}
	request.SortOrder += drawOrZero[pb.RangeRequest_SortOrder](g, 0.5, 9)
	request.SortTarget += drawOrZero[pb.RangeRequest_SortTarget](g, 0.5, 9)
	return request
}

func (g *generator) drawPutRequest(ignorePercent float64) *pb.PutRequest {
	request := &pb.PutRequest{
		Key: g.drawKey(), PrevKv: g.drawPercent(50), IgnoreValue: g.drawPercent(ignorePercent),
		IgnoreLease: g.drawPercent(ignorePercent),
	}
	if !request.IgnoreValue || g.drawPercent(10) {
		request.Value = g.drawValue()
	}
	if !request.IgnoreLease || g.drawPercent(30) {
		request.Lease = drawOrZero(g, 25, pickOne(g, leaseIDs...))
	}
	return request
}

func (g *generator) drawDeleteRequest() *pb.DeleteRangeRequest {
	key, end := g.drawRange(25)
	return &pb.DeleteRangeRequest{Key: key, RangeEnd: end, PrevKv: g.drawPercent(50)}
}

func (g *generator) drawCompare() *pb.Compare {
	compare := &pb.Compare{
		Result: pb.Compare_CompareResult(g.random.IntN(4)), Target: pb.Compare_CompareTarget(g.random.IntN(5)),
	}
	compare.Key, compare.RangeEnd = g.drawRange(25)
	// The operand usually, but not always, has the type of Target.
	switch pickOne(g, compare.Target, compare.Target, compare.Target, pb.Compare_CompareTarget(g.random.IntN(6))) {
	case pb.Compare_VERSION:
		compare.TargetUnion = &pb.Compare_Version{Version: g.random.Int64N(4)}
	case pb.Compare_CREATE:
		compare.TargetUnion = &pb.Compare_CreateRevision{CreateRevision: drawOrZero(g, 70, g.drawRevision())}
	case pb.Compare_MOD:
		compare.TargetUnion = &pb.Compare_ModRevision{ModRevision: drawOrZero(g, 70, g.drawRevision())}
	case pb.Compare_VALUE:
		compare.TargetUnion = &pb.Compare_Value{Value: g.drawValue()}
	case pb.Compare_LEASE:
		compare.TargetUnion = &pb.Compare_Lease{Lease: drawOrZero(g, 60, pickOne(g, leaseIDs...))}
	}
	return compare
}

// drawOp puts with ignore_value and ignore_lease only if withDeletes is false:
// etcd 3.7.4 does not expect an earlier op of the transaction to have deleted the key.
func (g *generator) drawOp(depth int, withDeletes bool) *pb.RequestOp {
	ignorePercent := 25.0
	if withDeletes {
		ignorePercent = 0
	}
	switch choice := g.random.IntN(200); {
	case choice == 0:
		return &pb.RequestOp{}
	case choice < 40 && depth < 3:
		return &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: g.drawTxnRequest(depth+1, withDeletes)}}
	case choice < 110:
		return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: g.drawPutRequest(ignorePercent)}}
	case choice < 140 && withDeletes:
		return &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: g.drawDeleteRequest()}}
	}
	request := g.drawRangeRequest()
	// A documented difference: only in a transaction, etcd calls a negative revision compacted.
	request.Revision = max(request.Revision, 0)
	return &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: request}}
}

func (g *generator) drawTxnRequest(depth int, withDeletes bool) *pb.TxnRequest {
	request := &pb.TxnRequest{}
	compareCount := g.random.IntN(3)
	if g.drawPercent(2) {
		compareCount = 124 + g.random.IntN(7) // Around the limit of 128.
	}
	for range compareCount {
		request.Compare = append(request.Compare, g.drawCompare())
	}
	for _, branch := range []*[]*pb.RequestOp{&request.Success, &request.Failure} {
		for range g.random.IntN(5 - min(depth, 2)) {
			*branch = append(*branch, g.drawOp(depth, withDeletes))
		}
	}
	return request
}

// drawGrantRequest never asks for a TTL so short that the lease could expire during the test.
func (g *generator) drawGrantRequest() *pb.LeaseGrantRequest {
	return &pb.LeaseGrantRequest{
		ID: pickOne(g, leaseIDs...), TTL: pickOne[int64](g, 3600, 7200, 86400, 9_000_000_000, 9_000_000_001),
	}
}

func (g *generator) drawWatchRequest() *pb.WatchCreateRequest {
	request := &pb.WatchCreateRequest{
		StartRevision: drawOrZero(g, 80, g.drawRevision()), PrevKv: g.drawPercent(50), Fragment: g.drawPercent(30),
		ProgressNotify: g.drawPercent(20), WatchId: drawOrZero(g, 40, g.random.Int64N(4)),
	}
	request.Key, request.RangeEnd = g.drawRange(70)
	for _, filter := range []pb.WatchCreateRequest_FilterType{
		pb.WatchCreateRequest_NOPUT, pb.WatchCreateRequest_NODELETE, 9,
	} {
		if g.drawPercent(20) {
			request.Filters = append(request.Filters, filter)
		}
	}
	return request
}
