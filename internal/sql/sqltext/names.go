package sqltext

import (
	"strings"
)

// Members can read the system's tables, except the private ones, and can't change them in any way.
const (
	SystemPrefix  = "strand_"
	PrivatePrefix = "strand_private_"
)

// HasPrefix is [strings.HasPrefix], ignoring case.
func HasPrefix(name, prefix string) bool {
	return len(name) >= len(prefix) && strings.EqualFold(name[:len(prefix)], prefix)
}

// IsPrivate reports whether a table is one that no member can query.
func IsPrivate(name string) bool { return HasPrefix(name, PrivatePrefix) }

func (t Token) IsPrivate() bool { return IsPrivate(strings.TrimLeft(t.Text, "'\"`[")) }
