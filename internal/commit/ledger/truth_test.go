package ledger_test

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/programs"
)

// What has really happened, as the model sees it in the rows. None of this asks the ledger.

// attempt is one call of an application's.
type attempt struct {
	// name is its key, unless it has none. Attempts with one name and amount are the same write.
	name   string
	keyed  bool
	amount int64
	// step and time are when it was made, and freedBy is the last time before that at which keys could be made free.
	step          int
	time, freedBy time.Time
	// isFresh says that its device is of level 4, and knew the strand's position as it was made.
	isFresh bool
}

// run is a commit of an attempt. Its row has a random id.
type run struct {
	*attempt
	row      string
	position uint64
	step     int
	// Its key is spent between these times.
	liveUntil, spentFrom time.Time
}

// line is a history with its ancestors.
type line struct {
	councils []*wire.Council
	// holds has the position up to which it has each one's commits.
	holds map[uint64]uint64
	runs  []*run
	// withdrawn has the step at which each key last was.
	withdrawn map[string]int
}

func (l line) clone() line {
	return line{slices.Clone(l.councils), maps.Clone(l.holds), slices.Clone(l.runs), maps.Clone(l.withdrawn)}
}

// shared returns the position up to which two have the same commits.
func shared(a, b map[uint64]uint64) (position uint64) {
	for history, end := range a {
		position = max(position, min(end, b[history]))
	}
	return position
}

const open = math.MaxUint64

// observe matches new rows to the attempts that have just been sent, and holds each to running once.
func (w *world) observe(sent []*attempt, answers []*wire.Verdict) {
	var rows [][]any
	w.read(func(s programs.System) (err error) {
		rows, err = s.Query(`SELECT id, name FROM paid`)
		return err
	})
	before := w.known()
	w.present = nil
	for _, row := range rows {
		id, name := row[0].(string), row[1].(string)
		if w.rows[id] == nil {
			i := slices.IndexFunc(sent, func(a *attempt) bool { return a.name == name })
			r := &run{attempt: sent[i], row: id, position: answers[i].GetPosition(), step: w.step, liveUntil: w.now().Add(w.life)}
			r.spentFrom = r.liveUntil.Add(w.life/32 + time.Second)
			w.checkOnce(r.attempt, before)
			w.rows[id], w.runs = r, append(w.runs, r)
		}
		w.present = append(w.present, w.rows[id])
	}
}

// known returns the commits of this history, and those whose rows a restore has brought.
func (w *world) known() []*run { return slices.Concat(w.runs, w.present) }

// binds reports whether a commit rules out an attempt: it is that attempt's, or had its key when that was made or has taken it since.
func (w *world) binds(r *run, a *attempt) bool {
	isWaived := w.hasWaived && !slices.Contains(w.runs, r) // an admin has accepted that its key is lost
	return r.attempt == a || a.keyed && r.name == a.name && r.liveUntil.After(a.freedBy) && !isWaived
}

func (w *world) checkOnce(a *attempt, before []*run) {
	if i := slices.IndexFunc(before, func(r *run) bool { return w.binds(r, a) }); i >= 0 {
		w.fail("a write ran twice", "%+v after %+v", *a, *before[i])
	}
	if step, was := w.withdrawn[a.name]; was && w.lastFreed < step {
		w.fail("a withdrawn write ran", "%+v", *a)
	}
}

// judge holds a verdict to the truth. ownWord says that it need speak only of its own attempt.
func (w *world) judge(a *attempt, v *wire.Verdict, ownWord bool) {
	f := v.GetFailure()
	at := func(position uint64) *run {
		if i := slices.IndexFunc(w.runs, func(r *run) bool { return r.position == position && r.name == a.name }); i >= 0 {
			return w.runs[i]
		}
		return nil
	}
	hasRun := slices.ContainsFunc(w.known(), func(r *run) bool { return r.attempt == a })
	wasPaid := slices.ContainsFunc(w.known(), func(r *run) bool { return w.binds(r, a) && r.amount == a.amount && r.step <= a.step })
	w.seen[f.GetCode()+" "+f.Why().String()]++
	switch {
	case f == nil:
		w.judgeCommit(a, v, at(v.GetPosition()))
	case f.Is(failure.MaybeUndone):
		if !w.hasWaived && !hasRun && !wasPaid {
			w.fail("a write that never ran is in doubt", "%+v: %v", *a, f)
		}
	case f.Is(failure.Undone):
	case f.Is(failure.Spent) && hasRun && !w.hasWaived:
		w.fail("a write that ran is said not to have", "%+v: %v", *a, f)
	case f.Why() == wire.Reason_REASON_KEY_FORGOTTEN:
		if !w.hasWaived && (w.lastFreed == 0 || a.isFresh && w.lastFreed < a.step && w.lastFork < a.step) {
			w.fail("a write is refused for no forgetting", "%+v", *a)
		}
	case f.Why() == wire.Reason_REASON_KEY_COMMITTED:
		if r := at(f.GetCommittedAt()); r == nil || w.now().Before(r.liveUntil) {
			w.fail("a key is wrongly called spent", "%+v: %v", *a, f)
		} else if !w.hasWaived && !v.GetMaybeUndone() && slices.Contains(w.present, r) != (v.GetUndoneBy() == 0) {
			w.fail("a commit's undoing is told wrongly", "%+v: %v", *a, v)
		}
	case hasRun && !w.hasWaived, hasRun && !f.Is(failure.Spent) && !f.Is(failure.Invalid) && !a.keyed, wasPaid && !hasRun && !ownWord:
		w.fail("a payment that stands is called rejected", "%+v: %v", *a, f)
	}
}

func (w *world) judgeCommit(a *attempt, v *wire.Verdict, r *run) {
	switch stands := slices.Contains(w.present, r); {
	case r == nil || r.amount != a.amount && a.amount != withdrawal || r.attempt != a && !v.GetOfKey():
		w.fail("a write that never ran is called committed", "%+v: %v", *a, v)
	case a.time.After(r.spentFrom):
		w.fail("an old commit swallowed a new write", "%+v: %+v", *a, *r)
	case v.GetMaybeUndone():
		if !w.hasWaived && stands {
			w.fail("a payment that stands is in doubt", "%+v: %v", *a, v)
		}
	case stands != (v.GetUndoneBy() == 0) && !w.hasWaived:
		w.fail("a commit's undoing is told wrongly", "%+v: %v", *a, v)
	}
}
