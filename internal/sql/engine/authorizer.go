package engine

import (
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/sql/sqltext"
)

func isSystem(name string) bool { return sqltext.HasPrefix(name, sqltext.SystemPrefix) }

// isInternal reports whether a table is SQLite's own, such as sqlite_sequence.
func isInternal(name string) bool { return sqltext.HasPrefix(name, "sqlite_") }

// authorize is SQLite's authorizer. It refuses what no member may do, in a trigger or not. It can't consider
// capabilities, since it runs only when a statement is compiled.
func (c *conn) authorize(action sqlite3.AuthorizerActionCode, name, detail, schema, inner string) sqlite3.AuthorizerReturnCode {
	if p := c.compiling; p != nil {
		p.note(action, name, detail, schema, inner)
	}
	if action == sqlite3.AUTH_CREATE_INDEX { // compiling one, if only for EXPLAIN, changes the estimate of its table's size
		c.spoiled = true
	}
	// Finding the caller takes longer than compiling the statement, so it is done only where an INSERT may be asking.
	afterInsert := c.lastAction == sqlite3.AUTH_INSERT
	switch c.lastAction = action; {
	case c.trusted:
		return sqlite3.AUTH_OK
	case action == sqlite3.AUTH_SELECT && afterInsert && asksToCopyRecords():
		if p := c.compiling; p != nil && p.copiesRecords && inner == "" {
			return sqlite3.AUTH_OK
		}
		return sqlite3.AUTH_IGNORE // the statement is then compiled in the ordinary way
	case action == sqlite3.AUTH_ANALYZE && isSystem(name):
		return sqlite3.AUTH_IGNORE
	case action == sqlite3.AUTH_PRAGMA && name == "data_version":
		return sqlite3.AUTH_OK // FTS5 asks; a member who does has been screened out
	case action == sqlite3.AUTH_INSERT && schema == "temp" && (c.mayDefineTemporary || !isInternal(name)):
		return sqlite3.AUTH_OK
	}
	reason := forbid(action, name, detail, schema)
	if reason == nil && action == sqlite3.AUTH_READ {
		reason = c.forbidPrivateView(name)
	}
	if action == sqlite3.AUTH_FUNCTION && detail == noteGivenID && c.compiling != nil && !c.compiling.notesIDs {
		reason = forbidden("%s() is private to the system", noteGivenID)
	}
	if reason != nil {
		if reason.SQLite = int(sqlite3.AUTH); c.world.refusal == nil {
			c.world.refusal = reason
		}
		return sqlite3.AUTH_DENY
	}
	return sqlite3.AUTH_OK
}

func forbid(action sqlite3.AuthorizerActionCode, name, detail, schema string) *failure.Error {
	switch action {
	case sqlite3.AUTH_READ:
		return forbidRead(name)
	case sqlite3.AUTH_PRAGMA:
		return forbidPragma(caps.Fold(name), detail != "")
	case sqlite3.AUTH_FUNCTION:
		if detail == "uuid" { // the library adds it under newer versions of Go
			return unsupported("uuid()", "it would differ when the transaction is replayed; use uuid7()")
		}
		return nil
	case sqlite3.AUTH_SELECT, sqlite3.AUTH_RECURSIVE, sqlite3.AUTH_SAVEPOINT, sqlite3.AUTH_ANALYZE, sqlite3.AUTH_REINDEX:
		return nil
	case sqlite3.AUTH_TRANSACTION:
		return sqltext.ErrNested()
	case sqlite3.AUTH_ATTACH, sqlite3.AUTH_DETACH:
		return unsupported("ATTACH", "a transaction can't reach outside its strand")
	case sqlite3.AUTH_ALTER_TABLE:
		return forbidSystem(detail)
	case sqlite3.AUTH_CREATE_INDEX, sqlite3.AUTH_DROP_INDEX, sqlite3.AUTH_CREATE_TRIGGER, sqlite3.AUTH_DROP_TRIGGER:
		return forbidSystem(name, detail)
	case sqlite3.AUTH_INSERT:
		// However a temporary object is spelled, creating it inserts into the temporary schema.
		if schema == "temp" {
			return unsupported("a temporary trigger or virtual table", "it would exist on one connection only")
		}
	}
	return forbidSystem(name)
}

func forbidSystem(names ...string) *failure.Error {
	if i := slices.IndexFunc(names, isSystem); i >= 0 {
		return sqltext.ErrSystem(names[i])
	}
	return nil
}

func forbidRead(table string) *failure.Error {
	switch {
	case sqltext.IsPrivate(table):
		return errPrivate(table)
	case strings.EqualFold(table, "pragma_data_version"):
		return forbidPragma("data_version", false)
	case strings.EqualFold(table, "pragma_journal_mode"):
		return failure.New(failure.Invalid, "pragma_journal_mode would describe a private file, and not the strand: send PRAGMA journal_mode")
	}
	return nil
}

var verbs = map[sqlite3.AuthorizerActionCode]caps.Verb{
	sqlite3.AUTH_INSERT: caps.Insert, sqlite3.AUTH_UPDATE: caps.Update, sqlite3.AUTH_DELETE: caps.Delete,
}

// note learns what a statement touches while it is compiled.
func (p *prepared) note(action sqlite3.AuthorizerActionCode, name, detail, schema, inner string) {
	switch action {
	case sqlite3.AUTH_READ:
		p.readsCatalogRowID = p.readsCatalogRowID || detail == "ROWID" && ownCatalogs[caps.Fold(name)] != ""
		if p.reads = addName(p.reads, caps.Fold(name)); inner != "" {
			p.nestedUses = addName(p.nestedUses, caps.Fold(name+"."+detail))
		}
	case sqlite3.AUTH_CREATE_VTABLE:
		if strings.EqualFold(detail, "fts5") {
			p.searchTable = name
		}
	case sqlite3.AUTH_FUNCTION:
		if inner != "" {
			p.nestedUses = addName(p.nestedUses, detail+"()")
		}
		p.inexact = p.inexact || inexactUnary[detail] != nil || inexactBinary[detail] != nil
	case sqlite3.AUTH_INSERT, sqlite3.AUTH_UPDATE, sqlite3.AUTH_DELETE:
		name, p.writesMain = caps.Fold(name), p.writesMain || schema == "main"
		if action != sqlite3.AUTH_DELETE && inner != "" {
			p.fills = addName(p.fills, name)
		}
		if action == sqlite3.AUTH_UPDATE {
			p.sets.add(name, inner, caps.Fold(detail))
		}
		if p.writes = addName(p.writes, name); inner == "" && name == p.Table {
			p.sawTarget = p.sawTarget || verbs[action] == p.Verb
			p.setsRowID = p.setsRowID || action == sqlite3.AUTH_UPDATE && detail == "ROWID"
		}
	}
}

func addName(names []string, name string) []string {
	if slices.Contains(names, name) {
		return names
	}
	return append(names, name)
}
