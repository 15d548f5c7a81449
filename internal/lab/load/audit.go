package load

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/strandline/strandline/internal/lab/rig"
)

// Audit checks ledgers against everything that the payers were told.
type Audit struct {
	Economy Economy
	// Records holds every payment that was offered.
	Records []Record
	// Skew is how far apart the payers' clocks may be.
	Skew time.Duration
	// Began, if set, admits entries that were made up before it. They are an earlier run's, on the same ledger.
	Began time.Time
}

// Replicas reads every replica's ledger and checks it. It returns the first one.
// A payment whose outcome was unknown may commit meanwhile, so it starts again if the ledger has grown.
// What it read until then must be explained by that growth.
func (a Audit) Replicas(ctx context.Context, replicas []DB) (Ledger, rig.Verdict, error) {
	var earlier []Ledger
	for deadline := time.Now().Add(racePatience); ; {
		first, differing, v, err := a.compare(ctx, replicas)
		if err == nil && v.Violations > 0 && time.Now().Before(deadline) {
			var rows [][]any
			if rows, err = replicas[0].Query(ctx, countEntries); err == nil && rows[0][0] != int64(len(first.Entries)) {
				earlier = append(append(earlier, first), differing...)
				continue
			}
		}
		if err != nil {
			return first, v, err
		}
		for _, l := range earlier {
			if a.match(l, &v); !a.grewInto(l, first) {
				v.Violate("a replica's ledger of %d entries is no earlier state of the final one", len(l.Entries))
			}
		}
		return first, v, nil
	}
}

func (a Audit) compare(ctx context.Context, replicas []DB) (first Ledger, differing []Ledger, v rig.Verdict, err error) {
	for i, db := range replicas {
		var l Ledger
		if _, err = db.Query(ctx, Statement{SQL: "SELECT 1"}); err == nil { // which waits for the replica, as an unchanged ledger would not
			l, err = ReadLedger(ctx, db)
		}
		if err != nil {
			return first, nil, v, fmt.Errorf("replica %d: %w", i+1, err)
		}
		if i == 0 {
			first, v = l, a.Check(l)
		} else if !slices.Equal(l.Entries, first.Entries) || !slices.Equal(l.Balances, first.Balances) {
			v.Violate("replica %d differs from the first: %d entries against %d", i+1, len(l.Entries), len(first.Entries))
			differing = append(differing, l)
		}
	}
	return first, differing, v, nil
}

// grewInto reports whether final begins with l's entries, and had l's balances then or later: those are read last.
func (a Audit) grewInto(l, final Ledger) bool {
	if len(l.Entries) > len(final.Entries) || !slices.Equal(l.Entries, final.Entries[:len(l.Entries)]) {
		return false
	}
	balances := slices.Clone(final.Balances)
	for _, e := range slices.Backward(final.Entries[len(l.Entries):]) {
		if slices.Equal(balances, l.Balances) || min(e.Payer, e.Payee) < 0 || max(e.Payer, e.Payee) >= len(balances) {
			break
		}
		balances[e.Payer] += e.Amount + a.Economy.Fee
		balances[e.Payee] -= e.Amount
		balances[FeeAccount] -= a.Economy.Fee
	}
	return slices.Equal(balances, l.Balances)
}

// Check finds what is wrong with one ledger: a lost, invented, doubled or refused payment, a wrong balance,
// and in an ordered ledger an overdraft, a wrong read, a needless decline or an order that contradicts the clock.
func (a Audit) Check(l Ledger) (v rig.Verdict) {
	offered := a.match(l, &v)
	if v.Violations > 0 {
		return v
	}
	histories := a.replay(l, offered, &v)
	if l.Ordered {
		a.checkTiming(offered, histories, &v)
	}
	return v
}

// match returns the record of each entry.
func (a Audit) match(l Ledger, v *rig.Verdict) []Record {
	absent := make(map[ID]Record, len(a.Records))
	for _, r := range a.Records {
		absent[r.ID] = r
	}
	offered := make([]Record, len(l.Entries))
	for i, entry := range l.Entries {
		r, ok := absent[entry.ID]
		switch {
		case !ok && entry.At < a.Began.UnixMicro():
			r = Record{Payment: entry.Payment, Outcome: Unknown}
		case !ok || r.Payment != entry.Payment:
			v.Violate("payment %v is in the ledger twice, altered, or was never offered", entry.ID)
		case r.Outcome == Declined || r.Outcome == Refused:
			v.Violate("payment %v is in the ledger, though it was turned down (%s)", r.ID, cmp.Or(r.Code, "declined"))
		}
		offered[i] = r
		delete(absent, entry.ID)
	}
	for _, r := range absent {
		if r.Outcome == Committed {
			v.Violate("payment %v was acknowledged, but is not in the ledger", r.ID)
		}
	}
	return offered
}

