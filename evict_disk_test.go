package strandline_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/strandline/strandline"
)

func TestAnEvictionThatHasDeletedThePagesIsNotRefused(t *testing.T) {
	d := newTroubled(t, "write")
	guest := must(d.founder.Create(d.ctx, "guest", strandline.CreateOptions{Hosts: []string{d.node.HostAddress()}}))
	must(guest.Exec(d.ctx, "CREATE TABLE t AS SELECT randomblob(3000000)"))
	must(must(d.node.Strand("guest")).Query(d.ctx, strandline.SQL("SELECT 1")))
	d.node.Close()
	d.founder.Close()
	d.disk.freedByPages = true
	d.disk.full.Store(true)
	d.restart()
	ctx, cancel := context.WithTimeout(d.ctx, time.Second)
	defer cancel()
	_, err := d.node.Evict(ctx, "guest", strandline.Force())
	if err != nil && !errors.Is(err, strandline.ErrUnknownOutcome) {
		t.Fatal("it gave", err, "and has deleted the pages:", !d.disk.full.Load())
	}
	d.eventually("the guest has gone", func() bool { return errors.Is(errOf(d.node.Strand("guest")), strandline.ErrNotFound) })
}

// guestOfItsOwn makes a strand whose only storage is the troubled device.
func (d *troubled) guestOfItsOwn(name string) *strandline.Strand {
	guest := must(d.founder.Create(d.ctx, name, strandline.CreateOptions{Hosts: []string{d.node.HostAddress()}}))
	must(guest.Exec(d.ctx, "CREATE TABLE t AS SELECT randomblob(3000000)"))
	d.eventually("the founder gives up storage", func() bool { return errOf(guest.Grant(d.ctx, d.founder.Device(), "admin")) == nil })
	d.eventually("the host votes alone", func() bool {
		return slices.Equal(must(must(d.node.Strand(name)).Status(d.ctx)).Storage, []string{d.node.Device()}) && len(must(guest.Status(d.ctx)).Storage) == 1
	})
	return guest
}

func TestAFullHostDeletesAStrandsOnlyStorageOnlyByForce(t *testing.T) {
	d := newTroubled(t, "write")
	d.guestOfItsOwn("guest")
	d.node.Close()
	d.disk.freedByPages = true
	d.disk.full.Store(true)
	d.restart()
	if _, err := d.node.Evict(d.ctx, "guest"); !errors.Is(err, strandline.ErrForbidden) || !d.disk.full.Load() {
		t.Fatal("it gave", err, "and has deleted the pages:", !d.disk.full.Load())
	}
	must(d.node.Evict(d.ctx, "guest", strandline.Force()))
	d.is(errOf(d.node.Strand("guest")), strandline.ErrNotFound)
}

func TestEvictingACreatorSaysWhatWasDeletedAndWhatWasKept(t *testing.T) {
	d := newTroubled(t, "write")
	kept := d.guestOfItsOwn("kept")
	must(d.founder.Create(d.ctx, "shared", strandline.CreateOptions{Hosts: []string{d.node.HostAddress()}}))
	evicted, err := d.node.Evict(d.ctx, d.founder.Device())
	d.is(err, strandline.ErrUnknownOutcome)
	d.is(errOf(d.node.Evict(d.ctx, d.founder.Device())), strandline.ErrForbidden) // which has changed nothing
	if len(evicted) != 1 || evicted[0].Strand != "shared" || !strings.Contains(err.Error(), `has deleted "shared". "kept" was not deleted`) {
		t.Fatal("it gave", evicted, err)
	}
	must(kept.Exec(d.ctx, "DELETE FROM t"))
}
