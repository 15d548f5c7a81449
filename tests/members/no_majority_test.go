package members_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/tests/internal/testkit"
)

func TestEveryCallThatNeedsAMajorityWaitsOnceForIt(t *testing.T) {
	const insert = "INSERT INTO t VALUES (1)"
	query := strandline.SQL("SELECT count(*) FROM t")
	bodies := map[string]func(*strandline.Tx) error{
		"write":           func(tx *strandline.Tx) error { return errOf(tx.Exec(insert)) },
		"read":            func(tx *strandline.Tx) error { return errOf(tx.Exec(query.SQL)) },
		"read and write":  func(tx *strandline.Tx) error { return errors.Join(errOf(tx.Exec(query.SQL)), errOf(tx.Exec(insert))) },
		"read and refuse": func(tx *strandline.Tx) error { return errors.Join(errOf(tx.Exec(query.SQL)), errors.New("declined")) },
		"be rejected":     func(tx *strandline.Tx) error { return errOf(tx.Exec("INSERT INTO t SELECT require(0, 'no')")) },
	}
	for _, noCopy := range []bool{false, true} {
		for _, beganBefore := range []bool{false, true} {
			testkit.InSmallWorld(t, func(w *testkit.SmallWorld) {
				ctx, phone := w.Context(), w.Open()
				s := must(phone.Join(ctx, must(w.Strand.Invite(ctx, strandline.InviteOptions{})).Link, strandline.JoinOptions{NoCopy: noCopy}))
				time.Sleep(time.Minute)
				// Each call is held in its first attempt until the outage is old enough for no write to leave.
				cut := make(chan struct{})
				var cutAt time.Time
				var calls sync.WaitGroup
				try := func(what string, call func(context.Context) error) {
					calls.Go(func() {
						if !beganBefore {
							<-cut
						}
						err := call(ctx)
						if <-cut; err != nil && !errors.Is(err, strandline.ErrNoQuorum) && !beganBefore || time.Since(cutAt) > 5*time.Second {
							t.Errorf("%s (no copy: %v, begun before: %v) gave %v after %v", what, noCopy, beganBefore, err, time.Since(cutAt))
						}
					})
				}
				for name, body := range bodies {
					for i, opts := range [][]strandline.Option{nil, {strandline.Fresh()}, {strandline.Remote()}} {
						for _, key := range []string{"", fmt.Sprint(name, i)} {
							try(fmt.Sprintf("an update to %s with options %d and key %q", name, i, key), func(ctx context.Context) error {
								return errOf(s.Update(ctx, func(tx *strandline.Tx) error { <-cut; return body(tx) }, append(opts, strandline.Key(key))...))
							})
						}
					}
				}
				try("a keyed batch", func(ctx context.Context) error {
					<-cut
					return errOf(s.Batch(ctx, testkit.Statements(insert), strandline.Key("k")))
				})
				try("a remote read", func(ctx context.Context) error { <-cut; return errOf(s.Query(ctx, query, strandline.Remote())) })
				try("a withdrawal", func(ctx context.Context) error { <-cut; return errOf(s.Withdraw(ctx, "k")) })
				time.Sleep(time.Second)
				w.Lose(phone, func(link.Lane, *wire.Envelope) bool { return true })
				time.Sleep(2 * time.Second)
				cutAt = time.Now()
				close(cut)
				calls.Wait()
			})
		}
	}
}
