package mux

import "github.com/zorvanne/cutover/internal/replication"

// Method selects what a call does. The values are part of the wire formats.
type Method uint8

// The methods. A renewal has methods of its own, which give it priority and a separate in-flight limit.
const (
	MethodDo Method = iota + 1
	MethodRenew
	MethodForward
	MethodForwardRenew
	MethodConfirm
	MethodGetStatus
	MethodExecute
	MethodReadChanges
	MethodApplyChanges
	MethodAcknowledge
	MethodReadSeed
	MethodStageSeed
	MethodScan
	// MethodInit is MethodExecute for Command.Init, which an operator may send.
	MethodInit
	MethodReadBackup
	MethodRestore
	// MethodDeclare is MethodExecute for Command.Declaration, which an operator may send.
	MethodDeclare
	// MethodOverride is MethodExecute for a Transition with a LongestTTL. v0.2.0 would drop that field, and refuses
	// this method.
	MethodOverride
	MethodForwardWrites
	// MethodChangeMembers is MethodExecute for Command.Members, which an operator may send.
	MethodChangeMembers
	// MethodFreeze is MethodExecute for Command.Freeze, which an operator may send.
	MethodFreeze
	// MethodCount exceeds every method.
	MethodCount
)

// slotBytes is the request size for which a call takes one more slot.
const slotBytes = 16 << 10

// CountSlots returns the share of its method's in-flight limit that a request of size bytes takes.
func CountSlots(size int) int64 { return 1 + int64(size/slotBytes) }

// methodLimits bounds the calls of one method on one connection.
type methodLimits struct {
	maxRequestBytes uint64
	maxSlots        int64
}

var (
	sessionLimits = methodLimits{maxRequestBytes: 2 << 20, maxSlots: 4 << 10}
	forwardLimits = methodLimits{maxRequestBytes: 4 << 20, maxSlots: 64 << 10}
	controlLimits = methodLimits{maxRequestBytes: 1 << 20, maxSlots: 4 << 10}
	bulkLimits    = methodLimits{maxRequestBytes: replication.MaxMessageBytes, maxSlots: 32 << 10}
)

type methodSpecification struct {
	name string
	methodLimits
	priority bool
}

var methods = [MethodCount]methodSpecification{
	MethodDo:            {"Do", sessionLimits, false},
	MethodRenew:         {"Renew", sessionLimits, true},
	MethodForward:       {"Forward", forwardLimits, false},
	MethodForwardRenew:  {"ForwardRenew", forwardLimits, true},
	MethodForwardWrites: {"ForwardWrites", forwardLimits, false},
	MethodConfirm:       {"Confirm", controlLimits, true},
	MethodGetStatus:     {"GetStatus", controlLimits, true},
	MethodExecute:       {"Execute", controlLimits, true},
	MethodReadChanges:   {"ReadChanges", controlLimits, false},
	MethodApplyChanges:  {"ApplyChanges", bulkLimits, false},
	MethodAcknowledge:   {"Acknowledge", controlLimits, true},
	MethodReadSeed:      {"ReadSeed", forwardLimits, false},
	MethodStageSeed:     {"StageSeed", bulkLimits, false},
	MethodScan:          {"Scan", controlLimits, false},
	MethodInit:          {"Init", controlLimits, true},
	MethodDeclare:       {"Declare", controlLimits, true},
	MethodChangeMembers: {"ChangeMembers", controlLimits, true},
	MethodFreeze:        {"Freeze", controlLimits, true},
	MethodOverride:      {"Override", controlLimits, true},
	MethodReadBackup:    {"ReadBackup", controlLimits, false},
	MethodRestore:       {"Restore", bulkLimits, false},
}

// IsKnown reports whether m is a method of this build. The other methods of Method require that.
func (m Method) IsKnown() bool { return m >= MethodDo && m < MethodCount }

// GetName returns the name of m.
func (m Method) GetName() string { return methods[m].name }

// GetMaxRequestBytes returns the limit on the encoded request.
func (m Method) GetMaxRequestBytes() uint64 { return methods[m].maxRequestBytes }

// GetMaxSlots returns the limit on the sum of CountSlots over the calls in flight of one session or connection.
func (m Method) GetMaxSlots() int64 { return methods[m].maxSlots }

// HasPriority reports whether the requests and replies of m overtake other messages.
func (m Method) HasPriority() bool { return methods[m].priority }

// NeedsSession is false for the methods of a replication connection.
func (m Method) NeedsSession() bool { return m == MethodDo || m == MethodRenew }

// IsBudgeted is false for the replication calls, so that no client can delay them. Their callers bound their number,
// and a pool of their own their decoded forms.
func (m Method) IsBudgeted() bool {
	return m.NeedsSession() || m == MethodForward || m == MethodForwardRenew || m == MethodForwardWrites
}

// IsUrgent is true for renewals and the replication calls, which start before any queued request.
func (m Method) IsUrgent() bool { return m.HasPriority() || !m.IsBudgeted() }
