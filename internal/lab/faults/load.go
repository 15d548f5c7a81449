package faults

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/interfaces/api/jsonapi"
	"github.com/strandline/strandline/internal/lab/check"
)

const (
	usersPerNode = 8
	// Each node's rate swings tenfold, with its own period, so that the busiest one keeps changing.
	swing     = 0.82
	maxAmount = 300
)

// user is one application thread on one node. It makes one request at a time.
type user struct {
	*session
	node   *node
	random *rand.Rand
	zipf   *rand.Zipf
	online bool // it may make requests that wait for a majority
}

type action func(*user) check.Op

// Users who wait for a majority are all stuck when there is none, so the requests that need none have a user of their own.
var (
	onlineActions = []action{
		(*user).oneShot, (*user).oneShot, (*user).oneShot, (*user).keyed, (*user).guarded, (*user).guarded, (*user).raw,
		(*user).freshRead, (*user).freshRead, (*user).splitRead, (*user).remoteRead, (*user).staleRead, (*user).staleRead,
		(*user).receipted, (*user).peek, (*user).peekCarelessly, (*user).counted, (*user).hopeful, (*user).scripted, (*user).keyedStepwise,
		(*user).withdraw, (*user).keyedRequest,
	}
	offlineActions = slices.Concat(
		slices.Repeat([]action{(*user).staleRead, (*user).staleRead, (*user).queue}, 12),
		[]action{(*user).queueAndCancel, (*user).queueBriefly, (*user).watch, (*user).forecast, (*user).forecast},
	)
)

// A device with no replica runs everything on a voter, and has no stale reads.
var noCopyActions = repertoire{
	offline: []action{(*user).queue, (*user).queueAndCancel, (*user).queueBriefly},
	online: []action{
		(*user).oneShot, (*user).keyed, (*user).receipted, (*user).guarded, (*user).raw, (*user).counted, (*user).hopeful,
		(*user).freshRead, (*user).splitRead, (*user).peek, (*user).peekCarelessly, (*user).keyedStepwise, (*user).keyedRequest,
	},
	contending: []action{(*user).raw, (*user).guarded, (*user).peekCarelessly},
}

// repertoire is what a node's users choose from.
type repertoire struct{ offline, online, contending []action }

func (n *node) repertoire() repertoire {
	switch {
	case n.rights == mayGlance:
		return n.walletActions()
	case n.noCopy:
		return noCopyActions
	case n.rights == mayPay:
		return tellerActions
	case n.rights == mayRead:
		return hostActions
	case n.embedded != nil:
		contending := []action{(*user).update, (*user).update, (*user).update, (*user).updateImpatiently, (*user).peek, (*user).driverTransaction, (*user).driverPeek}
		return repertoire{offlineActions, slices.Concat(onlineActions, embeddedActions), contending}
	default:
		return repertoire{offlineActions, onlineActions, append(slices.Repeat([]action{(*user).raw}, 7), (*user).peek, (*user).peekCarelessly, (*user).guarded)}
	}
}

func (s *session) newUser(n *node) *user {
	random := s.random()
	return &user{session: s, node: n, random: random, zipf: rand.NewZipf(random, 1.01, 2, check.Accounts-1)}
}

// load offers a node about rate requests a second, until n.stopLoad.
func (s *session) load(n *node, rate float64) {
	ctx, cancel := context.WithCancel(context.Background())
	var users sync.WaitGroup
	period, choices := between(s.random(), 5*time.Second, 40*time.Second), n.repertoire()
	for i := range usersPerNode {
		u, actions := s.newUser(n), choices.offline
		if i > 0 {
			u.online, actions = true, choices.online
		}
		users.Go(func() { u.work(ctx, actions, rate/usersPerNode, period) })
	}
	users.Go(func() {
		for ; ctx.Err() == nil; sleep(ctx, pollInterval) {
			_ = s.collectVerdicts(ctx, n) // the node may be down; convergence insists later
		}
	})
	users.Go(func() {
		for ; ctx.Err() == nil; sleep(ctx, 2*period) {
			_ = n.strand.Expect(ctx) // so that most payments get early verdicts, but not all; the node may be down
		}
	})
	n.stopLoad = func() {
		cancel()
		users.Wait()
	}
}

func (u *user) work(ctx context.Context, actions []action, rate float64, period time.Duration) {
	for ctx.Err() == nil {
		now := rate * (1 + swing*math.Sin(2*math.Pi*float64(u.now())/float64(period)))
		next := u.now() + time.Duration(u.random.ExpFloat64()/now*float64(time.Second))
		act := oneOf(u.random, actions...)
		if u.stampeding() && u.online && u.random.IntN(4) > 0 {
			act = oneOf(u.random, u.node.repertoire().contending...)
		}
		if op := act(u); !served(op) {
			next = max(next, u.now()+pollInterval/2)
		}
		sleep(ctx, max(next, time.Duration(u.quietUntil.Load()))-u.now())
	}
}

