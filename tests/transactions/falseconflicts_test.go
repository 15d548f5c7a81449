package transactions_test

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/tests/internal/testkit"
)

// These are expected to fail. See journal/bugs/conflicts-that-a-retry-mends.md.

func TestATransactionWhoseOnlyWriteFailedNeverConflicts(t *testing.T) {
	testkit.Uninterrupted(t, func(e *testkit.Errands) {
		ctx := e.Context()
		must(e.Voter.Exec(ctx, "CREATE TABLE payments(coins CHECK (coins > 0))"))
		tx := must(e.Admin.Begin(ctx))
		must(tx.Query("SELECT count(*) FROM payments"))
		if _, err := tx.Exec("INSERT INTO payments VALUES (0)"); !errors.Is(err, strandline.ErrRejected) {
			e.Fatal(err)
		}
		must(e.Voter.Batch(ctx, payment))
		if _, err := tx.Commit(ctx); !errors.Is(err, strandline.ErrConflict) {
			e.Errorf("it gave %v: %s", err, testkit.FaultIsGone)
		}
	})
}

func TestALargeWriteDoesNotConflictWithItsOwnCountOfPages(t *testing.T) {
	testkit.Uninterrupted(t, func(e *testkit.Errands) {
		ctx := e.Context()
		must(e.Voter.Exec(ctx, "CREATE TABLE photos(bytes)"))
		must(e.Open(nil).Join(ctx, e.Link(strandline.InviteOptions{Can: "storage"}), strandline.JoinOptions{}))
		must(e.Open(nil).Join(ctx, e.Link(strandline.InviteOptions{Can: "storage"}), strandline.JoinOptions{}))
		e.AwaitVoters(3)
		photo, noise := make([]byte, 2<<20), rand.NewChaCha8([32]byte{})
		for range 4 {
			must(noise.Read(photo))
			tx := must(e.Admin.Begin(ctx))
			must(tx.Query("PRAGMA page_count"))
			must(tx.Exec("INSERT INTO photos VALUES (?)", photo))
			if _, err := tx.Commit(ctx); errors.Is(err, strandline.ErrConflict) {
				return
			} else if err != nil {
				e.Fatal(err)
			}
		}
		e.Error(testkit.FaultIsGone)
	})
}
