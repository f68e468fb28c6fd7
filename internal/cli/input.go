package cli

import "context"

// readInput returns the result of read, unless ctx ends first. A read of standard input cannot be cancelled; it ends
// with the process.
func readInput(ctx context.Context, read func() ([]byte, error)) ([]byte, error) {
	var data []byte
	result := make(chan error, 1)
	go func() {
		var err error
		data, err = read()
		result <- err
	}()
	select {
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	case err := <-result:
		return data, err
	}
}
