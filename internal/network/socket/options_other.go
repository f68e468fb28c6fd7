//go:build !linux

package socket

import (
	"net"
	"time"
)

// DelayAcks has an effect only on Linux.
func DelayAcks(net.Conn) {}

// UseLinearTimeouts has an effect only on Linux.
func UseLinearTimeouts(net.Conn) {}

// LimitUnsentBytes has an effect only on Linux.
func LimitUnsentBytes(net.Conn, int) {}

// SetUnreachableTimeout has an effect only on Linux.
func SetUnreachableTimeout(net.Conn, time.Duration) {}

// GetStatistics returns zero statistics, except on Linux.
func GetStatistics(net.Conn) Statistics { return Statistics{} }

// setMinRetransmissionTimeout has an effect only on Linux.
func setMinRetransmissionTimeout(net.Conn, time.Duration) {}
