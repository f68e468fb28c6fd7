package budget

// ReplySizeError is a read's kv.ErrReplyTooLarge with the size of the reply, so that one more attempt suffices.
type ReplySizeError struct {
	Err  error
	Size int64
}

func (e *ReplySizeError) Error() string { return e.Err.Error() }

func (e *ReplySizeError) Unwrap() error { return e.Err }
