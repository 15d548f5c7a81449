// Package live runs the live queries of a device that keeps no copy of its strand.
//
// They travel together as one remote read, called a round, which a voter holds back until a result has changed. So every
// result is a fresh read, and those of one round have one position. A round begins only when the last has ended, so
// that position never goes back.
//
// A result that has changed arrives as edits to the one that the device has.
//
// Each query has the limits of a read to itself. A voter answers as many as it can in a slice of time, and the next round
// goes on with the rest. Slow queries move to a second lane, with rounds of its own, so that the others don't wait for them.
//
// A query can be kept, under a name. Its last result is then on disk, to be shown as stale until a round succeeds.
package live

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/transactions/txn"
)

// Answer is what a watcher is shown.
type Answer struct {
	// Result is nil if there is none that the watcher may be shown. Trouble then says why.
	Result   *programs.Result
	Position uint64
	// Stale says that the result is a kept one, which no voter has confirmed since the watch began or Trouble did.
	Stale bool
	// Trouble is why the query's last round has failed, if it has. The device keeps trying.
	Trouble error
}

// Queries is safe for concurrent use. With no watcher it runs nothing.
type Queries struct {
	client *txn.RemoteClient
	shelf  Shelf
	// other is the other lane. Nothing is kept in the slow one.
	other *Queries
	slow  bool
	// saving is held while results go to disk, and until the list has them too.
	saving task.LongLock

	mu sync.Mutex
	// list has each query that is watched or kept, once. position and index are those of the last round that was answered.
	list            []*query
	position, index uint64
	// onDisk says that there are kept results there. Their position is never below one that has been shown.
	onDisk bool
	// unsaved is why the last ones are not.
	unsaved error
	// Rounds are numbered from 1. trouble is the failure of the last that has ended.
	begun, ended uint64
	trouble      error
	changed      task.Signal

	// running says that the goroutine of the rounds is. While hurried, it owes a round that waits for no change.
	running, hurried bool
	// stopWaiting ends that goroutine's hold or pause.
	stopWaiting func()
}

type query struct {
	statement programs.Statement
	// program is the statement alone, and identifies the query.
	program  []byte
	watchers int
	// names are those under which it is kept, as it has been since before the round keptFrom. Other reads may have
	// overtaken the result of an earlier round, so that is never shown as stale.
	names    []string
	keptFrom uint64
	outcome
	// wanted is the first round that is fresh for its newest watcher, and tried the last in which it ran.
	// ended is the last to give it an outcome, or else trouble.
	wanted, tried, ended uint64
	trouble              error
	// starved says that the voter had too little memory or disk for it.
	starved bool
	// satOut says that it has missed a round since it came to be misplaced.
	satOut bool
	// err ends its watchers. It has then left the list.
	err error
}

// outcome is a query's last answer, which it got in the round answered.
type outcome struct {
	// pieces is nil until it has been answered.
	pieces             *programs.Pieces
	answered, position uint64
	took               time.Duration
	// timed says that it may have asked for the time.
	timed bool
}

// result returns the encoded result, or nil.
func (o outcome) result() []byte {
	if o.pieces == nil {
		return nil
	}
	return o.pieces.Whole
}

// New returns a device's live queries in one strand. A device that may keep any must call [Queries.Load] next.
// With no shelf, they go in its records.
func New(client *txn.RemoteClient, shelf Shelf) *Queries {
	quick := &Queries{client: client, shelf: cmp.Or[Shelf](shelf, recordShelf{client}), saving: task.NewLongLock(), stopWaiting: func() {}}
	quick.other = &Queries{client: client, saving: task.NewLongLock(), stopWaiting: func() {}, other: quick, slow: true}
	return quick
}

// Watch calls show with a query's answer, and again whenever that changes, until it returns false or the query fails
// for good. A slow show skips to the latest. Unless name is empty the query is kept, in place of any other of that name.
func (l *Queries) Watch(ctx context.Context, s programs.Statement, name string, show func(Answer) bool) error {
	q, since, err := l.subscribe(s, name)
	if err != nil {
		return err
	}
	lane := l
	defer func() { lane.unsubscribe(q) }()
	for shown := (sight{}); ; {
		changed := lane.changed.Next()
		now, err := lane.look(q, since, name != "")
		if err != nil {
			return err
		}
		if moving := name == "" && now.result == nil && now.Trouble == nil; !moving && now.isNewsAfter(shown) {
			if answer, err := now.decode(); err != nil || !show(answer) {
				return err
			}
			shown = now
		}
		if now.misplaced && name == "" {
			if moved, from, err := lane.other.subscribe(q.statement, ""); err == nil { // or else that lane is full
				lane.unsubscribe(q)
				lane, q, since = lane.other, moved, from
				continue
			}
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-l.client.Context().Done():
			return context.Cause(l.client.Context())
		}
	}
}

