package transactions_test

import (
	"context"
	"database/sql"
	"testing"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/lab/load"
	"github.com/strandline/strandline/tests/internal/testkit"
)

func TestALiveQueryFollowsATableWhoseNameIsNotUTF8(t *testing.T) {
	testkit.Simulate(t, testkit.Broadband, load.Economy{Accounts: 2, Members: 1}, func(b *testkit.BusyStrand) {
		ctx, cancel := context.WithTimeout(b.Context(), time.Minute)
		defer cancel()
		s := must(b.Voters[0].Strand("busy"))
		must(s.Exec(ctx, "CREATE TABLE caf\xe9(n)"))
		for result, err := range s.Watch(ctx, strandline.SQL("SELECT n FROM caf\xe9")) {
			if len(must(result, err).Rows) > 0 {
				return
			}
			must(s.Exec(ctx, "INSERT INTO caf\xe9 VALUES (1)"))
		}
		t.Error("it never showed the row")
	})
}

func TestASmallIntegerIsAUnixTime(t *testing.T) {
	for value, want := range map[int64]string{
		0: "1970-01-01", 86400: "1970-01-02", 2458850: "2020-01-01", 1577880000: "2020-01-01",
		-315_619_200: "1960-01-01", -315_619_200e3: "1960-01-01", -315_619_200e6: "1960-01-01", -315_619_200e9: "1960-01-01",
	} {
		var got time.Time
		row := strandline.Result{Columns: make([]strandline.Column, 1), Rows: [][]any{{value}}}
		if err := row.Scan(&got); err != nil || got.UTC().Format(time.DateOnly) != want {
			t.Errorf("%d is %v, %v", value, got, err)
		}
	}
}

func TestUpdateIgnoresWithQueuedAndScansNullableTimes(t *testing.T) {
	n := testkit.NewNetwork(t)
	ada := n.Join("ada", "write,schema")
	when := time.Date(2026, time.May, 4, 3, 2, 1, 0, time.UTC)
	var (
		old     sql.NullTime
		generic sql.Null[time.Time]
		absent  = sql.NullTime{Valid: true}
	)
	_, err := ada.Update(n.Ctx, func(tx *strandline.Tx) error {
		if err := tx.QueryRow("SELECT ?1, ?1, NULL", when).Scan(&old, &generic, &absent); err != nil {
			return err
		}
		_, err := tx.Run(n.Ctx, spend(1)[0])
		return err
	}, strandline.WithQueued())
	if err != nil || !old.Valid || !old.Time.Equal(when) || !generic.Valid || !generic.V.Equal(when) || absent.Valid {
		t.Fatalf("it scanned %v, %v and %v, and gave %v", old, generic, absent, err)
	}
	n.Shows(ada, testkit.FirstBalance, "[[99]]")
}
