package migration

import (
	"regexp"
	"slices"

	"github.com/zeebo/xxh3"
)

// SentEarlier keeps the place of a file that an earlier part of a large folder has carried. It fails, or a restore in between would skip that file.
const SentEarlier = "SELECT require(0, 'the strand has lost this migration since it was sent: migrate again')"

// TablesQuery lists the tables that an application has made.
const TablesQuery = `SELECT name FROM pragma_table_list WHERE schema = 'main' AND type IN ('table', 'virtual')
	AND name NOT LIKE 'sqlite\_%' ESCAPE '\' AND name NOT LIKE 'strand\_%' ESCAPE '\'`

// Digest tells a migration from another application's with the same number. It is never 0.
func (m Migration) Digest() uint64 { return max(xxh3.HashString(m.SQL), 1) }

// Includes reports whether a list has the migration with a digest, or may have had it in an earlier part.
func Includes(list []Migration, digest uint64) bool {
	return slices.ContainsFunc(list, func(m Migration) bool { return m.Digest() == digest || m.SQL == SentEarlier })
}

// Mentions reports whether any of a list has a table's name as a word.
func Mentions(list []Migration, table string) bool {
	word, err := regexp.Compile(`(?i)(^|\W)` + regexp.QuoteMeta(table) + `(\W|$)`) // which fails if the name is not UTF-8, as every file is
	return err == nil && slices.ContainsFunc(list, func(m Migration) bool { return word.MatchString(m.SQL) })
}
