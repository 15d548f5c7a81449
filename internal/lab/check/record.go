// Package check judges a record of what clients asked of a strand, and were told, against Strandline's promises.
//
// It knows nothing of how requests travel or how faults are made, so real processes and simulations share it. A driver
// runs the SQL in workload.go, adds each request and each fault to a [Recorder], audits the replicas once the faults have
// stopped, and calls [Check].
//
// Every write appends one row to a ledger, so the final ledger is a witness of the order. The checker replays it, and
// then has only to verify that each reply fits that order and real time. That takes O(n log n), where searching for an
// order is NP-complete.
package check

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
)

// Kind says what a request asked for.
type Kind string

// The kinds of request.
const (
	// Pay is one attempt at a transfer, one-shot or interactive. Attempts with one idempotency key share a Transfer.
	Pay Kind = "pay"
	// Decline is an interactive transaction that wrote nothing because of what it Saw, and had that validated.
	Decline Kind = "decline"
	// Queue puts a transfer in the outbox.
	Queue Kind = "queue"
	// Settle is a verdict found in an outbox: Code is empty if the write named by Ticket committed.
	Settle Kind = "settle"
	// Drained is a look at an outbox that found nothing waiting, all of whose verdicts have been recorded.
	Drained Kind = "drained"
	// Look is what a transaction was shown before it ended, however it ended: Saw or State, stamped with Position.
	Look Kind = "look"
	// Live is one result of a live query, from its arrival until the next one's, or the query's end.
	Live Kind = "live"
	// Forecast is a read that includes queued writes. Count is how often it showed Transfer, which its node had just queued.
	Forecast Kind = "forecast"
	Read     Kind = "read"
	Invite   Kind = "invite"
	Revoke   Kind = "revoke"
	Join     Kind = "join"
	Remove   Kind = "remove"
	// Demote leaves a device with only the right to read, for good.
	Demote Kind = "demote"
	// Glance is a confined member's read of its Wallet, and LiveGlance the same as a Live result.
	Glance     Kind = "glance"
	LiveGlance Kind = "live_glance"
	// Step is one attempt to take Subject to the version Count, and Sight a read of which version it has.
	Step  Kind = "step"
	Sight Kind = "sight"
)

// Level is the kind of read asked for.
type Level string

// The levels.
const (
	Fresh  Level = "fresh"
	Stale  Level = "stale"
	Remote Level = "remote"
	// Optimistic is that of Update, and of BEGIN IMMEDIATE on the optimistic URL.
	Optimistic Level = "optimistic"
)

// current reports whether a level promises committed data, with every commit that was acknowledged before the request.
func (l Level) current() bool { return l == Fresh || l == Remote }

// Outcomes that are the client's finding, not the node's word.
//
//nolint:errname // named like the codes that they stand beside
const (
	// NoReply means that the connection broke, so the request may or may not have had effect.
	NoReply failure.Code = "no_reply"
	// TimedOut is like NoReply, but the client gave up, having waited longer than any request should take.
	TimedOut failure.Code = "timed_out"
	// NotSent means that the request, or a transaction's COMMIT, never left the client.
	NotSent failure.Code = "not_sent"
	// GaveUp means that a Go call returned its context's error, which is as final as any refusal.
	GaveUp failure.Code = "gave_up"
)

// Forever is the end of something that never ended.
const Forever = time.Duration(math.MaxInt64)

