package cli

import (
	"context"
	"errors"
	"io"
	"testing"
	"testing/synctest"
)

func TestPutEndsWithItsContextWhileItReadsTheValue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		defer writer.Close()
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		command := newKVPutCommand(&kvFlags{})
		command.SetIn(reader)
		command.SetContext(ctx)
		if err := command.RunE(command, []string{"/key"}); !errors.Is(err, context.Canceled) {
			t.Errorf("put returned %v, expected %v", err, context.Canceled)
		}
	})
}
