package access

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"math/rand/v2"

	"github.com/zorvanne/cutover/kv"
)

// maxGrantAttempts bounds the IDs that one grant tries. With a million leases, each is in use with a probability of
// 1e-6.
const maxGrantAttempts = 4

// Do passes request to do if Check permits it, and records a denial in ProcessDenials. Exactly one server
// on a request's path may call it, because it replaces the writer.
func (p *Policy) Do(ctx context.Context, request *kv.Request,
	do func(context.Context, *kv.Request) (*kv.Response, error),
) (*kv.Response, error) {
	if p == nil {
		return do(ctx, request)
	}
	if err := p.recordDenial(p.Check(request)); err != nil {
		return nil, err
	}
	response, err := do(ctx, p.isolateRequest(request, 0))
	for attempt := byte(1); request.Grant != nil && errors.Is(err, kv.ErrLeaseExists) &&
		attempt < maxGrantAttempts; attempt++ {
		response, err = do(ctx, p.isolateRequest(request, attempt))
	}
	if err == nil && p.migration != nil {
		return p.migration.digestValues(response), nil
	}
	if err != nil || request.InspectLease == nil {
		return response, err
	}
	// A client without limits may have attached any key to the lease.
	for _, lease := range response.Leases {
		if !p.canReadAll && !p.leaseOwner.MayUse(lease.GrantID) {
			return nil, p.recordDenial(p.newLeaseDenial("inspect", lease.ID))
		}
		for _, key := range lease.Keys {
			if p.checkRead(kv.KeyRange{Key: key}) != nil {
				return nil, p.recordDenial(p.newDenial("read one of the keys of the lease"))
			}
		}
	}
	return response, nil
}

// AdmitToBatch reports whether request, which is batchable, may bypass Do. It then completes request as Do would.
func (p *Policy) AdmitToBatch(request *kv.Request) bool {
	if p == nil {
		return true
	}
	request.LeaseOwner = p.leaseOwner
	return p.migration == nil && p.Check(request) == nil
}

// AdmitRead is Do for a watch or a snapshot of keys: it returns and records the denial, if any.
func (p *Policy) AdmitRead(keys kv.KeyRange) error {
	// A migration's policy belongs to a session, whose updates pass through HideValues.
	if p == nil || p.migration != nil {
		return nil
	}
	return p.recordDenial(p.Check(&kv.Request{Op: kv.Op{Range: &kv.RangeRequest{Keys: keys}}}))
}

// isolateRequest names the client as the owner of its leases, and gives a grant an ID with its tag. It also replaces
// the writer by a one-way function of it, so that the client can neither get nor discard the recorded replies of
// another. Each attempt has its own writer, and so its own reply.
func (p *Policy) isolateRequest(request *kv.Request, attempt byte) *kv.Request {
	isolated := *request
	isolated.LeaseOwner = p.leaseOwner
	if request.ID.Writer != 0 {
		input := binary.LittleEndian.AppendUint64(make([]byte, 0, 128), uint64(request.ID.Writer))
		digest := sha256.Sum256(append(append(input, attempt), p.identity...))
		isolated.ID.Writer = kv.WriterID(binary.LittleEndian.Uint64(digest[:]) | 1)
	}
	if request.Grant != nil {
		isolated.Grant = new(*request.Grant)
		isolated.Grant.ID = kv.LeaseID(int64(p.leaseTag)<<leaseSerialBits | rand.Int64N(1<<leaseSerialBits))
	}
	return &isolated
}

func (p *Policy) recordDenial(err error) error {
	if err != nil {
		ProcessDenials.record(p.identity, err)
	}
	return err
}
