package kv

import (
	"strings"
	"unicode/utf8"
)

const (
	// MaxGroupNameBytes bounds the text that a session adds to every status.
	MaxGroupNameBytes = 128
	// AllGroups names every group in an operator's command, so no group may have this name.
	AllGroups = "all"
	// DefaultGroup is the group of the library clients that name none.
	DefaultGroup = "default"
)

// ValidateGroupName returns an *Error unless a plan and a command line can name the group.
// The empty name is valid, and means DefaultGroup.
func ValidateGroupName(name string) error {
	switch {
	case len(name) > MaxGroupNameBytes:
		return NewError(CodeLimitExceeded, "group name has %d bytes; the limit is %d", len(name), MaxGroupNameBytes)
	case name == AllGroups:
		return NewError(CodeInvalidRequest, "the name %q is reserved for commands, so no group may have it", name)
	case !utf8.ValidString(name) || strings.ContainsRune(name, 0):
		return NewError(CodeInvalidRequest, "group name %q is not UTF-8 text without NUL", name)
	}
	return nil
}
