package transactions_test

import (
	"testing"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/tests/internal/testkit"
)

func TestAScriptThatRollsEverythingBackIsNoCommitUnderItsKey(t *testing.T) {
	n, key := testkit.NewNetwork(t), strandline.Key("order")
	must(n.Root.Exec(n.Ctx, "CREATE TABLE paid(x)"))
	const pay = "INSERT INTO paid VALUES (1);"
	for _, text := range []string{"BEGIN;" + pay + "ROLLBACK", "BEGIN; PRAGMA foreign_keys = OFF;" + pay + "ROLLBACK; SELECT 1"} {
		dry := must(strandline.Script(text))
		n.Is(errOf(n.Root.Run(n.Ctx, dry, key)), nil)
		n.Is(errOf(n.Root.Queue(n.Ctx, dry)), strandline.ErrInvalid)
	}
	for range 2 {
		n.Is(errOf(n.Root.Run(n.Ctx, must(strandline.Script(pay+"BEGIN;"+pay+"ROLLBACK")), key)), nil)
	}
	n.Shows(n.Root, "SELECT count(*) FROM paid", "[[1]]")
}
