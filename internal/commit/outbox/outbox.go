// Package outbox keeps a device's queued writes until each has been committed exactly once or rejected with a reason.
// It also settles transactions whose outcome the device never heard.
package outbox

import (
	"context"
	"encoding/binary"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/commit/courier"
	"github.com/strandline/strandline/internal/disk/kv"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/trust/roster"
)

// MaxQueued bounds the writes that wait in one strand's outbox.
const MaxQueued = 100_000

// State is how far a write has got.
type State string

// The states.
const (
	Queued    State = "queued"
	Committed State = "committed"
	Rejected  State = "rejected"
	// Spent was not run, since its key's life was over. Another attempt may have committed under that.
	Spent State = "spent"
	// These follow Committed, after a restore.
	Undone      State = "undone"
	MaybeUndone State = "maybe_undone"
)

// Write is an entry of the outbox.
type Write struct {
	ID    string
	State State
	// Position is 0 unless it committed, and also if a restored device asks long after it did.
	Position uint64
	// Reason is a *failure.Error if it was rejected, spent or undone, or is a request of which only a part committed.
	Reason error
	// Program is nil for a transaction that was not queued, but whose outcome was unknown.
	Program           []byte
	Key               string
	QueuedAt, Expires time.Time
	// abridged takes the place of Program in a list.
	abridged []programs.Statement
}

// Options configure an Outbox.
type Options struct {
	// Panicked is as in [task.Report], for the sending.
	Panicked func(error)

	Strand  ids.Strand
	Device  ids.Device
	Disk    kv.Disk
	Courier *courier.Courier
	Now     func() time.Time
	Logger  *slog.Logger
	// Applied is the position of the device's replica. Writes that committed after it are confirmed with the leader.
	Applied uint64
	// Known returns a position that is known to have committed by now. It may be nil.
	Known func() uint64
	// StrandTime is [courier.Courier.LeaderTime]. It may be nil.
	StrandTime func() (time.Time, bool)
	// History returns the one that the device follows. It may be nil.
	History func() uint64
	// Roster returns the newest roster that the device has, or nil. It may be nil.
	Roster func() *roster.Roster
	// JoinedAs returns the member as whom the device last joined, or "". It may be nil.
	JoinedAs func() string
	// JoinedAt returns the position at which it did, or 0. It may be nil.
	JoinedAt func() uint64
	// MaySend reports whether the device has joined and is awake. Call Kick when that becomes true.
	MaySend func() bool
	// Removed reports whether the device has been told of its removal. It may be nil.
	Removed func() bool
	// MayHaveLost reports whether the disk is known to have been restored, emptied or damaged. It may be nil.
	MayHaveLost func() bool
	// Sending is called before writes leave, and Committed with each commit, before the outbox shows it.
	// Both may be nil.
	Sending   func()
	Committed func(courier.Answer)
	// Settled is called with each verdict, once it is on disk, but for those of a former membership.
	Settled func(ID, courier.Answer)
	// Dormant is what was kept of the outbox when this run last closed it.
	Dormant Dormant
}

