// Package quote keeps users' text from being interpreted by a shell or a terminal.
package quote

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"unicode/utf8"
)

var plainWordPattern = regexp.MustCompile(`^[\w./:,+@-]+$`)

// FormatShellWord returns printable text that a POSIX shell expands to the single argument text.
func FormatShellWord(text string) string {
	switch {
	case plainWordPattern.MatchString(text):
		return text
	case EscapeUnprintable(text) == text:
		return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'"
	}
	var word strings.Builder
	for _, value := range []byte(text) {
		if plainWordPattern.Match([]byte{value}) {
			word.WriteByte(value)
		} else {
			fmt.Fprintf(&word, `\%03o`, value)
		}
	}
	return "$'" + word.String() + "'"
}

// EscapeUnprintable replaces each control character and each byte that is not UTF-8 with its Go escape sequence.
func EscapeUnprintable(text string) string {
	var escaped strings.Builder
	for len(text) > 0 {
		character, size := utf8.DecodeRuneInString(text)
		if strconv.IsPrint(character) && utf8.ValidString(text[:size]) {
			escaped.WriteString(text[:size])
		} else {
			escaped.WriteString(strings.Trim(strconv.Quote(text[:size]), `"`))
		}
		text = text[size:]
	}
	return escaped.String()
}