func (s *session) stampeding() bool { return s.now() < time.Duration(s.stampedeUntil.Load()) }

// served reports whether the strand did its job for a request, which includes saying no.
func served(op check.Op) bool {
	return op.Code == "" || op.Code == failure.Rejected || failure.BeginAgain(op.Code) || op.Code == check.GaveUp ||
		op.Trespass && op.Code == failure.Forbidden
}

func (u *user) transfer() check.Transfer {
	t := check.Transfer{ID: check.TransferID(u.transfers.Add(1)), Payer: int(u.zipf.Uint64()), Amount: 1 + u.random.Int64N(maxAmount)}
	for t.Payee = t.Payer; t.Payee == t.Payer; {
		t.Payee = int(u.zipf.Uint64())
	}
	if own := u.node.account; u.node.rights == mayGlance && t.Payer != own && t.Payee != own {
		*oneOf(u.random, &t.Payer, &t.Payee) = own
	}
	return t
}

// statements returns a transfer in one of the ways in which applications state its condition, and always in the same one.
func (n *node) statements(t check.Transfer) []check.Statement {
	switch {
	case n.rights == mayPay || n.rights == mayGlance || t.ID%3 == 0:
		return t.Triggered()
	case t.ID%3 == 1:
		return t.Required()
	default:
		return t.Relative()
	}
}

func (u *user) db(level client.Level) *client.DB { return u.node.client.DB(u.strand, level) }

func (u *user) oneShot() check.Op { return u.pay(u.transfer(), "") }

// pay commits a transfer in one shot, together with any more statements.
func (u *user) pay(t check.Transfer, key string, more ...client.Stmt) check.Op {
	return u.request(u.node, check.Op{Kind: check.Pay, Transfer: t, Keyed: key != ""}, func(ctx context.Context, op *check.Op) error {
		reply, err := u.db(client.Fresh).Batch(ctx, key, append(forHrana(u.node.statements(t)), more...)...)
		if op.Position = reply.Position; errors.Is(err, failure.Rejected) {
			op.FailedAt = reply.Position
		} else if err == nil && len(more) == 1 && more[0].SQL == check.SelectState {
			op.State, err = stateOf(reply.Rows())
		} else if err == nil && len(more) == 1 && more[0].SQL == selectPosition && reply.Rows()[0][0] != int64(op.Position) {
			u.breach(check.Stamp, "transfer %d committed at %d, but saw the position %v", t.ID, op.Position, reply.Rows())
		}
		return err
	})
}

// keyed repeats a payment under one key until it is answered, and often after that too.
func (u *user) keyed() check.Op { return u.repeat() }

// withdraw races a keyed payment with the withdrawal of its key. Each is an attempt at that payment, so both must agree with the ledger.
func (u *user) withdraw() check.Op {
	op, delay := check.Op{Kind: check.Pay, Transfer: u.transfer(), MayLapse: true}, u.briefly()/4
	key := strconv.FormatInt(op.Transfer.ID, 10)
	var withdrawing sync.WaitGroup
	defer withdrawing.Wait()
	withdrawing.Go(func() {
		time.Sleep(delay)
		u.request(u.node, op, func(ctx context.Context, op *check.Op) (err error) {
			op.Withdraws = true
			op.Position, err = u.node.strand.Withdraw(ctx, key)
			return err
		})
	})
	time.Sleep(u.briefly() / 8)
	return u.request(u.node, op, func(ctx context.Context, op *check.Op) error {
		reply, err := u.db(client.Fresh).Batch(ctx, key, forHrana(u.node.statements(op.Transfer))...)
		op.Position = reply.Position
		return err
	})
}

// selectPosition writes, since in a query the function gives the position before the commit.
const selectPosition = `UPDATE cards SET account = account WHERE account = 0 RETURNING strand_position()`

// receipted reads the state or position back, which must be that of the first run however often the payment is sent.
func (u *user) receipted() check.Op {
	readBack := client.SQL(check.SelectState)
	if u.node.rights == mayWrite && u.random.IntN(3) == 0 {
		readBack = client.SQL(selectPosition)
	}
	if u.random.IntN(2) == 0 {
		return u.repeat(readBack)
	}
	return u.pay(u.transfer(), "", readBack)
}

func (u *user) repeat(more ...client.Stmt) check.Op {
	t := u.transfer()
	return u.insist(func() check.Op { return u.pay(t, strconv.FormatInt(t.ID, 10), more...) })
}