// Op is one request and its reply. All times in a record come from one monotonic clock.
type Op struct {
	Kind Kind `json:"kind"`
	// Node names the process that was asked, and Device its identity, which clones share.
	Node   string        `json:"node"`
	Device string        `json:"device,omitempty"`
	Start  time.Duration `json:"start"`
	End    time.Duration `json:"end"`
	// Code is empty on success.
	Code    failure.Code `json:"code,omitempty"`
	Message string       `json:"message,omitempty"`
	// Position is the reply's stamp, or 0 if it had none.
	Position uint64 `json:"position,omitempty"`
	// FailedAt is the position of the state on which a rejection says that it rests, or 0.
	FailedAt uint64 `json:"failed_at,omitempty"`

	Transfer Transfer `json:"transfer,omitzero"`
	// Saw lists what an interactive transaction read before it decided.
	Saw []Balance `json:"saw,omitempty"`
	// SawAt is the position of the snapshot on which it read them, or 0 if that wasn't recorded.
	SawAt uint64 `json:"saw_at,omitempty"`
	// Keyed marks a one-shot payment with an idempotency key, under which its results are kept.
	Keyed bool `json:"keyed,omitempty"`
	// HeldOpen marks a transaction that stayed open after its first reply, as does any that Saw something.
	HeldOpen bool `json:"held_open,omitempty"`
	// PartlyAnswered marks one whose first reply had a statement's result, and then an error.
	PartlyAnswered bool `json:"partly_answered,omitempty"`
	// Ticket is the outbox's id for a queued write or an unknown outcome.
	Ticket string `json:"ticket,omitempty"`
	// MayLapse marks a queued write that has an expiry or will be cancelled, or a key that will be withdrawn, and so may be rejected for that.
	// It also marks an Invite that an only voter made while its clock was slow by the whole Lifetime.
	MayLapse bool `json:"may_lapse,omitempty"`
	// Withdraws marks an attempt that only withdraws the write's key. Its unknown outcome hides no commit, and is in no outbox.
	Withdraws bool `json:"withdraws,omitempty"`
	// Trespass marks a request that its device has no capability for.
	Trespass bool `json:"trespass,omitempty"`
	// Unstamped marks a request through database/sql, which gives a commit no position.
	Unstamped bool `json:"unstamped,omitempty"`

	Level Level `json:"level,omitempty"`
	// State is what a read returned, or what a payment read back after its writes.
	State  State  `json:"state,omitzero"`
	Count  int64  `json:"count,omitempty"`
	Wallet Wallet `json:"wallet,omitzero"`
	// Tail lists the ids of the transfers that end a Look's State, as far back as they are the device's own.
	Tail []int64 `json:"tail,omitempty"`
	// RolledBack says that a Look's transaction then ended with a rollback that reported no error, and so vouched for it.
	RolledBack bool `json:"rolled_back,omitempty"`
	// LabelledStale, LacksOwnWrites and Provisional are what the reply said of itself.
	LabelledStale  bool `json:"stale,omitempty"`
	LacksOwnWrites bool `json:"lacks_own_writes,omitempty"`
	Provisional    bool `json:"provisional,omitempty"`
	Behind         bool `json:"behind,omitempty"`
	// Diverted says that a Look's transaction, or a live query, ran on a voter unasked, which only a node with no copy may let it.
	Diverted bool `json:"diverted,omitempty"`

	// Subject is the invitation of an Invite, Revoke or Join, or the device of a Remove or Demote.
	Subject string `json:"subject,omitempty"`
	// Lifetime is how long an Invite asked its invitation to last.
	Lifetime time.Duration `json:"lifetime,omitempty"`
}

// Balance bounds one account's balance, inclusively. A raw read gives equal bounds, and a comparison wide ones.
type Balance struct {
	Account int   `json:"account"`
	Min     int64 `json:"min"`
	Max     int64 `json:"max"`
}

func (o *Op) succeeded() bool { return o.Code == "" }

// undecided reports whether the reply leaves it open that the request had effect.
func (o *Op) undecided() bool {
	return o.Code == NoReply || o.Code == TimedOut || o.inDoubt() || o.Code == failure.Internal
}

// inDoubt reports whether the reply says that the write may have committed.
func (o *Op) inDoubt() bool { return o.Code == failure.UnknownOutcome && !o.Withdraws }

// Effect is what a fault means for the promises.
type Effect string

// The effects. A fault with none, such as most partitions, excuses nothing.
const (
	// Down: the node's process ended. Start is before it did, and End after it serves again.
	Down Effect = "down"
	// Stalled: the node's process or disk was held still.
	Stalled Effect = "stalled"
	// DiskLost: the node's folder was replaced by a copy, emptied or damaged, so it counts as a new replica, and its
	// outbox may have lost writes. End is when it had recovered.
	DiskLost Effect = "disk_lost"
	// Copying: the node had no replica that it could trust yet, as when it has just joined.
	Copying Effect = "copying"
	// NoCopy: the node had dropped its replica, and so had no stale reads. End is when it had one again.
	NoCopy Effect = "no_copy"
	// JoinedWithoutCopy: the node never had a replica, and so runs its transactions on a voter. Unlike a drop, that ends no call.
	JoinedWithoutCopy Effect = "joined_without_copy"
	// Evicted: the node, a host, had deleted the strand. End is when it had been taken back.
	Evicted Effect = "evicted"
	// Dismissed: the node, a host, was being removed for good, after which it deletes the strand.
	Dismissed Effect = "dismissed"
	// Frozen: the node was on a history that a recovery had frozen, or was about to. End is when an admin had chosen.
	Frozen Effect = "frozen"
	// DiskFull: the node had no space.
	DiskFull Effect = "disk_full"
	// IOErrors: some of the node's system calls failed, though its disk lost nothing. End is when it had recovered.
	IOErrors Effect = "io_errors"
	// NoMajority: from Start to End the node certainly ran, had a whole replica, and could reach no majority.
	NoMajority Effect = "no_majority"
	// CutOff: from Start to End nothing that the node sent arrived, though what was sent to it before might.
	CutOff Effect = "cut_off"
	// Parted: the node was cut off from a majority of the voters, though perhaps not from a leader that had one.
	Parted Effect = "parted"
	// Calm: from Start to End nothing was wrong anywhere, and the node had been working for a while.
	Calm Effect = "calm"
	// WrongClock: the node's wall clock was wrong.
	WrongClock Effect = "wrong_clock"
)

