package members_test

import (
	"testing"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/tests/internal/testkit"
)

// This test is expected to fail: it passes only for as long as the fault is there. See journal/bugs/migrate-all-takes-another-apps-strand.md.
func TestMigratingAllPassesOverAnotherApplicationsStrandThatNamesNoKey(t *testing.T) {
	n := testkit.NewNetwork(t)
	must(n.Root.Migrate(n.Ctx, []strandline.Migration{{Name: "1_messages.sql", SQL: "CREATE TABLE messages(body)"}}))
	wallet, key := signMigrations(t, []strandline.Migration{migrations[0], {Name: "2_debts.sql", SQL: "CREATE TABLE debts(coins)"}})
	must(n.Root.Node.Create(n.Ctx, "wallet", strandline.CreateOptions{MigrationKey: key}))
	if results := must(n.Root.Node.MigrateAll(n.Ctx, wallet)); results[0].Version != 2 {
		t.Fatalf("got %+v: %s", results, testkit.FaultIsGone)
	}
	n.Shows(n.Root, "SELECT count(*) FROM debts", "[[0]]")
}
