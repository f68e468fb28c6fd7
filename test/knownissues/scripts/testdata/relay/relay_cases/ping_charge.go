package main

import (
	"bytes"
	"context"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/encoding/protowire"
)

func init() { cases["session-pings-exhaust-gateway-budget"] = runSessionPings }

// bytesCodec passes encoded protobuf messages through.
type bytesCodec struct{}

func (bytesCodec) Name() string                      { return "proto" }
func (bytesCodec) Marshal(value any) ([]byte, error) { return value.([]byte), nil }
func (bytesCodec) Unmarshal([]byte, any) error       { return nil }

func appendNumber(message []byte, field protowire.Number, value uint64) []byte {
	return protowire.AppendVarint(protowire.AppendTag(message, field, protowire.VarintType), value)
}

func appendBytes(message []byte, field protowire.Number, value []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(message, field, protowire.BytesType), value)
}

// runSessionPings sends a gateway 3,000,000 Ping frames with a session id, and then nothing. The control omits the id.
// docs/formats.md has the frames.
func runSessionPings(s *site) {
	const frameOpen, framePing, featureVersion, batchCount, pingsPerBatch = 1, 10, 4, 600, 5000
	s.startProcesses("--gateways", "1")
	store := newClient(s.getConfig("group_1"))
	value := make([]byte, 200_000)
	requireValue(store.Put(newContext(5*time.Second), "/config", value))

	connection := requireValue(grpc.NewClient(s.endpoints.Gateway[0], grpc.WithTransportCredentials(insecure.NewCredentials())))
	stream := requireValue(connection.NewStream(context.Background(), &grpc.StreamDesc{ClientStreams: true, ServerStreams: true},
		"/cutover.v1.Multiplexer/Connect", grpc.ForceCodec(bytesCodec{})))
	opening := appendNumber(appendNumber(appendNumber(nil, 2, featureVersion), 44, 1), 45, 1)
	requireSuccess(stream.SendMsg(appendBytes(nil, 1, appendBytes(appendNumber(nil, 1, frameOpen), 5, opening))))
	requireSuccess(stream.RecvMsg(nil))
	go func() {
		for stream.RecvMsg(nil) == nil {
		}
		logf("the gateway has ended the stream of the pings")
	}()
	ping := appendNumber(nil, 1, framePing)
	if !isControl {
		ping = appendNumber(ping, 6, 1)
	}
	batch := bytes.Repeat(appendBytes(nil, 1, ping), pingsPerBatch)
	for index := 0; index < batchCount && stream.SendMsg(batch) == nil; index++ {
	}
	logf("sent %d MB of pings", batchCount*len(batch)/1_000_000)
	time.Sleep(10 * time.Second)

	getIdlePercent, sentAt := startIdleMeter(), time.Now()
	_, err := store.Put(newContext(30*time.Second), "/config", value)
	duration := time.Since(sentAt).Round(time.Millisecond)
	reportResult(err != nil || duration > 2*time.Second, "10 s after the last ping, another client's put of 200 kB takes at most 2 s",
		"it took %v and ended with error %v, with %d%% of the cores idle", duration, err, getIdlePercent())
}
