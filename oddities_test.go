package strandline_test

import (
	"context"
	"testing"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/lab/load"
)

func TestALiveQueryFollowsATableWhoseNameIsNotUTF8(t *testing.T) {
	simulate(t, broadband, load.Economy{Accounts: 2, Members: 1}, func(b *busyStrand) {
		ctx, cancel := context.WithTimeout(b.Context(), time.Minute)
		defer cancel()
		s := must(b.voters[0].Strand("busy"))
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
	for value, want := range map[int64]string{0: "1970-01-01", 86400: "1970-01-02", 2458850: "2020-01-01", 1577880000: "2020-01-01"} {
		var got time.Time
		row := strandline.Result{Columns: make([]strandline.Column, 1), Rows: [][]any{{value}}}
		if err := row.Scan(&got); err != nil || got.UTC().Format(time.DateOnly) != want {
			t.Errorf("%d is %v, %v", value, got, err)
		}
	}
}
