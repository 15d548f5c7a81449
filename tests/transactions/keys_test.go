package transactions_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/tests/internal/testkit"
)

func TestWithdrawSettlesAKeyForGood(t *testing.T) {
	n := testkit.NewNetwork(t)
	note := testkit.Statements("INSERT INTO notes(body) VALUES ('once')")
	first := must(n.Root.Batch(n.Ctx, note, strandline.Key("sent")))
	for range 2 {
		if position := must(n.Root.Withdraw(n.Ctx, "sent")); position != first.Position {
			t.Errorf("it committed at %d, and is said to have at %d", first.Position, position)
		}
		n.Is(errOf(n.Root.Withdraw(n.Ctx, "late")), strandline.ErrRejected)
		n.Is(errOf(n.Root.Batch(n.Ctx, note, strandline.Key("late"))), strandline.ErrRejected)
	}
	n.Is(errOf(n.Root.Withdraw(n.Ctx, "")), strandline.ErrInvalid)
	n.Shows(n.Root, "SELECT count(*) FROM notes", "[[1]]")
}

func TestAKeySetAfterADeferredWriteIsNotSpentOnItsFailure(t *testing.T) {
	n := testkit.NewNetwork(t)
	ada := n.JoinWithoutCopy("ada", "write")
	n.Is(errOf(ada.Update(n.Ctx, func(tx *strandline.Tx) error {
		_, err := tx.Exec("INSERT INTO accounts(id, balance) VALUES (1, 5)")
		if err != nil {
			_, err = tx.Exec("UPDATE accounts SET balance = balance + 5 WHERE id = 1")
		}
		tx.SetKey("tip")
		return err
	})), nil)
	n.Shows(n.Root, testkit.FirstBalance, "[[105]]")
}

func TestAKeyedAttemptThatReachesNobodySpeaksOnlyForItself(t *testing.T) {
	n := testkit.NewNetwork(t)
	ada, key := n.Join("ada", "write"), strandline.Key("order")
	ada.Node.Suspend()
	decline := func(tx *strandline.Tx) error { return errors.Join(errOf(tx.Query("SELECT 1")), errors.New("declined")) }
	attempts := []func() error{
		func() error { return errOf(ada.Begin(n.Ctx, key)) },
		func() error { return errOf(ada.Update(n.Ctx, decline, key)) },
		func() error { return errOf(ada.Withdraw(n.Ctx, "order")) },
	}
	for _, attempt := range attempts {
		err := attempt()
		if n.Is(err, strandline.ErrNoQuorum); strings.Count(err.Error(), "an earlier attempt") != 1 {
			t.Error("got", err)
		}
	}
}
