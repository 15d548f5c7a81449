package contention_test

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/lab/load"
	"github.com/strandline/strandline/tests/internal/testkit"
)

// conflictOften makes a device contended after 11 times.
func conflictOften(b *testkit.BusyStrand, device *strandline.Strand, times int) {
	for range times {
		tx := must(device.Begin(b.Context(), strandline.Chained()))
		must(tx.Query("SELECT n + 2 FROM flag"))
		must(tx.Exec("UPDATE flag SET n = n"))
		must(device.Exec(b.Context(), "UPDATE flag SET n = n + 1"))
		if _, err := tx.Commit(b.Context()); !errors.Is(err, strandline.ErrConflict) {
			b.Fatalf("want a conflict, got %v", err)
		}
	}
}

func TestAGuardThatFlipsCostsNoSecondRoundTrip(t *testing.T) {
	cases := map[string]struct {
		// The leader sets the flag from one value to the other, lead before a payment that needs it to be 1.
		from, to int
		lead     time.Duration
		want     error
	}{
		"to a decline":      {1, 0, 10 * time.Millisecond, testkit.ErrDeclined},
		"to a payment":      {0, 1, 65 * time.Millisecond, nil},
		"too late to count": {0, 1, 0, testkit.ErrDeclined},
	}
	for name, c := range cases {
		t.Run(name, func(t *testing.T) {
			testkit.OnePayer(t, func(b *testkit.BusyStrand, device, leader *strandline.Strand) {
				conflictOften(b, device, 1) // it now follows the leader
				for range 20 {
					must(device.Exec(b.Context(), "UPDATE flag SET n = ?", c.from))
				}
				must(leader.Exec(b.Context(), "UPDATE flag SET n = n")) // so that its next write needs no probe
				time.Sleep(100 * time.Millisecond)
				go func() { must(leader.Exec(b.Context(), "UPDATE flag SET n = ?", c.to)) }()
				time.Sleep(c.lead)
				began := time.Now()
				_, err := device.Update(b.Context(), func(tx *strandline.Tx) error {
					if testkit.FlagIn(tx) == 0 {
						return testkit.ErrDeclined
					}
					return errOf(tx.Exec("UPDATE flag SET n = 2"))
				})
				if took := time.Since(began); !errors.Is(err, c.want) || took > 150*time.Millisecond {
					b.Errorf("got %v after %v, want %v in little over a round trip of 100 ms", err, took, c.want)
				}
			})
		})
	}
}

func TestAGuardWaitsForTheWriteThatWouldFlipIt(t *testing.T) {
	cases := map[string]struct {
		// inFlight is sent 30 ms before the guarded payment begins.
		inFlight string
		want     error
	}{
		"to a decline":       {"UPDATE flag SET n = 0", testkit.ErrDeclined},
		"but for no other":   {"UPDATE flag SET n = 2", nil},
		"nor one that fails": {"UPDATE flag SET n = 0 WHERE require(0, 'no')", nil},
	}
	for name, c := range cases {
		t.Run(name, func(t *testing.T) {
			testkit.OnePayer(t, func(b *testkit.BusyStrand, device, _ *strandline.Strand) {
				conflictOften(b, device, 1) // which leaves the flag at 1
				go func() { _, _ = device.Exec(b.Context(), c.inFlight) }()
				time.Sleep(30 * time.Millisecond)
				began, attempts := time.Now(), 0
				err := stepwise{load.Embedded{Strand: device}}.Update(b.Context(), func(tx load.Tx) error {
					if attempts++; must(tx.Read(strandline.SQL("SELECT n > 0 FROM flag"))) == 0 {
						return testkit.ErrDeclined
					}
					return tx.Finish([]load.Statement{{SQL: "UPDATE flag SET n = n + 1"}})
				})
				if took := time.Since(began); !errors.Is(err, c.want) || attempts > 1 || took > 120*time.Millisecond {
					b.Errorf("got %v after %v and %d attempts, want %v in one round trip of 100 ms", err, took, attempts, c.want)
				}
			})
		})
	}
}

