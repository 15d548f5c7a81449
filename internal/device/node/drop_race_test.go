package node_test

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/trust/roster"
)

func TestOfAGrantOfStorageAndADropOfTheCopyOnlyOneSucceeds(t *testing.T) {
	for lead := -4; lead <= 8; lead++ {
		t.Run(fmt.Sprint("the drop leads by ", lead), func(t *testing.T) {
			run(t, 1, 1, func(c *cluster) {
				admin, phone := c.devices[0], c.devices[1]
				granted := make(chan error)
				go func() {
					time.Sleep(time.Duration(lead) * oneWay / 2)
					granted <- admin.op(roster.Grant(phone.id.String(), caps.MustParse("storage")))
				}()
				time.Sleep(time.Duration(-lead) * oneWay / 2)
				dropErr := phone.strand().DropCopy(c.Context())
				if dropErr == nil {
					c.must(phone.node.Reopen(phone.strand()))
				}
				if grantErr := <-granted; (grantErr == nil) == (dropErr == nil) {
					c.Fatalf("the grant gave %v, and the drop %v", grantErr, dropErr)
				} else if grantErr == nil {
					c.awaitVoters(2, admin, phone)
				}
			})
		})
	}
}

// The caller gives up on a drop that is held up on its way. An earlier write is still unanswered, so the leader
// doesn't take the drop for settled when the device reports that it has kept its copy.
func TestADropThatCommitsAfterItsCorrectionIsCorrectedAgain(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		admin, phone := c.devices[0], c.devices[1]
		phone.mustExec(increment)
		isDrop := false
		c.net.SetStray(func(ids.Device) (time.Duration, bool) { return time.Second, isDrop })
		c.net.SetFate(func(_, _ ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
			e := new(wire.Envelope)
			c.must(wire.Unmarshal(message, e))
			sent := e.GetSubmit().GetTransactions()
			isDrop = len(sent) > 0 && bytes.Equal(sent[0].GetOp(), roster.DropCopy())
			return oneWay, len(sent) > 0 && sent[0].GetOp() == nil
		})
		before := admin.strand().Status().Position
		var writing sync.WaitGroup
		writing.Go(func() { _, _ = phone.exec(increment) }) // its outcome doesn't matter
		time.Sleep(oneWay)
		ctx, giveUp := context.WithCancel(c.Context())
		time.AfterFunc(5*oneWay, giveUp)
		if phone.strand().DropCopy(ctx) == nil {
			c.Fatal("the drop was not held up")
		}
		time.Sleep(2 * time.Second)
		if commits := admin.strand().Status().Position - before; commits < 2 {
			c.Fatalf("%d commits, want the correction and the drop", commits)
		}
		c.net.SetStray(nil)
		c.net.SetFate(healthy)
		writing.Wait()
		phone.awaitFresh(2)
		time.Sleep(time.Minute)
		if commits := admin.strand().Status().Position - before; commits != 4 {
			c.Errorf("%d commits, want the write, the drop and two corrections", commits)
		}
		c.must(admin.op(roster.Grant(phone.id.String(), caps.MustParse("storage"))))
		c.awaitVoters(2, admin, phone)
	})
}

// The report is held up on its way. The device restarts, so nothing tells the leader that it is settled, and drops its copy again.
func TestALateReportOfACopyDoesNotUndoALaterDrop(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		admin, phone := c.devices[0], c.devices[1]
		drop := func() {
			c.must(phone.strand().DropCopy(c.Context()))
			phone.stop()
			phone.start()
		}
		drop()
		isReport := false
		c.net.SetStray(func(ids.Device) (time.Duration, bool) { return 3 * time.Second, isReport })
		c.net.SetFate(func(_, _ ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
			e := new(wire.Envelope)
			c.must(wire.Unmarshal(message, e))
			isReport = len(e.GetSubmit().GetTransactions()) > 0
			return oneWay, false
		})
		c.must(phone.strand().FetchCopy())
		time.Sleep(500 * time.Millisecond)
		phone.killProcess()
		c.net.SetStray(nil)
		c.net.SetFate(healthy)
		phone.start()
		phone.eventually("it has a copy", phone.strand().HasCopy)
		drop()
		before := admin.strand().Status().Position
		time.Sleep(5 * time.Second)
		if admin.strand().Status().Position != before+1 {
			c.Fatal("the report did not come after the drop")
		}
		if admin.op(roster.Grant(phone.id.String(), caps.MustParse("storage"))) == nil {
			c.Error("a device with no copy was given storage")
		}
	})
}
