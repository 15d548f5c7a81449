package members_test

import (
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/sql/migration"
	"github.com/strandline/strandline/tests/internal/testkit"
)

// The second is slow enough to go on trial, and would show if it ran twice.
var migrations = []strandline.Migration{
	{Name: "1_pot.sql", SQL: "CREATE TABLE pot(coins); INSERT INTO pot VALUES (1)"},
	{Name: "2_cents.sql", SQL: "UPDATE pot SET coins = coins * 100; CREATE TABLE filler AS SELECT randomblob(1000) FROM generate_series(1, 3000)"},
	{Name: "3_requests.sql", SQL: "-- strandline: grant insert:requests to member\nCREATE TABLE requests(body)"},
}

func signMigrations(t *testing.T, files []strandline.Migration) ([]strandline.Migration, string) {
	signed, key, err := migration.Sign(files, migration.NewSecret())
	if err != nil {
		t.Fatal(err)
	}
	return signed, key.String()
}

func TestReadersWhoRaceApplyEachSignedMigrationOnce(t *testing.T) {
	n := testkit.NewNetwork(t)
	signed, key := signMigrations(t, migrations)
	must(n.Root.SetRole(n.Ctx, "member", "read"))
	readers := []*testkit.Peer{n.Join("ada", ""), n.Join("ben", ""), n.JoinWithoutCopy("cy", "")}
	auditor := n.Join("auditor", "read")
	must(n.Root.SetMigrationKey(n.Ctx, key))

	applied := make([][]string, len(readers))
	var racing sync.WaitGroup
	for i, reader := range readers {
		racing.Go(func() {
			done, err := reader.Migrate(n.Ctx, signed)
			if applied[i] = done.Applied; err != nil || done.Version != 3 {
				t.Errorf("reader %d got %+v, %v", i, done, err)
			}
		})
	}
	racing.Wait()
	if all := slices.Concat(applied...); len(all) != len(migrations) {
		t.Errorf("they applied %v", all)
	}
	for _, reader := range readers {
		n.Shows(reader, "SELECT coins FROM pot", "[[100]]")
		must(reader.Exec(n.Ctx, "INSERT INTO requests VALUES ('plums')"))
		n.Is(errOf(reader.Exec(n.Ctx, "DELETE FROM pot")), strandline.ErrForbidden)
	}
	n.Is(errOf(auditor.Exec(n.Ctx, "INSERT INTO requests VALUES ('plums')")), strandline.ErrForbidden)
}

func TestAMigrationNeedsTheStrandsKeyOrItsMembersOwnRights(t *testing.T) {
	n := testkit.NewNetwork(t)
	signed, key := signMigrations(t, migrations)
	forged, _ := signMigrations(t, migrations)
	writer, designer := n.Join("writer", "write"), n.Join("designer", "write,schema")
	n.Is(errOf(writer.Migrate(n.Ctx, signed)), strandline.ErrForbidden)
	n.Is(errOf(designer.SetMigrationKey(n.Ctx, key)), strandline.ErrForbidden)

	must(n.Root.SetMigrationKey(n.Ctx, key))
	n.Is(errOf(writer.Migrate(n.Ctx, migrations)), strandline.ErrForbidden)
	n.Is(errOf(writer.Migrate(n.Ctx, forged)), strandline.ErrForbidden)
	must(writer.Migrate(n.Ctx, signed[:1]))
	must(n.Root.SetMigrationKey(n.Ctx, ""))
	n.Is(errOf(writer.Migrate(n.Ctx, signed)), strandline.ErrForbidden)

	done, err := designer.Migrate(n.Ctx, migrations) // only an admin may change a role
	if n.Is(err, strandline.ErrForbidden); done.Version != 2 || !strings.Contains(err.Error(), "3_requests.sql") || !strings.Contains(err.Error(), "version 2") {
		t.Errorf("got %+v, %v", done, err)
	}
}

