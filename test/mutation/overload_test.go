package mutation

const collapse = "throughput collapses"

// overloadMutations each switch off one mechanism of flow control.
var overloadMutations = []mutation{
	{"credits", "../internal/flow/route/request.go", "return int(min(best.flow.GetCredit(isWrite), kv.MaxCredit))",
		"return kv.MaxCredit", collapse},
	{"slow start", "flow/admission/credit.go", "limit := min(max(2*useCount,", "limit := min(max(kv.MaxCredit,",
		"Raft starves"},
	{"target queueing delay", "flow/admission/credit.go", "if backlog.Capacity > 0 {", "if false {",
		"the overload outlasts its cause"},
	{"newest call first", "../internal/flow/route/waiters.go", "next = w.calls.Back()", "", collapse},
	{"tokens", "flow/admission/scheduler.go", "return s.tokenCount > 0 ||", "return true ||", "starves"},
	{"fair queueing", "flow/admission/scheduler.go",
		"f.group.service-kindLeads[kind] < other.group.service-kindLeads[otherKind]",
		"f.getOldest().queuedAt.Before(other.getOldest().queuedAt)", "the light group starves"},
	{"margin of the failure detector", "../internal/flow/route/detector.go", "2*max(s.flow.Delay, s.observedDelay)",
		"0", "clients leave busy nodes"},
	{"share of background work", "flow/headroom/share.go", "return ratio * ratio", "return max(ratio, 1)",
		"the copy starves the clients"},
	{"leaving a slow node", "flow/admission/delay.go", "max(lateness, 2*sample.QueueDelay)", "lateness",
		"the slow node starves"},
}
