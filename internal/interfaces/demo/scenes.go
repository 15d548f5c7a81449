package demo

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/interfaces/devnet"
)

const (
	credit      = 100
	firstAmount = 30
	// loadTime is how long payments flow before the leader is killed, and again after they resume.
	loadTime = 1500 * time.Millisecond
)

func db(p *devnet.Process) *client.DB { return p.Client().DB(strand, client.Fresh) }

func (d *demo) join(ctx context.Context) error {
	admin := d.net.Admin()
	for _, step := range []struct {
		device, inviter *devnet.Process
		invitation      strandline.InviteOptions
		story           string
	}{
		{d.adaPhone, admin, strandline.InviteOptions{Name: "Ada", Can: "insert:pay,devices"}, "Ada's phone, with only a link, found the strand and copied it"},
		{d.benPhone, admin, strandline.InviteOptions{Name: "Ben", Can: "insert:pay"}, "So did Ben's"},
		{d.adaLaptop, d.adaPhone, strandline.InviteOptions{Device: true}, "Ada added her laptop"},
	} {
		began := time.Now()
		if err := d.net.JoinBy(ctx, step.device, step.inviter, step.invitation); err != nil {
			return err
		}
		d.tell("%s (%d ms).", step.story, time.Since(began).Milliseconds())
	}
	_, err := db(admin).Exec(ctx, "INSERT INTO accounts(member, credit) VALUES (?1, ?3), (?2, ?3)", d.adaPhone.Member, d.benPhone.Member, credit)
	if err == nil {
		d.tell("The admin gave Ada and Ben %d of credit each.", credit)
	}
	return err
}

func (d *demo) pay(ctx context.Context) error {
	began := time.Now()
	first := d.send(ctx, d.adaPhone, d.benPhone, firstAmount)
	if first.err != nil {
		return first.err
	}
	d.tell("Ada paid Ben %d. A quorum committed it at position %d, in %d ms.", firstAmount, first.position, time.Since(began).Milliseconds())

	seen, err := db(d.benPhone).Exec(ctx, "SELECT balance FROM accounts WHERE member = strand_member()")
	if err != nil {
		return err
	}
	if balance := single(seen); balance != firstAmount {
		return fmt.Errorf("a fresh read of Ben's balance gave %d after he was paid %d", balance, firstAmount)
	}
	d.tell("Ben's next read, on his own copy, showed it.")

	if err := expect(d.send(ctx, d.adaPhone, d.benPhone, 500).err, failure.Rejected); err != nil {
		return err
	}
	d.tell("Ada tried to pay 500, and was declined: over the credit limit.")
	_, err = db(d.benPhone).Exec(ctx, "UPDATE accounts SET balance = 1000000 WHERE member = strand_member()")
	if err := expect(err, failure.Forbidden); err != nil {
		return err
	}
	d.tell("Ben tried to edit his balance, and was forbidden: he may only insert payments.")
	return nil
}

// race has both of Ada's devices read what she has left, and spend it all, before either commits.
func (d *demo) race(ctx context.Context) error {
	const left = credit - firstAmount
	names := []string{"phone", "laptop"}
	var payments [2]*payment
	var open [2]*client.Tx
	for i, device := range []*devnet.Process{d.adaPhone, d.adaLaptop} {
		payments[i], open[i] = d.receipts.add(device, d.benPhone, left), db(device).Begin()
		seen, err := open[i].Run(ctx, payments[i].statement(), client.SQL("SELECT balance + credit FROM accounts WHERE member = strand_member()"))
		if err != nil {
			return err
		}
		if single(seen) != 0 {
			return fmt.Errorf("the %s would have left Ada %d, not 0", names[i], single(seen))
		}
	}
	d.tell("Ada has %d left. Her phone and her laptop each opened a transaction and spent all of it.", left)

	var commits sync.WaitGroup
	for i := range open {
		commits.Go(func() { payments[i].record(open[i].Commit(ctx)) })
	}
	commits.Wait()
	winner, loser := 0, 1
	if payments[0].err != nil {
		winner, loser = 1, 0
	}
	if err := errors.Join(payments[winner].err, expect(payments[loser].err, failure.Conflict)); err != nil {
		return err
	}
	d.tell("Both tried to commit at once. Exactly one won: the %s, at position %d. The %s got a conflict.", names[winner], payments[winner].position, names[loser])
	return nil
}

