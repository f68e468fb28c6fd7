package replication

import (
	"fmt"
	"slices"
)

// The names of each enum's values, in order. Logs, JSON and messages use them.
var (
	modeNames       = []string{"standalone", "async", "sync"}
	phaseNames      = []string{"empty", "seeding", "ready", "diverged", "fenced"}
	linkStateNames  = []string{"none", "seeding", "following", "broken"}
	transitionNames = []string{
		"none", "attach", "promote", "rollback", "forced rollback", "detach", "reattach", "retire", "takeover",
	}
)

func formatEnum[T ~uint8](value T, names []string) string {
	if int(value) < len(names) {
		return names[value]
	}
	return fmt.Sprintf("unknown(%d)", value)
}

func parseEnum[T ~uint8](value *T, text []byte, names []string) error {
	index := slices.Index(names, string(text))
	if index < 0 {
		return fmt.Errorf("%T is %q; expected one of %q", *value, text, names)
	}
	*value = T(index)
	return nil
}

func (m Mode) String() string { return formatEnum(m, modeNames) }

// MarshalText implements encoding.TextMarshaler.
func (m Mode) MarshalText() ([]byte, error) { return []byte(m.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (m *Mode) UnmarshalText(text []byte) error { return parseEnum(m, text, modeNames) }

func (p Phase) String() string { return formatEnum(p, phaseNames) }

// MarshalText implements encoding.TextMarshaler.
func (p Phase) MarshalText() ([]byte, error) { return []byte(p.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (p *Phase) UnmarshalText(text []byte) error { return parseEnum(p, text, phaseNames) }

func (s LinkState) String() string { return formatEnum(s, linkStateNames) }

// MarshalText implements encoding.TextMarshaler.
func (s LinkState) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *LinkState) UnmarshalText(text []byte) error { return parseEnum(s, text, linkStateNames) }

func (k TransitionKind) String() string { return formatEnum(k, transitionNames) }

// MarshalText implements encoding.TextMarshaler.
func (k TransitionKind) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *TransitionKind) UnmarshalText(text []byte) error { return parseEnum(k, text, transitionNames) }
