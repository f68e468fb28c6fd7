package cli

import (
	"encoding/json"
	"io"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/zorvanne/cutover/test/testsupport"
)

func TestBlockedLogDestinationBlocksNoCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lineCount = 300
		reader, destination := io.Pipe()
		writer := &logWriter{destination: destination}
		logger := slog.New(slog.NewJSONHandler(writer, nil))
		for index := range lineCount {
			logger.Info(strings.Repeat("x", maxQueuedLogBytes/100), "index", index)
		}
		go func() {
			writer.waitUntilDrained(time.Hour)
			destination.Close()
		}()
		var writtenCount, droppedCount int
		for decoder := json.NewDecoder(reader); decoder.More(); {
			var line struct{ Index, Count int }
			testsupport.RequireNoError(t, decoder.Decode(&line))
			droppedCount += line.Count
			if line.Count > 0 {
				continue
			}
			if line.Index != writtenCount+droppedCount {
				t.Fatalf("line %d follows %d written and %d dropped ones", line.Index, writtenCount, droppedCount)
			}
			writtenCount++
		}
		if droppedCount == 0 || writtenCount+droppedCount != lineCount {
			t.Fatalf("%d lines were written and %d dropped, expected %d in total and some dropped", writtenCount,
				droppedCount, lineCount)
		}
	})
}
