//go:build !linux

package socket

import "errors"

func (*polledSocket) open(uintptr, bool) error { return errors.ErrUnsupported }

func dispatchPolledInput() {}
