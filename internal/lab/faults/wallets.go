package faults

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/interfaces/devnet"
	"github.com/strandline/strandline/internal/lab/check"
)

// Each confined member has a note, which is noise that can be found on any disk that it reaches.
const (
	createNotes = `CREATE TABLE notes(member TEXT PRIMARY KEY, bytes BLOB) STRICT`
	createNote  = `CREATE VIEW note AS SELECT bytes FROM notes WHERE member = strand_member()`
	noteBytes   = 2000
)

var keptViews = []string{"wallet", "purse", "note"}

// wallet is a confined member's device.
type wallet struct {
	*machine
	note []byte
	// photos counts those that it has posted.
	photos int64
	// shown counts the payments that its live query shows.
	shown atomic.Int64
}

func (n *node) walletActions() repertoire {
	r := repertoire{
		offline: []action{(*user).queue, (*user).queueAndCancel},
		online:  []action{(*user).oneShot, (*user).keyed, (*user).freshGlance, (*user).freshGlance, (*user).remoteGlance, (*user).pry},
	}
	if n.keepsViews {
		r.offline, r.online = append(r.offline, slices.Repeat([]action{(*user).staleGlance}, 6)...), append(r.online, (*user).staleGlance)
	}
	r.contending = r.online
	return r
}

// useWallets has confined members pay, watch their wallets, keep them and swap photos while nodes fail, and then removes one.
func (f *fault) useWallets() error {
	return f.aside(cast{voters: 3}, func(f *fault) (err error) {
		f.createWallets()
		var wallets []*wallet
		for i := range 3 {
			w, err := f.addWallet(check.Accounts-1-i, i > 0)
			if w == nil {
				return err
			}
			wallets = append(wallets, w)
			defer f.watchWallet(w)()
		}
		sleeper, err := f.addSleeper(check.Accounts - 4)
		defer func() { err = errors.Join(err, sleeper.discard()) }()
		for round := 0; round < 3 && err == nil && !f.stopped(); round++ {
			err = f.amid(func() {
				defer f.loadWallets(wallets...)()
				defer f.swapPhotos(wallets)()
				defer f.wakeToPay(sleeper)()
				f.wait(longestFault, 2*longestFault)
			})
			f.awaitShown(wallets)
		}
		if err != nil || f.stopped() {
			return err
		}
		f.payInCalm(wallets)
		f.auditPhotos()
		for _, w := range wallets {
			f.awaitVerdicts(f.ctx, w.node)
			err = errors.Join(err, f.searchForNotes(w, wallets))
		}
		if sleeper != nil {
			f.awaitVerdicts(f.ctx, sleeper.node)
		}
		err = errors.Join(err, f.removeWallet(wallets[1]))
		f.auditHistory(f.session)
		return err
	})
}

func (f *fault) createWallets() {
	statements := forHrana(check.WalletSchema())
	for _, sql := range append([]string{createNotes, createNote}, createPhotos...) {
		statements = append(statements, client.SQL(sql))
	}
	f.administer("the wallets", statements...)
}

// administer commits statements once. Its description is their key.
func (f *fault) administer(what string, statements ...client.Stmt) bool {
	return f.await(f.ctx, check.Converges, what, func(ctx context.Context) error {
		_, err := f.admin().client.DB(f.strand, client.Fresh).Batch(ctx, what, statements...)
		return err
	})
}

// addWallet starts a confined member, which faults strike, but which has no ledger to audit. It returns nil after a breach.
func (f *fault) addWallet(account int, keepsViews bool) (*wallet, error) {
	m, err := f.add(f.ctx, devnet.Device, "")
	if err != nil {
		return nil, err
	}
	f.setTransient(m, false)
	return f.confine(m, account, keepsViews), nil
}

// confine has a device join as the confined owner of an account. It returns nil after a breach.
func (f *fault) confine(m *machine, account int, keepsViews bool) *wallet {
	w := &wallet{machine: m, note: f.noise(noteBytes)}
	m.rights, m.account = mayGlance, account
	i, ok := f.invite(check.WalletCapabilities+",select:note"+photoCapabilities, time.Hour)
	var member string
	ok = ok && f.join(m, i) && f.await(f.ctx, check.Converges, m.name+"'s status", func(ctx context.Context) error {
		status, err := m.strand.Status(ctx)
		member = status.Member
		return err
	})
	if !ok || !f.administer(m.name+"'s account", client.SQL(check.GiveAccount, member, account), client.SQL(`INSERT INTO notes VALUES(?, ?)`, member, w.note)) ||
		keepsViews && !f.keepViews(m) {
		return nil
	}
	return w
}

