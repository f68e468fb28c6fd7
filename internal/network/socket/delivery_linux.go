package socket

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// GetDelivery returns the kernel's progress in delivering what was written to conn, which may be wrapped as for
// MarkClient. It is zero if conn has no TCP socket or is closed.
func GetDelivery(conn net.Conn) (delivery Delivery) {
	controlSocket(conn, func(descriptor uintptr) {
		info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
		if err != nil {
			return
		}
		// An ACK between the two calls makes WrittenBytes too low, never too high.
		unacknowledgedBytes, _ := unix.IoctlGetInt(int(descriptor), unix.SIOCOUTQ) // fails only for a listener
		delivery = Delivery{
			AcknowledgedBytes: info.Bytes_acked, WrittenBytes: info.Bytes_acked + uint64(unacknowledgedBytes),
			IsInFlight: info.Unacked > 0,
			SentCount:  info.Data_segs_out, LostCount: info.Total_retrans - info.Dsack_dups,
			ReceiverLimitedTime: time.Duration(info.Rwnd_limited) * time.Microsecond,
			IdleTime:            time.Duration(info.Last_ack_recv) * time.Millisecond,
			MinRoundTrip:        time.Duration(info.Min_rtt) * time.Microsecond, MaxSegmentBytes: int(info.Snd_mss),
		}
	})
	return delivery
}
