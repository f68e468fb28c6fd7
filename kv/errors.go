package kv

import (
	"errors"
	"fmt"
	"time"
)

// Code classifies an Error. The values are part of the wire and disk formats.
type Code uint8

// The codes. Unless its comment says otherwise, a request that gets one had no effect.
const (
	// CodeUnavailable means that this node or connection cannot answer now.
	// A write may have taken effect; a retry with the same RequestID is safe.
	CodeUnavailable Code = iota + 1
	// CodeUnknownOutcome means that a write may or may not have taken effect.
	CodeUnknownOutcome
	// CodeFenced means that the group has moved; see Error.Assignment.
	CodeFenced
	// CodeCompacted means that the revision is too old; see Error.CompactRevision.
	CodeCompacted
	CodeFutureRevision
	CodeLeaseNotFound
	CodeLeaseExists
	CodeLeaseTTLTooLarge
	CodeEmptyKey
	CodeKeyNotFound
	CodeValueProvided
	CodeLeaseProvided
	CodeTooManyOps
	CodeDuplicateKey
	CodeRequestTooLarge
	CodeInvalidSort
	CodeInvalidRequest
	// CodeLimitExceeded means that a stated limit, such as watches per session, was reached.
	CodeLimitExceeded
	// CodeNoSpace means that the database has reached its size limit.
	CodeNoSpace
	// CodeRefused means that a replication call does not fit the cluster's state.
	CodeRefused
	// CodeIncompatible means that the other side speaks another protocol version.
	CodeIncompatible
	CodePermissionDenied
	// CodeReplyTooLarge means that the reply, or the number of keys examined for it, would exceed a stated limit.
	CodeReplyTooLarge
	// CodeOverloaded means that the node shed this copy of the request; see Error.RetryAfter. An earlier copy may still
	// take effect.
	CodeOverloaded
	// CodeLockDelay refuses a write that puts a key with a lease, for a time after a restore; see
	// Error.RetryAfter.
	CodeLockDelay
)

// Error is an error that crosses the network. errors.Is compares only Code.
type Error struct {
	Code    Code   `field:"1"`
	Message string `field:"2"`
	// CompactRevision is the oldest revision that can still be read or watched.
	CompactRevision Revision `field:"3"`
	// Assignment is the group's current assignment, with CodeFenced.
	Assignment Assignment `field:"4"`
	// RevisionBytes is the size of the revision that ended a watch with CodeReplyTooLarge.
	RevisionBytes int64 `field:"5"`
	// RetryAfter is the wait before another attempt, with CodeOverloaded or CodeLockDelay.
	RetryAfter time.Duration `field:"6"`
}

// Targets for errors.Is.
var (
	ErrUnavailable    = &Error{Code: CodeUnavailable, Message: "node is unavailable"}
	ErrUnknownOutcome = &Error{Code: CodeUnknownOutcome, Message: "outcome of the write is unknown"}
	ErrFenced         = &Error{Code: CodeFenced, Message: "client group has moved"}
	ErrCompacted      = &Error{Code: CodeCompacted, Message: "revision has been compacted"}
	ErrFutureRevision = &Error{Code: CodeFutureRevision, Message: "revision is in the future"}
	ErrLeaseNotFound  = &Error{Code: CodeLeaseNotFound, Message: "lease not found"}
	ErrLeaseExists    = &Error{Code: CodeLeaseExists, Message: "lease already exists"}
	ErrOverloaded     = &Error{Code: CodeOverloaded, Message: "node is overloaded"}
	ErrLockDelay      = &Error{Code: CodeLockDelay, Message: "locks are delayed after a restore"}
	ErrRefused        = &Error{Code: CodeRefused, Message: "call refused"}
	ErrIncompatible   = &Error{Code: CodeIncompatible, Message: "incompatible protocol version"}
)

// NewError returns an Error with a formatted message.
func NewError(code Code, format string, arguments ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// NewCompactedError reports that requested is older than oldest.
func NewCompactedError(requested, oldest Revision) *Error {
	err := NewError(CodeCompacted, "revision %d has been compacted; the oldest available revision is %d", requested,
		oldest)
	err.CompactRevision = oldest
	return err
}

// NewEmptyClusterError reports that cluster holds no keyspace.
func NewEmptyClusterError(cluster ClusterName) *Error {
	return NewError(CodeUnavailable,
		"cluster %s holds no keyspace: a new site needs `cutover init`, and the standby of a migration needs a seed",
		cluster)
}

// ConvertError returns the *Error in err's chain, or else err's text with
// CodeUnavailable. It returns nil for nil.
func ConvertError(err error) *Error {
	if err == nil {
		return nil
	}
	if converted, ok := errors.AsType[*Error](err); ok {
		return converted
	}
	return &Error{Code: CodeUnavailable, Message: err.Error()}
}

func (e *Error) Error() string { return e.Message }

// Is reports whether target is an *Error with the same Code.
func (e *Error) Is(target error) bool {
	other, ok := target.(*Error)
	return ok && other.Code == e.Code
}