// Fault is something done to the system.
type Fault struct {
	Name   string        `json:"name"`
	Node   string        `json:"node,omitempty"`
	Effect Effect        `json:"effect,omitempty"`
	Start  time.Duration `json:"start"`
	End    time.Duration `json:"end"`
}

// Replica is the audit of one member's copy after the faults have stopped.
type Replica struct {
	Node  string `json:"node"`
	State State  `json:"state"`
	// Ledger is the [Digest] of its rows.
	Ledger uint64 `json:"ledger"`
}

// Audit is the state in which a run ended.
type Audit struct {
	// Ledger is in order, without its opening row.
	Ledger   []Row     `json:"ledger"`
	Replicas []Replica `json:"replicas"`
	// Devices lists all that the strand ever admitted, removed ones included.
	Devices []string `json:"devices"`
	// DeletedBeyond is set if the strand was deleted. It is the position of the copy that gave Ledger.
	DeletedBeyond uint64 `json:"deleted_beyond,omitempty"`
}

// Record is everything known about a run.
type Record struct {
	Ops    []Op    `json:"ops"`
	Faults []Fault `json:"faults"`
	// Findings are breaches that the driver saw for itself, such as a crash or a node that never recovered.
	Findings []Violation `json:"findings"`
	Audit    Audit       `json:"audit"`
}

// Recorder builds a Record. It is safe for concurrent use.
type Recorder struct {
	mu     sync.Mutex
	record Record
}

// Add records a finished request.
func (r *Recorder) Add(op Op) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.record.Ops = append(r.record.Ops, op)
}

// AddFault records a finished fault.
func (r *Recorder) AddFault(f Fault) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.record.Faults = append(r.record.Faults, f)
}

// Report records a breach that the driver saw for itself.
func (r *Recorder) Report(p Promise, format string, args ...any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.record.Findings = append(r.record.Findings, Violation{Promise: p, Detail: fmt.Sprintf(format, args...)})
}

// Finish returns what has been recorded, with the audit.
func (r *Recorder) Finish(a Audit) *Record {
	r.mu.Lock()
	defer r.mu.Unlock()
	record := r.record
	record.Audit = a
	return &record
}

// Rewind forgets all that was recorded since Finish returned the given record. A recovery from a backup does the same to a
// strand, so each history that it abandons is judged as a record of its own.
func (r *Recorder) Rewind(to *Record) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.record = Record{Ops: slices.Clone(to.Ops), Faults: slices.Clone(to.Faults)}
}

// Save writes the record as gzipped JSON lines: all but the requests first, then one request a line, for grep.
func (r *Record) Save(w io.Writer) error {
	zipped, _ := gzip.NewWriterLevel(w, gzip.BestSpeed) // fails only for an unknown level
	lines := json.NewEncoder(zipped)
	head := *r
	head.Ops = nil
	err := lines.Encode(head)
	for i := 0; i < len(r.Ops) && err == nil; i++ {
		err = lines.Encode(&r.Ops[i])
	}
	return errors.Join(err, zipped.Close())
}

// Load reads what Save wrote.
func Load(from io.Reader) (*Record, error) {
	zipped, err := gzip.NewReader(from)
	if err != nil {
		return nil, fmt.Errorf("read record: %w", err)
	}
	lines := json.NewDecoder(zipped)
	var r Record
	if err := lines.Decode(&r); err != nil {
		return nil, fmt.Errorf("read record: %w", err)
	}
	for {
		var op Op
		if err := lines.Decode(&op); errors.Is(err, io.EOF) {
			return &r, nil
		} else if err != nil {
			return nil, fmt.Errorf("read request %d of record: %w", len(r.Ops)+1, err)
		}
		r.Ops = append(r.Ops, op)
	}
}
