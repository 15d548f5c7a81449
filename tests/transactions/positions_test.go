package transactions_test

import (
	"errors"
	"testing"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/lab/load"
	"github.com/strandline/strandline/tests/internal/testkit"
)

func TestNoAnswerButACommitIsAheadOfTheNextStaleRead(t *testing.T) {
	testkit.Simulate(t, testkit.Broadband, load.Economy{Accounts: 2, Members: 2}, func(b *testkit.BusyStrand) {
		ctx, founder := b.Context(), must(b.Voters[0].Strand("busy"))
		writer, reader := must(b.Devices[0].Strand("busy")), must(b.Devices[1].Strand("busy"))
		must(founder.Exec(ctx, "CREATE TABLE noise(n)"))
		must(founder.Exec(ctx, "CREATE TABLE refs(n INTEGER PRIMARY KEY, m REFERENCES refs DEFERRABLE INITIALLY DEFERRED)"))
		must(founder.Grant(ctx, reader.Member(), "read"))
		b.SlowFeed.Store(true)
		for _, c := range []struct {
			name   string
			on     *strandline.Strand
			want   error
			answer func() (strandline.Position, error)
		}{
			{"a rejected batch", writer, strandline.ErrRejected, func() (strandline.Position, error) {
				reply, err := writer.Batch(ctx, []strandline.Statement{strandline.SQL("INSERT INTO noise VALUES (require(0, 'no'))")})
				return reply.Position, err
			}},
			{"a rejected commit", writer, strandline.ErrRejected, func() (strandline.Position, error) {
				tx := must(writer.Begin(ctx, strandline.Stale()))
				reply, err := tx.CommitWith(ctx, []strandline.Statement{strandline.SQL("INSERT INTO refs VALUES (1, 2)")})
				return reply.Position, err
			}},
			{"an empty update", writer, nil, func() (strandline.Position, error) {
				return writer.Update(ctx, func(tx *strandline.Tx) error { return errOf(tx.Query("SELECT * FROM refs")) })
			}},
			{"a reader's batch", reader, nil, func() (strandline.Position, error) {
				reply, err := reader.Batch(ctx, []strandline.Statement{strandline.SQL("SELECT * FROM refs")})
				return reply.Position, err
			}},
		} {
			must(c.on.Query(ctx, strandline.SQL("SELECT 1")))
			time.Sleep(time.Minute)
			var last *strandline.Result
			for range 60 { // more than the replica replays for itself
				last = must(founder.Exec(ctx, "INSERT INTO noise VALUES (1)"))
			}
			position, err := c.answer()
			if !errors.Is(err, c.want) || position != last.Position {
				t.Errorf("%s gave %d, %v, after a commit at %d", c.name, position, err, last.Position)
			}
			if stale := must(c.on.Query(ctx, strandline.SQL("SELECT 1"), strandline.Stale())); stale.Position < position {
				t.Errorf("a stale read is at %d, after %s at %d", stale.Position, c.name, position)
			}
		}
		must(founder.Grant(ctx, reader.Member(), "write"))
	})
}
