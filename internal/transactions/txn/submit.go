package txn

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/commit/courier"
	"github.com/strandline/strandline/internal/commit/outbox"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/state/member"
	"github.com/strandline/strandline/internal/trust/roster"
)

// Receipt says where a verdict stands in the order.
type Receipt struct {
	// Position is that of a commit, and FailedAt that of the state on which a program failed.
	Position, FailedAt uint64
	// Index is the log index of the verdict, and is set for a rejection or a conflict too.
	Index   uint64
	Results []byte
	// LineUp says that the leader wants the device's next transactions in chains.
	LineUp bool
}

// Request is one transaction: a program from package engine, or an Op from package roster.
type Request struct {
	Program, Op []byte
	// Key, if set, makes every request of this member with the same key one transaction.
	Key string
	// Harmless says that it needn't be known whether it ran, so a doubt is no_quorum and stays out of the outbox.
	// A withdrawal may have taken its key, so its doubt is still unknown_outcome.
	Harmless bool
}

// ErrUnanswered ends a harmless request that has left the device. The leader may still run it until its deadline.
var ErrUnanswered error = failure.New(failure.NoQuorum, "the leader did not answer")

// OwnWrites follows a device's writes, so that its replica can fetch them and its stale reads can say when they lack one.
type OwnWrites interface {
	// Expect says that a write is leaving. It doesn't block, and reports whether a crash could no longer hide that.
	Expect() bool
	// Sending is told of each direct program. Its result is then told where that committed, or 0 if it is not known to have.
	Sending(program []byte) (ended func(index uint64))
	// Judged is told the log index of each verdict, and Note that of each commit.
	Judged(index uint64)
	Note(index uint64)
	// Acknowledge is Note for a commit that the application is about to hear of. It returns true once no crash could hide
	// that, and false if the caller can't wait so long. AcknowledgeLate waits for ever.
	Acknowledge(ctx context.Context, index uint64) bool
	AcknowledgeLate(index uint64)
	// Acknowledged returns the highest index that was noted.
	Acknowledged() uint64
	// MayHaveLost reports whether the outbox may lack writes that it once had.
	MayHaveLost() bool
}

// Submitter gets verdicts for a device's transactions, and tells their callers what became of them.
// It is safe for concurrent use.
type Submitter struct {
	*member.Strand
	// Outbox holds the queued writes, and the direct ones that are in doubt. The Submitter's owner must close it.
	Outbox *outbox.Outbox

	own    OwnWrites
	direct numbering
}

// Dormant is what a Submitter keeps while its strand is closed.
type Dormant struct {
	outbox outbox.Dormant
	// numbered, unless zero, is the id of the last direct transaction. Each new incarnation takes a row of the strand for good.
	numbered outbox.ID
}

// Fold returns that, once the strand has been closed.
func (s *Submitter) Fold() Dormant {
	d := Dormant{outbox: s.Outbox.Fold()}
	s.direct.mu.Lock()
	defer s.direct.mu.Unlock()
	if len(s.direct.open) == 0 {
		d.numbered = s.direct.last
	}
	return d
}

// OpenSubmitter loads the strand's outbox.
func OpenSubmitter(strand *member.Strand, own OwnWrites) (*Submitter, error) {
	return Dormant{}.Resume(strand, own)
}

// Resume is [OpenSubmitter] for a strand that this run may have had open before.
func (d Dormant) Resume(strand *member.Strand, own OwnWrites) (_ *Submitter, err error) {
	s := &Submitter{Strand: strand, own: own, direct: newNumbering()}
	if d.numbered != (outbox.ID{}) {
		s.direct.last, s.direct.floor = d.numbered, d.numbered.Sequence+1
	}
	s.Outbox, err = outbox.Open(outbox.Options{
		Strand: s.ID, Device: s.Device.Self, Disk: s.Device.Records, Courier: s.Courier, Now: s.Device.Now, Logger: s.Log, MaySend: s.maySend, Removed: s.Removed,
		Applied: s.Held().Position, Sending: func() { s.own.Expect() }, Settled: s.settled, MayHaveLost: own.MayHaveLost,
		Committed:  func(a courier.Answer) { s.own.AcknowledgeLate(s.indexOf(a)) },
		Roster:     s.KnownRoster,
		Panicked:   s.Panicked,
		JoinedAt:   func() uint64 { return s.Membership().GetJoinedAt() },
		JoinedAs:   func() string { return s.Membership().GetMember() },
		Known:      s.knownPosition,
		StrandTime: s.Courier.LeaderTime,
		History:    s.History,
		Dormant:    d.outbox,
	})
	return s, err
}

