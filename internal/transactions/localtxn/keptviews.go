package localtxn

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/state/local"
	"github.com/strandline/strandline/internal/transactions/txn"
	"github.com/strandline/strandline/internal/transactions/txn/live"
)

// maxKeptViews leaves half of a device's live queries to its application.
const maxKeptViews = txn.MaxLiveQueries / 4

// A view that the voters refuse is asked for again, since a grant or a migration may bring it back.
const firstRefusalWait, longestRefusalWait = 5 * time.Second, 10 * time.Minute

// KeptViews keeps whole views on a device with no copy. Each is two kept live queries, for its columns and its rows.
// The membership lists them. It is safe for concurrent use.
type KeptViews struct {
	*local.Strand
	live  func() *live.Queries
	shelf shelf
	// changing is held while the list is changed.
	changing  task.LongLock
	recalling atomic.Bool

	mu      sync.Mutex
	keepers map[string]*keeper
	// base is what stale reads last ran on, and baseOf the digests of the results in it.
	base   engine.Base
	baseOf string
}

// keeper is the goroutine that keeps one view.
type keeper struct {
	stop    context.CancelFunc
	stopped chan struct{}
	// now is its present try, and earlier the failure of the last. KeptViews.mu guards them.
	now     *live.Keeping
	earlier error
}

// NewKeptViews returns a strand's. Its live queries must be given [KeptViews.Shelf], and not be used before [KeptViews.Load].
func NewKeptViews(s *local.Strand, queries func() *live.Queries) *KeptViews {
	return &KeptViews{Strand: s, live: queries, shelf: shelf{Strand: s, writing: task.NewLongLock()}, changing: task.NewLongLock()}
}

// Shelf returns where the results are stored.
func (k *KeptViews) Shelf() live.Shelf { return &k.shelf }

func (k *KeptViews) wanted() []string { return k.Membership().GetKeptViews() }

// Any reports whether the device has been told to keep a view.
func (k *KeptViews) Any() bool { return len(k.wanted()) > 0 && !k.Removed() }

// Load reads the views that were kept.
func (k *KeptViews) Load() {
	if len(k.wanted()) > 0 {
		if err := k.live().Load(); err != nil {
			k.Log.Warn("the kept views can't be read", "error", err)
		}
	}
}

// Start has them kept up to date, until the strand closes. It may be called again.
func (k *KeptViews) Start() {
	if k.changing.TryLock() { // or else its holder does
		k.finishChange()
	}
}

func (k *KeptViews) finishChange() {
	k.startKeepers()
	k.changing.Unlock()
}

func (k *KeptViews) startKeepers() {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, view := range k.wanted() {
		if k.keepers[view] != nil {
			continue
		}
		if k.keepers == nil {
			k.keepers = map[string]*keeper{}
		}
		ctx, stop := context.WithCancel(k.Context())
		one := &keeper{stop: stop, stopped: make(chan struct{}), now: k.ask(view)}
		k.keepers[view] = one
		k.Go(func() { k.keep(ctx, view, one) })
	}
}

func columnsOf(view string) string { return "columns of " + view }
func rowsOf(view string) string    { return "rows of " + view }

func (k *KeptViews) ask(view string) *live.Keeping {
	columns, rows := engine.KeptQueries(view)
	return k.live().Keep(map[string]programs.Statement{columnsOf(view): columns, rowsOf(view): rows})
}

func (k *KeptViews) keep(ctx context.Context, view string, own *keeper) {
	defer close(own.stopped)
	for failures := 1; ; failures++ {
		if own.now.Wait(ctx); ctx.Err() != nil {
			return
		}
		if k.forget(view) == nil && k.Removed() || !task.Retry(ctx, failures, firstRefusalWait, longestRefusalWait) {
			return
		}
		task.Locked(&k.mu, func() { own.earlier, own.now = own.now.Err(), k.ask(view) })
	}
}

// forget returns once a view has left the disk.
func (k *KeptViews) forget(view string) error {
	err := k.live().Forget(columnsOf(view), rowsOf(view))
	task.Locked(&k.mu, func() { k.base, k.baseOf = engine.Base{}, "" })
	return err
}

// Set replaces the list, and returns once its views are on disk. If one can't be kept, the earlier list stays.
func (k *KeptViews) Set(ctx context.Context, names []string) error {
	views, err := parseViews(names)
	if err != nil {
		return err
	}
	ctx, done, err := k.Bind(ctx)
	if err != nil {
		return err
	}
	defer done()
	if err := k.changing.LockUnless(ctx); err != nil {
		return err
	}
	defer k.finishChange()
	before := k.wanted()
	switch {
	case len(views) == 0:
		return k.narrow(ctx, nil)
	case k.Removed():
		return k.WhyRemoved()
	case !k.KeepsNoCopy():
		return failure.New(failure.Invalid, "this device keeps all of the strand: run `strandline copy %s drop` first", k.Membership().GetName())
	}
	// The list always covers what is on disk, so that no crash can leave a view behind.
	both, _ := parseViews(slices.Concat(before, views))
	if both == nil {
		return failure.New(failure.TooLarge, "the old and new views are over %d together: keep fewer first", maxKeptViews)
	}
	for _, view := range views {
		if k.refusalOf(view) != nil { // so that it is asked for at once
			k.stopKeeper(view)
		}
	}
	if err = k.RememberWithin(ctx, func(m *wire.Membership) { m.KeptViews = both }); err == nil {
		k.startKeepers()
		err = k.await(ctx, views)
	}
	if err != nil {
		if undone := k.narrow(k.Context(), before); undone != nil {
			k.Log.Warn("views that could not be kept are still asked for", "error", undone)
		}
		return err
	}
	return k.narrow(ctx, views)
}

