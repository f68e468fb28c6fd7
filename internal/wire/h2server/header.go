package h2server

import (
	"slices"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2/hpack"
)

// unknownLength is the body length of a request without content-length.
const unknownLength = -1

var (
	// All but the last of pseudoNames are required.
	pseudoNames = [...]string{":method", ":scheme", ":path", ":authority"}
	// connectionNames are the fields of HTTP/1.1 that HTTP/2 forbids.
	connectionNames = []string{"connection", "keep-alive", "proxy-connection", "transfer-encoding", "upgrade"}
)

// parseHeader applies section 8 of RFC 9113 to a request's header. It treats CONNECT, which has no path, as malformed.
func parseHeader(fields []hpack.HeaderField) (bodyLength int64, isValid bool) {
	var isPresent [len(pseudoNames)]bool
	for ; len(fields) > 0 && fields[0].IsPseudo(); fields = fields[1:] {
		index := slices.Index(pseudoNames[:], fields[0].Name)
		if index < 0 || isPresent[index] || !httpguts.ValidHeaderFieldValue(fields[0].Value) {
			return 0, false
		}
		isPresent[index] = fields[0].Value != ""
	}
	if slices.Contains(isPresent[:len(isPresent)-1], false) || slices.ContainsFunc(fields, isMalformedField) {
		return 0, false
	}
	bodyLength = unknownLength
	for _, field := range fields {
		if field.Name == "content-length" {
			length, err := strconv.ParseUint(field.Value, 10, 63)
			if err != nil || bodyLength != unknownLength && bodyLength != int64(length) {
				return 0, false
			}
			bodyLength = int64(length)
		}
	}
	return bodyLength, true
}

// isMalformedField is true for every pseudo-header field too.
func isMalformedField(field hpack.HeaderField) bool {
	return !httpguts.ValidHeaderFieldName(field.Name) || field.Name != strings.ToLower(field.Name) ||
		!httpguts.ValidHeaderFieldValue(field.Value) || slices.Contains(connectionNames, field.Name) ||
		field.Name == "te" && !strings.EqualFold(field.Value, "trailers")
}
