package members_test

import (
	"path/filepath"
	"testing"

	"github.com/strandline/strandline/tests/internal/testkit"
)

func TestARestoreKeepsAResetOfACounterThatItsFileHasHad(t *testing.T) {
	n := testkit.NewNetwork(t)
	exportAfter := func(statements ...string) string {
		for _, sql := range statements {
			must(n.Root.Exec(n.Ctx, sql))
		}
		path := filepath.Join(n.TempDir(), "export.db")
		must(n.Root.Export(n.Ctx, path))
		return path
	}
	const add = "INSERT INTO invoices DEFAULT VALUES"
	before := exportAfter("CREATE TABLE invoices(id INTEGER PRIMARY KEY AUTOINCREMENT)")
	after := exportAfter("INSERT INTO invoices VALUES (900)", "DELETE FROM invoices", "UPDATE sqlite_sequence SET seq = 0")
	must(n.Root.Exec(n.Ctx, add))
	for _, c := range []struct{ file, next string }{{after, "[[2]]"}, {before, "[[901]]"}, {after, "[[902]]"}} {
		must(n.Root.Restore(n.Ctx, c.file))
		must(n.Root.Exec(n.Ctx, add))
		n.Shows(n.Root, "SELECT id FROM invoices", c.next)
	}
}
