package members_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/sql/migration"
	"github.com/strandline/strandline/tests/internal/testkit"
)

// migratedExport applies migrations, and returns an export of the result.
func migratedExport(n *testkit.Network, list ...strandline.Migration) string {
	path := filepath.Join(n.TempDir(), "export.db")
	must(n.Root.Migrate(n.Ctx, list))
	must(n.Root.Export(n.Ctx, path))
	return path
}

func TestARestoreBringsBackWhichMigrationItsFileHad(t *testing.T) {
	n := testkit.NewNetwork(t)
	first := strandline.Migration{Name: "1.sql", SQL: "CREATE TABLE prices AS SELECT 6 AS cents"}
	bad, good := strandline.Migration{Name: "2.sql", SQL: "UPDATE prices SET cents = 60"}, strandline.Migration{Name: "3.sql", SQL: "UPDATE prices SET cents = 600"}
	before, spoilt := migratedExport(n, first), migratedExport(n, first, bad)
	must(n.Root.Restore(n.Ctx, before))
	mended := migratedExport(n, first, good)
	for _, c := range []struct {
		file       string
		had, other strandline.Migration
	}{{spoilt, bad, good}, {mended, good, bad}} {
		must(n.Root.Restore(n.Ctx, c.file))
		n.Is(errOf(n.Root.Migrate(n.Ctx, []strandline.Migration{first, c.other})), strandline.ErrInvalid)
		n.Is(errOf(n.Root.Migrate(n.Ctx, []strandline.Migration{first, c.had})), nil)
	}
}

func TestARevocationOutlastsARestoreAndIsNotMadeAgain(t *testing.T) {
	n := testkit.NewNetwork(t)
	list := []strandline.Migration{
		{Name: "1.sql", SQL: "-- strandline: grant insert:old to clerk\nCREATE TABLE old(x); ALTER TABLE old RENAME TO new"},
		{Name: "2.sql", SQL: "-- strandline: revoke insert:old from clerk"},
	}
	between := migratedExport(n, list[0])
	must(n.Root.Migrate(n.Ctx, list))
	must(n.Root.Restore(n.Ctx, between))
	list[1].Name = "3.sql" // none runs twice under one number
	n.Is(errOf(n.Root.Migrate(n.Ctx, list)), strandline.ErrInvalid)
	n.Shows(n.Root, "PRAGMA user_version", "[[1]]")
	list[1].SQL = "SELECT 1" // a restore gives no right back
	n.Is(errOf(n.Root.Migrate(n.Ctx, list)), nil)
	n.Shows(n.Root, "PRAGMA user_version", "[[2]]")
}

func TestNotEvenAnAdminRepeatsAMigrationThatWasRestoredAway(t *testing.T) {
	n := testkit.NewNetwork(t)
	list := []strandline.Migration{{Name: "1.sql", SQL: "CREATE TABLE payments AS SELECT 'eggs' AS note"}, {Name: "2.sql", SQL: "DELETE FROM payments"}}
	between := migratedExport(n, list[0])
	must(n.Root.Migrate(n.Ctx, list))
	must(n.Root.Restore(n.Ctx, between))
	n.Is(errOf(n.Root.Migrate(n.Ctx, list)), strandline.ErrForbidden)
	n.Shows(n.Root, "SELECT * FROM payments, pragma_user_version", "[[eggs 1]]")

	// A strand that shares its folder with others catches up by hand.
	must(n.Root.Batch(n.Ctx, testkit.Statements(list[1].SQL, "PRAGMA user_version = 2")))
	must(n.Root.Migrate(n.Ctx, append(list, strandline.Migration{Name: "3.sql", SQL: "INSERT INTO payments VALUES ('milk')"})))
	n.Shows(n.Root, "SELECT * FROM payments, pragma_user_version", "[[milk 3]]")
}

func TestAStrandWhoseSchemaSaysMainCanBeRestored(t *testing.T) {
	n := testkit.NewNetwork(t)
	file := migratedExport(n, strandline.Migration{Name: "1.sql", SQL: `CREATE TABLE a(x); CREATE VIEW v AS SELECT count(*) FROM main.b;
		CREATE TRIGGER t AFTER INSERT ON main.a BEGIN INSERT INTO b SELECT x FROM main.a; END; CREATE TABLE b(x); INSERT INTO a VALUES (1)`})
	must(n.Root.Exec(n.Ctx, "DELETE FROM b"))
	n.Is(errOf(n.Root.Restore(n.Ctx, file)), nil)
	must(n.Root.Exec(n.Ctx, "INSERT INTO a VALUES (2)"))
	n.Shows(n.Root, "SELECT * FROM v", "[[3]]")
}

