package grpcbudget

import (
	"bytes"
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"
	"pgregory.net/rapid"
)

// Each round, every connection has as many calls in progress as its backlog and its credit allow.
func TestCreditsBringAServerNearItsCapacity(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		backlogs := rapid.SliceOfN(rapid.Int64Range(1, 20_000), 1, 50).Draw(t, "backlogs")
		credits, counts := make([]int64, len(backlogs)), make([]int64, len(backlogs))
		var total, demand int64
		for range 50 {
			demand = 0
			for index, backlog := range backlogs {
				total, demand, counts[index] = total-counts[index], demand+backlog, backlog
				if credits[index] != unlimitedCredit {
					counts[index] = min(backlog, credits[index])
				}
				total += counts[index]
				credits[index] = getCredit(credits[index], counts[index], total, int64(len(backlogs)))
			}
		}
		if lowest, highest := min(demand, callCapacity/2), int64(2*callCapacity); total < lowest || total > highest {
			t.Fatalf("%d calls are in progress with the credits %v, expected %d to %d", total, credits, lowest, highest)
		}
		equalShare := callCapacity / int64(len(backlogs))
		for index, backlog := range backlogs {
			if expected := min(backlog, equalShare*3/4); counts[index] < expected {
				t.Fatalf("connection %d has %d calls in progress, expected at least %d", index, counts[index], expected)
			}
		}
	})
}

func TestSettingsAreInsertedOnlyBetweenFramesAndHeaderBlocks(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var original, output, deadlineReset bytes.Buffer
		_ = http2.NewFramer(&deadlineReset, nil).WriteRSTStream(1, http2.ErrCodeCancel)
		framer := http2.NewFramer(&original, nil)
		for _, size := range rapid.SliceOf(rapid.IntRange(0, 300)).Draw(t, "sizes") {
			payload := bytes.Repeat([]byte{1}, size+1)
			_ = framer.WriteData(1, false, payload[1:])
			_ = framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: payload})
			_ = framer.WriteContinuation(1, true, payload)
			_ = framer.WriteRSTStream(1, http2.ErrCodeNo)
			original.Write(deadlineReset.Bytes())
		}
		expected, writer, limit := bytes.ReplaceAll(original.Bytes(), deadlineReset.Bytes(), nil), settingsWriter{output: &output}, uint32(0)
		for original.Len() > 0 {
			limit++
			writer.unacknowledgedCount.Store(0)
			writer.setStreamLimit(int64(limit))
			_, _ = writer.Write(original.Next(rapid.IntRange(1, 400).Draw(t, "length")))
		}
		var others []byte
		var lastLimit uint32
		for reader := http2.NewFramer(nil, &output); ; {
			unread := output.Bytes()
			frame, err := reader.ReadFrame()
			if errors.Is(err, io.EOF) {
				break
			} else if err != nil {
				t.Fatal(err)
			}
			if settings, isSettings := frame.(*http2.SettingsFrame); isSettings {
				lastLimit, _ = settings.Value(http2.SettingMaxConcurrentStreams)
			} else {
				others = append(others, unread[:len(unread)-output.Len()]...)
			}
		}
		if lastLimit != limit || !bytes.Equal(others, expected) {
			t.Fatalf("the last limit is %d and the other frames are %x, expected %d and %x", lastLimit, others, limit, expected)
		}
	})
}

func TestLimitEndsOnceTheServerIsNotBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output bytes.Buffer
		c := &Connection{server: &ServerLoad{}, writer: settingsWriter{output: &output}}
		readLastLimit := func() (limit uint32) {
			for reader := http2.NewFramer(nil, &output); output.Len() > 0; {
				frame, err := reader.ReadFrame()
				if err != nil {
					t.Fatal(err)
				}
				limit, _ = frame.(*http2.SettingsFrame).Value(http2.SettingMaxConcurrentStreams)
			}
			return limit
		}
		c.server.callCount.Store(callCapacity)
		c.server.callerCount.Store(callCapacity)
		c.beginCall()
		c.endCall()
		if limit := readLastLimit(); limit != minCredit {
			t.Fatalf("the limit on a full server is %d, expected %d", limit, minCredit)
		}
		c.server.callCount.Store(0)
		time.Sleep(busyDuration)
		c.beginCall()
		if limit := readLastLimit(); limit != MaxStreamCount {
			t.Fatalf("the limit on an idle server is %d, expected %d", limit, MaxStreamCount)
		}
	})
}

func TestSettingsWaitForAcknowledgements(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const streamCount, settingsFrameBytes = 4000, frameHeaderBytes + 6
		var output bytes.Buffer
		c := NewConnection(nil, nil, &ServerLoad{})
		c.writer.output, c.calls.credit = &output, minCredit
		for range streamCount {
			c.addStreams(1)
		}
		if count := output.Len() / settingsFrameBytes; count != maxUnacknowledgedCount {
			t.Fatalf("%d SETTINGS frames are unacknowledged, expected %d", count, maxUnacknowledgedCount)
		}
		output.Reset()
		input := bytes.NewBufferString(http2.ClientPreface)
		_ = http2.NewFramer(input, nil).WriteData(1, false, make([]byte, 100))
		_ = http2.NewFramer(input, nil).WriteSettingsAck()
		for input.Len() > 0 {
			c.ScanInput(input.Next(5))
		}
		synctest.Wait()
		frame, err := http2.NewFramer(nil, &output).ReadFrame()
		if err != nil {
			t.Fatal(err)
		}
		if limit, _ := frame.(*http2.SettingsFrame).Value(http2.SettingMaxConcurrentStreams); limit != streamCount+minCredit {
			t.Fatalf("the limit after an acknowledgement is %d, expected %d", limit, streamCount+minCredit)
		}
	})
}
