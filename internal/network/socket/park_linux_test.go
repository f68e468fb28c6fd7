package socket

import (
	"errors"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/zorvanne/cutover/test/testsupport"
)

func TestParkReadRefusesIfNoEventWouldFollow(t *testing.T) {
	reachUnpolledLimit(t)
	for name, prepare := range map[string]func(t *testing.T, c *rawConnection, peer *net.TCPConn) error{
		"unread input": func(_ *testing.T, _ *rawConnection, peer *net.TCPConn) error {
			_, err := peer.Write([]byte("abc"))
			return err
		},
		"hang-up": func(t *testing.T, c *rawConnection, peer *net.TCPConn) error {
			_, err := peer.Write([]byte("a"))
			err = errors.Join(err, peer.CloseWrite())
			testsupport.WaitUntil(t, hangTimeout, "hasHungUp is true", c.polled.hasHungUp.Load)
			return err
		},
		"read deadline": func(_ *testing.T, c *rawConnection, peer *net.TCPConn) error {
			_, err := peer.Write([]byte("a"))
			return errors.Join(err, c.SetReadDeadline(time.Now().Add(time.Hour)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			client, peer := openPair(t)
			c := pollConnection(t, client)
			testsupport.RequireNoError(t, prepare(t, c, peer))
			_, err := c.Read(make([]byte, 2))
			testsupport.RequireNoError(t, err)
			// A pending wake-up alone would make ParkRead return false.
			select {
			case <-c.polled.reads.ready.GetChannel():
			default:
			}
			if c.ParkRead(func() {}) {
				t.Fatal("ParkRead returned true; expected false")
			}
		})
	}
}

func TestUnpolledConnectionDoesNotPark(t *testing.T) {
	client, peer := openPair(t)
	c := markClient(t, client)
	drainConnection(t, c, peer)
	for _, conn := range []net.Conn{c, peer} {
		if NewParker(conn).ParkRead(func() {}) {
			t.Errorf("ParkRead of an unpolled %T returned true; expected false", conn)
		}
	}
}

// parkingSource accepts every ParkRead and never calls resume.
type parkingSource struct{ io.Reader }

func (parkingSource) ParkRead(func()) bool { return true }

func TestReaderParksOnlyWhenEmptyAndReleasesItsBuffers(t *testing.T) {
	data := string(generateBytes(2 * idleBufferBytes))
	reader := NewReader(parkingSource{io.MultiReader(strings.NewReader(data), strings.NewReader(data))})
	for range 2 {
		for _, count := range []int{1, len(data)} {
			if actual, err := reader.Peek(count); err != nil || string(actual) != data[:count] {
				t.Fatalf("Peek(%d) returned other bytes, or the error %v", count, err)
			}
			if reader.ParkRead(nil) {
				t.Fatalf("ParkRead returned true after Peek(%d); expected false", count)
			}
		}
		reader.Discard(len(data))
		isParked := reader.ParkRead(nil)
		if hasBuffer := reader.idleBuffer != nil || reader.burstBuffer != nil || reader.unread != nil; !isParked ||
			hasBuffer {
			t.Fatalf("isParked=%t and hasBuffer=%t; expected true and false", isParked, hasBuffer)
		}
	}
}
