package etcdapi_test

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/textproto"
	"strings"
	"testing"
	"time"

	"github.com/zorvanne/cutover/test/testsupport"
)

// readChunk returns the next HTTP chunk that has more than white space.
func readChunk(t *testing.T, input *bufio.Reader) []byte {
	for {
		var size int
		_, err := fmt.Fscanf(input, "%x\r\n", &size)
		testsupport.RequireNoError(t, err)
		chunk := make([]byte, size+len("\r\n"))
		_, err = io.ReadFull(input, chunk)
		testsupport.RequireNoError(t, err)
		if chunk = bytes.TrimSpace(chunk); len(chunk) > 0 {
			return chunk
		}
	}
}

// etcd3gw parses each chunk by itself.
func TestJSONWatchSendsEachMessageInOneChunk(t *testing.T) {
	t.Parallel()
	f := serveWithBudget(t, startNode(t))
	conn, err := net.Dial("tcp", f.Endpoints()[0])
	testsupport.RequireNoError(t, err)
	defer conn.Close()
	testsupport.RequireNoError(t, conn.SetDeadline(time.Now().Add(testTimeout)))
	const body = `{"create_request":{"key":"aw=="}}`
	_, err = fmt.Fprintf(conn, "POST /v3/watch HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s", len(body),
		body)
	testsupport.RequireNoError(t, err)
	input := bufio.NewReader(conn)
	for line := "status"; line != ""; {
		line, err = textproto.NewReader(input).ReadLine()
		testsupport.RequireNoError(t, err)
	}
	readChunk(t, input) // The watch is created.
	for _, size := range []int{100, 1500, 100_000, 100} {
		_, err := f.Put(f.ctx, "k", strings.Repeat("v", size))
		testsupport.RequireNoError(t, err)
		var message struct {
			Result struct {
				Events []struct{ KV struct{ Value []byte } }
			}
		}
		testsupport.RequireNoError(t, json.Unmarshal(readChunk(t, input), &message))
		requireEqual(t, "size of the value", len(message.Result.Events[0].KV.Value), size)
	}
}
