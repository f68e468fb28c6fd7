// Package access limits a client to prefixes of keys, or to reading. The limits are part of its certificate, and the
// first server that decodes a request applies them, so no server stores or replicates a policy. See
// journal/authorization.md.
package access

import (
	"fmt"
	"net/url"
	"slices"
	"strings"
)

// MaxLimitsBytes keeps an identity within the frame in which a gateway passes it to a node.
const MaxLimitsBytes = 2 << 10

// The forms of a segment of Limits.
const (
	readAllSegment = "read-all"
	readSegment    = "read="
	writeSegment   = "write="
)

// Limits is the encoding of Permissions in an identity, such as read=%2Fconfig%2F/write=%2Fbilling%2F.
// The empty value means no limit.
type Limits string

// Permissions lists what a limited client may do.
type Permissions struct {
	CanReadAll bool
	// No prefix is empty. The keys of WritePrefixes may also be read.
	ReadPrefixes, WritePrefixes []string
}

// Encode returns the same Limits for any order of the prefixes, and the empty one for the zero value.
func (p Permissions) Encode() (Limits, error) {
	var segments []string
	if p.CanReadAll {
		segments = append(segments, readAllSegment)
	}
	for _, prefix := range p.ReadPrefixes {
		segments = append(segments, readSegment+url.PathEscape(prefix))
	}
	for _, prefix := range p.WritePrefixes {
		segments = append(segments, writeSegment+url.PathEscape(prefix))
	}
	if len(segments) == 0 {
		return "", nil
	}
	slices.Sort(segments)
	limits := Limits(strings.Join(slices.Compact(segments), "/"))
	_, err := limits.Decode()
	return limits, err
}

// Decode refuses an empty prefix, which an unset variable in a template would make the permission for every key.
func (l Limits) Decode() (decoded Permissions, _ error) {
	if len(l) > MaxLimitsBytes {
		return Permissions{},
			fmt.Errorf("the limits have %d bytes when encoded; the maximum is %d", len(l), MaxLimitsBytes)
	}
	for segment := range strings.SplitSeq(string(l), "/") {
		_, escaped, _ := strings.Cut(segment, "=")
		prefix, _ := url.PathUnescape(escaped) // An invalid escape gives an empty prefix.
		switch {
		case segment == readAllSegment:
			decoded.CanReadAll = true
		case prefix != "" && strings.HasPrefix(segment, readSegment):
			decoded.ReadPrefixes = append(decoded.ReadPrefixes, prefix)
		case prefix != "" && strings.HasPrefix(segment, writeSegment):
			decoded.WritePrefixes = append(decoded.WritePrefixes, prefix)
		default:
			return Permissions{}, fmt.Errorf(
				"%.100q is no limit; expected %s, %sPREFIX or %sPREFIX, with a percent-encoded PREFIX that is "+
					"not empty",
				segment, readAllSegment, readSegment, writeSegment)
		}
	}
	return decoded, nil
}

// String describes l for an operator.
func (l Limits) String() string {
	if l == "" {
		return "no limits"
	}
	decoded, err := l.Decode()
	if err != nil {
		return err.Error()
	}
	var parts []string
	if decoded.CanReadAll {
		parts = append(parts, "read all")
	}
	for _, prefix := range decoded.ReadPrefixes {
		parts = append(parts, fmt.Sprintf("read %q", prefix))
	}
	for _, prefix := range decoded.WritePrefixes {
		parts = append(parts, fmt.Sprintf("write %q", prefix))
	}
	return strings.Join(parts, ", ")
}
