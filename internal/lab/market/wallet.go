package market

import (
	"context"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/device/light"
	"github.com/strandline/strandline/internal/lab/rig"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/transactions/txn/live"
)

// wallet is a trader's open app. It is safe for concurrent use.
type wallet struct {
	*light.Device

	mu sync.Mutex
	// shown has each query's last rows, and answered counts the queries that have had any answer.
	shown    [len(watched)][][]any
	answered int
	// received has when each payment to this trader was first shown.
	received map[string]time.Time
	verdict  rig.Verdict
}

// watch runs one of the live queries until ctx ends.
func (w *wallet) watch(ctx context.Context, query int) {
	first := true
	err := w.Live().Watch(ctx, programs.Statement{SQL: watched[query]}, "", func(a live.Answer) bool {
		if a.Result == nil {
			return true
		}
		w.mu.Lock()
		defer w.mu.Unlock()
		if w.shown[query] = a.Result.Rows; first {
			first = false
			w.answered++
		}
		switch query {
		case people, listings: // only their number matters, and 2,000 copies would fill the memory
			w.shown[query] = make([][]any, len(a.Result.Rows))
		case lastPayments:
			w.notePayments(a.Result.Rows)
		}
		return true
	})
	if ctx.Err() == nil {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.verdict.Violate("a live query has ended: %v", err)
	}
}

func (w *wallet) notePayments(rows [][]any) {
	const idColumn, payerColumn, payeeColumn = 1, 2, 3
	for _, row := range rows {
		id, _ := row[idColumn].(string)
		if _, known := w.received[id]; row[payeeColumn] == w.Member() && !known {
			w.received[id] = time.Now()
		} else if row[payeeColumn] != w.Member() && row[payerColumn] != w.Member() {
			w.verdict.Violate("%s was shown the payment %s, of other members", w.Member(), id)
		}
	}
}

func (w *wallet) isOpen() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.answered == len(watched)
}

// shows reports whether the wallet has a balance and a number of listings.
func (w *wallet) shows(owned any, listed int) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return len(w.shown[balance]) == 1 && w.shown[balance][0][0] == owned && len(w.shown[listings]) == listed
}

func (w *wallet) sawAt(payment string) (time.Time, bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	at, seen := w.received[payment]
	return at, seen
}
