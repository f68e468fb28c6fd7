//go:build !linux

package socket

import "errors"

func (*polledSocket) open(uintptr) error { return errors.ErrUnsupported }
