package kv

import "time"

// MaxSilenceTimeout is the longest time for which a library client stays on a node that has gone
// unresponsive, however far an overload has raised its timeout.
const MaxSilenceTimeout = 10900 * time.Millisecond
