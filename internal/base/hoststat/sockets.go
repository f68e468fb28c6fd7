package hoststat

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The layouts of inet_diag_req_v2 and inet_diag_msg; see sock_diag(7).
const (
	requestBytes = 56
	messageBytes = 72
	// attributeInfo is INET_DIAG_INFO, whose payload is a tcp_info.
	attributeInfo = 2
	// connectedStates leaves out the states whose sockets have no counters.
	connectedStates = 0xfff &^ (1<<unix.BPF_TCP_LISTEN | 1<<unix.BPF_TCP_TIME_WAIT | 1<<unix.BPF_TCP_SYN_RECV |
		1<<unix.BPF_TCP_CLOSE)

	sentOffset     = int(unsafe.Offsetof(unix.TCPInfo{}.Segs_out))
	receivedOffset = int(unsafe.Offsetof(unix.TCPInfo{}.Segs_in))
)

// Socket is one end of a TCP connection over IPv4.
type Socket struct {
	Local, Remote netip.AddrPort
	// Cookie is unique until the host reboots.
	Cookie uint64
	Inode  uint32
	// SegmentCount counts the segments received and sent, and wraps around.
	SegmentCount uint32
}

// VisitSockets calls visit for each connected socket in this network namespace.
func VisitSockets(visit func(Socket)) error {
	descriptor, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return fmt.Errorf("open a sock_diag socket: %w", err)
	}
	connection := os.NewFile(uintptr(descriptor), "sock_diag")
	defer connection.Close()
	request, err := binary.Append(nil, binary.NativeEndian, struct {
		Header                          unix.NlMsghdr
		Family, Protocol, Extensions, _ uint8
		States                          uint32
		_                               [requestBytes - 8]byte
	}{
		Header: unix.NlMsghdr{
			Len: unix.SizeofNlMsghdr + requestBytes, Type: unix.SOCK_DIAG_BY_FAMILY,
			Flags: unix.NLM_F_REQUEST | unix.NLM_F_DUMP,
		},
		Family: unix.AF_INET, Protocol: unix.IPPROTO_TCP, Extensions: 1 << (attributeInfo - 1), States: connectedStates,
	})
	if err != nil {
		return err
	}
	if _, err := connection.Write(request); err != nil {
		return err
	}
	// The kernel fills at most 32 KiB for one read.
	for buffer := make([]byte, 32<<10); ; {
		length, err := connection.Read(buffer)
		if err != nil {
			return err
		}
		messages, err := syscall.ParseNetlinkMessage(buffer[:length])
		if err != nil {
			return fmt.Errorf("parse a sock_diag reply: %w", err)
		}
		for _, message := range messages {
			if message.Header.Type == unix.NLMSG_DONE || message.Header.Type == unix.NLMSG_ERROR {
				return parseStatus(message.Data)
			}
			if socket, isValid := parseSocket(message.Data); isValid {
				visit(socket)
			}
		}
	}
}

// parseStatus decodes the negated error number that ends a dump.
func parseStatus(data []byte) error {
	var code int32
	if _, err := binary.Decode(data, binary.NativeEndian, &code); err != nil || code == 0 {
		return err
	}
	return fmt.Errorf("list the TCP sockets: %w", syscall.Errno(-code))
}

// parseSocket decodes an inet_diag_msg. It returns false if that has no segment counters.
func parseSocket(data []byte) (Socket, bool) {
	order := binary.NativeEndian
	for offset := messageBytes; offset+unix.SizeofRtAttr <= len(data); {
		length, kind := int(order.Uint16(data[offset:])), order.Uint16(data[offset+2:])
		if length < unix.SizeofRtAttr || offset+length > len(data) {
			break
		}
		if info := data[offset+unix.SizeofRtAttr : offset+length]; kind == attributeInfo &&
			len(info) >= max(sentOffset, receivedOffset)+4 {
			return Socket{
				Local:  netip.AddrPortFrom(netip.AddrFrom4([4]byte(data[8:])), binary.BigEndian.Uint16(data[4:])),
				Remote: netip.AddrPortFrom(netip.AddrFrom4([4]byte(data[24:])), binary.BigEndian.Uint16(data[6:])),
				Cookie: order.Uint64(data[44:]), Inode: order.Uint32(data[68:]),
				SegmentCount: order.Uint32(info[sentOffset:]) + order.Uint32(info[receivedOffset:]),
			}, true
		}
		offset += (length + unix.RTA_ALIGNTO - 1) &^ (unix.RTA_ALIGNTO - 1)
	}
	return Socket{}, false
}
