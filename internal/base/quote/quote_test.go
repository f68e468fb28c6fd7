package quote

import (
	"os/exec"
	"strconv"
	"strings"
	"testing"
	"unicode/utf8"

	"pgregory.net/rapid"
)

func isPrintable(text string) bool {
	return utf8.ValidString(text) && !strings.ContainsFunc(text, func(character rune) bool {
		return !strconv.IsPrint(character)
	})
}

func TestShellExpandsEachWordToItsText(t *testing.T) {
	texts := []string{
		"billing", "", "a$(echo RAN)", "`echo RAN`", "it's", "a b", "*", "~", "#", "{a,b}", `a\`, "\x1b[2J", "a\nb'1",
		"\xff1", "größe", "\u202e",
	}
	generator := rapid.StringOf(rapid.RuneFrom([]rune("a1 '\"\\$`()*?!~#=;&|<>{},\n\t\x1bé")))
	for seed := range 200 {
		texts = append(texts, generator.Example(seed))
	}
	script := `printf '%s\0'`
	for _, text := range texts {
		script += " " + FormatShellWord(text)
	}
	output, err := exec.CommandContext(t.Context(), "bash", "-c", script).Output()
	if expected := strings.Join(texts, "\x00") + "\x00"; err != nil || string(output) != expected ||
		!isPrintable(script) {
		t.Errorf("script %q printed %q, expected %q; error: %v", script, output, expected, err)
	}
}

func TestEscapeUnprintable(t *testing.T) {
	for text, expected := range map[string]string{
		`group "größe" \ ` + "\ufffd": `group "größe" \ ` + "\ufffd", "a\tb\n\x1b[2J": `a\tb\n\x1b[2J`,
		"\xff\u009b\u202e": `\xff\u009b\u202e`,
	} {
		if actual := EscapeUnprintable(text); actual != expected {
			t.Errorf("EscapeUnprintable(%q) is %q, expected %q", text, actual, expected)
		}
	}
}
