package engine

import (
	"strings"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/sql/sqltext"
)

func forbidPragma(name string, hasValue bool) *failure.Error {
	switch use := sqltext.Pragmas[name]; {
	case use == sqltext.PragmaRefused:
		return unsupported("PRAGMA "+name, "it concerns one connection or file, and a strand has many")
	case hasValue && (use == sqltext.PragmaReadOnly || use == sqltext.PragmaAlwaysOff):
		return unsupported("setting PRAGMA "+name, "it must be the same on every replica")
	}
	return nil
}

// settingTables show what a [sqltext.Session] keeps.
var settingTables = []string{"pragma_foreign_keys", "pragma_legacy_alter_table"}

// screenSettings keeps those from a transaction that only reads, which is not told its connection's settings.
func (c *conn) screenSettings(p *prepared) error {
	if p.readsSetting && c.readOnly {
		return failure.New(failure.Invalid, "a read doesn't know its connection's settings, so it can't give one as a table: "+
			"send PRAGMA foreign_keys, or PRAGMA legacy_alter_table, by itself")
	}
	return nil
}

const pragmaPrefix = "pragma_"

// hidesPragma reports whether a table or view of this name would answer in place of a pragma's function.
// The engine's own checks read those.
func hidesPragma(name string) bool {
	pragma, prefixed := strings.CutPrefix(caps.Fold(name), pragmaPrefix)
	_, listed := sqltext.Pragmas[pragma]
	return prefixed && listed
}

const hidesPragmaReason = "it would hide SQLite's function of that name; choose another"

// pragmaHiders lists the tables and views that hide a pragma's function. An earlier release allowed them.
func (c *conn) pragmaHiders() (names []string, _ error) {
	rows, err := c.query(`SELECT name FROM main.sqlite_schema WHERE type IN ('table', 'view')
		UNION ALL SELECT name FROM temp.sqlite_schema WHERE type IN ('table', 'view')`)
	for _, row := range rows {
		if name := text(row[0]); hidesPragma(name) {
			names = append(names, name)
		}
	}
	return names, err
}
