package muxserver

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/zorvanne/cutover/internal/base/codec"
)

func TestRefusalsAtTheClientLimitAreLoggedOnce(t *testing.T) {
	var output strings.Builder
	server := NewServer(codec.V2, Backend{Logger: slog.New(slog.NewTextHandler(&output, nil))})
	defer server.Close()
	server.maxClientCount, server.refusalLog.Interval = 1, 0
	for index := range 100 {
		if err := server.AdmitClient(Peer{}); (err == nil) != (index == 0) {
			t.Fatalf("client %d got error %v with a limit of 1", index, err)
		}
	}
	if logged := output.String(); strings.Count(logged, "\n") != 1 || !strings.Contains(logged, "limit=1 refused_count=1") {
		t.Errorf("log is %q, expected one line with the limit", logged)
	}
}