// step is an account's balance once the ledger has so many entries.
type step struct {
	entries int
	balance int64
}

// history is every balance that an account has had.
type history []step

func (h history) balance() int64 { return h[len(h)-1].balance }

// least returns the lowest balance while the ledger had from first to last entries.
func (h history) least(first, last int) int64 {
	i := sort.Search(len(h), func(i int) bool { return h[i].entries > first }) - 1
	least := h[i].balance
	for ; i < len(h) && h[i].entries <= last; i++ {
		least = min(least, h[i].balance)
	}
	return least
}

// replay runs the ledger from the start, and returns each account's history.
func (a Audit) replay(l Ledger, offered []Record, v *rig.Verdict) []history {
	limits := a.Economy.Limits()
	histories := make([]history, len(limits))
	for account := range histories {
		histories[account] = history{{}}
	}
	for i, r := range offered {
		before := histories[r.Payer].balance()
		if l.Ordered {
			checkRead(r, before, l.Entries[i].RowID, v)
			if before-r.Amount-a.Economy.Fee < -limits[r.Payer] {
				v.Violate("payment %v of %d overdrew account %d, which held %d", r.ID, r.Amount, r.Payer, before)
			}
		}
		add := func(account int, amount int64) {
			histories[account] = append(histories[account], step{i + 1, histories[account].balance() + amount})
		}
		add(r.Payer, -r.Amount-a.Economy.Fee)
		add(r.Payee, r.Amount)
		add(FeeAccount, a.Economy.Fee)
	}
	if len(l.Balances) != len(limits) {
		v.Violate("there are %d accounts, not %d", len(l.Balances), len(limits))
		return histories
	}
	for account, h := range histories {
		if got := l.Balances[account]; got != h.balance() || got < -limits[account] {
			v.Violate("account %d holds %d; the ledger gives %d and its limit is %d", account, got, h.balance(), -limits[account])
		}
	}
	return histories
}

// checkRead compares what a transaction saw with what was true at its place in the order.
func checkRead(r Record, balance, rowID int64, v *rig.Verdict) {
	if r.Outcome != Committed {
		return
	}
	if (r.Shape == Payer || r.Shape == Both) && r.Saw != balance {
		v.Violate("payment %v saw a balance of %d, but committed on %d", r.ID, r.Saw, balance)
	}
	if r.Shape == RowID && r.Saw != rowID {
		v.Violate("payment %v saw the row id %d, but got %d", r.ID, r.Saw, rowID)
	}
}

// checkTiming uses the fact that a payment takes effect between its start and its answer.
func (a Audit) checkTiming(offered []Record, histories []history, v *rig.Verdict) {
	// Entry i took effect no sooner than notBefore[i], and no later than notAfter[i]. Both rise with i.
	notBefore, notAfter := make([]int64, len(offered)), make([]int64, len(offered))
	bound := int64(0)
	for i, r := range offered {
		bound = max(bound, r.Start-int64(a.Skew))
		notBefore[i] = bound
		if r.Outcome == Committed && r.End < bound {
			v.Violate("payment %v is ordered after one that started when it was already acknowledged", r.ID)
		}
	}
	bound = 1<<63 - 1
	for i, r := range slices.Backward(offered) {
		if r.Outcome == Committed {
			bound = min(bound, r.End+int64(a.Skew))
		}
		notAfter[i] = bound
	}
	limits := a.Economy.Limits()
	for _, r := range a.Records {
		if r.Outcome != Declined {
			continue
		}
		first, _ := slices.BinarySearch(notAfter, r.Start)
		last, _ := slices.BinarySearch(notBefore, r.End+1)
		if least := histories[r.Payer].least(first, last); least-r.Amount-a.Economy.Fee >= -limits[r.Payer] {
			v.Violate("payment %v of %d was declined, though account %d held at least %d throughout", r.ID, r.Amount, r.Payer, least)
		}
	}
}
