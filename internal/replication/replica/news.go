package replica

import (
	"slices"

	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/sql/engine"
)

// news is what a voter needs in order to serve other devices' live queries, which may be thousands. Unlike a [Watcher],
// they add nothing to the cost of a commit. A replica has none until the first asks. It is guarded by the replica's mu.
type news struct {
	// changedAt has an index at or after each table's last change.
	changedAt map[string]uint64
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
		r.news.Store(&news{changedAt: map[string]uint64{engine.AnyTable: r.State().Index}, listeners: map[string]*Listener{}})
	}
	return r.news.Load()
}

// note precedes the showing of a state. n may be nil.
func (n *news) note(index uint64, tables ...string) {
	if n == nil {
		return
	}
	if slices.Contains(tables, engine.AnyTable) {
		clear(n.changedAt)
	}
	for _, name := range tables {
		n.changedAt[name] = index
	}
}

// Unchanged reports whether it is certain that no commit after an index has changed the schema, the roster or any of some
// tables, which are named as a commit does.
func (r *Replica) Unchanged(tables []string, index uint64) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	at := r.lockedNews().changedAt
	return at[engine.AnyTable] <= index && !slices.ContainsFunc(tables, func(t string) bool { return t == engine.AnyTable || at[t] > index })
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