// insist makes an attempt until it is answered, and often after that too.
func (u *user) insist(attempt func() check.Op) (op check.Op) {
	for range 6 {
		op = attempt()
		if !served(op) {
			time.Sleep(2 * pollInterval)
		} else if u.random.IntN(2) == 0 {
			break
		}
	}
	return op
}

func (u *user) queue() check.Op { return u.enqueue(check.Op{Transfer: u.transfer()}, time.Time{}) }

// queueBriefly sets an expiry that races with the commit.
func (u *user) queueBriefly() check.Op {
	return u.enqueue(check.Op{Transfer: u.transfer(), MayLapse: true}, time.Now().Add(between(u.random, 0, 50*time.Millisecond)))
}

func (u *user) queueAndCancel() check.Op {
	op := u.enqueue(check.Op{Transfer: u.transfer(), MayLapse: true}, time.Time{})
	if op.Code == "" {
		ctx, cancel := context.WithTimeout(context.Background(), pollInterval)
		defer cancel()
		_ = u.node.strand.Cancel(ctx, op.Ticket) // it may be too late; only the verdict counts
	}
	return op
}

// forecast reads with the queued writes, while one of them is on its way from the outbox to the replica.
func (u *user) forecast() check.Op {
	t := u.transfer()
	t.Amount = 0
	op := u.enqueue(check.Op{Transfer: t}, time.Time{})
	for i := 0; i < 3 && op.Code == ""; i++ {
		time.Sleep(u.briefly() / 4)
		op = u.request(u.node, check.Op{Kind: check.Forecast, Transfer: t}, func(ctx context.Context, op *check.Op) error {
			reply, err := u.db(client.WithQueued).Exec(ctx, `SELECT count(*) FROM ledger WHERE transfer = ?`, t.ID)
			if noteStamp(op, reply.Stamp); err != nil {
				return err
			}
			return scan(reply.Rows(), &op.Count)
		})
	}
	return op
}

func (u *user) enqueue(op check.Op, expires time.Time) check.Op {
	op.Kind = check.Queue
	return u.request(u.node, op, func(ctx context.Context, op *check.Op) (err error) {
		op.Ticket, err = u.node.strand.Queue(ctx, client.Transaction{Statements: forJSON(u.node.statements(op.Transfer)), Expires: expires})
		return err
	})
}

func (u *user) freshRead() check.Op  { return u.read(u.node, check.Fresh) }
func (u *user) remoteRead() check.Op { return u.read(u.node, check.Remote) }
func (u *user) staleRead() check.Op  { return u.read(u.node, check.Stale) }

// read takes the whole state in one statement.
func (s *session) read(n *node, level check.Level) check.Op {
	return s.request(n, check.Op{Kind: check.Read, Level: level}, func(ctx context.Context, op *check.Op) error {
		reply, err := n.strand.Run(ctx, client.Transaction{SQL: check.SelectState, Read: client.Level(level)})
		if err != nil {
			return err
		}
		return noteState(op, reply)
	})
}

// catchUp makes a fresh read, and waits until the node's own replica is current. A read whose answer hasn't changed would not.
func (s *session) catchUp(ctx context.Context, n *node) (check.Op, error) {
	op := s.read(n, check.Fresh)
	if err := failureOf(op); err != nil {
		return op, err
	}
	_, err := n.client.DB(s.strand, client.Fresh).Exec(ctx, "SELECT 1")
	return op, err
}

func noteState(op *check.Op, reply client.Result) (err error) {
	noteStamp(op, reply.Stamp)
	op.State, err = stateOf(reply.Rows)
	return err
}

func noteStamp(op *check.Op, s strandline.Stamp) {
	op.Position, op.LabelledStale, op.LacksOwnWrites, op.Provisional = s.Position, s.Stale, s.LacksOwnWrites, s.Provisional
	op.Behind = s.Behind
	if s.Remote && op.Kind == check.Look && op.Level != check.Remote { // it is then held to the promises of a remote read
		op.Level, op.Diverted = check.Remote, true
	}
}

// stateOf converts the result of check.SelectState.
func stateOf[R ~[]any](rows []R) (check.State, error) {
	var seq, chain int64
	var balances string
	err := scan(rows, &seq, &chain, &balances)
	return check.NewState(seq, chain, balances), err
}

