package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/interfaces/cli/screen"
)

const shellHelp = `Each statement commits by itself, unless it is between BEGIN and COMMIT (the prompt then has a *).
Tab completes, Up and Ctrl-R recall, and Ctrl-C stops a statement or clears the line.

  .tables          list tables and views
  .schema [NAME]   show how they were created
  .read FILE       run a script as one transaction
  .fresh           make reads reflect every acknowledged commit (the default)
  .stale           read this device's copy at once; works offline
  .remote          read on a storage device; works while catching up
  .queue           put writes in the outbox, and read this device's copy with them; works offline
  .quit            leave`

var (
	dotCommands = strings.Fields(".fresh .help .queue .quit .read .remote .schema .stale .tables")
	modes       = map[string]sqlOptions{".fresh": {}, ".stale": {stale: true}, ".remote": {remote: true}, ".queue": {queue: true}}
	keywords    = strings.Fields(`ALTER AND BEGIN BETWEEN COMMIT CREATE DEFAULT DELETE DISTINCT DROP EXISTS EXPLAIN FROM GROUP HAVING
		IMMEDIATE INDEX INSERT INTEGER INTO JOIN LIMIT NULL ORDER PRIMARY REFERENCES RETURNING ROLLBACK SELECT STRICT TABLE TEXT
		TRIGGER UNIQUE UPDATE VALUES VIEW WHERE WITH require( strand_device() strand_member() strand_position() uuid7()`)
)

const (
	// ownObjects leaves out what SQLite and Strandline keep for themselves.
	ownObjects = `FROM sqlite_schema s WHERE s.name NOT GLOB 'sqlite_*' AND s.tbl_name NOT GLOB 'strand_*'`
	listTables = `SELECT name, type ` + ownObjects + ` AND type IN ('table', 'view') ORDER BY name`
	listSchema = `SELECT sql || ';' ` + ownObjects + ` ORDER BY rowid`
	listNamed  = `SELECT sql || ';' FROM main.sqlite_schema WHERE sql NOT NULL AND ?1 COLLATE NOCASE IN (name, tbl_name) ORDER BY rowid`
	listNames  = `WITH t AS (SELECT name FROM main.sqlite_schema WHERE type IN ('table', 'view') AND name NOT GLOB 'strand_private_*')
		SELECT name FROM t UNION SELECT c.name FROM t, pragma_table_info(t.name) c`
)

func isDotCommand(text string) bool { return strings.HasPrefix(strings.TrimSpace(text), ".") }

func (s *shell) dotCommand(ctx context.Context, text string) error {
	command, argument, _ := strings.Cut(strings.TrimRight(strings.TrimSpace(text), ";"), " ")
	argument = strings.Trim(argument, ` "'`)
	mode, isMode := modes[command]
	switch {
	case s.hasTransaction() && (isMode || command == ".read"):
		return withHint(failure.New(failure.Invalid, "%s doesn't work inside a transaction", command), "End it with COMMIT or ROLLBACK first.")
	case isMode:
		mode.expires = s.options.expires
		s.options = mode
		return nil
	case command == ".help":
		return say(s.stdout, shellHelp)
	case command == ".quit" || command == ".exit":
		return errQuit
	case command == ".tables":
		return s.statement(ctx, listTables)
	case command == ".schema":
		return s.schema(ctx, argument)
	case command == ".read" && argument != "":
		return s.readFile(ctx, argument)
	default:
		return withHint(failure.New(failure.Invalid, "%q is not a command", strings.TrimSpace(text)), "Type .help to list them.")
	}
}

// lookUp runs a query about the schema on the local copy, so that it answers at once. With no copy, it asks a storage device.
func (s *shell) lookUp(ctx context.Context, sql string, args ...any) (lines []string, err error) {
	reply, err := s.node.DB(s.name, client.Stale).Exec(ctx, sql, args...)
	if err != nil {
		if status, _ := s.node.Strand(s.name).Status(ctx); status.NoCopy || errors.Is(err, failure.CatchingUp) {
			reply, err = s.node.DB(s.name, client.Remote).Exec(ctx, sql, args...)
		}
	}
	for _, row := range reply.Rows() {
		lines = append(lines, fmt.Sprint(row[0]))
	}
	return lines, err
}

func (s *shell) schema(ctx context.Context, name string) error {
	sql, args := listSchema, []any(nil)
	if name != "" {
		sql, args = listNamed, []any{name}
	}
	definitions, err := s.lookUp(ctx, sql, args...)
	if err == nil && name != "" && len(definitions) == 0 {
		return withHint(failure.New(failure.NotFound, "there is no table or view named %q", name), "Type .tables to list them.")
	}
	layout := strings.NewReplacer("\r\n", "\n", "\t", "    ")
	for _, definition := range definitions {
		fmt.Fprintln(s.stdout, screen.SafeLines(layout.Replace(definition)))
	}
	return err
}

func (s *shell) readFile(ctx context.Context, path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	script, err := readText(ctx, file)
	if err != nil {
		return err
	}
	return s.runScript(ctx, script, s.options)
}

// complete offers endings for the word before the cursor, which is at a count of characters into the line.
func (s *shell) complete(ctx context.Context, line string, at int) (head string, choices []string, tail string) {
	before, tail := string([]rune(line)[:at]), string([]rune(line)[at:])
	head = strings.TrimRightFunc(before, func(r rune) bool { return r == '_' || unicode.IsLetter(r) || unicode.IsDigit(r) })
	known := dotCommands
	if head == "." {
		head = ""
	} else {
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		names, _ := s.lookUp(ctx, listNames) // keywords alone are still of use
		known = slices.Concat(names, keywords)
	}
	word := strings.ToLower(before[len(head):])
	for _, candidate := range known {
		if word != "" && strings.HasPrefix(strings.ToLower(candidate), word) && screen.Safe(candidate) == candidate {
			choices = append(choices, candidate)
		}
	}
	return head, choices, tail
}