// Outbox is safe for concurrent use.
type Outbox struct {
	Options
	ctx     context.Context //nolint:containedctx // the outbox's lifetime
	cancel  context.CancelFunc
	sender  *task.Worker
	retry   *time.Timer
	changed task.Signal
	// changing counts the changes that have yet to be synced, for which the disk must stay open.
	changing sync.WaitGroup
	// unsettled counts the entries that await a verdict.
	unsettled atomic.Int64
	// unconfirmed says that the leader is to be asked whether the strand still has the last write that committed.
	unconfirmed atomic.Bool
	// unreachable says that the pause after the last failure may be cut short once a leader is heard.
	unreachable atomic.Bool
	// refusal is what [Outbox.Refusal] gives.
	refusal atomic.Pointer[error]
	// lastRestore is the position of the last one that the watchers were told of.
	lastRestore atomic.Uint64
	// sentUpTo is the highest sequence of this run's queued writes that [Outbox.NoteSent] has seen.
	sentUpTo atomic.Uint64
	sentKeys sentKeys
	// earlierKeys are those that earlier runs may have sent, and filtersKeys says that the disk has some of their filter. Only Open sets them.
	earlierKeys keyFilter
	filtersKeys bool
	// savedRestore is that of the last one whose undoings are on disk. Only the sender touches it.
	savedRestore uint64
	// dismissed is replaced only under writing. It may be nil.
	dismissed atomic.Pointer[dismissals]
	// abridged is replaced by each list. It may be nil.
	abridged atomic.Pointer[abridgements]
	// drainBegan is when Drain was last called.
	drainBegan atomic.Pointer[time.Time]

	// mayAsk holds a token unless the leader is being asked about a missing write. The courier carries an id only once at a time.
	mayAsk chan struct{}

	repeats repeats

	// mu is never held while waiting for the disk.
	mu      sync.Mutex
	awaited map[uint64]*task.Signal // by ordinal
	// incarnations are those of the tickets that this run has given out.
	incarnations map[uint64]bool
	// unrecorded holds the doubts that the disk has yet to take, in order.
	unrecorded []*wire.QueuedWrite
	// entering is the write whose id has been given out while the disk takes its entry, until entered is broadcast.
	entering ID
	entered  task.Signal

	// writing is held across writes to the disk, so only work that can wait for ever takes it. It guards the rest.
	writing task.LongLock
	// last is the newest id given out. Each run has its own incarnation, so no copy of the device can repeat one.
	last     ID
	ordinal  uint64 // of the newest entry
	failures int    // in a row
	// waiting holds the ordinals of queued writes with no verdict, in order, and doubts those of direct transactions.
	waiting, doubts []uint64
	// strayParts says that a later ordinal may have the parts of a program whose entry never followed.
	strayParts bool
	// committed holds the ordinals of the queued writes that have committed, in order, but for those being rechecked.
	committed []uint64
	// latestCommit is the highest position at which one has, even if it has been dismissed.
	latestCommit uint64
	// outlived is the latest commit of another run that the leader has told this one of.
	outlived uint64
	heard    heard
	underWay bool // the leader has been told of the present backlog; only the sender touches this
	// recall ends the delivery in progress, whose copies of the writes may have been outdated by a cancellation.
	recall context.CancelFunc
	// held counts the calls of Recheck that keep writes back. outdated says that one has overtaken the delivery in progress.
	held     int
	outdated bool
	// moving is the move that the outbox has made while it is held, and the device may have yet to.
	moving *Move
}

// Entries are stored by ordinal, and found by id or by key through an index.
const (
	byOrdinal = 'w'
	byID      = 'i'
	byKey     = 'k'
	byPart    = 'p'
	// ofDismissed is followed by an id, and outlasts the entry.
	ofDismissed = 'd'
	// ofUsedKeys is followed by the number of a block.
	ofUsedKeys = 'f'
	// These are one record each for the whole outbox.
	ofLatestCommit  = 'c'
	ofTime          = 's'
	ofHeard         = 'h'
	ofForgetting    = 'm'
	ofHistoriesLeft = 'l'
	ofUncounted     = 'u'
)

// KeyPrefix starts every key that an outbox stores.
const KeyPrefix = 'o'

func storeKey(strand ids.Strand, kind byte, parts ...uint64) []byte {
	key := append(append([]byte{KeyPrefix}, strand[:]...), kind)
	for _, part := range parts {
		key = binary.BigEndian.AppendUint64(key, part)
	}
	return key
}

// Open loads the outbox. It sends nothing until the first Kick or Add.
func Open(options Options) (*Outbox, error) {
	o := &Outbox{Options: options, last: ID{Incarnation: ids.Nonce()}, recall: func() {}, awaited: map[uint64]*task.Signal{}}
	o.incarnations = map[uint64]bool{o.last.Incarnation: true}
	o.mayAsk = make(chan struct{}, 1)
	o.mayAsk <- struct{}{}
	o.writing = task.NewLongLock()
	o.ctx, o.cancel = context.WithCancel(context.Background())
	o.sender = task.NewGuardedWorker(o.Panicked, o.send)
	o.retry = time.AfterFunc(time.Hour, o.sender.Kick)
	o.retry.Stop()
	if o.Dormant.empty {
		o.heard.saved = o.Dormant.saved
		o.heard.position.Store(o.Dormant.heard)
		return o, nil
	}
	if err := errors.Join(o.mend(), o.loadLatestCommit(), o.loadHeard(), o.loadDismissals(), o.loadUsedKeys()); err != nil {
		return o, err
	}
	err := o.each(func(ordinal uint64, w *wire.QueuedWrite) {
		o.repeats.follow(w)
		if key := w.GetTransaction().GetKey(); o.filtersKeys && isChosen(key) {
			o.earlierKeys.add(key)
		}
		if o.ordinal = ordinal; awaitsVerdict(w) {
			o.line(w, ordinal)
		} else if isCommittedInOrder(w) {
			o.committed = append(o.committed, ordinal)
			o.latestCommit = max(o.latestCommit, ownCommit(w)) // damage may have taken the record
			o.unconfirmed.Store(w.GetVerdict().GetPosition() > o.Applied)
		}
	})
	if err != nil {
		return o, err
	}
	from, to := o.unusedParts()
	return o, o.Disk.Scan(from, to, func(_, _ []byte) bool {
		o.strayParts = true
		return false
	})
}

