package strandline_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/strandline/strandline"
)

func TestAKeyedAttemptThatReachesNobodySpeaksOnlyForItself(t *testing.T) {
	n := newNetwork(t)
	ada, key := n.join("ada", "write"), strandline.Key("order")
	ada.node.Suspend()
	decline := func(tx *strandline.Tx) error { return errors.Join(errOf(tx.Query("SELECT 1")), errors.New("declined")) }
	attempts := []func() error{
		func() error { return errOf(ada.Begin(n.ctx, key)) },
		func() error { return errOf(ada.Update(n.ctx, decline, key)) },
		func() error { return errOf(ada.Withdraw(n.ctx, "order")) },
	}
	for _, attempt := range attempts {
		err := attempt()
		if n.is(err, strandline.ErrNoQuorum); strings.Count(err.Error(), "an earlier attempt") != 1 {
			t.Error("got", err)
		}
	}
}
