package recovery_test

import (
	"errors"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/strandline/strandline"
)

// forkWithRemoval has only one history remove Ben, and returns the other's name. Ben has a write queued for whichever lets him in.
func (c *club) forkWithRemoval(byRecovered bool) (other string) {
	must(c.server.Exec(c.Context(), "CREATE TABLE unseen(v)"))
	must(c.admin.Recover(c.Context(), "founder"))
	remover, side := c.server, 1
	if byRecovered {
		remover, side = c.admin, 0
	}
	must(remover.Remove(c.Context(), c.ben.Member()))
	c.apart.Clear()
	time.Sleep(2 * time.Minute)
	c.queue()
	return must(c.admin.Histories(c.Context()))[side].Name
}

func (c *club) refusesToChoose(chooser *strandline.Strand, name string, o strandline.ChooseOptions, advice string) {
	c.Helper()
	if err := chooser.ChooseWith(c.Context(), name, o); !errors.Is(err, strandline.ErrInvalid) || !strings.Contains(err.Error(), advice) {
		c.Fatal("the choice gave", err)
	}
}

func TestAChoiceKeepsOutADeviceThatTheOtherHistoryRemoved(t *testing.T) {
	for _, onOld := range []bool{false, true} {
		inClub(t, func(c *club) {
			name, chooser := c.forkWithRemoval(true), c.admin
			if onOld {
				chooser = c.server
			}
			c.refusesToChoose(chooser, name, strandline.ChooseOptions{}, "--remove")
			c.refusesToChoose(chooser, name, strandline.ChooseOptions{Remove: []string{c.server.Member()}}, "has storage")
			o := strandline.ChooseOptions{Remove: []string{c.ben.Member()}}
			for range 2 {
				c.succeeds(chooser.ChooseWith(c.Context(), name, o))
			}
			time.Sleep(10 * time.Minute)
			c.shows(c.admin, payments, "[[0]]")
			if _, err := c.ben.Exec(c.Context(), pay); !errors.Is(err, strandline.ErrRemoved) {
				c.Error("the removed device's write gave", err)
			}
			must(c.admin.Exec(c.Context(), pay))
		})
	}
}

func TestAChoiceReadmitsADeviceOnlyWhenToldTo(t *testing.T) {
	inClub(t, func(c *club) {
		c.succeeds(c.admin.ChooseWith(c.Context(), c.forkWithRemoval(true), strandline.ChooseOptions{Readmit: true}))
		time.Sleep(10 * time.Minute)
		c.shows(c.admin, payments, "[[1]]")
	})
}

func TestARepeatedChoiceSaysThatItHasRemovedNobody(t *testing.T) {
	inClub(t, func(c *club) {
		name := c.forkWithRemoval(true)
		c.succeeds(c.admin.ChooseWith(c.Context(), name, strandline.ChooseOptions{Readmit: true}))
		for _, chooser := range []*strandline.Strand{c.admin, c.server} {
			c.refusesToChoose(chooser, name, strandline.ChooseOptions{Remove: []string{c.ben.Member()}}, "had been made already")
		}
	})
}

func TestTheRecoveredHistoryIsChosenOnlyOnceItHasTheOldOnesRemovals(t *testing.T) {
	inClub(t, func(c *club) {
		name := c.forkWithRemoval(false)
		for _, o := range []strandline.ChooseOptions{{}, {Remove: []string{c.ben.Member()}}} {
			c.refusesToChoose(c.admin, name, o, "strandline remove")
		}
		must(c.admin.Remove(c.Context(), c.ben.Member()))
		c.succeeds(c.admin.Choose(c.Context(), name))
	})
}

// forkWithoutStorage has the recovered history remove a storage device of the old one, and returns the old one's name.
func (c *club) forkWithoutStorage(can string) (old string, stolen *strandline.Strand) {
	c.apart.Clear()
	stolen = c.admit(c.server, c.open(nil), can, strandline.JoinOptions{})
	time.Sleep(time.Minute)
	c.shows(c.admin, payments, "[[0]]")
	c.cutOff(c.laptop)
	must(c.server.Exec(c.Context(), "CREATE TABLE unseen(v)"))
	must(c.admin.Recover(c.Context(), "founder", stolen.Member()))
	must(c.admin.Remove(c.Context(), stolen.Member()))
	c.apart.Clear()
	time.Sleep(2 * time.Minute)
	return must(c.admin.Histories(c.Context()))[0].Name, stolen
}

func TestAChoiceKeepsOutStorageThatTheOtherHistoryRemoved(t *testing.T) {
	for _, can := range []string{"write,storage", "admin,storage"} {
		inClub(t, func(c *club) {
			name, stolen := c.forkWithoutStorage(can)
			c.refusesToChoose(c.admin, name, strandline.ChooseOptions{}, "--remove")
			c.refusesToChoose(c.admin, name, strandline.ChooseOptions{Remove: []string{stolen.Member(), c.server.Member()}}, "no other device has storage")
			must(stolen.Queue(c.Context(), []strandline.Statement{strandline.SQL(pay)}))
			var trying sync.WaitGroup
			for _, try := range []func() error{
				func() error { _, err := stolen.Exec(c.Context(), pay); return err },
				func() error { _, err := stolen.Remove(c.Context(), c.ben.Member()); return err },
			} {
				trying.Go(func() {
					for began := time.Now(); time.Since(began) < 20*time.Second; time.Sleep(2 * time.Millisecond) {
						if try() == nil {
							c.Error("the stolen device has committed")
							return
						}
					}
				})
			}
			c.succeeds(c.admin.ChooseWith(c.Context(), name, strandline.ChooseOptions{Remove: []string{stolen.Member()}}))
			must(c.server.Exec(c.Context(), "CREATE TABLE later(v)"))
			trying.Wait()
			time.Sleep(10 * time.Minute)
			c.shows(c.admin, payments, "[[0]]")
			if _, err := stolen.Exec(c.Context(), pay); !errors.Is(err, strandline.ErrRemoved) {
				c.Error("the removed device's write gave", err)
			}
			must(c.ben.Exec(c.Context(), pay))
		})
	}
}

func TestAChoiceStopsIfItCannotReadWhomTheOtherHistoryRemoved(t *testing.T) {
	inClub(t, func(c *club) {
		name := c.forkWithRemoval(true)
		c.cutOff(c.laptop)
		c.refusesToChoose(c.server, name, strandline.ChooseOptions{}, "can't be read")
		err := c.server.ChooseWith(c.Context(), name, strandline.ChooseOptions{Remove: []string{c.ben.Member()}, Readmit: true})
		if !errors.Is(err, strandline.ErrUnknownOutcome) { // the recovered history can't be closed
			c.Fatal("the choice gave", err)
		}
		must(c.server.Exec(c.Context(), "CREATE TABLE later(v)"))
		time.Sleep(10 * time.Minute)
		c.shows(c.server, payments, "[[0]]")
	})
}
