package engine

import (
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/caps"
	"github.com/strandline/strandline/internal/failure"
)

type pragmaUse uint8

const (
	pragmaRefused   pragmaUse = iota
	pragmaReadOnly            // without a value
	pragmaLookup              // its argument names something to describe
	pragmaSettable            // by a schema transaction
	pragmaAlwaysOff           // it would change what statements mean, so it can be read, or set to what it is
)

// pragmas lists those whose answer is the same on every replica.
var pragmas = map[string]pragmaUse{
	"application_id": pragmaSettable, "user_version": pragmaSettable,
	"defer_foreign_keys": pragmaSettable, "legacy_alter_table": pragmaSettable,

	"foreign_key_check": pragmaLookup, "foreign_key_list": pragmaLookup, "index_info": pragmaLookup,
	"index_list": pragmaLookup, "index_xinfo": pragmaLookup, "integrity_check": pragmaLookup,
	"quick_check": pragmaLookup, "table_info": pragmaLookup, "table_list": pragmaLookup, "table_xinfo": pragmaLookup,

	"auto_vacuum": pragmaReadOnly, "collation_list": pragmaReadOnly, "compile_options": pragmaReadOnly,
	"database_list": pragmaReadOnly, "encoding": pragmaReadOnly, "foreign_keys": pragmaReadOnly,
	"freelist_count": pragmaReadOnly, "function_list": pragmaReadOnly, "journal_mode": pragmaReadOnly,
	"page_count": pragmaReadOnly, "page_size": pragmaReadOnly, "pragma_list": pragmaReadOnly,
	"schema_version": pragmaReadOnly,

	"case_sensitive_like": pragmaAlwaysOff, "ignore_check_constraints": pragmaAlwaysOff, "query_only": pragmaAlwaysOff,
	"recursive_triggers": pragmaAlwaysOff, "reverse_unordered_selects": pragmaAlwaysOff,
}

// tuning describes a pragma that tunes one connection or file, and changes the result of no statement.
// Programs set these as they start, so they are accepted, and do nothing.
type tuning struct {
	// columns is the select list with which a read is answered. If it is empty, the read has no answer, unless it is in pragmas.
	columns string
	// echo names the column in which SQLite repeats a new value, if it does.
	echo string
}

var tunings = map[string]tuning{
	"analysis_limit":       {"0 AS analysis_limit", "analysis_limit"},
	"auto_vacuum":          {},
	"automatic_index":      {"1 AS automatic_index", ""},
	"busy_timeout":         {"0 AS timeout", "timeout"},
	"cache_size":           {"-2000 AS cache_size", ""},
	"cache_spill":          {"1 AS cache_spill", ""},
	"cell_size_check":      {"0 AS cell_size_check", ""},
	"checkpoint_fullfsync": {"0 AS checkpoint_fullfsync", ""},
	"encoding":             {},
	"fullfsync":            {"0 AS fullfsync", ""},
	"incremental_vacuum":   {},
	"journal_mode":         {"'wal' AS journal_mode", "journal_mode"}, // as there, readers and writers don't block each other
	"journal_size_limit":   {"-1 AS journal_size_limit", "journal_size_limit"},
	"legacy_file_format":   {},
	"locking_mode":         {"'normal' AS locking_mode", "locking_mode"},
	"mmap_size":            {"0 AS mmap_size", "mmap_size"},
	"optimize":             {},
	"page_size":            {},
	"read_uncommitted":     {"0 AS read_uncommitted", ""},
	"secure_delete":        {"1 AS secure_delete", ""},
	"shrink_memory":        {},
	"soft_heap_limit":      {"0 AS soft_heap_limit", "soft_heap_limit"},
	"synchronous":          {"2 AS synchronous", ""},
	"temp_store":           {"0 AS temp_store", ""},
	"threads":              {"0 AS threads", "threads"},
	"trusted_schema":       {"1 AS trusted_schema", ""},
	"wal_autocheckpoint":   {"1000 AS wal_autocheckpoint", "wal_autocheckpoint"},
	"wal_checkpoint":       {"0 AS busy, 0 AS log, 0 AS checkpointed", ""},
	"writable_schema":      {"0 AS writable_schema", ""}, // dumps set it; edits of the schema table are judged one by one
}

func isTuning(name string) bool {
	_, found := tunings[name]
	return found
}

// noStatement stands in for a statement that has nothing to do.
const noStatement = ";"

// standIn returns what runs in place of a pragma that SQLite must not see, or "" for any other statement.
func (s *shape) standIn() string {
	t := tunings[s.pragma]
	switch {
	case s.pragma == "" || s.explain:
		return ""
	case s.kind.SetsForeignKeys(), pragmas[s.pragma] == pragmaAlwaysOff && s.hasValue && isOff(s.value):
		return noStatement
	case s.pragma == "database_list" && !s.hasValue: // SQLite also lists temp, on a connection that has ever opened it
		return "SELECT 0 AS seq, 'main' AS name, 'strand' AS file"
	case !isTuning(s.pragma), !s.hasValue && t.columns == "" && pragmas[s.pragma] == pragmaReadOnly:
		return ""
	case t.columns != "" && (!s.hasValue || s.pragma == "wal_checkpoint"):
		return "SELECT " + t.columns
	case t.echo == "":
		return noStatement
	case s.pragma == "journal_mode", s.pragma == "locking_mode":
		return "SELECT " + sqlite3.Quote(s.value) + " AS " + t.echo
	}
	return "SELECT CAST(" + sqlite3.Quote(s.value) + " AS INT) AS " + t.echo
}

func isOff(value string) bool { return slices.Contains([]string{"off", "false", "no", "0"}, value) }
func isOn(value string) bool  { return slices.Contains([]string{"on", "true", "yes", "1"}, value) }

// pragma consumes what follows the keyword PRAGMA.
func (l *lexer) pragma() (name, value string, hasValue bool) {
	name = l.qualifiedName()
	if hasValue = l.accept("=") || l.accept("("); hasValue {
		if l.accept("-") {
			value = "-"
		}
		value += l.next().name()
		l.accept(")")
	}
	return name, value, hasValue
}

func forbidPragma(name string, hasValue bool) *failure.Error {
	switch use := pragmas[name]; {
	case use == pragmaRefused:
		return unsupported("PRAGMA "+name, "it concerns one connection or file, and a strand has many")
	case hasValue && (use == pragmaReadOnly || use == pragmaAlwaysOff):
		return unsupported("setting PRAGMA "+name, "it must be the same on every replica")
	}
	return nil
}

const pragmaPrefix = "pragma_"

// hidesPragma reports whether a table or view of this name would answer in place of a pragma's function.
// The engine's own checks read those.
func hidesPragma(name string) bool {
	pragma, prefixed := strings.CutPrefix(caps.Fold(name), pragmaPrefix)
	_, listed := pragmas[pragma]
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