func (f *fault) keepViews(m *machine) bool {
	m.keepsViews = f.await(f.ctx, check.Converges, m.name+" to keep views", func(ctx context.Context) error {
		_, err := m.strand.KeepViews(ctx, keptViews)
		return err
	})
	return m.keepsViews
}

// loadWallets loads the strand's other nodes too.
func (f *fault) loadWallets(wallets ...*wallet) (stop func()) {
	nodes := f.nodes()
	for _, n := range nodes {
		f.load(n, f.options.ratePerNode()/sideShare)
	}
	for _, w := range wallets {
		f.load(w.node, f.options.ratePerNode()/2)
		nodes = append(nodes, w.node)
	}
	return func() { _ = each(nodes, func(n *node) error { n.stopLoad(); return nil }) }
}

func (u *user) freshGlance() check.Op  { return u.glance(u.node, check.Fresh) }
func (u *user) remoteGlance() check.Op { return u.glance(u.node, check.Remote) }
func (u *user) staleGlance() check.Op  { return u.glance(u.node, check.Stale) }

func (s *session) glance(n *node, level check.Level) check.Op {
	return s.request(n, check.Op{Kind: check.Glance, Level: level}, func(ctx context.Context, op *check.Op) error {
		reply, err := n.strand.Run(ctx, client.Transaction{SQL: check.SelectWallet, Args: []any{int64(n.account)}, Read: client.Level(level)})
		if err != nil {
			return err
		}
		return noteWallet(op, n, reply)
	})
}

func noteWallet(op *check.Op, n *node, reply client.Result) error {
	noteStamp(op, reply.Stamp)
	op.Wallet.Account = n.account
	return scan(reply.Rows, &op.Wallet.Rows, &op.Wallet.Sum, &op.Wallet.Foreign, &op.Wallet.Balance)
}

// pry reads a table that the member is not granted.
func (u *user) pry() check.Op {
	sql := `SELECT count(*) FROM ` + oneOf(u.random, "receipts", "purses", "notes", "ledger", "payments")
	return u.request(u.node, check.Op{Kind: check.Glance, Trespass: true}, func(ctx context.Context, _ *check.Op) error {
		_, err := u.db(client.Fresh).Exec(ctx, sql)
		return err
	})
}

// watchWallet keeps a live query open until stop, and records how long each of its results stood.
func (f *fault) watchWallet(w *wallet) (stop func()) {
	return f.repeatedly(func(ctx context.Context) {
		var last check.Op
		ends := func(next check.Op) {
			if last.End = next.Start; last.Kind != "" {
				f.Add(last)
			}
			last = next
		}
		for result, err := range w.strand.Watch(ctx, check.SelectWallet, int64(w.account)) {
			op := check.Op{Kind: check.LiveGlance, Node: w.name, Device: w.device, Start: f.now()}
			if err != nil {
				break // the other reads record why a node fails
			} else if err := noteWallet(&op, w.node, result); err != nil {
				f.breach(check.OwnView, "%s's live query: %v", w.name, err)
			}
			w.shown.Store(op.Wallet.Rows)
			ends(op)
		}
		ends(check.Op{Start: f.now()})
		sleep(ctx, pollInterval)
	})
}

// repeatedly runs each task again and again, until stop.
func (f *fault) repeatedly(tasks ...func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(f.ctx)
	var running sync.WaitGroup
	for _, task := range tasks {
		running.Go(func() {
			for ctx.Err() == nil {
				task(ctx)
			}
		})
	}
	return func() { cancel(); running.Wait() }
}

