package copies_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/tests/internal/testkit"
)

func TestATransactionThatLosesItsCopyBeginsAgain(t *testing.T) {
	const note = "INSERT INTO notes(body) VALUES ('x')"
	n := testkit.NewNetwork(t)
	ada := n.Join("ada", "write")
	reading, written := must(ada.Begin(n.Ctx)), must(ada.Begin(n.Ctx))
	must(reading.Query(testkit.FirstBalance))
	must(written.Exec(note))
	attempts := 0
	n.Is(errOf(ada.Update(n.Ctx, func(tx *strandline.Tx) error {
		if attempts++; attempts == 1 {
			n.Is(ada.DropCopy(n.Ctx), nil)
		}
		return errOf(tx.Exec(note))
	})), nil)
	n.Is(errOf(reading.Exec(note)), strandline.ErrSnapshotExpired)
	n.Is(errOf(reading.Commit(n.Ctx)), strandline.ErrSnapshotExpired)
	n.Is(errOf(written.Commit(n.Ctx)), strandline.ErrSnapshotExpired)
	n.Shows(ada, "SELECT count(*) FROM notes", "[[1]]")
}

func TestACallBeginsAgainWheneverTheCopyIsDropped(t *testing.T) {
	const read, write = "SELECT n FROM flag", "UPDATE flag SET n = n + 1"
	for _, steps := range [][]string{{"", read}, {read, "", read}, {read, ""}, {"", write}, {write, "", read}, {write, ""}} {
		testkit.OnePayer(t, func(b *testkit.BusyStrand, device, _ *strandline.Strand) {
			fn := func(tx *strandline.Tx) (err error) {
				for _, step := range steps {
					if step == "" {
						must(0, device.DropCopy(b.Context()))
					} else if _, err = tx.Exec(step); err != nil {
						return err
					}
				}
				return nil
			}
			if !slices.Contains(steps, write) {
				if _, err := device.View(b.Context(), fn); err != nil {
					b.Errorf("View of %q: %v", steps, err)
				}
				must(0, device.FetchCopy())
				must(0, device.WaitReady(b.Context(), nil))
			}
			if _, err := device.Update(b.Context(), fn); err != nil {
				b.Errorf("Update of %q: %v", steps, err)
			}
		})
	}
}

// A statement that the drop cuts short returns the error without ending its transaction, so only the function hands it on.
func TestAViewBeginsAgainIfOnlyItsFunctionReportsTheDrop(t *testing.T) {
	testkit.OnePayer(t, func(b *testkit.BusyStrand, device, _ *strandline.Strand) {
		dropped := false
		must(device.View(b.Context(), func(tx *strandline.Tx) error {
			if dropped {
				return errOf(tx.Query("SELECT n FROM flag"))
			}
			dropped = true
			must(0, device.DropCopy(b.Context()))
			return strandline.ErrSnapshotExpired
		}))
	})
}

func TestATransactionThatHasShownNothingOutlastsItsCopy(t *testing.T) {
	testkit.OnePayer(t, func(b *testkit.BusyStrand, device, _ *strandline.Strand) {
		const write = "UPDATE flag SET n = n + 1"
		ctx := b.Context()
		txs := []*strandline.Tx{must(device.Begin(ctx)), must(device.Begin(ctx, strandline.Optimistic()))}
		txs[0].SetKey("once")
		txs[1].Stamp() // as the HTTP interface does before each statement
		described := must(device.Begin(ctx))
		defer described.Discard()
		must(described.Describe(write))
		must(0, device.DropCopy(ctx))
		for _, tx := range txs {
			must(tx.Exec(write))
			must(tx.Commit(ctx))
		}
		if _, err := device.Withdraw(ctx, "once"); err != nil {
			b.Error("the transaction lost its key:", err)
		}
		if _, err := described.Exec(write); !errors.Is(err, strandline.ErrSnapshotExpired) {
			b.Error("a transaction that had shown its schema gave", err)
		}
	})
}

func TestAFirstStatementThatWaitsInVainForANewCopySaysSo(t *testing.T) {
	testkit.InSmallWorld(t, func(w *testkit.SmallWorld) {
		phone, ctx := w.Open(), w.Context()
		s := w.Admit(phone, "write")
		must(0, s.DropCopy(ctx))
		tx := must(s.Begin(ctx))
		defer tx.Discard()
		w.Lose(w.Founder, func(_ link.Lane, e *wire.Envelope) bool { return e.GetCall().GetPages() != nil })
		must(0, s.FetchCopy())
		if _, err := tx.Query("SELECT * FROM t"); !errors.Is(err, strandline.ErrCatchingUp) {
			w.Error("it gave", err)
		}
	})
}

func TestAnUpdateBeginsAgainAfterEachDrop(t *testing.T) {
	testkit.OnePayer(t, func(b *testkit.BusyStrand, device, _ *strandline.Strand) {
		drops := 0
		if _, err := device.Update(b.Context(), func(tx *strandline.Tx) error {
			if drops++; drops <= 2 {
				must(0, device.FetchCopy())
				must(0, device.WaitReady(b.Context(), nil))
				must(0, device.DropCopy(b.Context()))
			}
			return errOf(tx.Exec("UPDATE flag SET n = n + 1"))
		}); err != nil {
			b.Error("it gave", err)
		}
	})
}

func TestATransactionThatMovesToANewCopyHasItsLevelsLabel(t *testing.T) {
	n := testkit.NewNetwork(t)
	for name, options := range map[string][]strandline.Option{"ada": nil, "ben": {strandline.Optimistic()}, "cleo": {strandline.Chained()}} {
		device := n.JoinWithoutCopy(name, "write")
		tx := must(device.Begin(n.Ctx, options...))
		n.Is(device.FetchCopy(), nil)
		read, stale := must(tx.Query("SELECT strand_stale()")), options != nil
		if read.Remote || read.Stale != stale || (read.Rows[0][0] == int64(1)) != stale {
			t.Errorf("%s read %+v", name, read)
		}
		tx.Discard()
	}
}

func TestAFirstStatementThatCannotBeginAgainSaysWhy(t *testing.T) {
	testkit.InSmallWorld(t, func(w *testkit.SmallWorld) {
		phone, ctx := w.Open(), w.Context()
		s := w.Admit(phone, "write")
		tx := must(s.Begin(ctx))
		defer tx.Discard()
		must(0, s.DropCopy(ctx))
		phone.Suspend()
		if _, err := tx.Query("SELECT 1"); !errors.Is(err, strandline.ErrNoQuorum) {
			w.Error("with no copy and no network, it gave", err)
		}
		if _, err := tx.Commit(ctx); err == nil {
			w.Error("it then committed")
		}
	})
}