// line puts an entry among those that await a verdict. The caller holds o.writing.
func (o *Outbox) line(w *wire.QueuedWrite, ordinal uint64) {
	line := &o.waiting
	if !w.GetOrdered() && w.GetTransaction().GetCause() != wire.Cause_CAUSE_DAMAGE { // which may have been a queued write
		line = &o.doubts
	}
	at, _ := slices.BinarySearch(*line, ordinal)
	*line = slices.Insert(*line, at, ordinal)
	o.unsettled.Add(1)
}

// Close stops sending. Only Settle may change the outbox afterwards, and only until another opens the same records.
func (o *Outbox) Close() {
	o.cancel()
	o.changed.Broadcast()
	o.sender.Close()
	o.retry.Stop()
	o.writing.Lock() // a change that comes later finds the outbox closed
	o.changing.Wait()
	o.writing.Unlock()
	if len(o.unrecordedDoubts()) > 0 {
		_ = o.recordLastDoubts() // their callers have ids that work without
	}
}

// Erase deletes a closed outbox, as part of a batch.
func Erase(batch kv.Batch, strand ids.Strand) {
	batch.DeleteRange(storeKey(strand, 0), storeKey(strand, 0xff))
}

func (o *Outbox) each(visit func(ordinal uint64, w *wire.QueuedWrite)) error {
	var damaged error
	err := o.Disk.Scan(storeKey(o.Strand, byOrdinal), storeKey(o.Strand, byOrdinal+1), func(key, value []byte) bool {
		w := new(wire.QueuedWrite)
		if damaged = wire.Unmarshal(value, w); damaged == nil {
			visit(binary.BigEndian.Uint64(key[len(key)-8:]), w)
		}
		return damaged == nil
	})
	return errors.Join(err, damaged)
}

func (o *Outbox) load(ordinal uint64) (*wire.QueuedWrite, error) {
	saved, err := o.Disk.Get(storeKey(o.Strand, byOrdinal, ordinal))
	if err != nil {
		return nil, err
	}
	w := new(wire.QueuedWrite)
	return w, wire.Unmarshal(saved, w)
}

func (o *Outbox) find(text string) (uint64, *wire.QueuedWrite, error) {
	if t, ok := parseTicket(text); ok {
		if ordinal, w, err := o.withID(t.ID); t.names(w) || err != nil {
			return ordinal, w, err
		}
	}
	return 0, nil, notFound(text)
}

func notFound(text string) error {
	return failure.New(failure.NotFound, "the outbox has no write %q", text)
}

func idOf(w *wire.QueuedWrite) ID { return ID{w.GetIncarnation(), w.GetTransaction().GetSequence()} }

// Add queues a one-shot program, and returns its id once it is on disk. If a write under its key has no verdict yet,
// it returns that one's id.
func (o *Outbox) Add(ctx context.Context, program []byte, key string, expires time.Time) (string, error) {
	tx := &wire.Transaction{Program: program}
	if err := tx.SetKey(key); err != nil {
		return "", err
	}
	if !expires.IsZero() {
		tx.ExpiresMs = max(expires.UnixMilli(), 1) // 0 means never
	}
	tx.QueuedBy = o.author()
	var id string
	var written atomic.Bool
	err := o.change(ctx, func(begin func() error) error {
		err := o.enqueue(tx, func(given string) error { id = given; return begin() })
		written.Store(err == nil)
		return err
	})
	switch {
	case err == nil:
		return id, nil
	case written.Load() || errors.Is(err, failure.UnknownOutcome):
		return "", mayBeQueued(id, err)
	case key == "" || !errors.Is(err, kv.ErrHung) && !errors.Is(err, kv.ErrFull):
		return "", err
	}
	if earlier, _ := o.withKey(key); earlier != nil && slices.Equal(earlier.GetTransaction().GetProgram(), program) {
		return "", mayBeQueued(ticketOf(earlier), kv.ErrUnfinished)
	}
	return "", failure.OfOneAttempt(err)
}

// mayBeQueued is the error for an entry that may yet reach the disk.
func mayBeQueued(id string, err error) error {
	doubt := failure.New(failure.UnknownOutcome, "%v. The write is queued only if the outbox lists %s once the disk works", err, id)
	doubt.ID = id
	return doubt
}