// watch follows a live query for a moment. Each result is a read that began when the query did: a stale one or,
// on a device with no copy, a remote one.
func (u *user) watch() check.Op {
	ctx, cancel := context.WithTimeout(context.Background(), pollInterval/2)
	defer cancel()
	last := check.Op{Kind: check.Read, Level: check.Stale, Node: u.node.name, Device: u.node.device, Start: u.now()}
	for result, err := range u.node.strand.Watch(ctx, check.SelectState) {
		op := last
		if op.End = u.now(); err != nil || noteState(&op, result) != nil {
			break // the other reads record why a node fails
		}
		if op.Level, op.Diverted = check.Stale, result.Remote; op.Diverted {
			op.Level = check.Remote
		}
		if op.Position < last.Position {
			u.breach(check.Monotonic, "a live query on %s went from position %d to %d", op.Node, last.Position, op.Position)
		}
		u.Add(op)
		last = op
	}
	return last
}

// splitRead takes the state in two requests of one transaction, with time between them for the strand to move on.
func (u *user) splitRead() check.Op {
	pause := time.Duration(u.random.ExpFloat64() * float64(5*time.Millisecond))
	return u.request(u.node, check.Op{Kind: check.Read, Level: check.Fresh}, func(ctx context.Context, op *check.Op) error {
		tx := u.db(client.Fresh).Begin()
		defer func() { _ = tx.Rollback(ctx) }() // the node ends a transaction that this can't
		first, err := tx.Exec(ctx, check.SelectHead)
		if err != nil {
			return err
		}
		op.HeldOpen = true
		time.Sleep(pause)
		second, err := tx.Exec(ctx, check.SelectBalances)
		if err != nil {
			return err
		}
		var seq, chain int64
		var balances string
		if err := scan(first.Rows(), &seq, &chain); err != nil {
			return err
		}
		err = scan(second.Rows(), &balances)
		op.State, op.Position, op.LabelledStale = check.NewState(seq, chain, balances), second.Position, second.Stale
		return err
	})
}

// collectVerdicts records and dismisses what an outbox has settled. It returns an error unless nothing is left waiting.
func (s *session) collectVerdicts(ctx context.Context, n *node) error {
	ctx, cancel := context.WithTimeout(ctx, requestLimit)
	defer cancel()
	unsettled := s.unrecorded.Settle(n.device, func(ticket string) error { return s.awaitUnrecorded(ctx, n, ticket) })
	look := check.Op{Kind: check.Drained, Node: n.name, Device: n.device, Start: s.now()}
	writes, err := n.strand.Outbox(ctx)
	if err != nil {
		return err
	}
	look.End = s.now()
	var waiting []string
	for _, w := range writes {
		if w.State == "queued" {
			waiting = append(waiting, w.ID)
			continue
		}
		verdict := look
		verdict.Kind, verdict.Ticket, verdict.Position = check.Settle, w.ID, w.Position
		if w.State != "committed" {
			verdict.Code, verdict.Message = cmp.Or(w.Code, failure.Internal), w.Reason
		}
		s.Add(verdict)
		if err := n.strand.Dismiss(ctx, w.ID); err != nil {
			return err
		}
	}
	if len(waiting) > 0 {
		return fmt.Errorf("%d writes are still queued, from %s", len(waiting), waiting[0])
	}
	if unsettled == nil {
		s.Add(look)
	}
	return unsettled
}

// awaitUnrecorded records the verdict of a write in doubt that the outbox may not list, if that comes soon.
func (s *session) awaitUnrecorded(ctx context.Context, n *node, ticket string) error {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	verdict := check.Op{Kind: check.Settle, Node: n.name, Device: n.device, Ticket: ticket, Start: s.now()}
	w, err := n.strand.Await(ctx, ticket)
	if err != nil {
		return err
	}
	if verdict.End, verdict.Position = s.now(), w.Position; w.State != "committed" {
		verdict.Code, verdict.Message = cmp.Or(w.Code, failure.Internal), w.Reason
	}
	s.Add(verdict)
	return nil
}

// scan copies the only row of a result into dest, which points to int64s and strings.
func scan[R ~[]any](rows []R, dest ...any) error {
	fits := len(rows) == 1 && len(rows[0]) == len(dest)
	for i := 0; fits && i < len(dest); i++ {
		switch d := dest[i].(type) {
		case *int64:
			*d, fits = rows[0][i].(int64)
		case *string:
			*d, fits = rows[0][i].(string)
		}
	}
	if !fits {
		return failure.New(failure.Invalid, "a result has the wrong shape: %v", rows)
	}
	return nil
}

func forHrana(statements []check.Statement) (out []client.Stmt) {
	for _, s := range statements {
		out = append(out, client.SQL(s.SQL, s.Args...))
	}
	return out
}

func forJSON(statements []check.Statement) (out []jsonapi.Statement) {
	for _, s := range statements {
		out = append(out, jsonapi.Statement{SQL: s.SQL, Args: s.Args})
	}
	return out
}