// knownPosition returns one that has committed on the device's history.
func (s *Submitter) knownPosition() uint64 {
	held, joinedAt := s.Held(), s.Membership().GetJoinedAt()
	if held.Astray {
		return joinedAt
	}
	return max(held.Position, joinedAt)
}

// Submit sends a transaction to the leader and waits for its verdict.
// Any error but unknown_outcome means that it has not committed and never will.
func (s *Submitter) Submit(ctx context.Context, r Request) (Receipt, error) {
	tx := &wire.Transaction{Program: r.Program, Op: r.Op}
	if err := tx.SetKey(r.Key); err != nil {
		return Receipt{}, err
	}
	if err := s.Courier.Refusal(ctx, tx); err != nil {
		s.Device.Counts.Observe(err, 0)
		return Receipt{}, r.unasked(err)
	}
	settle := !r.Harmless
	r.Harmless = r.Harmless && r.Key == ""
	return s.request(ctx, r, func(ctx context.Context) (Receipt, error) { return s.Send(ctx, tx, settle) })
}

// unasked words an error that is no verdict on the request's key.
func (r Request) unasked(err error) error {
	if r.Key == "" {
		return err
	}
	return failure.OfOneAttempt(err)
}

// request runs deliver, which gets a verdict by any means, as one of the device's requests.
func (s *Submitter) request(ctx context.Context, r Request, deliver func(context.Context) (Receipt, error)) (Receipt, error) {
	ctx, done, err := s.Bind(ctx)
	if err != nil {
		return Receipt{}, err
	}
	defer done()
	if !s.Joined() && !s.Removed() {
		return Receipt{}, r.unasked(member.ErrJoining)
	}
	began := time.Now()
	if err := s.Outbox.NoteKey(ctx, r.Key); err != nil {
		return Receipt{}, r.unasked(err)
	}
	receipt, err := deliver(ctx)
	if r.Op != nil {
		err = caps.AdviseUpgrade(err)
	}
	if !r.Harmless && receipt.Index == 0 && errors.Is(err, failure.NoQuorum) {
		err = cmp.Or(s.removedByOldVoters(), s.Courier.NoRoom(), err)
	}
	isKeysVerdict := r.Key != "" && receipt.Index != 0
	if r.Harmless && !isKeysVerdict && errors.Is(err, failure.UnknownOutcome) {
		err = cmp.Or[error](context.Cause(ctx), ErrUnanswered)
	}
	if receipt.Index == 0 || errors.Is(err, failure.Removed) {
		err = r.unasked(err)
	}
	s.Device.Counts.Observe(err, time.Since(began))
	return receipt, err
}

// removedByOldVoters keeps the application on a halted device from trying again for ever. The removal is not recorded,
// since that would let the replica be deleted before its user has chosen.
func (s *Submitter) removedByOldVoters() error {
	if !s.Membership().HaltedAsRemoved() {
		return nil
	}
	return failure.New(failure.Removed, "the former storage members have removed this device, and reject the recovery that it follows. "+
		"It keeps what it holds until you choose: see `strandline status`")
}

// Track is request for an interactive transaction. A doubt about one that writes is settled in the outbox.
func (s *Submitter) Track(ctx context.Context, tx *wire.Transaction, writes bool, deliver func(context.Context) (Receipt, error)) (Receipt, error) {
	return s.request(ctx, Request{Key: tx.GetKey(), Harmless: !writes}, deliver)
}