func TestAFailedMigrationChangesNoRoleAndARestoredStrandMigratesAgain(t *testing.T) {
	n := testkit.NewNetwork(t)
	must(n.Root.SetRole(n.Ctx, "member", "read"))
	n.Is(errOf(n.Root.Migrate(n.Ctx, []strandline.Migration{
		{Name: "1.sql", SQL: "-- strandline: grant delete:notes to member\nCREATE TABLE pot(coins); SELECT require(0, 'no')"},
	})), strandline.ErrRejected)
	if roles := must(n.Root.Roles(n.Ctx)); !slices.Equal(roles, []strandline.Role{{Name: "member", Can: "read"}}) {
		t.Errorf("the roles are %v", roles)
	}

	backup := filepath.Join(t.TempDir(), "backup.db")
	must(n.Root.Migrate(n.Ctx, migrations[:1]))
	must(n.Root.Export(n.Ctx, backup))
	must(n.Root.Migrate(n.Ctx, migrations))
	must(n.Root.Restore(n.Ctx, backup))
	renumbered := slices.Clone(migrations)
	for i := 1; i < len(renumbered); i++ {
		renumbered[i].Name = "9" + renumbered[i].Name
	}
	if done := must(n.Root.Migrate(n.Ctx, renumbered)); len(done.Applied) != 2 {
		t.Errorf("after the restore, got %+v", done)
	}
	n.Shows(n.Root, "SELECT coins FROM pot", "[[100]]")
}

func TestMigrationsGiveSelectButOnlyAnAdminsConfines(t *testing.T) {
	n := testkit.NewNetwork(t)
	files := []strandline.Migration{
		{Name: "1.sql", SQL: "-- strandline: grant select:rich to member\nCREATE VIEW rich AS SELECT id FROM accounts WHERE balance > 100"},
		{Name: "2.sql", SQL: "-- strandline: grant select:notes to member\n-- strandline: revoke select:rich from member\nSELECT 'a secret'"},
		{Name: "3.sql", SQL: "SELECT json_extract('{}', 'balance ' || balance) FROM accounts"},
	}
	signed, key := signMigrations(t, files)
	must(n.Root.SetMigrationKey(n.Ctx, key))
	must(n.Root.SetRole(n.Ctx, "member", "insert:notes"))
	eve := n.JoinWithoutCopy("eve", "")
	n.Is(errOf(eve.Migrate(n.Ctx, signed[:1])), strandline.ErrForbidden)
	must(n.Root.Migrate(n.Ctx, signed[:1]))
	n.Shows(eve, "SELECT count(*) FROM rich", "[[0]]")
	n.Is(errOf(eve.Query(n.Ctx, strandline.SQL(testkit.FirstBalance))), strandline.ErrForbidden)

	done, err := eve.Migrate(n.Ctx, signed)
	if n.Is(err, strandline.ErrSQL); done.Version != 2 || strings.Contains(err.Error(), "100") {
		t.Errorf("it got to %+v, and was told: %v", done, err)
	}
	n.Shows(eve, "SELECT count(*) FROM notes", "[[0]]")
	n.Is(errOf(eve.Query(n.Ctx, strandline.SQL("SELECT * FROM rich"))), strandline.ErrForbidden)
}

// A slow migration gets its verdict on trial, and a migration's own checks are written for an admin's eyes.
func TestNoFailureOfAMigrationShowsAConfinedMemberAValue(t *testing.T) {
	for name, sql := range map[string]string{
		"slow":     "SELECT json_extract('{}', 'balance ' || balance) FROM accounts WHERE (SELECT sum(value) FROM generate_series(1, 5e6))",
		"required": "SELECT require(balance = 0, 'someone still has ' || balance) FROM accounts",
	} {
		t.Run(name, func(t *testing.T) {
			n := testkit.NewNetwork(t)
			signed, key := signMigrations(t, []strandline.Migration{{Name: "1.sql", SQL: sql}})
			must(n.Root.SetMigrationKey(n.Ctx, key))
			_, hers := n.Join("eve", "select:notes,insert:notes").Migrate(n.Ctx, signed)
			if _, admins := n.Root.Migrate(n.Ctx, signed); hers == nil || strings.Contains(hers.Error(), "100") || admins == nil || !strings.Contains(admins.Error(), "100") {
				t.Errorf("she was told %v, and the admin %v", hers, admins)
			}
		})
	}
}
