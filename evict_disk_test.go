package strandline_test

import (
	"context"
	"errors"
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
	_, err := d.node.Evict(ctx, "guest")
	if err != nil && !errors.Is(err, strandline.ErrUnknownOutcome) {
		t.Fatal("it gave", err, "and has deleted the pages:", !d.disk.full.Load())
	}
	d.eventually("the guest has gone", func() bool { return errors.Is(errOf(d.node.Strand("guest")), strandline.ErrNotFound) })
}
