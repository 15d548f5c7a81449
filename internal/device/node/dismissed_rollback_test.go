package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/commit/outbox"
)

func (d *device) dismissed() string {
	id := d.queue(increment)
	d.wantOutcome(id, outbox.Committed)
	d.must(d.strand().Outbox().Dismiss(d.Context(), id))
	return id
}

func TestARollbackListsAgainTheDismissedWritesThatItTook(t *testing.T) {
	for _, keepsCopy := range []bool{true, false} {
		t.Run(fmt.Sprint("a copy: ", keepsCopy), func(t *testing.T) {
			run(t, 1, 1, func(c *cluster) {
				server, phone := c.devices[0], c.devices[1]
				if !keepsCopy {
					phone.awaitFresh(0)
					c.must(phone.strand().DropCopy(c.Context()))
				}
				phone.dismissed()
				image := server.image()
				lost := []string{phone.dismissed(), phone.dismissed()}
				if keepsCopy {
					phone.awaitFresh(3)
				}
				phone.stop()
				server.stop()
				server.fs = image
				server.start()
				for range 5 { // which take the lost commits' positions
					server.mustExec("UPDATE t SET n = n + 100")
				}
				phone.start()
				if keepsCopy {
					phone.awaitFresh(501)
				} else {
					phone.dismissed()
				}
				time.Sleep(time.Minute)
				phone.stop()
				phone.start()
				writes, err := phone.strand().Outbox().List()
				c.must(err)
				if !slices.EqualFunc(writes, lost, func(w outbox.Write, id string) bool { return w.ID == id }) || !phone.warnsOf(" 2 dismissed writes") {
					c.Fatalf("the outbox lists %+v, want %v", writes, lost)
				}
				for _, id := range lost {
					phone.wantOutcome(id, outbox.MaybeUndone)
				}
				phone.dismissed()
			})
		})
	}
}
