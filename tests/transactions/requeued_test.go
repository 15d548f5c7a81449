package transactions_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/lab/simnet"
	"github.com/strandline/strandline/internal/network/link"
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

func TestAnIDKeepsItsCommitOnceItsDeviceIsAnotherMembers(t *testing.T) {
	n := testkit.NewNetwork(t)
	phone, pay, key := n.Join("ada", "write"), testkit.Statements("INSERT INTO notes(body) VALUES ('rent')"), strandline.Key("rent")
	paid := must(phone.Batch(n.Ctx, pay, key))
	must(phone.Leave(n.Ctx))
	id := must(phone.Queue(n.Ctx, pay, key))
	first := must(phone.Await(n.Ctx, id))
	n.Is(phone.Node.Forget(phone.Name()), nil)
	bob := must(phone.Node.Join(n.Ctx, must(n.Root.Invite(n.Ctx, strandline.InviteOptions{Can: "write"})).Link, strandline.JoinOptions{As: "bob"}))
	if second := must(bob.Await(n.Ctx, id)); first.Position != paid.Position || second.Position != paid.Position {
		t.Errorf("it committed at %d, and was %+v and then %+v", paid.Position, first, second)
	}
}

func TestAWriteQueuedDuringASecondJoinOutlastsACrash(t *testing.T) {
	d := testkit.NewTroubled(t, "write")
	disk, note := vfs.NewCrashableMem(), testkit.Statements("INSERT INTO notes(body) VALUES ('hello')")
	phone := d.Start(disk)
	s := must(phone.Join(d.Ctx, d.Link(d.Root.Strand, "write"), strandline.JoinOptions{}))
	must(s.Await(d.Ctx, must(s.Queue(d.Ctx, note))))
	must(s.Leave(d.Ctx))
	d.Is(phone.Forget(s.Name()), nil)
	phone.Close()

	invitation, connected := d.Link(d.Root.Strand, "write"), d.Net
	d.Net = simnet.New(func(_, _ ids.Device, _ link.Lane, _ []byte) (time.Duration, bool) { return 0, true })
	phone = d.Start(disk)
	go phone.Join(d.Ctx, invitation, strandline.JoinOptions{}) //nolint:errcheck // the crash comes first
	d.Eventually("the join has begun", func() bool { return len(phone.Strands()) == 1 })
	id := must(phone.Strands()[0].Queue(d.Ctx, note))
	disk = disk.CrashClone(vfs.CrashCloneCfg{})
	phone.Close()

	d.Net = connected
	if w := must(d.Start(disk).Strands()[0].Await(d.Ctx, id)); w.State != strandline.Committed {
		t.Errorf("got %+v", w)
	}
}
