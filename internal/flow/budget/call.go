package budget

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/zorvanne/cutover/internal/flow/upstream"
	"github.com/zorvanne/cutover/kv"
)

// SmallReplyBytes is the size up to which a reply needs no reservation.
const SmallReplyBytes = upstream.SmallReplyBytes

// readLimits are the values of kv.Request.MaxReplyBytes with which a read is tried. The second holds the largest value.
var readLimits = [...]int64{SmallReplyBytes, 2 << 20, 16 << 20, 128 << 20, kv.MaxReadReplyBytes}

// Call is what one request holds of an account. Only RecordUpstreamReply may run concurrently with its methods.
type Call struct {
	account                  *Account
	requestBytes, replyBytes int64
	// upstreamBytes is the size of the reply that another server has sent for the call.
	upstreamBytes atomic.Int64
}

// Start makes the call the owner of requestBytes, which the caller has taken from the Requests of account.
func (c *Call) Start(account *Account, requestBytes int64) {
	c.account, c.requestBytes = account, requestBytes
}

// TryReserve adds size bytes to the request, if the account has room for them.
func (c *Call) TryReserve(size int64) bool {
	isReserved := c.account.TryReserve(Requests, size)
	if isReserved {
		c.AddRequestBytes(size)
	}
	return isReserved
}

// AddRequestBytes makes the call the owner of size more bytes, as Start does.
func (c *Call) AddRequestBytes(size int64) { c.requestBytes += size }

// DoFunc executes a request, as kv.Service.Do does.
type DoFunc func(context.Context, *kv.Request) (*kv.Response, error)

// Do calls do, and returns once the account has room for the reply. It may set request.MaxReplyBytes.
//
// The size of a read's reply is not known in advance, so a read without MaxReplyBytes is repeated with growing limits,
// each reserved first. The servers to which it is forwarded see the limit, and reserve the same.
func (c *Call) Do(ctx context.Context, request *kv.Request, do DoFunc) (*kv.Response, error) {
	switch {
	case request.Renew != nil:
		return do(ctx, request)
	case request.IsWrite():
		return c.doWrite(ctx, request, do)
	case request.MaxReplyBytes != 0:
		return c.doRead(ctx, request, do)
	}
	for index := 0; ; index++ {
		request.MaxReplyBytes = readLimits[index]
		response, err := c.doRead(ctx, request, do)
		if err == nil || index == len(readLimits)-1 || !errors.Is(err, kv.ErrReplyTooLarge) {
			return response, err
		}
		if sized, isSized := errors.AsType[*ReplySizeError](err); isSized {
			for index+2 < len(readLimits) && readLimits[index+1] < sized.Size {
				index++
			}
		}
		// A hedged copy of the last attempt may still be encoding request.
		request = new(*request)
		if err := convertToMonotonic(ctx, request, do); err != nil {
			return nil, err
		}
	}
}

// convertToMonotonic replaces a linearizable read of keys by a monotonic one from the current revision, which is as
// recent. Otherwise it would hold its reservation while it waits for a quorum, and block the reads that need none.
// Leases have no revisions.
func convertToMonotonic(ctx context.Context, request *kv.Request, do DoFunc) error {
	if request.Monotonic || !request.Op.IsReadOnly() {
		return nil
	}
	barrier := *request
	barrier.Op, barrier.GetRevision = kv.Op{}, &kv.RevisionRequest{}
	response, err := do(ctx, &barrier)
	if err == nil {
		request.Monotonic, request.Floor = true, max(request.Floor, response.Revision)
	}
	return err
}

func (c *Call) doRead(ctx context.Context, request *kv.Request, do DoFunc) (*kv.Response, error) {
	if err := c.ReserveReply(ctx, int64(request.GetMaxReplyBytes())); err != nil {
		return nil, err
	}
	return do(ctx, request)
}

// doWrite cannot know the reply's size before the write takes effect. Unless do has reserved enough for an estimate,
// it waits between that and the encoding.
func (c *Call) doWrite(ctx context.Context, request *kv.Request, do DoFunc) (*kv.Response, error) {
	response, err := do(c.NewWriteContext(ctx), request)
	if err != nil || response == nil {
		return nil, err
	}
	if size := response.Result.GetSize(); size > SmallReplyBytes {
		if err := c.ReserveWriteReply(ctx, size, countKeys(&response.Result)); err != nil {
			return nil, err
		}
	}
	return response, nil
}

// NewWriteContext returns the context of a write, for FindWrite and ReserveWriteReply.
func (c *Call) NewWriteContext(ctx context.Context) context.Context {
	return upstream.NewContext(ctx, c)
}

// RecordUpstreamReply implements upstream.Call.
func (c *Call) RecordUpstreamReply(size int) { c.upstreamBytes.Store(int64(size)) }

// FindWrite returns the call that has made ctx with NewWriteContext, or nil.
func FindWrite(ctx context.Context) *Call {
	call, _ := upstream.FindCall(ctx).(*Call)
	return call
}

// TryReserveReply reports whether the call holds size bytes for its reply, and takes them if there is room now.
func (c *Call) TryReserveReply(size int64) bool {
	if size > c.replyBytes && c.account.TryReserve(Replies, size-c.replyBytes) {
		c.replyBytes = size
	}
	return size <= c.replyBytes
}

// ReserveWriteReply waits for room for a write's reply of size bytes and keyCount keys, and charges what it holds
// meanwhile.
func (c *Call) ReserveWriteReply(ctx context.Context, size int, keyCount int64) error {
	if int64(size) <= c.replyBytes {
		return nil
	}
	// The keys and values of a local reply are the store's.
	heldBytes := c.upstreamBytes.Load() + keyCount*kv.KeyValueOverheadBytes
	c.account.Charge(Requests, heldBytes)
	c.requestBytes += heldBytes
	return c.ReserveReply(ctx, int64(size))
}

func countKeys(result *kv.OpResult) (keyCount int64) {
	switch {
	case result.Range != nil:
		return int64(len(result.Range.KVs))
	case result.Delete != nil:
		return int64(len(result.Delete.Previous))
	case result.Txn != nil:
		for index := range result.Txn.Results {
			keyCount += countKeys(&result.Txn.Results[index])
		}
	}
	return keyCount
}

// ReserveReply waits for room for a reply of size bytes. It releases the earlier reservation first: calls that held
// bytes while they wait could deadlock.
func (c *Call) ReserveReply(ctx context.Context, size int64) error {
	c.account.Release(Replies, c.replyBytes)
	c.replyBytes = 0
	if size <= SmallReplyBytes {
		return nil
	}
	if err := c.account.Reserve(ctx, Replies, size); err != nil {
		return err
	}
	c.replyBytes = size
	return nil
}

// Finish replaces what the call holds with the charge for its encoded reply or error, of size bytes.
func (c *Call) Finish(size int) Unsent {
	unsent := Unsent{c.account, Requests, int64(size)}
	var changes Limits
	if c.replyBytes > 0 {
		unsent.kind = Replies
	}
	changes[unsent.kind] = unsent.size
	c.account.Charge(Requests, changes[Requests]-c.requestBytes)
	c.account.Charge(Replies, changes[Replies]-c.replyBytes)
	c.requestBytes, c.replyBytes = 0, 0
	c.account.BeginTransfer()
	return unsent
}
