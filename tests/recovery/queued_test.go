package recovery_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/tests/internal/testkit"
)

const pay, payments = "INSERT INTO payments VALUES (strand_member())", "SELECT count(*) FROM payments"

// club is stored by its server alone. Its admin is cut off, and so has a copy from before all that follows.
type club struct {
	*islands
	serverNode, phone, laptop *strandline.Node
	server, admin, ben        *strandline.Strand
	export                    string
}

func inClub(t *testing.T, test func(*club)) {
	t.Helper()
	for _, noCopy := range []bool{false, true} {
		t.Run(fmt.Sprint("no copy: ", noCopy), func(t *testing.T) { inClubWith(t, noCopy, test) })
	}
}

func inClubWith(t *testing.T, noCopy bool, test func(*club)) {
	t.Helper()
	onIslands(t, func(w *islands) {
		c, laptop := &club{islands: w, serverNode: w.open(nil), phone: w.open(nil), export: filepath.Join(w.TempDir(), "nightly.db")}, w.open(nil)
		c.server = must(c.serverNode.Create(w.Context(), "club", strandline.CreateOptions{}))
		must(c.server.Exec(w.Context(), "CREATE TABLE payments(payer)"))
		c.ben = w.admit(c.server, c.phone, "write", strandline.JoinOptions{NoCopy: noCopy})
		c.admin = w.admit(c.server, laptop, "admin", strandline.JoinOptions{})
		c.laptop = laptop
		w.cutOff(laptop)
		test(c)
	})
}

func (c *club) queue(opts ...strandline.Option) string {
	return must(c.ben.Queue(c.Context(), testkit.Statements(pay), opts...))
}

func (c *club) payUnder(key string) error {
	_, err := c.ben.Batch(c.Context(), testkit.Statements(pay), strandline.Key(key))
	return err
}

func (c *club) ends(id string, want strandline.WriteState) string {
	c.Helper()
	time.Sleep(time.Minute)
	if w := must(c.ben.Await(c.Context(), id)); w.State != want {
		c.Fatalf("the write is %+v, want %s", w, want)
	}
	return id
}

// recover loses the server, and returns the new address.
func (c *club) recover() string {
	c.succeeds(c.serverNode.Close())
	time.Sleep(10 * time.Minute)
	defer c.apart.Clear()
	return must(c.admin.Recover(c.Context(), "founder")).Address
}

func (c *club) follow(address string) {
	must(c.phone.Join(c.Context(), address, strandline.JoinOptions{NoWait: true}))
}

func TestAnUndoneWriteDoesNotRunAgainAfterARecovery(t *testing.T) {
	inClub(t, func(c *club) {
		must(c.server.Export(c.Context(), c.export))
		undone := c.ends(c.queue(), strandline.Committed)
		must(c.server.Restore(c.Context(), c.export))
		c.shows(c.ben, payments, "[[0]]")
		c.ends(undone, strandline.Undone)
		anew := c.ends(c.queue(), strandline.Committed)
		c.follow(c.recover())
		c.ends(undone, strandline.Rejected)
		c.ends(anew, strandline.Committed)
		c.shows(c.admin, payments, "[[1]]")
	})
}

func TestAWriteWhoseUndoingWasUndoneRunsAgainAfterARecovery(t *testing.T) {
	inClub(t, func(c *club) {
		must(c.server.Export(c.Context(), c.export))
		id := c.ends(c.queue(), strandline.Committed)
		must(c.server.Export(c.Context(), c.export+"2"))
		for count, file := range []string{c.export, c.export + "2"} {
			must(c.server.Restore(c.Context(), file))
			c.shows(c.ben, payments, fmt.Sprintf("[[%d]]", count))
			time.Sleep(time.Minute)
		}
		c.follow(c.recover())
		c.ends(id, strandline.Committed)
		c.shows(c.admin, payments, "[[1]]")
	})
}