func (d *demo) killLeader(ctx context.Context) error {
	stop := d.startLoad(ctx)
	defer stop()
	d.tell("All three devices are paying as fast as they can.")
	task.Sleep(ctx, loadTime)
	leader, err := d.net.Leader(ctx)
	if err != nil {
		return err
	}
	if err := leader.Kill(); err != nil {
		return err
	}
	killed := time.Now()
	d.tell("Killed the leader, %s, with no warning.", leader.Name)
	for !d.commits(ctx) {
		if ctx.Err() != nil {
			return errors.New("commits never resumed")
		}
	}
	d.report.FailoverMS = time.Since(killed).Milliseconds()
	successor, err := d.net.Leader(ctx)
	if err != nil {
		return err
	}
	d.tell("%s took over, and commits resumed after %d ms.", successor.Name, d.report.FailoverMS)
	task.Sleep(ctx, loadTime)
	stop()
	d.tell("%d payments have been acknowledged so far.", len(d.receipts.committed()))
	return nil
}

// commits reports whether a payment that starts now commits. Ada or Ben can always afford one.
func (d *demo) commits(ctx context.Context) bool {
	return d.send(ctx, d.benPhone, d.adaPhone, 1).err == nil || d.send(ctx, d.adaPhone, d.benPhone, 1).err == nil
}

// startLoad keeps payments flowing from every device. Stopping waits for those in flight to be answered.
func (d *demo) startLoad(ctx context.Context) (stop func()) {
	flowing, end := context.WithCancel(ctx)
	var payers sync.WaitGroup
	for _, pair := range [][2]*devnet.Process{
		{d.adaPhone, d.benPhone}, {d.adaLaptop, d.benPhone}, {d.benPhone, d.adaPhone}, {d.benPhone, d.adaPhone},
	} {
		payers.Go(func() {
			for flowing.Err() == nil {
				if d.send(ctx, pair[0], pair[1], 1+rand.Int64N(20)).err != nil {
					task.Sleep(flowing, 5*time.Millisecond)
				}
			}
		})
	}
	return func() {
		end()
		payers.Wait()
	}
}

func (d *demo) loseMajority(ctx context.Context) error {
	payer, payee, name, err := d.richer(ctx)
	if err != nil {
		return err
	}
	leader, err := d.net.Leader(ctx)
	if err != nil {
		return err
	}
	if err := leader.Kill(); err != nil {
		return err
	}
	d.tell("Killed %s too, which leaves one storage node of three.", leader.Name)
	// A payment sent while the leader still seems alive would have an unknown outcome, rather than a refusal.
	task.Sleep(ctx, 2*time.Second)
	if err := expect(d.send(ctx, payer, payee, 1).err, failure.NoQuorum); err != nil {
		return err
	}
	d.tell("%s's payment was refused, for certain: no quorum.", name)
	seen, err := payer.Client().DB(strand, client.Stale).Exec(ctx, "SELECT count(*) FROM payments")
	if err != nil {
		return err
	}
	if !seen.Stale {
		return errors.New("a read with no quorum was not labelled stale")
	}
	d.tell("Reading still works, labelled stale, at position %d.", seen.Position)

	queued := d.receipts.add(payer, payee, 1)
	statement := queued.statement()
	id, err := d.net.StrandOn(payer).Queue(ctx, client.Transaction{SQL: statement.SQL, Args: statement.Args})
	if err != nil {
		return err
	}
	d.tell("%s queued the payment in the outbox instead.", name)
	for _, p := range d.net.Processes(devnet.Storage) {
		if !p.Running() {
			if err := p.Restart(ctx); err != nil {
				return err
			}
		}
	}
	if err := errors.Join(queued.await(ctx, id), queued.err); err != nil {
		return err
	}
	d.tell("The two came back from their disks, and it committed by itself at position %d.", queued.position)
	return nil
}

// richer picks the member who is sure to afford a small payment.
func (d *demo) richer(ctx context.Context) (payer, payee *devnet.Process, name string, err error) {
	seen, err := db(d.adaPhone).Exec(ctx, "SELECT balance FROM accounts WHERE member = strand_member()")
	if single(seen) > 0 {
		return d.adaPhone, d.benPhone, "Ada", err
	}
	return d.benPhone, d.adaPhone, "Ben", err
}

// expect fails unless err has the given code.
func expect(err error, code failure.Code) error {
	switch {
	case errors.Is(err, code):
		return nil
	case err == nil:
		return fmt.Errorf("a transaction committed that should have failed with %q", string(code))
	default:
		return fmt.Errorf("expected %q, but got: %w", string(code), err)
	}
}

// single returns the one integer that a query gave.
func single(r client.Reply) (n int64) {
	if rows := r.Rows(); len(rows) == 1 {
		n, _ = rows[0][0].(int64)
	}
	return n
}
