package members_test

import (
	"strings"
	"testing"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/tests/internal/testkit"
)

func TestMigratingAllPassesOverAnotherApplicationsStrandThatNamesNoKey(t *testing.T) {
	n := testkit.NewNetwork(t)
	wallet := []strandline.Migration{{Name: "1_first.sql", SQL: "CREATE TABLE IF NOT EXISTS users(coins)"}, {Name: "2_debts.sql", SQL: "CREATE TABLE debts(coins)"}}
	create := func(name string) *strandline.Strand {
		return must(n.Root.Node.Create(n.Ctx, name, strandline.CreateOptions{}))
	}
	must(create("chat").Migrate(n.Ctx, []strandline.Migration{{Name: "1_first.sql", SQL: "CREATE TABLE users(nick)"}}))
	must(create("by-hand").Exec(n.Ctx, "CREATE TABLE user(nick)"))
	must(create("own").Migrate(n.Ctx, wallet[:1]))
	must(create("own-by-hand").Exec(n.Ctx, "CREATE TABLE Users(coins)"))
	create("own-empty")
	for _, r := range must(n.Root.Node.MigrateAll(n.Ctx, wallet)) {
		if isOwn := strings.HasPrefix(r.Strand, "own"); (r.Version == 2) != isOwn || (r.Code == "forbidden") == isOwn {
			t.Errorf("got %+v", r)
		}
	}
}
