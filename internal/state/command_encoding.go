package state

import (
	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/base/version"
)

// CommandVersion is the Version of the commands that this build proposes. Release v0.1.0 wrote none.
const CommandVersion = 2

// EncodeCommand returns the log's form of command, at CommandVersion.
func EncodeCommand(format codec.Format, command Command) []byte {
	command.Version = CommandVersion
	return format.Marshal(&command)
}

// DecodeCommand overwrites command with the one in encoded, which its fields alias.
// It refuses a command after which this build would diverge from newer ones.
func DecodeCommand(format codec.Format, encoded []byte, command *Command) error {
	if err := format.Unmarshal(encoded, command); err != nil {
		return err
	}
	return command.finishDecoding()
}

func (c *Command) finishDecoding() error {
	c.isUnversioned = c.Version == 0
	return version.CheckSupported("the command", c.getRequiredVersion())
}
