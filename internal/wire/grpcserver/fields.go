package grpcserver

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

const (
	grpcContentType = "application/grpc"
	// maxTimeout keeps a deadline within the range of time.Duration.
	maxTimeout = 100 * 365 * 24 * time.Hour
)

var (
	responseHeader = []hpack.HeaderField{
		{Name: ":status", Value: "200"}, {Name: "content-type", Value: grpcContentType},
	}
	successTrailer = []hpack.HeaderField{{Name: "grpc-status", Value: "0"}}
	timeoutUnits   = map[byte]time.Duration{
		'H': time.Hour, 'M': time.Minute, 'S': time.Second,
		'm': time.Millisecond, 'u': time.Microsecond, 'n': time.Nanosecond,
	}
)

// convertFields returns the metadata in a request's header. Binary values stay in base64.
func convertFields(fields []hpack.HeaderField) metadata.MD {
	converted, values := metadata.MD{}, make([]string, len(fields))
	for index, field := range fields {
		switch {
		case field.IsPseudo() || field.Name == "te" || field.Name == "content-type" ||
			strings.HasPrefix(field.Name, "grpc-"):
		case converted[field.Name] == nil:
			values[index] = field.Value
			converted[field.Name] = values[index : index+1 : index+1]
		default:
			converted[field.Name] = append(converted[field.Name], field.Value)
		}
	}
	return converted
}

// parseTimeout reads the value of grpc-timeout, which is not empty.
func parseTimeout(text string) (time.Duration, error) {
	unit := timeoutUnits[text[len(text)-1]]
	count, err := strconv.ParseUint(text[:len(text)-1], 10, 32)
	if err != nil || unit == 0 {
		return 0, status.Errorf(codes.Internal, "cutover: grpc-timeout is %.50q; expected digits and a unit", text)
	}
	return min(time.Duration(count), maxTimeout/unit) * unit, nil
}

// convertToStatus gives a context's error its own code, and any other error that is no status the code Unknown.
func convertToStatus(err error) *status.Status {
	if converted, isStatus := status.FromError(err); isStatus {
		return converted
	}
	return status.FromContextError(err)
}

// encodeStatus returns the trailer for a handler's result. That of a response without messages is also its header.
func encodeStatus(err error, needsHeader bool) (fields []hpack.HeaderField) {
	if needsHeader {
		fields = slices.Clip(responseHeader)
	}
	result := convertToStatus(err)
	var message strings.Builder
	for _, character := range []byte(result.Message()) {
		if character < ' ' || character > '~' || character == '%' {
			fmt.Fprintf(&message, "%%%02X", character)
		} else {
			message.WriteByte(character)
		}
	}
	return append(fields, hpack.HeaderField{Name: "grpc-status", Value: strconv.Itoa(int(result.Code()))},
		hpack.HeaderField{Name: "grpc-message", Value: message.String()})
}
