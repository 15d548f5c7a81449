package history_test

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/tests/internal/testkit"
)

// overtakeSlowRestore starts a restore that takes half a minute to send, and returns once that has made the strand stand still.
func (s story) overtakeSlowRestore(ctx context.Context) (outcome <-chan error) {
	s.write("INSERT INTO notes SELECT randomblob(100000) FROM generate_series(1, 15)")
	file := filepath.Join(s.TempDir(), "backup.db")
	must(s.Admin.Export(s.Context(), file))
	var mu sync.Mutex
	var busyUntil time.Time
	s.Net.SetFate(func(_, _ ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
		if e := new(wire.Envelope); wire.Unmarshal(message, e) != nil || e.GetUpload() == nil && (e.GetSubmit() == nil || len(message) < 1000) {
			return testkit.Hop, false
		}
		mu.Lock()
		defer mu.Unlock()
		busyUntil = time.Now().Add(max(time.Until(busyUntil), 0) + time.Duration(len(message))*time.Second/50_000)
		return time.Until(busyUntil), false
	})
	ended := make(chan error, 1)
	go func() { ended <- errOf(s.Admin.Restore(ctx, file)) }()
	for !s.standsStill() {
		if len(ended) > 0 {
			s.Fatal("the restore was never overtaken:", <-ended)
		}
	}
	return ended
}

// standsStill tries a write that would overtake a restore.
func (s story) standsStill() bool {
	time.Sleep(time.Second)
	err := errOf(s.Voter.Exec(s.Context(), fmt.Sprintf("CREATE TABLE t%d(unused)", time.Now().Unix())))
	if !errors.Is(err, strandline.ErrOverloaded) {
		s.is(err, nil)
	}
	return err != nil
}

func TestAPaymentWaitsForARestoresLastAttemptAndThenStands(t *testing.T) {
	tell(t, "CREATE TABLE notes(body)", func(s story) {
		file := filepath.Join(s.TempDir(), "backup.db")
		must(s.Admin.Export(s.Context(), file))
		var attempts atomic.Int32
		s.Net.SetFate(func(_, _ ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
			e := new(wire.Envelope)
			if wire.Unmarshal(message, e) == nil && slices.ContainsFunc(e.GetSubmit().GetTransactions(), func(tx *wire.Transaction) bool { return programs.IsRestore(tx.GetProgram()) }) {
				attempts.Add(1)
				return 300 * time.Millisecond, false
			}
			return testkit.Hop, false
		})
		awaitAttempt := func(n int32) {
			for attempts.Load() < n {
				time.Sleep(time.Millisecond)
			}
		}
		restored := make(chan strandline.Position, 1)
		go func() { restored <- must(s.Admin.Restore(s.Context(), file)) }()
		awaitAttempt(1)
		must(s.Voter.Exec(s.Context(), "CREATE TABLE overtaking(unused)"))
		awaitAttempt(2)
		began, paid := time.Now(), must(s.Voter.Exec(s.Context(), "INSERT INTO notes VALUES ('paid')"))
		if at := <-restored; paid.Position <= at || time.Since(began) > 700*time.Millisecond {
			s.Error("the payment is at", paid.Position, "after", time.Since(began), "and the restore at", at)
		}
		s.shows("SELECT * FROM notes", "[[paid]]")
	})
}

func TestWritesSoonGoOnAfterARestoreIsAbandoned(t *testing.T) {
	tell(t, "CREATE TABLE notes(body)", func(s story) {
		ctx, abandon := context.WithCancel(s.Context())
		outcome := s.overtakeSlowRestore(ctx)
		abandon()
		if <-outcome == nil {
			s.Fatal("the restore was not abandoned")
		}
		for began := time.Now(); s.standsStill(); {
			if time.Since(began) > 20*time.Second {
				s.Fatal("writes are still refused")
			}
		}
	})
}

func TestAStrandStandsStillForAsLongAsASlowRestoreTakes(t *testing.T) {
	tell(t, "CREATE TABLE notes(body)", func(s story) {
		began, outcome := time.Now(), s.overtakeSlowRestore(s.Context())
		for len(outcome) == 0 {
			s.standsStill()
		}
		if s.is(<-outcome, nil); s.standsStill() || time.Since(began) < time.Minute {
			s.Fatal("writes are still refused, or the restore took only", time.Since(began))
		}
	})
}
