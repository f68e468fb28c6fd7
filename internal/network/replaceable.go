package network

import "net"

// SetReplaceable says whether a full listener may close conn for a new connection, as it may before MarkInUse.
// It must follow that call.
func SetReplaceable(conn net.Conn, isReplaceable bool) { setIdle(conn, isReplaceable) }
