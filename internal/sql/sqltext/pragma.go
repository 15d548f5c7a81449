package sqltext

import (
	"slices"
	"strings"
)

type pragmaUse uint8

// What a member may do with a pragma.
const (
	PragmaRefused   pragmaUse = iota
	PragmaReadOnly            // without a value
	PragmaLookup              // its argument names something to describe
	PragmaSettable            // by a schema transaction
	PragmaAlwaysOff           // it would change what statements mean, so it can be read, or set to what it is
)

// Pragmas lists those whose answer is the same on every replica.
var Pragmas = map[string]pragmaUse{
	"application_id": PragmaSettable, "user_version": PragmaSettable,
	"defer_foreign_keys": PragmaSettable, "legacy_alter_table": PragmaSettable,

	"foreign_key_check": PragmaLookup, "foreign_key_list": PragmaLookup, "index_info": PragmaLookup,
	"index_list": PragmaLookup, "index_xinfo": PragmaLookup, "integrity_check": PragmaLookup,
	"quick_check": PragmaLookup, "table_info": PragmaLookup, "table_list": PragmaLookup, "table_xinfo": PragmaLookup,

	"auto_vacuum": PragmaReadOnly, "collation_list": PragmaReadOnly, "compile_options": PragmaReadOnly,
	"database_list": PragmaReadOnly, "encoding": PragmaReadOnly, "foreign_keys": PragmaReadOnly,
	"freelist_count": PragmaReadOnly, "function_list": PragmaReadOnly, "journal_mode": PragmaReadOnly,
	"page_count": PragmaReadOnly, "page_size": PragmaReadOnly, "pragma_list": PragmaReadOnly,
	"schema_version": PragmaReadOnly,

	"case_sensitive_like": PragmaAlwaysOff, "ignore_check_constraints": PragmaAlwaysOff, "query_only": PragmaAlwaysOff,
	"recursive_triggers": PragmaAlwaysOff, "reverse_unordered_selects": PragmaAlwaysOff,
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

// NoStatement stands in for a statement that has nothing to do.
const NoStatement = ";"

// StandIn returns what runs in place of a pragma that SQLite must not see, or "" for any other statement.
func (s *Shape) StandIn() string {
	t := tunings[s.Pragma]
	switch {
	case s.Pragma == "" || s.Explain:
		return ""
	case s.Kind.SetsForeignKeys(), Pragmas[s.Pragma] == PragmaAlwaysOff && s.HasValue && isOff(s.Value):
		return NoStatement
	case s.Pragma == "database_list" && !s.HasValue: // SQLite also lists temp, on a connection that has ever opened it
		return "SELECT 0 AS seq, 'main' AS name, 'strand' AS file"
	case !isTuning(s.Pragma), !s.HasValue && t.columns == "" && Pragmas[s.Pragma] == PragmaReadOnly:
		return ""
	case t.columns != "" && (!s.HasValue || s.Pragma == "wal_checkpoint"):
		return "SELECT " + t.columns
	case t.echo == "":
		return NoStatement
	case s.Pragma == "journal_mode", s.Pragma == "locking_mode":
		return "SELECT " + quote(s.Value) + " AS " + t.echo
	}
	return "SELECT CAST(" + quote(s.Value) + " AS INT) AS " + t.echo
}

func isOff(value string) bool { return slices.Contains([]string{"off", "false", "no", "0"}, value) }

// IsOn reports whether a pragma's value means true.
func IsOn(value string) bool { return slices.Contains([]string{"on", "true", "yes", "1"}, value) }

// pragma consumes what follows the keyword PRAGMA.
func (l *Lexer) pragma() (name, value string, hasValue bool) {
	name = l.QualifiedName()
	if hasValue = l.Accept("=") || l.Accept("("); hasValue {
		if l.Accept("-") {
			value = "-"
		}
		value += l.Next().Name()
		l.Accept(")")
	}
	return name, value, hasValue
}

// quote makes a string literal of text, which like SQLite's quote() it cuts at a NUL.
func quote(text string) string {
	text, _, _ = strings.Cut(text, "\x00")
	return "'" + strings.ReplaceAll(text, "'", "''") + "'"
}
