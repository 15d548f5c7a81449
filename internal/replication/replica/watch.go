package replica

import (
	"maps"
	"slices"

	"github.com/strandline/strandline/internal/basics/task"
)

// Watcher collects the names of the tables that commits change.
// After a change of schema or a jump over the log, that is [engine.AnyTable].
type Watcher struct {
	// C holds a token when there is something to collect.
	C <-chan struct{}

	replica *Replica
	signal  chan struct{}
	tables  map[string]struct{} // guarded by replica.mu
}

// Watch returns a Watcher, which the caller must Close.
func (r *Replica) Watch() *Watcher {
	signal := make(chan struct{}, 1)
	w := &Watcher{C: signal, replica: r, signal: signal, tables: map[string]struct{}{}}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.watchers[w] = struct{}{}
	return w
}

// Watched reports whether any Watcher or [Listener] is open.
func (r *Replica) Watched() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	n := r.news.Load()
	return len(r.watchers) > 0 || n != nil && n.listening > 0
}

func (w *Watcher) note(tables []string) {
	for _, name := range tables {
		w.tables[name] = struct{}{}
	}
	task.Notify(w.signal)
}

// Changed returns the tables changed since the last call.
func (w *Watcher) Changed() []string {
	w.replica.mu.Lock()
	defer w.replica.mu.Unlock()
	defer clear(w.tables)
	return slices.Sorted(maps.Keys(w.tables))
}

// Position is that of a state with every change collected so far.
func (w *Watcher) Position() uint64 { return w.replica.State().Position }

// Close ends the watch.
func (w *Watcher) Close() {
	w.replica.mu.Lock()
	defer w.replica.mu.Unlock()
	delete(w.replica.watchers, w)
}