// sight is an Answer whose result has yet to be decoded.
type sight struct {
	Answer
	result    []byte
	misplaced bool
}

// isNewsAfter counts a stale answer's position, so that all the stale ones that an application has are of the same.
func (s sight) isNewsAfter(shown sight) bool {
	return !bytes.Equal(s.result, shown.result) || s.Stale != shown.Stale || (s.Trouble == nil) != (shown.Trouble == nil) ||
		s.Stale && s.Position != shown.Position
}

func (s sight) decode() (Answer, error) {
	results, err := programs.DecodeResults(s.result)
	if len(results) > 0 {
		s.Result = &results[0]
	}
	return s.Answer, err
}

// look returns what a watcher may be shown. Only a round after since is fresh for it.
func (l *Queries) look(q *query, since uint64, takesStale bool) (sight, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	var s sight
	if q.ended > since {
		s.Trouble = q.trouble
	}
	fresh := q.ended > since && q.trouble == nil
	if q.pieces != nil && (fresh || takesStale && q.keeps(q.outcome, l.position)) {
		s.result, s.Position, s.Stale, s.misplaced = q.result(), q.position, !fresh, fresh && l.misplaced(q)
	}
	return s, q.err
}

func (l *Queries) subscribe(s programs.Statement, name string) (_ *query, since uint64, _ error) {
	program, err := programs.OneShot([]programs.Statement{s}, programs.OneShotOptions{})
	if err != nil {
		return nil, 0, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	q, err := l.enter(program, name)
	if err != nil {
		return nil, 0, err
	}
	q.watchers++
	q.wanted = l.begun + 1
	l.prune()
	l.hurry()
	return q, l.begun, nil
}

// enter finds or lists a query, and gives it a name unless that is empty. The caller holds l.mu.
func (l *Queries) enter(program []byte, name string) (*query, error) {
	entries := 0
	for _, q := range l.list {
		entries += max(len(q.names), 1)
	}
	i := slices.IndexFunc(l.list, func(q *query) bool { return bytes.Equal(q.program, program) })
	if isNew := i < 0 || name != "" && !slices.Contains(l.list[i].names, name); isNew && entries >= txn.MaxLiveQueries || len(program)+len(name) > txn.MaxLiveQueryBytes {
		return nil, failure.New(failure.TooLarge, "a device with no copy may watch or keep %d queries of a strand, each of %d KiB with its arguments", txn.MaxLiveQueries, txn.MaxLiveQueryBytes>>10)
	}
	if i < 0 {
		statements, err := programs.DecodeOneShot(program) // a copy, whose arguments nobody else can change
		if err != nil || len(statements) != 1 {
			return nil, programs.ErrMalformed()
		}
		i, l.list = len(l.list), append(l.list, &query{statement: statements[0], program: program})
	}
	if q := l.list[i]; name != "" {
		if !q.isKept() {
			q.keptFrom = l.begun + 1
		}
		l.unname(name)
		q.names = append(q.names, name)
	}
	return l.list[i], nil
}

func (l *Queries) unname(name string) {
	for _, q := range l.list {
		q.names = slices.DeleteFunc(q.names, func(n string) bool { return n == name })
	}
}

func (l *Queries) unsubscribe(q *query) {
	l.mu.Lock()
	defer l.mu.Unlock()
	q.watchers--
	if l.prune(); !l.watched() {
		l.stopWaiting()
	}
}

func (l *Queries) prune() {
	l.list = slices.DeleteFunc(l.list, func(q *query) bool { return q.err != nil || q.watchers == 0 && !q.isKept() })
}

func (q *query) isKept() bool { return len(q.names) > 0 }

// keeps reports whether an outcome of the query is among the kept results of a position.
func (q *query) keeps(o outcome, position uint64) bool {
	return q.isKept() && q.keptFrom <= o.answered && o.position == position
}

func (l *Queries) watched() bool {
	return slices.ContainsFunc(l.list, func(q *query) bool { return q.watchers > 0 })
}

// hurry has another round begin soon, and wait for no change. The caller holds l.mu.
func (l *Queries) hurry() {
	l.hurried = true
	if l.stopWaiting(); !l.running {
		l.running = true
		l.client.Go(l.run)
	}
}
