package h2server

import (
	"bytes"
	"slices"
	"testing"
	"testing/synctest"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// validFields alternates names and values.
var validFields = []string{":method", "POST", ":scheme", "http", ":path", "/"}

func appendToValidFields(fields ...string) []string { return slices.Concat(validFields, fields) }

// writeFields ignores write errors, as the tests do: they check what the server has sent.
func (p *peer) writeFields(id uint32, isEnd bool, fields ...string) {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for field := range slices.Chunk(fields, 2) {
		_ = encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]})
	}
	_ = p.WriteHeaders(http2.HeadersFrameParam{
		StreamID: id, BlockFragment: block.Bytes(), EndHeaders: true, EndStream: isEnd,
	})
}

func TestMalformedRequestResetsOnlyItsStream(t *testing.T) {
	sendRequest := func(body string, fields ...string) func(*peer) {
		return func(p *peer) {
			p.writeFields(1, body == "", fields...)
			if body != "" {
				_ = p.WriteData(1, true, []byte(body))
			}
		}
	}
	sendTrailer := func(isEnd bool, fields ...string) func(*peer) {
		return func(p *peer) {
			p.writeFields(1, false, validFields...)
			p.writeFields(1, isEnd, fields...)
		}
	}
	for name, send := range map[string]func(*peer){
		"no method":            sendRequest("", validFields[2:]...),
		"empty path":           sendRequest("", ":method", "POST", ":scheme", "http", ":path", ""),
		"two paths":            sendRequest("", appendToValidFields(":path", "/other")...),
		"status":               sendRequest("", appendToValidFields(":status", "200")...),
		"late pseudo-header":   sendRequest("", appendToValidFields("name", "value", ":authority", "node")...),
		"uppercase name":       sendRequest("", appendToValidFields("Name", "value")...),
		"line break":           sendRequest("", appendToValidFields("name", "a\r\nb")...),
		"connection field":     sendRequest("", appendToValidFields("connection", "close")...),
		"transfer coding":      sendRequest("", appendToValidFields("te", "gzip")...),
		"invalid length":       sendRequest("", appendToValidFields("content-length", "-1")...),
		"missing body":         sendRequest("", appendToValidFields("content-length", "3")...),
		"short body":           sendRequest("ab", appendToValidFields("content-length", "3")...),
		"long body":            sendRequest("abcd", appendToValidFields("content-length", "3")...),
		"trailer with a path":  sendTrailer(true, ":path", "/"),
		"trailer without end":  sendTrailer(false, "name", "value"),
		"uppercase in trailer": sendTrailer(true, "Name", "value"),
	} {
		t.Run(name, func(t *testing.T) {
			runWithPeer(t, func(t *testing.T, p *peer) {
				send(p)
				p.writeFields(3, false, appendToValidFields("te", "trailers", "content-length", "3")...)
				_ = p.WriteData(3, false, []byte("abc"))
				p.writeFields(3, true, "name", "value")
				synctest.Wait()
				if len(p.resets) != 1 || p.resets[1] != http2.ErrCodeProtocol || len(p.goAways) != 0 {
					t.Fatalf("the server sent %v and %v, expected only PROTOCOL_ERROR on stream 1", p.resets, p.goAways)
				}
			})
		})
	}
}
