package replica

import (
	"slices"

	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/sql/engine"
)

// Input is something on which a live query's result depends: a table as a commit names it, or one member's rows of it.
type Input = engine.Owned

// anything changes with the schema and the roster.
var anything = Input{Table: engine.AnyTable}

// news is what a voter needs in order to serve other devices' live queries, which may be thousands. Unlike a [Watcher],
// only those that a commit concerns add to its cost. A replica has none until the first asks. It is guarded by the replica's mu.
type news struct {
	// changedAt has an index at or after each input's last change, and waiting those to tell of the next.
	changedAt map[Input]uint64
	waiting   map[Input]map[chan<- struct{}]struct{}
	// followed has the tables of which some query reads only a member's rows. It is replaced, and never changed.
	followed []string
	// listeners has each member that has ever listened, since a commit may come between two of its device's rounds.
	listeners map[string]*Listener
	listening int
}

// Listener is a member that waits for changes.
type Listener struct {
	replica *Replica
	named   task.Signal
	namedAt uint64 // a position
}

func (r *Replica) lockedNews() *news {
	if r.news.Load() == nil {
		r.news.Store(&news{
			changedAt: map[Input]uint64{anything: r.State().Index}, waiting: map[Input]map[chan<- struct{}]struct{}{}, listeners: map[string]*Listener{},
		})
	}
	return r.news.Load()
}

// note precedes the showing of a state. n may be nil.
func (n *news) note(index uint64, changed Input) {
	if n == nil {
		return
	}
	if changed == anything {
		clear(n.changedAt)
		n.followed = nil
	}
	n.changedAt[changed] = index
	for waiter := range n.waiting[changed] {
		select {
		case waiter <- struct{}{}:
		default: // it has been told
		}
	}
	delete(n.waiting, changed)
}

// noteStep is note for all that a step has changed. Only a leader knows whose rows those are.
func (n *news) noteStep(s *step, newRoster bool) {
	if n == nil {
		return
	}
	for _, table := range s.tables {
		if n.note(s.state.Index, Input{Table: table}); !slices.Contains(s.owners.Followed, table) {
			n.note(s.state.Index, Input{Table: table, Member: engine.Anyone})
		}
	}
	for _, rows := range s.owners.Rows {
		if _, isMember := s.state.Roster.Members.Find(rows.Member); isMember || rows.Member == engine.Anyone {
			n.note(s.state.Index, rows)
		}
	}
	if newRoster {
		n.note(s.state.Index, anything)
	}
}

// triggersOf lists what a commit notes if it may have changed some inputs.
func triggersOf(inputs []Input) []Input {
	all := append(make([]Input, 0, 1+2*len(inputs)), anything)
	for _, input := range inputs {
		if all = append(all, input); input.Member != "" {
			all = append(all, Input{Table: input.Table, Member: engine.Anyone})
		}
	}
	return all
}

func (n *news) unchanged(inputs []Input, index uint64) bool {
	for _, input := range inputs {
		if input.Member != "" && !slices.Contains(n.followed, input.Table) {
			n.followed = append(slices.Clip(n.followed), input.Table)
		}
	}
	return !slices.Contains(inputs, anything) && !slices.ContainsFunc(triggersOf(inputs), func(input Input) bool { return n.changedAt[input] > index })
}

// Unchanged reports whether it is certain that no commit after an index has changed the schema, the roster or any of some inputs.
func (r *Replica) Unchanged(inputs []Input, index uint64) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.lockedNews().unchanged(inputs, index)
}

// NextChange returns a channel that gets a value once [Replica.Unchanged] no longer holds. The caller must call stop.
func (r *Replica) NextChange(inputs []Input, index uint64) (_ <-chan struct{}, stop func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	n, changed, triggers := r.lockedNews(), make(chan struct{}, 1), triggersOf(inputs)
	if !n.unchanged(inputs, index) {
		changed <- struct{}{}
		return changed, func() {}
	}
	for _, input := range triggers {
		if n.waiting[input] == nil {
			n.waiting[input] = map[chan<- struct{}]struct{}{}
		}
		n.waiting[input][changed] = struct{}{}
	}
	return changed, func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		for _, input := range triggers {
			if delete(n.waiting[input], changed); len(n.waiting[input]) == 0 {
				delete(n.waiting, input)
			}
		}
	}
}

// Followed returns the tables whose rows' owners a leader should find out.
func (r *Replica) Followed() []string {
	n := r.news.Load()
	if n == nil {
		return nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	return n.followed
}

// Listen has the replica count as [Replica.Watched] until the Listener is closed.
func (r *Replica) Listen(member string) *Listener {
	r.mu.Lock()
	defer r.mu.Unlock()
	n := r.lockedNews()
	if n.listening++; n.listeners[member] == nil {
		n.listeners[member] = &Listener{replica: r}
	}
	return n.listeners[member]
}

// Close is called once for each [Replica.Listen].
func (l *Listener) Close() {
	l.replica.mu.Lock()
	defer l.replica.mu.Unlock()
	l.replica.news.Load().listening--
}

// Named returns a position that has the last commit to name the member, and a channel that the next closes.
func (l *Listener) Named() (position uint64, next <-chan struct{}) {
	l.replica.mu.Lock()
	defer l.replica.mu.Unlock()
	return l.namedAt, l.named.Next()
}

// Name follows the applying of commits that probably concern these members. Only a leader knows of that.
func (r *Replica) Name(members []string) {
	n := r.news.Load()
	if n == nil {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, member := range members {
		if l := n.listeners[member]; l != nil {
			l.namedAt = r.State().Position
			l.named.Broadcast()
		}
	}
}
