package main

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/strandline/strandline"
)

func newVillage(t *testing.T) *village {
	v, err := startVillage(t.Context())
	check(t, err)
	t.Cleanup(func() { _ = v.close() })
	return v
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// wantRows compares a query's rows, or else its error's code.
func wantRows(t *testing.T, s *strandline.Strand, query string, want any) {
	t.Helper()
	result, err := s.Query(t.Context(), strandline.SQL(query))
	if code, ok := want.(strandline.Code); ok && !errors.Is(err, code) || !ok && (err != nil || fmt.Sprint(result.Rows) != want) {
		t.Errorf("%s: got %v, %v, want %v", query, result.Rows, err, want)
	}
}

// Ben skips the page and sends his own SQL.
func TestTheSchemaStopsADishonestMember(t *testing.T) {
	ctx := t.Context()
	v := newVillage(t)
	ada, ben := v.circles[0], v.circles[1]
	ledger := func() (text string) {
		for _, table := range []string{"accounts", "payments", "messages", "dms", "listings", "files"} {
			result, err := ada.Query(ctx, strandline.SQL("SELECT * FROM "+table))
			if err != nil {
				t.Fatal(err)
			}
			text += fmt.Sprintln(result.Rows)
		}
		return text
	}
	before := ledger()

	const toAda = "(SELECT id FROM people WHERE name = 'Ada')"
	for attempt, want := range map[string]strandline.Code{
		"INSERT INTO pay VALUES (uuid7(), " + toAda + ", 156, '')":                                    strandline.ErrRejected, // he has 155
		"INSERT INTO pay SELECT uuid7(), " + toAda + ", 100, '' FROM people":                          strandline.ErrRejected,
		"INSERT INTO pay VALUES (uuid7(), " + toAda + ", -5, '')":                                     strandline.ErrRejected,
		"INSERT INTO pay VALUES (uuid7(), " + toAda + ", 0.5, '')":                                    strandline.ErrRejected,
		"INSERT INTO pay VALUES (uuid7(), " + toAda + ", NULL, '')":                                   strandline.ErrRejected,
		"INSERT INTO pay VALUES (uuid7(), 'nobody', 1, '')":                                           strandline.ErrRejected,
		"INSERT INTO pay SELECT id, " + toAda + ", 1, '' FROM my_payments LIMIT 1":                    strandline.ErrRejected,
		"INSERT INTO say VALUES (uuid7(), hex(zeroblob(1e6)))":                                        strandline.ErrRejected,
		"INSERT INTO say VALUES (uuid7(), CAST(x'5A6FEB' AS TEXT))":                                   strandline.ErrRejected,
		"INSERT INTO say VALUES (uuid7(), CAST(x'5A00EB' AS TEXT))":                                   strandline.ErrRejected,
		"INSERT INTO say VALUES (CAST(x'ff' AS TEXT) || substr(uuid7(), 2), 'hello')":                 strandline.ErrRejected,
		"INSERT INTO pay VALUES (uuid7(), " + toAda + ", 1, CAST(x'EDA0BD' AS TEXT))":                 strandline.ErrRejected,
		"INSERT INTO say VALUES (uuid7(), '  ')":                                                      strandline.ErrRejected,
		"INSERT INTO pay VALUES (uuid7(), " + toAda + ", 1.5, '')":                                    strandline.ErrRejected,
		"INSERT OR IGNORE INTO pay VALUES (uuid7(), " + toAda + ", 156, '')":                          strandline.ErrForbidden,
		"REPLACE INTO pay SELECT id, " + toAda + ", 1, '' FROM my_payments LIMIT 1":                   strandline.ErrForbidden,
		"INSERT INTO payments VALUES (NULL, uuid7(), " + toAda + ", strand_member(), 50, '', 0)":      strandline.ErrForbidden,
		"INSERT INTO messages VALUES (NULL, uuid7(), " + toAda + ", 'I owe Ben everything I own', 0)": strandline.ErrForbidden,
		"UPDATE accounts SET credit = 1e9":                                                            strandline.ErrForbidden,
		"INSERT INTO tell VALUES (uuid7(), 'nobody', 'hello')":                                        strandline.ErrRejected,
		"INSERT INTO tell VALUES (uuid7(), " + toAda + ", hex(zeroblob(2001)))":                       strandline.ErrRejected,
		"INSERT INTO tell VALUES (uuid7(), " + toAda + ", CAST(x'5A6FEB' AS TEXT))":                   strandline.ErrRejected,
		"INSERT INTO tell SELECT id, " + toAda + ", 'again' FROM my_dms LIMIT 1":                      strandline.ErrRejected,
		"INSERT INTO dms VALUES (NULL, uuid7(), " + toAda + ", strand_member(), 'forged', 0)":         strandline.ErrForbidden,
		"INSERT INTO offer VALUES (uuid7(), ' ', 1, NULL)":                                            strandline.ErrRejected,
		"INSERT INTO offer VALUES (uuid7(), 'Bike', -1, NULL)":                                        strandline.ErrRejected,
		"INSERT INTO offer VALUES (uuid7(), CAST(x'5A6FEB' AS TEXT), 1, NULL)":                        strandline.ErrRejected,
		"INSERT INTO offer VALUES (uuid7(), 'Bike', 1, 'no blob')":                                    strandline.ErrRejected,
		"INSERT INTO offer VALUES (uuid7(), 'Bike', 1, zeroblob(500001))":                             strandline.ErrRejected,
		"INSERT INTO offer SELECT uuid7(), 'Bike', 1, NULL FROM generate_series(1, 50)":               strandline.ErrRejected,
		"DELETE FROM listings": strandline.ErrForbidden,
		"DELETE FROM payments": strandline.ErrForbidden,
		"DROP TRIGGER pay":     strandline.ErrForbidden,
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

func TestAMemberSeesOnlyItsOwnPaymentsAndMessages(t *testing.T) {
	v := newVillage(t)
	ben, cleo := v.circles[1], v.circles[2]
	wantRows(t, cleo, "SELECT memo FROM my_payments", "[[Pruning the apple trees] [Sourdough and eggs]]")
	wantRows(t, cleo, "SELECT balance FROM account", "[[-16]]")
	wantRows(t, cleo, "SELECT name FROM people ORDER BY name", "[[Ada] [Ben] [Cleo]]")
	wantRows(t, cleo, "SELECT count(*) FROM me, my_devices", "[[1]]")
	wantRows(t, cleo, "SELECT count(*) FROM my_dms", "[[0]]")
	wantRows(t, ben, "SELECT count(*) FROM my_dms", "[[2]]")
	for _, hidden := range []string{"accounts", "payments", "dms", "pay", "tell", "files", "photo", "strand_devices", "strand_invitations"} {
		wantRows(t, cleo, "SELECT * FROM "+hidden, strandline.ErrForbidden)
	}
}

func TestPhotosKeepToTheirQuotasAndGoWithTheirListings(t *testing.T) {
	ctx, v := t.Context(), newVillage(t)
	ada, ben, cleo := v.circles[0], v.circles[1], v.circles[2]
	offer := func(by *strandline.Strand, title string, size int, want string) {
		t.Helper()
		_, err := by.Exec(ctx, "INSERT INTO offer VALUES (uuid7(), ?, 1, zeroblob(?))", title, size)
		if (err == nil) != (want == "") || err != nil && !strings.HasPrefix(err.Error(), want) {
			t.Fatalf("%s: got %v, want %q", title, err, want)
		}
	}
	for i := range 7 {
		offer(ben, fmt.Sprint("Bike ", i), 500_000-i, "")
	}
	offer(ben, "One too many", 499_000, "your_photos_full")
	offer(ben, "The same photo", 500_000, "")
	offer(cleo, "Hers", 500_000, "")
	const fetch = "SELECT length(bytes) FROM photo WHERE hash = sha256(zeroblob(%d))"
	wantRows(t, cleo, fmt.Sprintf(fetch, 500_000), "[[500000]]")

	_, err := ben.Exec(ctx, "DELETE FROM offer WHERE title <> 'The same photo'")
	check(t, err)
	wantRows(t, cleo, "SELECT title FROM listings ORDER BY seq", "[[A basket of plums] [The same photo] [Hers]]")
	wantRows(t, cleo, fmt.Sprintf(fetch, 499_999), "[]")
	wantRows(t, ada, "SELECT count(*) FROM files", "[[3]]")

	_, err = ada.Exec(ctx, "UPDATE files SET size = 250e6 WHERE owner = ?", cleo.Member())
	check(t, err)
	offer(ben, "The circle is full", 1, "photos_full")
	_, err = ben.Exec(ctx, "INSERT INTO pay VALUES (uuid7(), ?, 1, '')", ada.Member())
	check(t, err)
}

// Otherwise one member could fill the circle, or push everyone else's messages out of a member's view.
func TestMessagesKeepToADailyAllowance(t *testing.T) {
	ctx, v := t.Context(), newVillage(t)
	ada, ben, cleo := v.circles[0], v.circles[1], v.circles[2]
	for _, kind := range []struct {
		table, insert string
		allowance     int
	}{
		{"messages", "INSERT INTO say SELECT uuid7(), 'hello'", 50},
		{"dms", "INSERT INTO tell SELECT uuid7(), '" + ada.Member() + "', 'hello'", 200},
	} {
		send := func(by *strandline.Strand, count int) error {
			_, err := by.Exec(ctx, kind.insert+" FROM generate_series(1, ?)", count)
			return err
		}
		passADay := func() {
			_, err := ada.Exec(ctx, "UPDATE "+kind.table+" SET at = at - 25 * 3600")
			check(t, err)
		}
		passADay()
		check(t, send(ben, kind.allowance))
		if err := send(ben, 1); err == nil || !strings.HasPrefix(err.Error(), "too_many_messages") {
			t.Errorf("%s: one more than the allowance: %v", kind.table, err)
		}
		check(t, send(cleo, 1))
		passADay()
		check(t, send(ben, 1))
	}
}

// A market's tables are large, and a view is computed whole.
func TestNoPersonalViewScansItsTable(t *testing.T) {
	ada := newVillage(t).circles[0]
	for _, view := range []string{"account", "my_payments", "my_dms"} {
		result, err := ada.Query(t.Context(), strandline.SQL("EXPLAIN QUERY PLAN SELECT * FROM "+view))
		check(t, err)
		if plan := fmt.Sprint(result.Rows); strings.Contains(plan, "SCAN") || !strings.Contains(plan, "SEARCH") {
			t.Errorf("%s: %s", view, plan)
		}
	}
}

// Earlier releases' circles were made from a script, so they count no migration.
func TestTheMigrationsMakeAPublicCirclePrivate(t *testing.T) {
	ctx, v := t.Context(), newVillage(t)
	ada, err := v.nodes[0].Create(ctx, "old", strandline.CreateOptions{As: "Ada", From: "schema.sql", DefaultCan: memberCan})
	check(t, err)
	var members []*strandline.Strand
	for _, node := range v.nodes[1:3] {
		invitation, err := ada.Invite(ctx, strandline.InviteOptions{})
		check(t, err)
		member, err := node.Join(ctx, invitation.Link, strandline.JoinOptions{})
		check(t, err)
		members = append(members, member)
	}
	ben, cleo := members[0], members[1]
	_, err = ada.Exec(ctx, "INSERT INTO accounts(member, credit) SELECT id, 10 FROM strand_members")
	check(t, err)
	_, err = ben.Exec(ctx, "INSERT INTO pay VALUES (uuid7(), ?, 1, 'before')", ada.Member())
	check(t, err)
	wantRows(t, cleo, "SELECT memo FROM payments", "[[before]]")
	v.nodes[1].Suspend()
	queued, err := ben.Queue(ctx, []strandline.Statement{strandline.SQL("INSERT INTO pay(id, payee, amount, memo) VALUES (uuid7(), ?, 2, 'asleep')", ada.Member())})
	check(t, err)

	migrations, err := readMigrations()
	check(t, err)
	_, err = ada.Migrate(ctx, migrations)
	check(t, err)
	v.nodes[1].Resume()
	if write, err := ben.Await(ctx, queued); err != nil || write.State != strandline.Committed {
		t.Fatalf("%+v, %v", write, err)
	}
	wantRows(t, ben, "SELECT memo, balance FROM my_payments, account ORDER BY seq", "[[before -3] [asleep -3]]")
	wantRows(t, cleo, "SELECT memo FROM my_payments", "[]")
	wantRows(t, cleo, "SELECT memo FROM payments", strandline.ErrForbidden)
}

func TestQueuedWritesSurviveAMigration(t *testing.T) {
	ctx := t.Context()
	v := newVillage(t)
	ada, ben := v.circles[0], v.circles[1]
	v.nodes[1].Suspend()
	// These are the page's statements.
	payment, payErr := ben.Queue(ctx, []strandline.Statement{
		strandline.SQL("INSERT INTO pay(id, payee, amount, memo) VALUES (?, ?, ?, ?)", strings.Repeat("1", 36), ada.Member(), 5, "Eggs"),
	})
	message, sayErr := ben.Queue(ctx, []strandline.Statement{strandline.SQL("INSERT INTO say(id, body) VALUES (?, ?)", strings.Repeat("2", 36), "Thanks")})

	// Each table and view gains a column. Dropping a view drops its trigger, so that is made again as it was.
	first, err := os.ReadFile("schema.sql")
	check(t, err)
	_, triggers, _ := strings.Cut(string(first), "CREATE TRIGGER")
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