var errNoRoom = failure.New(failure.DiskFull, "this device's disk has no room for the write, so it was not queued")

// enqueue gives the write's ticket to begin before it changes anything. The caller holds o.writing.
func (o *Outbox) enqueue(tx *wire.Transaction, begin func(string) error) error {
	if tx.GetKey() != "" {
		earlier, err := o.withKey(tx.GetKey())
		switch {
		case err != nil:
			return err
		case earlier == nil:
		case !slices.Equal(earlier.GetTransaction().GetProgram(), tx.GetProgram()):
			return failure.OfOneAttempt(failure.New(failure.Invalid, "the key %q already names a different queued write", tx.GetKey()))
		default:
			if err := begin(ticketOf(earlier)); !errors.Is(err, failure.DiskFull) { // it needs no room, only a sync
				return err
			}
			return nil
		}
	}
	if len(o.waiting) >= MaxQueued {
		return failure.New(failure.Overloaded, "%d writes are already queued for this strand", MaxQueued)
	}
	if !o.Disk.Allot(len(tx.GetProgram()) + len(tx.GetKey()) + bytesPerWrite) {
		return errNoRoom
	}
	id := ID{o.last.Incarnation, o.last.Sequence + 1}
	o.setEntering(id)
	defer o.setEntering(ID{})
	tx.Sequence = id.Sequence
	o.noteOrigin(tx)
	w := &wire.QueuedWrite{Incarnation: id.Incarnation, Ordered: true, Transaction: tx, QueuedAfter: tx.GetMadeAfter().GetPosition()}
	w.TicketTail = o.tailFor(w)
	if err := begin(ticketOf(w)); err != nil {
		return err
	}
	// The id is out, so no other write may have it, even if this one is never stored. The leader passes over a gap.
	o.last.Sequence = id.Sequence // the incarnation is read without the lock
	return o.insert(w)
}

// change runs an application's change under o.writing, and syncs it. See [kv.Disk.Attend].
func (o *Outbox) change(ctx context.Context, change func(begin func() error) error) error {
	return o.Disk.Attend(ctx, kv.Guarded(o.Panicked, func(begin func() error) error {
		o.writing.Lock()
		unlock := sync.OnceFunc(o.writing.Unlock)
		defer unlock()
		err := kv.ErrClosed
		if o.ctx.Err() == nil {
			o.changing.Add(1)
			defer o.changing.Done()
			err = change(begin)
		}
		if unlock(); err != nil {
			return err
		}
		return o.announce()
	}))
}

func (o *Outbox) insert(w *wire.QueuedWrite) error {
	if w.QueuedMs = o.Now().UnixMilli(); o.moving != nil {
		w.Transaction.MadeAfter = o.moving.place(o.madeAfter(w))
	}
	ordinal, batch := o.ordinal+1, o.Disk.NewBatch()
	if err := o.storeParts(ordinal, w); err != nil {
		return err
	}
	o.put(batch, ordinal, w)
	if err := batch.Commit(false); err != nil {
		return err
	}
	o.ordinal, o.strayParts = ordinal, false
	o.line(w, ordinal)
	return nil
}

// announce syncs outside the lock, so that concurrent changes share one sync.
func (o *Outbox) announce() error {
	err := o.Disk.Sync()
	o.changed.Broadcast()
	o.sender.Kick()
	return err
}

// Get returns one write, whole.
func (o *Outbox) Get(id string) (Write, error) {
	ordinal, w, err := o.find(id)
	if err == nil {
		err = o.loadParts(ordinal, w)
	} else if d := o.relisted(id); d != nil {
		return showLost(d), nil
	}
	return o.show(w), err
}

func describe(w *wire.QueuedWrite) Write {
	tx, verdict := w.GetTransaction(), w.GetVerdict()
	if awaitsVerdict(w) {
		verdict = nil
	}
	write := Write{
		ID: ticketOf(w), State: Queued, Position: verdict.GetPosition(), Reason: verdict.GetFailure().Err(),
		Program: tx.GetProgram(), Key: tx.GetKey(), QueuedAt: time.UnixMilli(w.GetQueuedMs()),
	}
	if tx.GetExpiresMs() != 0 {
		write.Expires = time.UnixMilli(tx.GetExpiresMs())
	}
	switch stageOf(w) {
	case committed, undone:
		write.State = Committed
	case rejected:
		write.State, write.Position = Rejected, 0
		if verdict.GetFailure().Is(failure.MaybeUndone) { // it was not run, since it may stand already
			write.State = MaybeUndone
		}
	case spent:
		write.State, write.Position = Spent, 0
	case keyFree:
		write.State, write.Position = Rejected, 0
		write.Reason = failure.New(failure.NoQuorum, "this attempt did not commit, and now never will. It left its key free, so a repeat may have: withdraw the key to be sure")
	case toRun, toCancel, toRunAgain, toAskAgain:
	}
	return write
}

