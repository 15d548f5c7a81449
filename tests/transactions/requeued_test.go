package transactions_test

import (
	"testing"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/tests/internal/testkit"
)

func TestAFormerMembersKeyIsFreeForTheNextOnItsDevice(t *testing.T) {
	n := testkit.NewNetwork(t)
	phone := n.Join("ada", "write")
	pay := func(s *strandline.Strand) {
		id := must(s.Queue(n.Ctx, testkit.Statements("INSERT INTO notes(body) VALUES (strand_member())"), strandline.Key("dues")))
		if w := must(s.Await(n.Ctx, id)); w.State != strandline.Committed {
			t.Fatalf("got %+v", w)
		}
	}
	pay(phone.Strand)
	must(phone.Leave(n.Ctx))
	bob := must(phone.Node.Join(n.Ctx, must(n.Root.Invite(n.Ctx, strandline.InviteOptions{Can: "write"})).Link, strandline.JoinOptions{As: "bob"}))
	pay(bob)
	pay(bob)
	n.Shows(n.Root, "SELECT count(*), count(DISTINCT body) FROM notes", "[[2 2]]")
}
