package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/commit/outbox"
	"github.com/strandline/strandline/internal/trust/roster"
)

// withEachPhone has one voter, whose keys last an hour and have been forgotten once, and a phone that has joined since.
func withEachPhone(t *testing.T, story func(c *cluster, server, phone *device)) {
	for _, keepsCopy := range []bool{true, false} {
		t.Run(fmt.Sprint("a copy: ", keepsCopy), func(t *testing.T) {
			run(t, 1, 0, func(c *cluster) {
				server := c.devices[0]
				c.must(server.op(roster.SetKeyLifetime(time.Hour)))
				c.must(server.op(roster.ForgetKeys()))
				phone := c.join("write")
				if phone.awaitFresh(0); !keepsCopy {
					c.must(phone.strand().DropCopy(c.Context()))
				}
				story(c, server, phone)
			})
		})
	}
}

// losable makes commits that change no count, and returns what rolls them back.
func (d *device) losable(commits int) (rollBack func()) {
	image := d.image()
	d.pad(commits)
	return func() {
		d.stop()
		d.fs = image
		d.start()
	}
}

// hears brings a phone to the strand's position.
func (d *device) hears(count int64) {
	d.Helper()
	if d.pad(1); !d.strand().KeepsNoCopy() {
		d.awaitFresh(count)
	}
}

func (d *device) pad(commits int) {
	for range commits {
		d.mustExec("UPDATE t SET pad = randomblob(8)")
	}
}

func TestAKeyedCommitThatARollbackTookRunsAgainThoughKeysWereOnceForgotten(t *testing.T) {
	withEachPhone(t, func(c *cluster, server, phone *device) {
		rollBack := server.losable(10)
		phone.hears(0)
		lost := phone.queueUnder("rent", increment)
		phone.wantOutcome(lost, outbox.Committed)
		phone.hears(1)
		phone.stop()
		rollBack()
		server.pad(1)
		phone.start()
		phone.wantOutcome(phone.queueUnder("eggs", increment), outbox.Committed)
		phone.wantOutcome(lost, outbox.Committed)
		server.awaitFresh(2)
	})
}

func TestAPhoneThatHasHeardOfALostPositionIsNotRefusedForEver(t *testing.T) {
	withEachPhone(t, func(c *cluster, server, phone *device) {
		rollBack := server.losable(20)
		phone.hears(0)
		c.isolate(phone)
		rollBack()
		time.Sleep(time.Hour)
		c.must(server.op(roster.ForgetKeys()))
		first := phone.queueUnder("rent", increment)
		c.net.SetFate(healthy)
		phone.wantOutcome(first, outbox.Spent)
		time.Sleep(time.Minute) // in which a copy finds that it has gone astray
		phone.wantOutcome(phone.queueUnder("eggs", increment), outbox.Committed)
	})
}

func TestARepeatPaysOnceThoughAForgettingHasTakenAPositionThatItsPhoneHadHeardOf(t *testing.T) {
	withEachPhone(t, func(c *cluster, server, phone *device) {
		_, err := phone.execUnder("rent", increment)
		c.must(err)
		rollBack := server.losable(10)
		phone.hears(1)
		c.isolate(phone)
		repeat := phone.queueUnder("rent", increment)
		phone.stop()
		rollBack()
		time.Sleep(2 * time.Hour)
		c.must(server.op(roster.ForgetKeys()))
		server.pad(20)
		c.net.SetFate(healthy)
		phone.start()
		phone.wantOutcome(repeat, outbox.Spent)
		server.awaitFresh(1)
	})
}

func TestARepeatPaysOnceThoughARollbackAndAForgettingComeAtOnce(t *testing.T) {
	withEachPhone(t, func(c *cluster, server, phone *device) {
		_, err := phone.execUnder("rent", increment)
		c.must(err)
		time.Sleep(2 * time.Hour)
		rollBack := server.losable(10)
		phone.hears(1)
		c.isolate(phone)
		repeat := phone.queueUnder("rent", increment)
		phone.stop()
		rollBack()
		c.must(server.op(roster.ForgetKeys()))
		server.pad(20)
		c.net.SetFate(healthy)
		phone.start()
		phone.wantOutcome(repeat, outbox.Spent)
		server.awaitFresh(1)
		phone.wantOutcome(phone.queueUnder("eggs", increment), outbox.Committed)
	})
}