// Waiting counts the writes with no verdict.
func (o *Outbox) Waiting() int {
	o.mu.Lock()
	defer o.mu.Unlock()
	return len(o.unrecorded) + int(o.unsettled.Load())
}

// Changed returns a channel that is closed at the next change.
func (o *Outbox) Changed() <-chan struct{} { return o.changed.Next() }

// Drain returns once every write has a verdict.
func (o *Outbox) Drain(ctx context.Context) error {
	o.drainBegan.Store(new(time.Now()))
	o.Kick()
	err := o.changed.Until(ctx, func() bool { return o.Waiting() == 0 || o.ctx.Err() != nil })
	if err == nil && o.ctx.Err() != nil {
		return kv.ErrClosed
	} else if err != nil && o.Disk.Exhausted() {
		return kv.ErrFull
	}
	return err
}

// moment is how long a call that works offline waits for the leader.
const moment = 2 * time.Second

// Cancel asks for a write to be rejected, and waits a moment for the answer. It may be too late: only the leader knows
// whether a copy has already committed, so the write stays queued until the leader has been asked.
func (o *Outbox) Cancel(ctx context.Context, id string) error {
	err := o.edit(ctx, id, func(ordinal uint64, w *wire.QueuedWrite, batch kv.Batch) error {
		if awaitsVerdict(w) { // which a trace never does
			o.recall()
			advance(w, event{cause: stopped})
			batch.Set(storeKey(o.Strand, byOrdinal, ordinal), wire.Marshal(w))
		}
		return nil
	})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, moment)
	defer cancel()
	_, _ = o.Await(ctx, id) // running out of time leaves it marked
	return nil
}

// Dismiss drops a write that has its verdict.
func (o *Outbox) Dismiss(ctx context.Context, id string) error {
	var inBrowser atomic.Bool
	err := o.dismiss(ctx, id, func(batch kv.Batch, w *wire.QueuedWrite) {
		_, isBrowsers := batch.(kv.Derivable)
		inBrowser.Store(isBrowsers)
		o.keepTrace(batch, w)
	})
	if inBrowser.Load() && errors.Is(err, failure.DiskFull) {
		// A full browser can only delete, and this is how it makes room. The first try has left the trace in memory.
		return o.dismiss(ctx, id, func(kv.Batch, *wire.QueuedWrite) {})
	}
	return err
}

func (o *Outbox) dismiss(ctx context.Context, id string, keepTrace func(kv.Batch, *wire.QueuedWrite)) error {
	return o.edit(ctx, id, func(ordinal uint64, w *wire.QueuedWrite, batch kv.Batch) error {
		if o.relisted(id) != nil {
			o.dropTrace(batch, idOf(w))
		}
		if ordinal == 0 {
			return nil
		}
		if isIn(w, toRun, toCancel) {
			return failure.New(failure.Invalid, "write %s is still queued; cancel it or wait for its outcome", id)
		}
		if isIn(w, toRunAgain, toAskAgain) {
			return failure.New(failure.CatchingUp, "write %s is being checked against the recovered strand; try again soon", id)
		}
		if err := o.keepKey(w.GetTransaction().GetKey()); err != nil {
			return err
		}
		if err := o.remove(batch, ordinal, w); err != nil {
			return err
		}
		keepTrace(batch, w)
		o.repeats.forget(w)
		if i, found := slices.BinarySearch(o.committed, ordinal); found {
			o.committed = slices.Delete(o.committed, i, i+1)
		}
		return nil
	})
}

// edit gives a write that is listed again the ordinal 0, with its trace for an entry.
func (o *Outbox) edit(ctx context.Context, id string, edit func(uint64, *wire.QueuedWrite, kv.Batch) error) error {
	return o.change(ctx, func(begin func() error) error {
		ordinal, w, err := o.find(id)
		if d := o.relisted(id); d != nil && errors.Is(err, failure.NotFound) {
			w, err = d.GetWrite(), nil
		}
		if err == nil {
			err = begin()
		}
		if err != nil {
			return err
		}
		batch := o.Disk.NewBatch()
		return errors.Join(edit(ordinal, w, batch), batch.Commit(false))
	})
}
