package sqltext

import (
	"strings"
)

// RewrittenControl reports whether a statement only steers its transaction or reads user_version, and so needs no table.
// It returns one with the same meaning, in which nothing but a quoted name comes from the original.
func RewrittenControl(sql string) (string, bool) {
	if name, _, hasValue := SolePragma(sql); name == "user_version" && !hasValue {
		return "PRAGMA main.user_version", true
	}
	mark := ""
	switch endingOf(sql) {
	case Ends:
		mark = markEnd
	case EndsWithKeysOn:
		mark = MarkEndKeysOn
	case GoesOn:
	}
	switch Classify(sql) {
	case Empty:
		return mark, true
	case ForeignKeysOn:
		return mark + switchKeysOn, true
	case ForeignKeysOff:
		return mark + switchKeysOff, true
	case Savepoint:
		if strings.TrimPrefix(sql, MarkEndKeysOn) == UndoPart { // the engine knows it by its text
			return sql, true
		}
		verb, name := SavepointOf(sql)
		if verb == "rollback" {
			verb += " to"
		}
		return mark + verb + ` "` + strings.ReplaceAll(name, `"`, `""`) + `"`, true
	default:
		return "", false
	}
}
