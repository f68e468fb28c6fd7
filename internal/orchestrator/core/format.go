package core

import (
	"fmt"
	"regexp"
	"strings"
	"time"

	"github.com/zorvanne/cutover/internal/base/quote"
)

// maxListedCount bounds the items that one message names.
const maxListedCount = 20

func formatList(items []string) string {
	if len(items) > maxListedCount {
		return fmt.Sprintf("%s and %d more", strings.Join(items[:maxListedCount], ", "), len(items)-maxListedCount)
	}
	return strings.Join(items, ", ")
}

func formatMoveCommand(group string) string {
	return "cutover " + Step{Action: ActionMove, Group: group}.String()
}

// commandPattern matches a command's name. For a move it also matches the rest, which is a client's text.
var commandPattern = regexp.MustCompile(`cutover move.*|cutover \w+`)

// addSiteFlag adds --site to each command that next suggests.
func addSiteFlag(next, site string) string {
	return commandPattern.ReplaceAllStringFunc(next, func(command string) string {
		name, arguments, _ := strings.Cut(strings.TrimPrefix(command, "cutover "), " ")
		return strings.TrimSpace("cutover " + name + " --site " + quote.FormatShellWord(site) + " " + arguments)
	})
}

func roundDuration(duration time.Duration) time.Duration { return duration.Round(time.Millisecond) }

// FormatBytes returns count in the largest binary unit that it fills.
func FormatBytes(count int64) string {
	for _, unit := range []struct {
		name  string
		bytes int64
	}{{"GiB", 1 << 30}, {"MiB", 1 << 20}, {"KiB", 1 << 10}} {
		if count >= unit.bytes {
			return fmt.Sprintf("%.1f %s", float64(count)/float64(unit.bytes), unit.name)
		}
	}
	return fmt.Sprintf("%d B", count)
}