func TestARestoreFromBeforeAWriteDoesNotHoldItBack(t *testing.T) {
	inClub(t, func(c *club) {
		c.phone.Suspend() // so that it queues without having heard of the restore
		c.succeeds(os.WriteFile(c.export, []byte("CREATE TABLE payments(payer);"), 0o600))
		must(c.server.Restore(c.Context(), c.export))
		c.apart.Range(func(laptop, _ any) bool {
			c.apart.Delete(laptop)
			time.Sleep(time.Minute)
			c.shows(c.admin, payments, "[[0]]")
			c.apart.Store(laptop, true)
			return false
		})
		id := c.queue()
		c.phone.Resume()
		c.ends(id, strandline.Committed)
		c.follow(c.recover())
		c.ends(id, strandline.Committed)
		c.shows(c.admin, payments, "[[1]]")
	})
}

func TestAQueuedWriteNeverRunsAsTheDevicesEarlierMember(t *testing.T) {
	inClub(t, func(c *club) {
		must(c.ben.Leave(c.Context()))
		c.succeeds(c.phone.Forget("club"))
		c.ben = c.admit(c.server, c.phone, "write", strandline.JoinOptions{})
		id := c.ends(c.queue(), strandline.Committed)
		c.follow(c.recover())
		c.ends(id, strandline.Rejected)
		c.shows(c.admin, payments, "[[0]]")
		c.shows(c.ben, payments, "[[0]]")
		c.ends(c.queue(), strandline.Committed)
	})
}

func TestALostCommitIsSentAgainOnlyWhileARepeatSinceTheRecoveryWouldBeKnown(t *testing.T) {
	for _, way := range []string{"soon", "late", "after a forgetting"} {
		t.Run(way, func(t *testing.T) {
			inClub(t, func(c *club) {
				c.apart.Clear()
				must(c.server.SetKeyLifetime(c.Context(), time.Hour))
				c.shows(c.admin, payments, "[[0]]")
				c.cutOff(c.laptop)
				id := c.ends(c.queue(strandline.Key("rent")), strandline.Committed)
				c.phone.Suspend()
				time.Sleep(2 * time.Hour)
				address, want, paid := c.recover(), strandline.Committed, "[[1]]"
				if way != "soon" {
					time.Sleep(2 * time.Hour)
				}
				if way == "after a forgetting" {
					must(c.admin.ForgetKeys(c.Context()))
					want, paid = strandline.Spent, "[[0]]"
				}
				c.phone.Resume()
				c.follow(address)
				c.ends(id, want)
				c.shows(c.admin, payments, paid)
			})
		})
	}
}

func TestAnEditedExportOfTheRecoveryHoldsBackNoLostWrite(t *testing.T) {
	inClub(t, func(c *club) {
		id := c.ends(c.queue(), strandline.Committed)
		address := c.recover()
		must(c.admin.Export(c.Context(), c.export))
		c.succeeds(os.WriteFile(c.export, []byte(dumpOf(c.export)), 0o600))
		must(c.admin.Restore(c.Context(), c.export))
		c.follow(address)
		c.ends(id, strandline.Committed)
		c.shows(c.admin, payments, "[[1]]")
	})
}

func TestARepeatedRecoverySaysWhereTheFirstWentOnFrom(t *testing.T) {
	inClub(t, func(c *club) {
		first := must(c.admin.Recover(c.Context(), "founder"))
		if _, err := c.admin.Recover(c.Context()); !strings.Contains(fmt.Sprint(err), fmt.Sprintf("from position %d,", first.Adopted)) {
			c.Error("the repeat gave", err)
		}
	})
}

func TestARecoveryMakesNoLaterWriteLookOlderThanAForgetting(t *testing.T) {
	inClub(t, func(c *club) {
		c.apart.Clear()
		must(c.server.ForgetKeys(c.Context()))
		c.shows(c.admin, payments, "[[0]]")
		c.cutOff(c.laptop)
		c.succeeds(c.payUnder("rent"))
		c.shows(c.ben, payments, "[[1]]")
		address := c.recover()
		c.follow(address)
		c.phone.Suspend()
		id := c.queue(strandline.Key("eggs"))
		c.phone.Resume()
		c.ends(id, strandline.Committed)
		c.shows(c.admin, payments, "[[1]]")
	})
}
