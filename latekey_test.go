package strandline_test

import (
	"testing"

	"github.com/strandline/strandline"
)

func TestAKeySetAfterADeferredWriteIsNotSpentOnItsFailure(t *testing.T) {
	n := newNetwork(t)
	ada := n.joinWithoutCopy("ada", "write")
	n.is(errOf(ada.Update(n.ctx, func(tx *strandline.Tx) error {
		_, err := tx.Exec("INSERT INTO accounts(id, balance) VALUES (1, 5)")
		if err != nil {
			_, err = tx.Exec("UPDATE accounts SET balance = balance + 5 WHERE id = 1")
		}
		tx.SetKey("tip")
		return err
	})), nil)
	n.shows(n.root, firstBalance, "[[105]]")
}