func TestOnlyAConcurrentApplicationStartsWithoutItsLastCommit(t *testing.T) {
	testkit.OnePayer(t, func(b *testkit.BusyStrand, device, _ *strandline.Strand) {
		b.SlowFeed.Store(true)
		// begin follows some writes at once with a transaction that starts with query, and reports whether it lacks them.
		begin := func(writes int, query string) (*strandline.Tx, bool) {
			var writers sync.WaitGroup
			for range writes {
				writers.Go(func() { must(device.Exec(b.Context(), "UPDATE flag SET n = n + 1")) })
			}
			writers.Wait()
			tx := must(device.Begin(b.Context(), strandline.Chained(), strandline.StartsWith(strandline.SQL(query))))
			b.Cleanup(tx.Discard)
			must(tx.Query(query))
			return tx, tx.Stamp().LacksOwnWrites
		}
		const steady = "SELECT n >= 0 FROM flag"
		if _, lacks := begin(1, steady); lacks {
			b.Error("a sequential application did not see its last commit")
		}
		if _, lacks := begin(2, "SELECT n >= 3 FROM flag"); lacks {
			b.Error("a guard did not see the commits that flipped it")
		}
		if _, lacks := begin(2, "SELECT n + 2 FROM flag"); lacks {
			b.Error("a query that is no guard did not see the last commits")
		}
		tx, lacks := begin(2, steady)
		if testkit.FlagIn(tx); !lacks || !errors.Is(tx.Rollback(), strandline.ErrConflict) {
			b.Error("a steady guard should start at once, and an old value read after it should conflict")
		}
		if _, lacks := begin(2, steady); lacks {
			b.Error("the device went on starting early after that had cost a conflict")
		}
	})
}

// The audit checks that each decline was true at some moment of its own wait.
func TestGuardsThatWaitedDeclineTruly(t *testing.T) {
	testkit.Simulate(t, testkit.Uneven, load.Economy{Accounts: 12, Members: 8}, func(b *testkit.BusyStrand) {
		for i, db := range b.Payers {
			b.Payers[i] = stepwise{db.(load.Embedded)}
		}
		if s, _ := b.Offer(load.Guarded, 160, 0, 0, 10*time.Second); s.DeclinedShare == 0 || len(s.Misses) > 0 {
			b.Error("want some payments declined, and all answered")
		}
	})
}

// The moment draws the payments. In this draw a far device has a burst as it pauses to measure its path, in about half of the runs.
func TestAShortStallRefusesNoPaymentThatHasTimeToWait(t *testing.T) {
	for range 5 {
		testkit.Simulate(t, testkit.Uneven, load.Economy{Accounts: 12, Members: 8}, func(b *testkit.BusyStrand) {
			for i, db := range b.Payers {
				b.Payers[i] = stepwise{db.(load.Embedded)}
			}
			time.Sleep(time.Until(time.Unix(946684807, 96e6)))
			if s, _ := b.Offer(load.Guarded, 160, 0, 0, 10*time.Second); len(s.Misses) > 0 {
				b.Errorf("payments were not answered: %v", s.Misses)
			}
		})
	}
}

func TestADeclineNeverRestsOnAStateBeforeAnAcknowledgedCommit(t *testing.T) {
	testkit.OnePayer(t, func(b *testkit.BusyStrand, device, leader *strandline.Strand) {
		for want := 1; want <= 20; want++ {
			must(leader.Exec(b.Context(), "UPDATE flag SET n = ?", want))
			var saw int
			_, err := device.Update(b.Context(), func(tx *strandline.Tx) error {
				if tx.QueryRow("SELECT n FROM flag").Scan(&saw) != nil {
					saw = -1
				}
				return testkit.ErrDeclined
			})
			if !errors.Is(err, testkit.ErrDeclined) || saw != want {
				b.Fatalf("got %v having seen %d, want a decline on %d", err, saw, want)
			}
		}
	})
}

