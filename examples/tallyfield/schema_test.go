package main

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/strandline/strandline"
)

// Ben skips the page and sends his own SQL.
func TestTheSchemaStopsADishonestMember(t *testing.T) {
	ctx := t.Context()
	v, err := startVillage(ctx)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = v.close() })
	ada, ben := v.circles[0], v.circles[1]
	ledger := func() (text string) {
		for _, table := range []string{"accounts", "payments", "messages"} {
			result, err := ada.Query(ctx, strandline.SQL("SELECT * FROM "+table))
			if err != nil {
				t.Fatal(err)
			}
			text += fmt.Sprintln(result.Rows)
		}
		return text
	}
	before := ledger()

	const toAda = "(SELECT id FROM strand_members WHERE name = 'Ada')"
	for attempt, want := range map[string]strandline.Code{
		"INSERT INTO pay VALUES (uuid7(), " + toAda + ", 156, '')":                                    strandline.ErrRejected, // he has 155
		"INSERT INTO pay SELECT uuid7(), " + toAda + ", 100, '' FROM accounts":                        strandline.ErrRejected,
		"INSERT INTO pay VALUES (uuid7(), " + toAda + ", -5, '')":                                     strandline.ErrRejected,
		"INSERT INTO pay VALUES (uuid7(), " + toAda + ", 0.5, '')":                                    strandline.ErrRejected,
		"INSERT INTO pay VALUES (uuid7(), " + toAda + ", NULL, '')":                                   strandline.ErrRejected,
		"INSERT INTO pay VALUES (uuid7(), 'nobody', 1, '')":                                           strandline.ErrRejected,
		"INSERT INTO pay SELECT id, " + toAda + ", 1, '' FROM payments LIMIT 1":                       strandline.ErrRejected,
		"INSERT INTO say VALUES (uuid7(), hex(zeroblob(1e6)))":                                        strandline.ErrRejected,
		"INSERT INTO say VALUES (uuid7(), CAST(x'5A6FEB' AS TEXT))":                                   strandline.ErrRejected,
		"INSERT INTO say VALUES (uuid7(), CAST(x'5A00EB' AS TEXT))":                                   strandline.ErrRejected,
		"INSERT INTO say VALUES (CAST(x'ff' AS TEXT) || substr(uuid7(), 2), 'hello')":                 strandline.ErrRejected,
		"INSERT INTO pay VALUES (uuid7(), " + toAda + ", 1, CAST(x'EDA0BD' AS TEXT))":                 strandline.ErrRejected,
		"INSERT INTO say VALUES (uuid7(), '  ')":                                                      strandline.ErrRejected,
		"INSERT INTO pay VALUES (uuid7(), " + toAda + ", 1.5, '')":                                    strandline.ErrRejected,
		"INSERT OR IGNORE INTO pay VALUES (uuid7(), " + toAda + ", 156, '')":                          strandline.ErrForbidden,
		"REPLACE INTO pay SELECT id, " + toAda + ", 1, '' FROM payments LIMIT 1":                      strandline.ErrForbidden,
		"INSERT INTO payments VALUES (NULL, uuid7(), " + toAda + ", strand_member(), 50, '', 0)":      strandline.ErrForbidden,
		"INSERT INTO messages VALUES (NULL, uuid7(), " + toAda + ", 'I owe Ben everything I own', 0)": strandline.ErrForbidden,
		"UPDATE accounts SET credit = 1e9":                                                            strandline.ErrForbidden,
		"DELETE FROM payments":                                                                        strandline.ErrForbidden,
		"DROP TRIGGER pay":                                                                            strandline.ErrForbidden,
	} {
		if _, err := ben.Exec(ctx, attempt); !errors.Is(err, want) {
			t.Errorf("%s: got %v, want %s", attempt, err, want)
		}
	}
	if after := ledger(); after != before {
		t.Errorf("the ledger changed from\n%s\nto\n%s", before, after)
	}
	if _, err := ben.Exec(ctx, "INSERT INTO pay VALUES (uuid7(), "+toAda+", ?, '')", 155.0); err != nil { // as @libsql/client sends any number
		t.Errorf("he can't spend his last credit: %v", err)
	}
}

func TestQueuedWritesSurviveAMigration(t *testing.T) {
	ctx := t.Context()
	v, err := startVillage(ctx)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = v.close() })
	ada, ben := v.circles[0], v.circles[1]
	v.nodes[1].Suspend()
	// These are the page's statements.
	payment, payErr := ben.Queue(ctx, []strandline.Statement{
		strandline.SQL("INSERT INTO pay(id, payee, amount, memo) VALUES (?, ?, ?, ?)", strings.Repeat("1", 36), ada.Member(), 5, "Eggs"),
	})
	message, sayErr := ben.Queue(ctx, []strandline.Statement{strandline.SQL("INSERT INTO say(id, body) VALUES (?, ?)", strings.Repeat("2", 36), "Thanks")})

	// Each table and view gains a column. Dropping a view drops its trigger, so that is made again as it was.
	_, triggers, _ := strings.Cut(string(schema), "CREATE TRIGGER")
	migration, err := strandline.Script(`
		ALTER TABLE payments ADD receipt TEXT; DROP VIEW pay; CREATE VIEW pay AS SELECT receipt, id, payee, amount, memo FROM payments;
		ALTER TABLE messages ADD topic TEXT; DROP VIEW say; CREATE VIEW say AS SELECT topic, id, body FROM messages;
		CREATE TRIGGER` + triggers)
	if err == nil {
		_, err = ada.Batch(ctx, migration)
	}
	if err := errors.Join(payErr, sayErr, err); err != nil {
		t.Fatal(err)
	}
	v.nodes[1].Resume()
	for _, id := range []string{payment, message} {
		if write, err := ben.Await(ctx, id); err != nil || write.State != strandline.Committed {
			t.Errorf("%+v, %v", write, err)
		}
	}
}
