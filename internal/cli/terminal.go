package cli

import (
	"fmt"
	"io"
	"strings"

	"github.com/zorvanne/cutover/internal/base/quote"
)

// printLine writes one line. Only format can add a tab or a line break, so
// that a name in arguments cannot forge a row or send commands to the terminal.
func printLine(writer io.Writer, format string, arguments ...any) {
	escaped := make([]any, len(arguments))
	for index, argument := range arguments {
		escaped[index] = escapedArgument{argument}
	}
	fmt.Fprintf(writer, format+"\n", escaped...)
}

type escapedArgument struct{ value any }

// Format implements fmt.Formatter.
func (a escapedArgument) Format(state fmt.State, verb rune) {
	fmt.Fprint(state, quote.EscapeUnprintable(fmt.Sprintf(fmt.FormatString(state, verb), a.value)))
}

// printError writes err, which may have several lines.
func printError(writer io.Writer, err error) {
	for line := range strings.SplitSeq("cutover: "+err.Error(), "\n") {
		printLine(writer, "%s", line)
	}
}
