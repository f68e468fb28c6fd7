package consensus

import "errors"

// NeedsOperator reports whether err, which ended a node, must not be answered with a restart.
// A superseded process would in turn supersede its successor, and the other errors would recur.
func NeedsOperator(err error) bool {
	return errors.Is(err, errSuperseded) || errors.Is(err, errAbandonedHistory) || errors.Is(err, errOtherInstance) ||
		errors.Is(err, errOnlyCopyDamaged) || errors.Is(err, errReplacedDisk) ||
		errors.Is(err, errOtherGroup) || errors.Is(err, errDeclaredDestroyed) || errors.Is(err, ErrRemoved)
}
