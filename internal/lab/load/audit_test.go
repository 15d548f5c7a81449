package load

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"
)

// simulate runs payments one after another, as a correct database would.
func simulate(e Economy, count int) ([]Record, Ledger) {
	limits, payments := e.Limits(), e.Payments(rand.New(rand.NewPCG(1, 2)))
	l := Ledger{Balances: make([]int64, len(limits)), Ordered: true}
	var records []Record
	for i := range int64(count) {
		p := payments.Next()
		r := Record{Payment: p, Start: 10 * i, End: 10*i + 5, Outcome: Declined, Shape: Payer, Saw: l.Balances[p.Payer]}
		if r.Saw-p.Amount-e.Fee >= -limits[p.Payer] {
			r.Outcome = Committed
			l.Balances[p.Payer] -= p.Amount + e.Fee
			l.Balances[p.Payee] += p.Amount
			l.Balances[FeeAccount] += e.Fee
			l.Entries = append(l.Entries, Entry{Payment: p, RowID: int64(len(l.Entries) + 1)})
		}
		records = append(records, r)
	}
	return records, l
}

func TestLimitsDeclineAFewPercent(t *testing.T) {
	for _, e := range []Economy{{Accounts: 60, Members: 40}, {Accounts: 60, Members: 40, Fee: 1}, {Accounts: 60}} {
		for _, count := range []int{10_000, 300_000} {
			records, _ := simulate(e, count)
			s := Summarize(records, Window{time.Unix(0, 0), time.Unix(1, 0)})
			if s.DeclinedShare < 0.01 || s.DeclinedShare > 0.05 {
				t.Errorf("%+v declines %.3f of %d payments", e, s.DeclinedShare, count)
			}
		}
	}
}

func TestAuditCatchesEachWrong(t *testing.T) {
	e := Economy{Accounts: 60, Members: 40, Fee: 1}
	declined := func(records []Record) *Record {
		return &records[slices.IndexFunc(records, func(r Record) bool { return r.Outcome == Declined })]
	}
	for want, plant := range map[string]func([]Record, *Ledger){
		"":                     func(r []Record, _ *Ledger) { r[0].Outcome = Unknown },
		"is not in the ledger": func(_ []Record, l *Ledger) { l.Entries = l.Entries[1:] },
		"in the ledger twice":  func(_ []Record, l *Ledger) { l.Entries = append(l.Entries, l.Entries[0]) },
		"altered":              func(_ []Record, l *Ledger) { l.Entries[0].Amount++ },
		"turned down":          func(r []Record, _ *Ledger) { r[0].Outcome = Refused },
		"the ledger gives":     func(_ []Record, l *Ledger) { l.Balances[3]++ },
		"saw a balance":        func(r []Record, _ *Ledger) { r[5].Saw++ },
		"saw the row id":       func(r []Record, _ *Ledger) { r[5].Shape, r[5].Saw = RowID, 5 },
		"is ordered after":     func(r []Record, _ *Ledger) { r[0].Start = 100 },
		"was declined":         func(r []Record, _ *Ledger) { declined(r).Payer = 40 },
		"overdrew": func(r []Record, l *Ledger) {
			d := declined(r)
			d.Outcome, d.Amount = Unknown, 1e6
			l.Entries = append(l.Entries, Entry{Payment: d.Payment})
		},
	} {
		records, l := simulate(e, 3000)
		plant(records, &l)
		v := Audit{Economy: e, Records: records}.Check(l)
		if got := strings.Join(v.Details, "\n"); !strings.Contains(got, want) || (want == "") != (v.Violations == 0) {
			t.Errorf("want %q, got %q", want, got)
		}
	}
}

func TestMissesCountAsLongWaits(t *testing.T) {
	records := slices.Repeat([]Record{{Start: 1, End: 1 + 1e6, Outcome: Committed}}, 98)
	records = append(records, Record{Outcome: Refused, Code: "overloaded"}, Record{Outcome: Unknown, Code: "timeout"})
	s := Summarize(records, Window{time.Unix(0, 0), time.Unix(1, 0)})
	if s.P50Ms != 1 || s.P99Ms != 5000 || s.AnsweredShare != 0.98 || s.CommitsPerS != 98 || len(s.Misses) != 2 {
		t.Errorf("got %+v", s)
	}
}