// EndBy keeps no more views, and then makes a change to the membership after which none can be.
func (k *KeptViews) EndBy(change func(*wire.Membership)) error {
	k.changing.Lock()
	defer k.finishChange()
	if err := k.narrow(k.Context(), nil); err != nil {
		return err
	}
	return k.Remember(change)
}

// parseViews puts names in the form and the order of capabilities.
func parseViews(names []string) (views []string, _ error) {
	for _, name := range names {
		if name == "" || len(name) > 200 || strings.ContainsRune(name, 0) || !utf8.ValidString(name) {
			return nil, failure.New(failure.Invalid, "%.40q is not the name of a view", name)
		}
		views = append(views, caps.Fold(name))
	}
	if views = slices.Compact(slices.Sorted(slices.Values(views))); len(views) > maxKeptViews {
		return nil, failure.New(failure.TooLarge, "a device may keep %d views of a strand", maxKeptViews)
	}
	return views, nil
}

// await returns once the device has some views, or says why it can't.
func (k *KeptViews) await(ctx context.Context, views []string) error {
	const mostTries = 4 // a round ends early when any live query fails
	for tries := 0; ; tries++ {
		kept := k.live().Kept()
		held, size := k.held(kept), 0
		missing := slices.DeleteFunc(slices.Clone(views), func(view string) bool { return held[view].Rows != nil })
		for _, view := range views {
			size += 100 + 5*len(view) + len(held[view].Columns) + len(held[view].Rows) // with its names and queries
		}
		switch refused := k.refused(views, held); {
		case size > live.MaxKeptBytes:
			return live.ErrTooMuchKept
		case len(missing) == 0 && errors.Is(kept.Unsaved, live.ErrTooMuchKept): // with the earlier ones, which are to go
			return nil
		case len(missing) == 0:
			return kept.Unsaved
		case len(refused) > 0:
			return refused[0]
		case tries == mostTries:
			return failure.New(failure.Overloaded, "a storage device could not compute these views together within 5 s")
		}
		if err := k.live().Refresh(ctx); err != nil {
			return err
		}
	}
}

// narrow stops keeping all views but some.
func (k *KeptViews) narrow(ctx context.Context, views []string) error {
	for _, view := range k.wanted() {
		if !slices.Contains(views, view) {
			k.stopKeeper(view)
			if err := k.forget(view); err != nil {
				return err
			}
		}
	}
	return k.RememberWithin(ctx, func(m *wire.Membership) { m.KeptViews = views })
}

func (k *KeptViews) stopKeeper(view string) {
	var one *keeper
	task.Locked(&k.mu, func() {
		one = k.keepers[view]
		delete(k.keepers, view)
	})
	if one != nil {
		one.stop()
		select {
		case <-one.stopped:
		case <-k.Context().Done(): // it may never have run
		}
	}
}

// refusalOf returns why the voters last refused a view, or nil.
func (k *KeptViews) refusalOf(view string) *failure.Error {
	k.mu.Lock()
	defer k.mu.Unlock()
	own := k.keepers[view]
	if own == nil {
		return nil
	}
	err := cmp.Or(own.now.Err(), own.earlier)
	switch {
	case err == nil:
		return nil
	case strings.Contains(err.Error(), "no such function: strand_columns"):
		return failure.New(failure.UpgradeRequired, "the strand's storage devices must be upgraded before a device can keep views")
	}
	return failure.New(failure.From(err).Code, "%s can't be kept: %s", view, failure.From(err).Message)
}

// refused has the reason for each of some views that is missing because the voters have refused it.
func (k *KeptViews) refused(views []string, held map[string]engine.KeptView) (reasons []*failure.Error) {
	for _, view := range views {
		if reason := k.refusalOf(view); reason != nil && held[view].Rows == nil {
			reasons = append(reasons, reason)
		}
	}
	return reasons
}

// held returns the views that are whole among the kept results.
func (k *KeptViews) held(kept live.Kept) map[string]engine.KeptView {
	views := map[string]engine.KeptView{}
	for _, view := range k.wanted() {
		if columns, rows := kept.Results[columnsOf(view)], kept.Results[rowsOf(view)]; columns != nil && rows != nil {
			views[view] = engine.KeptView{Columns: columns.Whole, Rows: rows.Whole}
		}
	}
	return views
}

// Status returns the views that a stale read can use, with their position and size, and says what is wrong with the others.
func (k *KeptViews) Status() (views []string, position uint64, size int64, warnings []string) {
	if !k.Any() {
		return nil, 0, 0, nil
	}
	kept := k.live().Kept()
	for _, reason := range k.refused(k.wanted(), k.held(kept)) {
		warnings = append(warnings, reason.Message)
	}
	if kept.Unsaved != nil {
		warnings = append(warnings, fmt.Sprintf("the kept views last only until the node stops: %v", kept.Unsaved))
	}
	if !k.mayShow(kept) {
		return nil, 0, 0, warnings
	}
	for _, result := range kept.Results {
		size += int64(len(result.Whole))
	}
	return slices.Sorted(maps.Keys(k.held(kept))), kept.Position, size, warnings
}

// Reach precedes the showing of a voter's answer, so that no later stale read is older.
func (k *KeptViews) Reach(ctx context.Context, position uint64) error {
	if !k.Any() {
		return nil
	}
	return k.live().Reach(ctx, position)
}

// Refresh returns once the views have every commit acknowledged before the call.
func (k *KeptViews) Refresh(ctx context.Context) error {
	if !k.Any() {
		return nil
	}
	return k.live().Refresh(ctx)
}
