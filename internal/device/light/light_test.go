package light_test

import (
	"context"
	"fmt"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/device/light"
	"github.com/strandline/strandline/internal/disk/kv"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/transactions/txn"
	"github.com/strandline/strandline/internal/trust/invite"
)

func TestItAndItsNetworkImportNothingHeavy(t *testing.T) {
	deps := must(exec.CommandContext(t.Context(), "go", "list", "-deps", ".", "../../network/mesh").Output())
	if heavy := regexp.MustCompile(`\S*(sqlite|pebble|prometheus|raft)\S*`).FindAll(deps, -1); heavy != nil {
		t.Errorf("a light device imports %s", heavy)
	}
}

func TestItPaysOnceUnderAKeyAndReadsFresh(t *testing.T) {
	w := startWorld(t)
	p := w.addPhone()
	first := must(p.Commit(w.ctx, "key", pay("a", 5)))
	p = w.open(p.sleep())
	if again := must(p.Commit(w.ctx, "key", pay("a", 5))); again.Position != first.Position || again.Results[0].RowsAffected != 1 {
		t.Errorf("the repeat gave %v, and the first %v", again, first)
	}
	w.wantCode(errOf(p.Commit(w.ctx, "key", pay("b", 5))), failure.Invalid)
	w.wantCode(errOf(p.Commit(w.ctx, "", pay("c", 5), pay("d", -1))), failure.Rejected)
	w.wantCode(errOf(p.Commit(w.ctx, "", sql("DROP TABLE paid"))), failure.Forbidden)
	w.wantPaid("a")

	must(w.admin.Exec(w.ctx, "UPDATE paid SET amount = 7"))
	read := must(p.Read(w.ctx, sql("SELECT amount FROM paid WHERE payer = ?", p.Member())))
	if got := fmt.Sprint(read.Results[0].Rows); got != "[[7]]" || read.Position <= first.Position {
		t.Errorf("read %s at %d", got, read.Position)
	}
}

func TestARepeatOfAWriteThatHasLeftIsNotCalledUnsent(t *testing.T) {
	w := startWorld(t)
	p := w.addPhone()
	must(p.Commit(w.ctx, "rent", pay("a", 5)))
	p.Suspend()
	for _, key := range []string{"rent", "eggs", ""} {
		must(p.Queue(w.ctx, key, time.Time{}, pay("a", 5)))
	}
	for _, write := range must(p.Outbox().List()) {
		if unsent := p.Outbox().Unsent(write); unsent == (write.Key == "rent") {
			t.Errorf("under the key %q, unsent is %t", write.Key, unsent)
		}
	}
}

func TestARepeatOfAnEarlierRunsWriteIsNotCalledUnsent(t *testing.T) {
	w := startWorld(t)
	p := w.addPhone()
	must(p.Commit(w.ctx, "direct", pay("a", 5)))
	must(p.Transactions().Retry(w.ctx, txn.Options{Key: "interactive"}, func(tx *txn.Tx) (txn.Receipt, error) {
		must(tx.Run(w.ctx, pay("a", 5)))
		return tx.Finish(w.ctx, true)
	}))
	id := must(p.Queue(w.ctx, "dismissed", time.Time{}, pay("a", 5)))
	check(w.verdict(p, id))
	check(p.Outbox().Dismiss(w.ctx, id))
	p = w.open(p.sleep())
	p.Suspend()
	for _, key := range []string{"direct", "interactive", "dismissed", "new"} {
		write := must(p.Outbox().Get(must(p.Queue(w.ctx, key, time.Time{}, pay("a", 5)))))
		if unsent := p.Outbox().Unsent(write); unsent != (key == "new") {
			t.Errorf("under the key %q, unsent is %t", key, unsent)
		}
	}
}

func TestATransactionRunsOnAVoterAndAgainAfterAConflict(t *testing.T) {
	w := startWorld(t)
	p := w.addPhone()
	attempts := 0
	must(p.Transactions().Retry(w.ctx, txn.Options{}, func(tx *txn.Tx) (txn.Receipt, error) {
		count := must(tx.Run(w.ctx, sql("SELECT count(*) FROM paid"))).Rows[0][0]
		if attempts++; attempts == 1 {
			must(w.admin.Exec(w.ctx, "INSERT INTO paid(id) VALUES ('rival')"))
		}
		must(tx.Run(w.ctx, pay(fmt.Sprint("after ", count), 1)))
		return tx.Finish(w.ctx, true)
	}))
	w.wantPaid("rival", "after 1")
	w.wantCode(errOf(p.Transactions().Begin(w.ctx, txn.Options{Freshness: txn.Stale})), failure.Invalid)
}

