package load

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
)

// readings is a replica that shows one ledger after another, and stays at the last.
type readings struct {
	DB
	ledgers []Ledger
}

func (r *readings) Query(_ context.Context, query Statement) (rows [][]any, _ error) {
	switch l := r.ledgers[0]; {
	case query.SQL == "SELECT 1":
	case query.SQL == countEntries.SQL:
		rows = append(rows, []any{int64(len(l.Entries))})
	case strings.Contains(query.SQL, "FROM ledger"):
		for _, e := range l.Entries {
			rows = append(rows, []any{fmt.Sprintf("%016x%016x", e.ID[0], e.ID[1]), int64(e.Payer), int64(e.Payee), e.Amount, e.RowID, e.At})
		}
	default:
		for _, balance := range l.Balances {
			rows = append(rows, []any{balance})
		}
		r.ledgers = r.ledgers[min(1, len(r.ledgers)-1):]
	}
	return rows, nil
}

func TestALatePaymentExcusesOnlyWhatItExplains(t *testing.T) {
	e := Economy{Accounts: 60, Members: 40, Fee: 1}
	for name, c := range map[string]struct {
		plant func(late *Record, first, second *Ledger, final Ledger)
		want  string
	}{
		"it commits between the replicas": {func(_ *Record, _, second *Ledger, final Ledger) { *second = final }, ""},
		"it commits before the balances":  {func(_ *Record, first, _ *Ledger, final Ledger) { first.Balances = final.Balances }, ""},
		"it had been acknowledged":        {func(late *Record, _, _ *Ledger, _ Ledger) { late.Outcome = Committed }, "is not in the ledger"},
		"a balance was wrong":             {func(_ *Record, first, _ *Ledger, _ Ledger) { first.Balances[3]++ }, "no earlier state"},
		"a replica had another order":     {func(_ *Record, _, second *Ledger, _ Ledger) { slices.Reverse(second.Entries) }, "no earlier state"},
	} {
		records, final := simulate(e, 10)
		_, first := simulate(e, 9)
		_, second := simulate(e, 9)
		records[9].Outcome = Unknown
		c.plant(&records[9], &first, &second, final)
		replicas := []DB{&readings{ledgers: []Ledger{first, final}}, &readings{ledgers: []Ledger{second, final}}}
		l, v, err := Audit{Economy: e, Records: records}.Replicas(t.Context(), replicas)
		got := strings.Join(v.Details, "\n")
		if err != nil || len(l.Entries) != 10 || !strings.Contains(got, c.want) || (c.want == "") != (v.Violations == 0) {
			t.Errorf("%s: want %q, got %q of %d entries, and %v", name, c.want, got, len(l.Entries), err)
		}
	}
}
