package node_test

import (
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/device/light"
	"github.com/strandline/strandline/internal/disk/kv"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/transactions/txn"
)

// The leader gives a read index, and is killed before it has stored that its last entry committed. The device still takes it
// for the leader, so only that index keeps it from answering from the earlier state.
func TestATransactionWithNoCopyIsFreshThoughItsVoterLags(t *testing.T) {
	for name, join := range map[string]func(*cluster) (_ *txn.Manager, _ ids.Device, stop func()){
		"a light device": func(c *cluster) (*txn.Manager, ids.Device, func()) {
			config := light.Config{Records: new(kv.Memory), Connect: c.net.Connect}
			phone, err := light.Join(c.Context(), config, c.devices[0].invite("write").String(), "")
			c.must(err)
			return phone.Transactions(), phone.ID(), func() { c.must(phone.Close()) }
		},
		"a dropped copy": func(c *cluster) (*txn.Manager, ids.Device, func()) {
			phone := c.join("write")
			c.must(phone.strand().DropCopy(c.Context()))
			c.must(phone.node.Reopen(phone.strand()))
			return phone.strand().Transactions(), phone.id, phone.stop
		},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, 3, 0, func(c *cluster) {
				transactions, phone, stop := join(c)
				defer stop()
				time.Sleep(time.Minute)
				leader := c.leader()
				leader.mustExec("UPDATE t SET pad = 1")
				leader.mustExec(increment)
				tx, err := transactions.Begin(c.Context(), txn.Options{ReadOnly: true})
				c.must(err)
				defer tx.Close()

				lagging := leader.id
				c.net.SetFate(func(from, to ids.Device, _ link.Lane, _ []byte) (time.Duration, bool) {
					return oneWay, from != phone && to != phone && (from == lagging) != (to == lagging)
				})
				leader.killProcess()
				leader.start()
				leader.wantCount(strand.Stale, 0)
				result, err := tx.Run(c.Context(), programs.Statement{SQL: "SELECT n FROM t"})
				c.must(err)
				if n := result.Rows[0][0]; n != int64(1) {
					c.Errorf("the transaction counts %v, want 1", n)
				}
			})
		})
	}
}
