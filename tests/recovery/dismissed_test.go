package recovery_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline"
)

func (c *club) dismissed(opts ...strandline.Option) string {
	c.Helper()
	id := c.ends(c.queue(opts...), strandline.Committed)
	c.succeeds(c.ben.Dismiss(id))
	return id
}

// relists demands that the outbox holds just these dismissed writes, and that the status says so.
func (c *club) relists(want ...string) {
	c.Helper()
	time.Sleep(10 * time.Minute)
	var listed []string
	for _, w := range must(c.ben.Outbox()) {
		if listed = append(listed, w.ID); w.State != strandline.MaybeUndone || w.Position == 0 {
			c.Errorf("the outbox has %+v", w)
		}
	}
	warnings := fmt.Sprint(must(c.ben.Status(c.Context())).Warnings)
	if !slices.Equal(listed, want) || strings.Contains(warnings, fmt.Sprint(len(want), " dismissed writes")) != (len(want) > 0) {
		c.Fatalf("the outbox lists %v, want %v, and the warnings are %s", listed, want, warnings)
	}
}

func TestADismissedWriteThatARecoveryLosesIsReportedWithoutACopy(t *testing.T) {
	inClub(t, func(c *club) {
		c.apart.Clear()
		c.dismissed()
		c.shows(c.admin, payments, "[[1]]")
		c.cutOff(c.laptop)
		rent, eggs := c.dismissed(), c.dismissed(strandline.Key("eggs"))
		c.follow(c.recover())
		c.relists(rent, eggs)
		c.shows(c.ben, payments, "[[1]]")
		c.succeeds(c.ben.Cancel(c.Context(), eggs))
		c.ends(eggs, strandline.MaybeUndone)
		c.dismissed(strandline.Key("eggs"))
		c.shows(c.ben, payments, "[[2]]")
		c.succeeds(c.ben.Dismiss(eggs))
		c.relists(rent)
		if err := c.ben.Dismiss(eggs); !errors.Is(err, strandline.ErrNotFound) {
			c.Error("a third dismissal gave", err)
		}
	})
}

func TestAChoiceListsAgainOnlyTheDismissedWritesOfTheOtherHistory(t *testing.T) {
	inClub(t, func(c *club) {
		old := c.dismissed()
		address := must(c.admin.Recover(c.Context(), "founder")).Address
		c.cutOff(c.phone)
		c.follow(address)
		c.relists(old)
		recovered := c.dismissed()
		c.apart.Clear()
		time.Sleep(2 * time.Minute)
		c.succeeds(c.admin.Choose(c.Context(), must(c.admin.Histories(c.Context()))[0].Name))
		c.relists(recovered)
		c.shows(c.ben, payments, "[[1]]")
	})
}

func TestAWriteThatIsListedAgainKeepsItsStateOverARestart(t *testing.T) {
	onIslands(t, func(w *islands) {
		ctx, disk, laptop := w.Context(), vfs.NewMem(), w.open(nil)
		c := &club{islands: w, serverNode: w.open(nil), phone: w.openOn(disk, nil)}
		c.server = must(c.serverNode.Create(ctx, "club", strandline.CreateOptions{}))
		must(c.server.Exec(ctx, "CREATE TABLE payments(payer)"))
		c.ben, c.admin = w.admit(c.server, c.phone, "write", strandline.JoinOptions{NoCopy: true}), w.admit(c.server, laptop, "admin", strandline.JoinOptions{})
		w.cutOff(laptop)
		id := c.dismissed()
		c.follow(c.recover())
		c.relists(id)
		c.succeeds(c.phone.Close())
		c.phone = w.openOn(disk, nil)
		c.ben = must(c.phone.Strand("club"))
		c.shows(c.ben, payments, "[[0]]")
		c.ends(id, strandline.MaybeUndone)
		c.relists(id)
	})
}