func TestNoEndingHidesThatPendingWritesFailed(t *testing.T) {
	endings := map[string]func(*testkit.BusyStrand, *strandline.Tx) error{
		"Rollback": func(_ *testkit.BusyStrand, tx *strandline.Tx) error { return tx.Rollback() },
		"Commit":   func(b *testkit.BusyStrand, tx *strandline.Tx) error { return errOf(tx.Commit(b.Context())) },
		"Commit after OR ROLLBACK": func(b *testkit.BusyStrand, tx *strandline.Tx) error {
			_, _ = tx.Exec("INSERT OR ROLLBACK INTO account VALUES (1, 0, 0)")
			return errOf(tx.Commit(b.Context()))
		},
	}
	for name, end := range endings {
		for _, spoiled := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				testkit.OnePayer(t, func(b *testkit.BusyStrand, device, leader *strandline.Strand) {
					conflictOften(b, device, 11)
					must(leader.Query(b.Context(), strandline.SQL("SELECT 1"))) // so that its next write needs no probe
					first := must(device.Begin(b.Context(), strandline.Chained()))
					must(first.Exec("UPDATE flag SET n = ?", -testkit.FlagIn(first)))
					if spoiled {
						go func() { must(leader.Exec(b.Context(), "UPDATE flag SET n = 0")) }()
					}
					time.AfterFunc(time.Millisecond, func() { _, _ = first.Commit(b.Context()) })
					second := must(device.Begin(b.Context(), strandline.Chained()))
					if saw := testkit.FlagIn(second); saw != -11 || !second.Stamp().Provisional {
						b.Fatalf("the second in the chain saw %d as %+v", saw, second.Stamp())
					}
					plain := must(device.Begin(b.Context(), strandline.Optimistic()))
					if saw := testkit.FlagIn(plain); saw != 11 || plain.Rollback() != nil {
						b.Errorf("a transaction that did not ask to be chained saw %d", saw)
					}
					if err := end(b, second); errors.Is(err, strandline.ErrConflict) != spoiled {
						b.Errorf("with the first spoiled: %v, the second ended with %v", spoiled, err)
					}
				})
			})
		}
	}
}

func TestACallerThatGivesUpDoesNotSpoilItsChain(t *testing.T) {
	// The chain leaves after 10 ms.
	for _, patience := range []time.Duration{5 * time.Millisecond, 15 * time.Millisecond} {
		t.Run(patience.String(), func(t *testing.T) {
			testkit.OnePayer(t, func(b *testkit.BusyStrand, device, _ *strandline.Strand) {
				conflictOften(b, device, 11)
				first := must(device.Begin(b.Context(), strandline.Chained()))
				must(first.Exec("UPDATE flag SET n = ?", testkit.FlagIn(first)+1))
				ctx, cancel := context.WithTimeout(b.Context(), patience)
				defer cancel()
				gaveUp := make(chan error, 1)
				time.AfterFunc(time.Millisecond, func() { gaveUp <- errOf(first.Commit(ctx)) })
				second := must(device.Begin(b.Context(), strandline.Chained()))
				must(second.Exec("UPDATE flag SET n = ?", testkit.FlagIn(second)+1))
				time.Sleep(9 * time.Millisecond)
				if _, err := second.Commit(b.Context()); err != nil {
					b.Errorf("the second got %v", err)
				}
				if err := <-gaveUp; !errors.Is(err, strandline.ErrUnknownOutcome) {
					b.Errorf("the first got %v", err)
				}
			})
		})
	}
}

func TestAChainNeverGoesBehindWhatItsDeviceHasShown(t *testing.T) {
	testkit.OnePayer(t, func(b *testkit.BusyStrand, device, leader *strandline.Strand) {
		conflictOften(b, device, 11)
		must(leader.Exec(b.Context(), "UPDATE flag SET n = 100")) // the device hears of it in 30 ms
		first := must(device.Begin(b.Context(), strandline.Chained()))
		time.Sleep(45 * time.Millisecond)
		shown := must(device.Query(b.Context(), strandline.SQL("SELECT 1"), strandline.Stale())).Position
		time.AfterFunc(time.Millisecond, first.Discard)
		second := must(device.Begin(b.Context(), strandline.Chained()))
		defer second.Discard()
		if before, after := first.Stamp().Position, second.Stamp().Position; before >= shown || after < shown {
			b.Errorf("the positions were %d, %d and %d", before, shown, after)
		}
	})
}

