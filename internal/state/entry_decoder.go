package state

import (
	"fmt"
	"reflect"
	"slices"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

// EntryDecoder decodes the commands of one log entry after another into the same memory.
type EntryDecoder struct {
	format   codec.Format
	arena    *codec.Arena
	commands []Command
}

// NewEntryDecoder returns a decoder of commands in format.
func NewEntryDecoder(format codec.Format) *EntryDecoder {
	// Neither a Machine nor a Result keeps a pointer to a decoded struct of these types.
	return &EntryDecoder{format: format, arena: codec.NewArena(
		reflect.TypeFor[kv.Request](), reflect.TypeFor[kv.PutRequest](), reflect.TypeFor[kv.Event](),
		reflect.TypeFor[replication.Reply](), reflect.TypeFor[kv.Response](), reflect.TypeFor[kv.PutResponse](),
		reflect.TypeFor[kv.Op](), reflect.TypeFor[kv.Compare](), reflect.TypeFor[kv.TxnRequest](),
		reflect.TypeFor[kv.OpResult](), reflect.TypeFor[kv.TxnResponse](), reflect.TypeFor[kv.RangeRequest](),
		reflect.TypeFor[kv.RequestID](), reflect.TypeFor[replication.Change](),
	)}
}

// DecodeCommands is DecodeCommand for each of encodedCommands. The result is valid until Reset, which must follow.
func (d *EntryDecoder) DecodeCommands(encodedCommands [][]byte) ([]Command, error) {
	d.commands = slices.Grow(d.commands, len(encodedCommands))[:len(encodedCommands)]
	for index, encoded := range encodedCommands {
		err := d.arena.Unmarshal(d.format, encoded, &d.commands[index])
		if err == nil {
			err = d.commands[index].finishDecoding()
		}
		if err != nil {
			return nil, fmt.Errorf("decode command %d: %w", index, err)
		}
	}
	return d.commands, nil
}

// Reset clears the decoded commands.
func (d *EntryDecoder) Reset() {
	clear(d.commands)
	d.commands = d.commands[:0]
	d.arena.Reset()
}