func TestItRefusesStorage(t *testing.T) {
	w := startWorld(t)
	p, link := newPhone(), w.link("storage")
	w.wantCode(w.join(p, link), failure.Invalid)
	w.wantCode(errOf(light.Open(w.ctx, p.config())), failure.NotFound)
	must(w.startNode().node.Join(w.ctx, link, strandline.JoinOptions{}))

	check(w.join(p, w.link("write")))
	w.wantCode(errOf(w.admin.Grant(w.ctx, p.ID().String(), "storage")), failure.Invalid)
	w.wantCode(errOf(light.Join(w.ctx, (&phone{records: p.sleep()}).config(), w.link("write"), "")), failure.Invalid)
}

func TestAJoinThatIsKilledAfterItsCommitFinishes(t *testing.T) {
	w := startWorld(t)
	p, link, ended := newPhone(), w.link("write"), make(chan error)
	p.deaf.Store(true)
	ctx, cancel := context.WithCancel(w.ctx)
	go func() { ended <- errOf(light.Join(ctx, p.config(), link, "Ada")) }()
	w.eventually("the link's use", func() bool { return len(must(w.admin.Invitations(w.ctx))) == 0 })
	left := p.kill()
	cancel()
	w.wantCode(<-ended, failure.UnknownOutcome)
	must(w.open(left).Commit(w.ctx, "", pay("a", 1)))
	w.wantCode(w.join(newPhone(), link), failure.InviteUsed)
}

// filling is records that refuse one synced batch, once they have taken so many.
// The outbox's unsynced note of the join's position races with the join's own save, and must not take its refusal.
type filling struct {
	kv.Store
	left atomic.Int32
}

type fillingBatch struct {
	kv.Batch
	left *atomic.Int32
}

func (f *filling) NewBatch() kv.Batch { return fillingBatch{f.Store.NewBatch(), &f.left} }

func (b fillingBatch) Commit(sync bool) error {
	if sync && b.left.Add(-1) == -1 {
		return kv.ErrFull
	}
	return b.Batch.Commit(sync)
}

func TestAJoinThatCannotSaveIsInDoubtIfItHasUsedTheLink(t *testing.T) {
	w := startWorld(t)
	for batches := range int32(3) {
		p, link := newPhone(), w.link("write")
		c, records, unused := p.config(), &filling{Store: p.records}, len(must(w.admin.Invitations(w.ctx)))
		c.Records = records
		records.left.Store(batches)
		_, err := light.Join(w.ctx, c, link, "")
		if len(must(w.admin.Invitations(w.ctx))) == unused {
			w.wantCode(err, failure.DiskFull)
			check(w.join(p, link))
		} else {
			w.wantCode(err, failure.UnknownOutcome)
			w.open(p.records)
		}
	}
}

func TestWritesQueuedOfflineGetTheirVerdictsInOrderAfterAKill(t *testing.T) {
	w := startWorld(t)
	p := w.addPhone()
	p.Suspend()
	w.wantCode(errOf(p.Commit(w.ctx, "", pay("direct", 1))), failure.NoQuorum)
	a, refused, mistyped, b := w.queue(p, pay("a", 1)), w.queue(p, pay("x", -1)), w.queue(p, sql("INSRT")), w.queue(p, pay("b", 1))
	p = w.open(p.sleep())
	check(w.verdict(p, a))
	check(w.verdict(p, b))
	w.wantCode(w.verdict(p, refused), failure.Rejected)
	w.wantCode(w.verdict(p, mistyped), failure.SQL)

	p.Suspend()
	c := w.queue(p, pay("c", 1))
	p.Resume()
	check(w.verdict(p, c))
	w.wantPaid("a", "b", "c")
}

// A browser's profile can be restored from a backup with nothing to show for it.
func TestRecordsThatGoBackUnnoticedDoubleNothingAndHideNoVerdict(t *testing.T) {
	w := startWorld(t)
	p := w.addPhone()
	p.Suspend()
	inBackup, backup := w.queue(p, pay("a", 1)), p.records.Crash()
	p.Resume()
	sent := w.queue(p, pay("b", 1))
	check(w.verdict(p, sent))
	p.Suspend()
	unsent := w.queue(p, pay("c", 1))
	p.sleep()

	p = w.open(backup)
	check(w.verdict(p, inBackup))
	check(w.verdict(p, sent))
	w.wantCode(w.verdict(p, unsent), failure.Rejected)
	w.wantPaid("a", "b")
}

func TestItFindsVotersThatWereAllReplacedWhileItSlept(t *testing.T) {
	w := startWorld(t)
	records := w.addPhone().sleep()
	for range 3 {
		w.addVoter()
	}
	for _, old := range w.voters[1:3] {
		must(w.admin.Remove(w.ctx, old.node.Device()))
		old.vanish()
	}
	must(w.admin.Grant(w.ctx, w.admin.node.Device(), "admin"))
	w.awaitVoters(3)
	w.admin.vanish()

	must(w.open(records).Commit(w.ctx, "", pay("a", 1)))
	w.admin.restart()
	w.wantPaid("a")
}