func TestGuardsThatFlipDoNotMakeADeviceContended(t *testing.T) {
	testkit.OnePayer(t, func(b *testkit.BusyStrand, device, _ *strandline.Strand) {
		for range 20 {
			tx := must(device.Begin(b.Context(), strandline.Chained()))
			must(tx.Query("SELECT n > 0 FROM flag"))
			must(tx.Exec("UPDATE flag SET n = n"))
			must(device.Exec(b.Context(), "UPDATE flag SET n = 5 - n"))
			if _, err := tx.Commit(b.Context()); !errors.Is(err, strandline.ErrConflict) {
				b.Fatalf("want a conflict, got %v", err)
			}
		}
		began := time.Now()
		for range 2 {
			defer must(device.Begin(b.Context(), strandline.Chained())).Discard()
		}
		if waited := time.Since(began); waited > 0 {
			b.Errorf("a transaction waited %v for another", waited)
		}
	})
}

// crowded counts an application's attempts that are open at once in chains.
type crowded struct {
	load.Embedded
	open, overlaps atomic.Int32
}

func (db *crowded) Update(ctx context.Context, fn func(load.Tx) error) error {
	return db.Embedded.Update(ctx, func(tx load.Tx) error {
		if tx.(interface{ Stamp() strandline.Stamp }).Stamp().Provisional {
			defer db.open.Add(-1)
			if db.open.Add(1) > 1 {
				db.overlaps.Add(1)
			}
		}
		time.Sleep(time.Millisecond)
		return fn(tx)
	})
}

// The audit checks that every payment committed on the balance that it saw.
func TestTransactionsOverlapInAChain(t *testing.T) {
	testkit.Simulate(t, testkit.Broadband, load.Economy{Accounts: 60, Members: 1}, func(b *testkit.BusyStrand) {
		db, teller := &crowded{Embedded: b.Payers[0].(load.Embedded)}, b.Economy.Teller(load.Payer)
		const enough = 200
		var clients sync.WaitGroup
		for client := range uint64(60) {
			clients.Go(func() {
				payments := load.Economy{Accounts: 60}.Payments(rand.New(rand.NewPCG(client, 1)))
				for began := time.Now(); db.overlaps.Load() < enough && time.Since(began) < time.Minute; {
					b.Journal.Add(teller.Pay(b.Context(), db, payments.Next(), time.Now()))
				}
			})
		}
		if clients.Wait(); db.overlaps.Load() < enough {
			b.Errorf("only %d transactions overlapped", db.overlaps.Load())
		}
	})
}

func TestAReaderGoesBeforeTheLinkThatSpoiledIt(t *testing.T) {
	testkit.OnePayer(t, func(b *testkit.BusyStrand, device, _ *strandline.Strand) {
		conflictOften(b, device, 11)
		var clients sync.WaitGroup
		for range 200 { // enough without a conflict for places to overlap
			clients.Go(func() {
				must(device.Update(b.Context(), func(tx *strandline.Tx) error { return errOf(tx.Exec("UPDATE flag SET n = n")) }))
			})
		}
		clients.Wait()
		reader, writer := must(device.Begin(b.Context(), strandline.Chained())), must(device.Begin(b.Context(), strandline.Chained()))
		must(reader.Exec("UPDATE account SET credit = credit + ?", testkit.FlagIn(reader)))
		must(writer.Exec("UPDATE flag SET n = n + 1"))
		var written strandline.Position
		clients.Go(func() { written = must(writer.Commit(b.Context())) })
		time.Sleep(time.Millisecond)
		read, err := reader.Commit(b.Context())
		if clients.Wait(); err != nil || read != written-1 {
			b.Errorf("the reader got position %d and %v, and the writer %d", read, err, written)
		}
	})
}