func TestAnIdleCreateNeedsNoRightThoughAViewHasTheTablesName(t *testing.T) {
	n := testkit.NewNetwork(t)
	must(n.Root.Exec(n.Ctx, "CREATE VIEW old AS SELECT 1"))
	ada := n.Join("ada", "write")
	n.Is(errOf(ada.Exec(n.Ctx, "CREATE TABLE IF NOT EXISTS Old(x)")), nil)
	n.Is(errOf(ada.Exec(n.Ctx, "CREATE VIEW IF NOT EXISTS accounts AS SELECT 1")), nil)
	n.Is(errOf(ada.Exec(n.Ctx, "CREATE TRIGGER IF NOT EXISTS old AFTER INSERT ON accounts BEGIN SELECT 1; END")), strandline.ErrForbidden)
}

func TestOnlyAnAdminMakesTheChangesOfRolesThatARestoredCountSkipped(t *testing.T) {
	n := testkit.NewNetwork(t)
	list, key, err := migration.Sign([]strandline.Migration{
		{Name: "1.sql", SQL: "-- strandline: grant update:a to clerk\nCREATE TABLE a(x)"},
		{Name: "2.sql", SQL: "CREATE TABLE pay(x)"},
		{Name: "3.sql", SQL: "-- strandline: grant insert:pay,delete:pay to clerk"},
		{Name: "4.sql", SQL: "-- strandline: revoke update:a,delete:pay from clerk\nDROP TABLE a"},
		{Name: "5.sql", SQL: "INSERT INTO pay VALUES (5)"},
	}, migration.NewSecret())
	n.Is(err, nil)
	must(n.Root.SetMigrationKey(n.Ctx, key.String()))
	ben, path := n.Join("ben", "read"), filepath.Join(n.TempDir(), "backup.sql")
	must(ben.Migrate(n.Ctx, list[:1]))
	n.Is(os.WriteFile(path, []byte("CREATE TABLE pay(x); PRAGMA user_version = 4;"), 0o600), nil)
	must(n.Root.Restore(n.Ctx, path))

	n.Is(errOf(ben.Migrate(n.Ctx, list)), strandline.ErrForbidden)
	n.Is(errOf(n.Root.Migrate(n.Ctx, list[:3])), strandline.ErrInvalid)
	for _, want := range []string{"[3.sql 4.sql 5.sql] insert:pay", "[6.sql] insert:pay"} {
		applied := must(n.Root.Migrate(n.Ctx, list)).Applied
		if got := fmt.Sprint(applied, " ", must(n.Root.Roles(n.Ctx))[0].Can); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
		n.Shows(n.Root, "SELECT * FROM pay, pragma_user_version", "[[5 5]]")
		must(n.Root.Restore(n.Ctx, path))
		list[4].Name = "6.sql"
	}
}

func TestAStrandThatIsCreatedFromAFileGetsTheChangesOfRolesThatItsCountSkipped(t *testing.T) {
	n := testkit.NewNetwork(t)
	list := []strandline.Migration{
		{Name: "1.sql", SQL: "-- strandline: grant insert:pay,delete:pay to clerk\nCREATE TABLE pay(x)"},
		{Name: "2.sql", SQL: "-- strandline: revoke delete:pay from clerk\nINSERT INTO pay VALUES (2)"},
	}
	path := filepath.Join(n.TempDir(), "backup.sql")
	n.Is(os.WriteFile(path, []byte("CREATE TABLE pay(x); INSERT INTO pay VALUES (2); PRAGMA user_version = 2;"), 0o600), nil)
	copied := must(n.Root.Node.Create(n.Ctx, "copied", strandline.CreateOptions{From: path}))
	must(copied.Migrate(n.Ctx, list))
	var clerks []string
	for _, role := range must(copied.Roles(n.Ctx)) {
		if role.Name == "clerk" {
			clerks = append(clerks, role.Can)
		}
	}
	if got := fmt.Sprint(clerks, must(copied.Query(n.Ctx, strandline.SQL("SELECT * FROM pay"))).Rows); got != "[insert:pay] [[2]]" {
		t.Error("the clerk's rights and the rows are", got)
	}
}

func TestAnOldAppDoesNotApplyAMigrationThatWasRestoredAway(t *testing.T) {
	n := testkit.NewNetwork(t)
	secret, first := migration.NewSecret(), strandline.Migration{Name: "1.sql", SQL: "CREATE TABLE prices AS SELECT 6 AS cents"}
	old, key, err := migration.Sign([]strandline.Migration{first, {Name: "2.sql", SQL: "DELETE FROM prices"}}, secret)
	n.Is(err, nil)
	mended, _, err := migration.Sign([]strandline.Migration{first, {Name: "3.sql", SQL: "UPDATE prices SET cents = 600"}}, secret)
	n.Is(err, nil)
	must(n.Root.SetMigrationKey(n.Ctx, key.String()))
	ben, before := n.Join("ben", "read"), migratedExport(n, old[0])
	must(ben.Migrate(n.Ctx, old))
	must(n.Root.Restore(n.Ctx, before))
	n.Is(errOf(ben.Migrate(n.Ctx, old)), strandline.ErrForbidden)
	n.Is(errOf(ben.Migrate(n.Ctx, mended)), nil)
	n.Shows(n.Root, "SELECT * FROM prices", "[[600]]")
}
