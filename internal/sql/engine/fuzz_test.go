package engine

import (
	"context"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/sql/sqltext"
)

// attack runs a program as a member who may only pay and say, and checks that it gained nothing.
func attack(t *testing.T, start *memory, program []byte) {
	s := openStrand(t, start.clone())
	eve := member("eve", walletCaps)
	o := s.writer.Run(eve, program, Budget{Time: time.Second, MaxDirtyPages: 1000})
	switch code := codeOf(o.Err); code {
	case "":
		if len(o.Results) == 0 || o.Results[0] != programs.OutcomesFormat {
			_, err := programs.DecodeResults(o.Results)
			must(t, err)
		}
	case failure.Conflict, failure.Rejected, failure.SQL, failure.Forbidden, failure.TooLarge:
		if strings.HasPrefix(o.Err.Error(), "SQLite could not run") {
			t.Fatalf("a panic: %v", o.Err)
		}
	default:
		t.Fatalf("not a verdict: %v", o.Err)
	}
	if !o.Wrote && s.writer.Dirty() > 0 {
		t.Fatal("a program that didn't commit changed pages")
	}
	must(t, s.try(eve, `SELECT require(foreign_keys AND NOT recursive_triggers, 'a setting changed') FROM pragma_foreign_keys, pragma_recursive_triggers`))
	auditWallet(s)
}

func FuzzProgram(f *testing.F) {
	s := newWallet(f)
	pay := programs.Statement{SQL: `INSERT INTO pay VALUES(uuid7(), ?, :amount)`, Args: []any{"bob"}, Named: map[string]any{"amount": 60}}
	f.Add(oneShot(f, pay, pay, stmt(`SELECT ?, ?, ?`, 1.5, []byte{1}, nil)))
	tx := s.begin(member("eve", walletCaps))
	for _, statement := range []programs.Statement{pay, pay, stmt(`SAVEPOINT a`), stmt(`SELECT *, strand_position() FROM accounts`), stmt(`ROLLBACK TO a`)} {
		if r, err := tx.Run(background, statement); err == nil {
			tx.TookRowsAffected(r)
		}
		f.Add(tx.Program(true))
	}
	f.Fuzz(func(t *testing.T, program []byte) {
		_, _ = programs.DecodeOneShot(program)
		attack(t, s.head, program)
	})
}

// FuzzStatement lets the device record whatever happens, so that a failed statement is followed by a commit.
func FuzzStatement(f *testing.F) {
	s := newWallet(f)
	for _, sql := range slices.Sorted(maps.Keys(cheats)) {
		f.Add(sql)
	}
	f.Add(`WITH x(a) AS (VALUES(5)) INSERT INTO pay(id, payee, amount) SELECT uuid7(), 'ann', a FROM x RETURNING *`)
	f.Fuzz(func(t *testing.T, sql string) {
		ctx, cancel := context.WithTimeout(background, time.Second)
		defer cancel()
		tx, err := s.pool.Begin(s.base(), member("eve", walletCaps), true)
		must(t, err)
		_, err = tx.Run(ctx, stmt(sql))
		tx.Close()
		if err != nil && strings.Contains(err.Error(), "can't be determined") {
			t.Fatal("SQLite and the lexer disagree")
		}
		attack(t, s.head, tx.Program(true))
	})
}

func FuzzSplit(f *testing.F) {
	f.Add(wallet)
	f.Add("SELECT ';', $a::b(;) /* ; */; PRAGMA a.[b]('c'")
	f.Fuzz(func(t *testing.T, text string) {
		statements, _ := sqltext.Split(text)
		for _, sql := range statements {
			sqltext.ShapeOf(sql)
			again, err := sqltext.Split(sql)
			must(t, err)
			equal(t, again, []string{sql})
		}
	})
}

func FuzzResults(f *testing.F) {
	f.Add(newWallet(f).submit(admin, script(f, `SELECT *, 1.5, x'00', NULL FROM accounts; DELETE FROM messages`)).Results)
	f.Fuzz(func(t *testing.T, b []byte) {
		results, _ := programs.DecodeResults(b)
		for _, r := range results {
			for _, row := range r.Rows {
				equal(t, len(row), len(r.Columns))
			}
		}
	})
}