// SubmitOwn sends a transaction that the device makes for itself, and that is harmless to repeat.
// The device needn't be a member, since this is also how it becomes one.
func (s *Submitter) SubmitOwn(ctx context.Context, tx *wire.Transaction) (Receipt, error) {
	return s.deliver(ctx, tx, false, s.Courier.Deliver)
}

// Send hands a transaction in doubt to the outbox if settle is set. Otherwise it must be harmless to repeat.
func (s *Submitter) Send(ctx context.Context, tx *wire.Transaction, settle bool) (Receipt, error) {
	return s.sendBy(ctx, tx, settle, s.Courier.Deliver)
}

// carrier is one of the courier's ways to deliver.
type carrier func(context.Context, *wire.Submit) ([]courier.Answer, error)

func (s *Submitter) sendBy(ctx context.Context, tx *wire.Transaction, settle bool, carry carrier) (Receipt, error) {
	if s.Removed() {
		return s.answerRemoved(ctx, tx)
	}
	return s.deliver(ctx, tx, settle, carry)
}

func (s *Submitter) deliver(ctx context.Context, tx *wire.Transaction, settle bool, carry carrier) (Receipt, error) {
	if ctx.Err() != nil {
		return Receipt{}, context.Cause(ctx)
	}
	m, err := s.direct.number(tx)
	if err != nil {
		return Receipt{}, err
	}
	if settle {
		s.own.Expect()
	}
	ended, committedAt := s.own.Sending(tx.GetProgram()), uint64(0)
	answers, err := carry(ctx, m)
	receipt, err := s.conclude(ctx, m, 0, answers[0], err, settle)
	if err == nil {
		committedAt = receipt.Index
	}
	ended(committedAt)
	return receipt, err
}

// maySend reports whether queued writes can leave the device.
// Those of a device whose join has failed go too, for their verdicts.
func (s *Submitter) maySend() bool { return (s.Joined() || s.Removed()) && !s.Device.Suspended.Load() }

func idIn(m *wire.Submit, i int) outbox.ID {
	return outbox.ID{Incarnation: m.GetIncarnation(), Sequence: m.GetTransactions()[i].GetSequence()}
}

// conclude turns what became of a transaction into what its caller is told.
func (s *Submitter) conclude(ctx context.Context, m *wire.Submit, i int, answer courier.Answer, undelivered error, settle bool) (Receipt, error) {
	id, verdict := idIn(m, i), answer.Verdict
	s.Outbox.NoteVerdict(ctx, m.GetTransactions()[i], verdict)
	if answer.InDoubt || verdict.GetResultsLost() && !programs.ShowedAll(m.GetTransactions()[i].GetProgram()) {
		return Receipt{}, s.doubt(ctx, id, m.GetTransactions()[i], undelivered, settle)
	}
	if verdict != nil && verdict.GetFailure() == nil && (settle || verdict.GetOfKey()) {
		// Without this, after a crash the device's stale reads would lack the commit, and not say so.
		// A withdrawal is answered all the same, since it is how a caller ends the doubts that such a disk causes.
		if !s.own.Acknowledge(ctx, s.indexOf(answer)) && settle {
			return Receipt{}, s.doubt(ctx, id, m.GetTransactions()[i], errDiskHoldsVerdict, settle)
		}
	}
	s.settled(id, answer)
	if verdict == nil {
		return Receipt{}, undelivered
	}
	receipt, err := receiptOf(verdict.GetPosition(), answer.Index, verdict.GetResults(), errorOf(m.GetTransactions()[i], verdict))
	receipt.LineUp = verdict.GetContended() && !m.GetChain()
	return receipt, err
}

// errorOf returns a verdict's rejection, or else says that a restore has undone its commit.
func errorOf(tx *wire.Transaction, v *wire.Verdict) error {
	if v.GetFailure() != nil || tx.GetOp() != nil {
		return v.GetFailure().Err()
	}
	return roster.Undoing{By: v.GetUndoneBy(), Unsure: v.GetMaybeUndone()}.Err(v.GetPosition())
}

