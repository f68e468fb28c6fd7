package grpcserver

import (
	"io"
	"strings"
	"testing"

	"github.com/zorvanne/cutover/test/testsupport"
)

type progressCounter int

func (c *progressCounter) RecordProgress(size int) { *c += progressCounter(size) }

func TestCountOfAChunkIsProgress(t *testing.T) {
	var output strings.Builder
	var progress progressCounter
	testsupport.RequireNoError(t, writeSingleChunk(progressWriter{&output, &progress},
		func(destination io.Writer, prefix, suffix string) error {
			before := progress
			_, err := io.WriteString(destination, prefix+"message"+suffix)
			if progress == before {
				t.Errorf("the pass with the prefix %q recorded no progress", prefix)
			}
			return err
		}))
	if expected := "7\r\nmessage\r\n"; output.String() != expected {
		t.Errorf("the chunk is %q, expected %q", output.String(), expected)
	}
}