func TestItMovesWithTheStrandToAnotherRelay(t *testing.T) {
	w := startWorld(t)
	awake, asleep, next := w.addPhone(), w.addPhone().sleep(), w.startRelay()
	must(w.admin.AddRelay(w.ctx, next.Address()))
	must(w.admin.RemoveRelay(w.ctx, w.relay.Address()))
	w.eventually("a place at the new relay", func() bool {
		return slices.ContainsFunc(awake.network.Relays(ids.Strand{}), func(r link.RelayState) bool {
			return r.Reserved && strings.HasPrefix(next.Address(), r.Address)
		})
	})
	check(w.relay.Close())
	awake = w.open(awake.sleep())
	check(w.verdict(awake, w.queue(awake, pay("told", 1))))

	late := w.open(asleep)
	w.wantCode(errOf(late.Commit(w.ctx, "", pay("lost", 1))), failure.NoQuorum)
	check(late.Follow(w.ctx, must(invite.Parse(w.link("write")))))
	must(late.Commit(w.ctx, "", pay("by link", 1)))
	w.wantPaid("told", "by link")
}

func TestItLearnsOfItsRemovalByAnyUse(t *testing.T) {
	w := startWorld(t)
	for name, use := range map[string]func(*phone) error{
		"commit":      func(p *phone) error { return errOf(p.Commit(w.ctx, "", pay("a", 1))) },
		"queue":       func(p *phone) error { return w.verdict(p, w.queue(p, pay("b", 1))) },
		"read":        func(p *phone) error { return errOf(p.Read(w.ctx, sql("SELECT 1"))) },
		"transaction": func(p *phone) error { return errOf(p.Transactions().Begin(w.ctx, txn.Options{})) },
	} {
		p := w.addPhone()
		must(w.admin.Remove(w.ctx, p.Member()))
		w.wantCode(use(p), failure.Removed)
		w.eventually("knowing of the removal after a "+name, p.Removed)
		if !w.open(p.sleep()).Removed() {
			t.Errorf("after a %s, a restart forgets the removal", name)
		}
	}
	w.wantPaid()
}

// commitUnheard makes a direct payment whose caller gives up once it has committed, and returns its id in the outbox.
func (w *world) commitUnheard(p *phone, witness *voter, id string) string {
	p.deaf.Store(true)
	defer p.deaf.Store(false)
	ctx, giveUp := context.WithCancel(w.ctx)
	ended := make(chan error)
	go func() { ended <- errOf(p.Commit(ctx, "", pay(id, 1))) }()
	query := strandline.Statement{SQL: "SELECT 1 FROM paid WHERE id = ?", Args: []any{id}}
	w.eventually("the commit", func() bool { return len(must(witness.Query(w.ctx, query)).Rows) > 0 })
	giveUp()
	return failure.From(<-ended).ID
}

func TestAWriteWhoseCallerGivesUpIsInTheOutboxAsItReturns(t *testing.T) {
	w := startWorld(t)
	p := w.addPhone()
	id := w.commitUnheard(p, w.voters[0], "a")
	p = w.open(p.kill())
	if listed := must(p.Outbox().List()); len(listed) != 1 || listed[0].ID != id {
		t.Errorf("after a kill, the outbox has %+v, and not %s", listed, id)
	}
	check(w.verdict(p, id))
	w.wantPaid("a")
}

func TestItFollowsARecoveryOnlyOnItsUsersWord(t *testing.T) {
	w := startWorld(t)
	// The doubter queues nothing, since a lost queued write has the whole outbox checked anyway.
	p, doubter := w.addPhone(), w.addPhone()
	check(w.verdict(p, w.queue(p, pay("kept", 1))))
	w.wantPaid("kept")
	w.admin.vanish()
	abandoned := w.queue(p, pay("abandoned", 1))
	check(w.verdict(p, abandoned))
	doubted := w.commitUnheard(doubter, w.voters[1], "doubted")
	check(w.verdict(doubter, doubted))
	w.voters[1].vanish()
	w.voters[2].vanish()
	waiting := w.queue(p, pay("waiting", 1))
	w.admin.restart()
	address, _ := invite.ParseAddress(must(w.admin.Recover(w.ctx, w.voters[1].node.Device(), w.voters[2].node.Device())).Address)

	w.wantCode(errOf(p.Commit(w.ctx, "", pay("unasked", 1))), failure.NoQuorum)
	w.wantPaid("kept")
	check(p.Follow(w.ctx, address))
	p = w.open(p.sleep())
	check(w.verdict(p, waiting))
	check(w.verdict(p, abandoned))
	check(doubter.Follow(w.ctx, address))
	if w.verdict(doubter, doubted) == nil {
		t.Error("a direct write that the recovery went on without still shows as committed")
	}
	w.wantPaid("kept", "abandoned", "waiting")
}