// indexOf returns a log index that covers the commit which an answer tells of.
func (s *Submitter) indexOf(a courier.Answer) uint64 {
	if a.Verdict.GetOfKey() {
		return s.indexOfEarlier(a.Verdict.GetPosition(), a.Index)
	}
	return a.Index
}

// indexOfEarlier is indexOf for an earlier attempt's commit. A removed device may hold that, and never reach the repeat's verdict.
func (s *Submitter) indexOfEarlier(position, verdict uint64) uint64 {
	if held := s.Held(); position != 0 && position <= held.Position {
		return min(verdict, held.Index)
	}
	return verdict
}

var errDiskHoldsVerdict = errors.New("this device's disk is not answering")

func receiptOf(position, index uint64, results []byte, err error) (Receipt, error) {
	if err != nil {
		return Receipt{FailedAt: position, Index: index, Results: results}, err
	}
	return Receipt{Position: position, Index: index, Results: results}, nil
}

func (s *Submitter) doubt(ctx context.Context, id outbox.ID, tx *wire.Transaction, cause error, settle bool) error {
	e := failure.New(failure.UnknownOutcome, "the transaction committed, but its results are no longer kept (id %s)", id)
	if !settle {
		s.direct.release(id)
		if cause != nil {
			e = failure.New(failure.UnknownOutcome, "no verdict came: %v. It does no harm to try again", cause)
		}
		return e
	}
	ticket, err := s.Outbox.Settle(ctx, id, tx)
	e.ID = ticket
	switch {
	case err != nil:
		s.Log.Error("a transaction in doubt could not be put in the outbox", "id", id, "error", err)
		e.Message = fmt.Sprintf("the transaction may have committed, and the outbox can't record it now: %v. Wait there for %s once the disk works, or the node runs again", err, ticket)
	case cause != nil:
		e.Message = fmt.Sprintf("no verdict came: %v. The outbox will show whether %s committed", cause, ticket)
	}
	return e
}

// settled notes a transaction's end, whether it was direct or queued.
func (s *Submitter) settled(id outbox.ID, answer courier.Answer) {
	s.direct.release(id)
	switch why := answer.Verdict.GetFailure(); {
	case why.Is(failure.Removed):
		s.HeedRemoval(s.Membership(), why.Err()) // until it has joined, a device sends only its redemption
	case answer.Verdict != nil:
		s.own.Judged(answer.Index)
		if why == nil {
			s.own.Note(s.indexOf(answer))
			s.heardOf(answer.Verdict.GetPosition())
		}
	}
}

// Heard notes what a voter's answer shows to have committed, for the writes that are made next.
func (s *Submitter) Heard(reply *wire.Reply) {
	s.Outbox.HeardOfForgetting(reply.GetForgetting())
	s.heardOf(reply.GetPosition())
}

// heardOf notes a position that a voter has told of, unless the device has a replica to go by.
func (s *Submitter) heardOf(position uint64) {
	if s.KeepsNoCopy() {
		s.Outbox.Heard(position)
	}
}

// ChainDelivery is a chain on its way to the leader.
type ChainDelivery struct {
	*courier.Delivery
	submitter *Submitter
	submit    *wire.Submit
}

// PrepareChain readies transactions that were run one on top of another.
func (s *Submitter) PrepareChain(txs []*wire.Transaction) (*ChainDelivery, error) {
	submit, err := s.direct.number(txs...)
	if err != nil {
		return nil, err
	}
	submit.Chain = true
	s.own.Expect()
	return &ChainDelivery{s.Courier.Prepare(submit), s, submit}, nil
}

// Conclude must be called once for each transaction. undelivered is why it may have no verdict.
func (d *ChainDelivery) Conclude(ctx context.Context, i int, undelivered error, writes bool) (Receipt, error) {
	return d.submitter.conclude(ctx, d.submit, i, d.Collect(i), undelivered, writes)
}