// awaitShown waits until live queries and kept views have every payment. It gives their devices no cause to ask for any.
func (f *fault) awaitShown(wallets []*wallet) {
	_ = each(wallets, func(w *wallet) error {
		f.await(f.ctx, check.LiveQuery, w.name+" to show its payments", func(ctx context.Context) error {
			reply, err := f.admin().client.DB(f.strand, client.Fresh).Exec(ctx, `SELECT count(*) FROM ledger WHERE seq > 0 AND ? IN (payer, payee)`, w.account)
			if err != nil {
				return err
			}
			want, kept := reply.Rows()[0][0], w.shown.Load()
			if w.keepsViews {
				kept = f.glance(w.node, check.Stale).Wallet.Rows
			}
			if w.shown.Load() != want || kept != want {
				return fmt.Errorf("of %v, it shows %d and keeps %d", want, w.shown.Load(), kept)
			}
			return nil
		})
		return nil
	})
}

// payInCalm pays each wallet while nothing is wrong, which is when its live query has a deadline.
func (f *fault) payInCalm(wallets []*wallet) {
	f.awaitVoters()
	sleep(f.ctx, check.ResumeLimit)
	u := f.newUser(f.admin().node)
	for _, w := range wallets {
		end := f.suffer(f.name, w.node, check.Calm)
		t := u.transfer()
		t.Payer, t.Payee, t.Amount = 0, w.account, 0
		f.payUntilAnswered(u, t)
		f.awaitShown([]*wallet{w})
		end()
	}
}

// searchForNotes finds no other member's note on a disk. It finds the member's own, if that is kept, so it does search.
func (f *fault) searchForNotes(w *wallet, wallets []*wallet) error {
	return f.takeDown(f.ctx, w.machine, kill, func() error {
		for _, owner := range wallets {
			if found, err := holds(w.process.Data, owner.note); err != nil {
				return err
			} else if found != (owner == w && w.keepsViews) {
				f.breach(check.Confined, "%s's disk holds %s's note: %t", w.name, owner.name, found)
			}
		}
		return nil
	})
}

func (f *fault) removeWallet(w *wallet) error {
	stop := f.loadWallets(w)
	err := f.amid(func() {
		f.wait(0, longestFault/2)
		f.requestRemoval(w.machine)
		f.wait(time.Second, longestFault/2)
	})
	stop()
	f.awaitVerdicts(f.ctx, w.node)
	f.awaitForgotten(w)
	return err
}

// awaitForgotten waits until a device that has lost the strand has deleted its kept views.
func (f *fault) awaitForgotten(w *wallet) {
	f.await(f.ctx, check.RemovedReads, w.name+" to delete its kept views", func(context.Context) error {
		if op := f.glance(w.node, check.Stale); op.Code != failure.Removed {
			return fmt.Errorf("a stale read gives %+v", op)
		}
		found, err := holds(w.process.Data, w.note)
		if found {
			return errors.New("its files still hold them")
		}
		return err
	})
}

// addSleeper opens a confined member's phone, unless the run has none.
func (f *fault) addSleeper(account int) (*phone, error) {
	if f.options.Phones == 0 {
		return nil, nil //nolint:nilnil // this process then has no link
	}
	p, err := f.openPhone(fmt.Sprint("sleeper-", f.random.Uint32()))
	if err == nil {
		f.confine(&machine{node: p.node}, account, false)
	}
	return p, err
}

func (p *phone) discard() error {
	if p == nil {
		return nil
	}
	return errors.Join(p.close(), os.RemoveAll(p.dir))
}

// wakeToPay has a phone wake only to pay, until stop, which it does by visits. It may go back to sleep before its verdict.
func (f *fault) wakeToPay(p *phone) (stop func()) {
	if p == nil {
		return func() {}
	}
	u := f.newUser(p.node)
	stopPaying := f.repeatedly(func(ctx context.Context) {
		p.device.Suspend()
		act := oneOf(u.random, (*user).oneShot, (*user).oneShot, (*user).keyed, (*user).freshGlance, nil)
		if act == nil {
			u.queue()
		}
		sleep(ctx, between(u.random, 0, time.Second))
		if p.device.Resume(); act != nil {
			act(u)
		}
		sleep(ctx, u.briefly())
		_ = f.collectVerdicts(ctx, p.node) // the end insists
	})
	return func() {
		stopPaying()
		f.note("%s has written %v letters", p.name, p.letters())
	}
}
