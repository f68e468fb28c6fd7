package wire_test

import (
	"context"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/wire/mux"
	"github.com/zorvanne/cutover/internal/wire/wireserver"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestTakeoverByAnOlderOrchestratorDelaysLocks(t *testing.T) {
	const refused = -1
	takeover := replication.Transition{Kind: replication.Takeover}
	compared := replication.Transition{Kind: replication.Takeover, Compared: replication.Position{Sequence: 1}}
	for _, test := range []struct {
		caller, cluster version.Number
		transition      replication.Transition
		expected        time.Duration
	}{
		{version.Version3, version.Version4, takeover, replication.DefaultLongestTTL},
		{version.Version3, version.Version4, compared, 0},
		{version.Version3, version.Version4, replication.Transition{Kind: replication.ForcedRollback}, 0},
		{version.Version3, version.Version3, takeover, refused},
		{version.Version3, version.Version3, compared, 0},
		{version.Version4, version.Version4, takeover, 0},
	} {
		longestTTLs := make(chan time.Duration, 1)
		server := startServer(t, codec.V2, wireserver.Backend{
			GetRequiredVersion: func() version.Number { return test.cluster },
			Endpoint: mockEndpoint{handle: func(_ context.Context, _ string, request any) (any, error) {
				longestTTLs <- request.(*replication.Command).Transition.LongestTTL
				return &replication.Status{}, nil
			}},
		})
		transport := dialTransport(t, codec.V2, server.address)
		writeFrame(t, transport, mux.Header{Type: mux.FrameOpen},
			codec.V2.Append(nil, &mux.Opening{Version: test.caller}))
		writeFrame(t, transport, mux.Header{Type: mux.FrameRequest, Method: mux.MethodExecute, ID: 1},
			codec.V2.Append(nil, &replication.Command{Transition: &test.transition}))
		if test.expected == refused {
			for frame := (mux.Frame{}); frame.ID != 1; {
				var err error
				frame, err = transport.ReadFrame()
				testsupport.RequireNoError(t, err)
			}
			if len(longestTTLs) > 0 {
				t.Errorf("the takeover was executed for %+v, expected a refusal", test)
			}
		} else if longestTTL := receiveValue(t, longestTTLs); longestTTL != test.expected {
			t.Errorf("LongestTTL = %v for %+v", longestTTL, test)
		}
	}
}
