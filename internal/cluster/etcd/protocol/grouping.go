package protocol

import (
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/zorvanne/cutover/kv"
)

// etcd's --max-txn-ops bounds the sum of the longest lists along a path of nested transactions. A branch of 128
// operations leaves no room for the fence, but 11 nested groups of 12 do, and have the same effect. Comparisons cannot
// be grouped, because all of them lie on the path to the branch that they guard.

const (
	// fenceOperationCount is the most that Wrap or WrapRead adds to that sum.
	fenceOperationCount = 2
	// minGroupCount is about the square root of kv.MaxTxnOps, which minimizes the sum.
	minGroupCount = 11
)

// GroupOperations returns request, or an equivalent transaction if only that leaves room for the fence.
func GroupOperations(request *pb.TxnRequest) *pb.TxnRequest {
	if count := countPathOperations(request); count > kv.MaxTxnOps-fenceOperationCount {
		if grouped := groupTransaction(request); countPathOperations(grouped) < count {
			return grouped
		}
	}
	return request
}

func countPathOperations(request *pb.TxnRequest) int {
	nestedCount := 0
	for _, branch := range [][]*pb.RequestOp{request.Success, request.Failure} {
		for _, operation := range branch {
			if nested := operation.GetRequestTxn(); nested != nil {
				nestedCount = max(nestedCount, countPathOperations(nested))
			}
		}
	}
	return max(len(request.Compare), len(request.Success), len(request.Failure)) + nestedCount
}

// getGroupSize is at most 1 for a branch of request that stays as it is.
func getGroupSize(request *pb.TxnRequest, branch []*pb.RequestOp) int {
	groupCount := max(len(request.Compare), minGroupCount)
	return (len(branch) + groupCount - 1) / groupCount
}

func groupTransaction(request *pb.TxnRequest) *pb.TxnRequest {
	groupBranch := func(branch []*pb.RequestOp) (groups []*pb.RequestOp) {
		branch = slices.Clone(branch)
		for index, operation := range branch {
			if nested := operation.GetRequestTxn(); nested != nil {
				branch[index] = newNested(groupTransaction(nested))
			}
		}
		size := getGroupSize(request, branch)
		if size <= 1 {
			return branch
		}
		for group := range slices.Chunk(branch, size) {
			groups = append(groups, newNested(&pb.TxnRequest{Success: group}))
		}
		return groups
	}
	return &pb.TxnRequest{
		Compare: request.Compare, Success: groupBranch(request.Success), Failure: groupBranch(request.Failure),
	}
}

// UngroupResponses makes response that of request. It answers another transaction, which GroupOperations has returned.
func UngroupResponses(request *pb.TxnRequest, response *pb.TxnResponse) {
	branch := request.Failure
	if response.Succeeded {
		branch = request.Success
	}
	if groups := response.Responses; getGroupSize(request, branch) > 1 {
		response.Responses = nil
		for _, group := range groups {
			response.Responses = append(response.Responses, group.GetResponseTxn().Responses...)
		}
	}
	for index, operation := range branch {
		if nested := operation.GetRequestTxn(); nested != nil {
			UngroupResponses(nested, response.Responses[index].GetResponseTxn())
		}
	}
}
