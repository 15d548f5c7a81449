package disks_test

import (
	"context"
	"errors"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/lab/bubble"
	"github.com/strandline/strandline/internal/lab/simnet"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/tests/internal/testkit"
)

func TestAnEvictionThatHasDeletedThePagesIsNotRefused(t *testing.T) {
	d := testkit.NewTroubled(t, "write")
	guest := must(d.Founder.Create(d.Ctx, "guest", strandline.CreateOptions{Hosts: []string{d.Node.HostAddress()}}))
	must(guest.Exec(d.Ctx, "CREATE TABLE t AS SELECT randomblob(3000000)"))
	must(must(d.Node.Strand("guest")).Query(d.Ctx, strandline.SQL("SELECT 1")))
	d.Node.Close()
	d.Founder.Close()
	d.Disk.FreedByPages = true
	d.Disk.Full.Store(true)
	d.Restart()
	ctx, cancel := context.WithTimeout(d.Ctx, time.Second)
	defer cancel()
	_, err := d.Node.Evict(ctx, "guest", strandline.Force())
	if err != nil && !errors.Is(err, strandline.ErrUnknownOutcome) {
		t.Fatal("it gave", err, "and has deleted the pages:", !d.Disk.Full.Load())
	}
	d.Eventually("the guest has gone", func() bool { return errors.Is(errOf(d.Node.Strand("guest")), strandline.ErrNotFound) })
}

// guestOfItsOwn makes a strand whose only storage is the troubled device.
func guestOfItsOwn(d *testkit.Troubled, name string) *strandline.Strand {
	guest := must(d.Founder.Create(d.Ctx, name, strandline.CreateOptions{Hosts: []string{d.Node.HostAddress()}}))
	must(guest.Exec(d.Ctx, "CREATE TABLE t AS SELECT randomblob(3000000)"))
	d.Eventually("the founder gives up storage", func() bool { return errOf(guest.Grant(d.Ctx, d.Founder.Device(), "admin")) == nil })
	d.Eventually("the host votes alone", func() bool {
		return slices.Equal(must(must(d.Node.Strand(name)).Status(d.Ctx)).Storage, []string{d.Node.Device()}) && len(must(guest.Status(d.Ctx)).Storage) == 1
	})
	return guest
}

func TestAFullHostDeletesAStrandsOnlyStorageOnlyByForce(t *testing.T) {
	d := testkit.NewTroubled(t, "write")
	guestOfItsOwn(d, "guest")
	d.Node.Close()
	d.Disk.FreedByPages = true
	d.Disk.Full.Store(true)
	d.Restart()
	if _, err := d.Node.Evict(d.Ctx, "guest"); !errors.Is(err, strandline.ErrForbidden) || !d.Disk.Full.Load() {
		t.Fatal("it gave", err, "and has deleted the pages:", !d.Disk.Full.Load())
	}
	must(d.Node.Evict(d.Ctx, "guest", strandline.Force()))
	d.Is(errOf(d.Node.Strand("guest")), strandline.ErrNotFound)
}

func TestEvictingACreatorSaysWhatWasDeletedAndWhatWasKept(t *testing.T) {
	d := testkit.NewTroubled(t, "write")
	kept := guestOfItsOwn(d, "kept")
	must(d.Founder.Create(d.Ctx, "shared", strandline.CreateOptions{Hosts: []string{d.Node.HostAddress()}}))
	evicted, err := d.Node.Evict(d.Ctx, d.Founder.Device())
	d.Is(err, strandline.ErrUnknownOutcome)
	d.Is(errOf(d.Node.Evict(d.Ctx, d.Founder.Device())), strandline.ErrForbidden) // which has changed nothing
	if len(evicted) != 1 || evicted[0].Strand != "shared" || !strings.Contains(err.Error(), `has deleted "shared". "kept" was not deleted`) {
		t.Fatal("it gave", evicted, err)
	}
	must(kept.Exec(d.Ctx, "DELETE FROM t"))
}

func TestTheCopiesOfAnImportOrARestoreLeaveTheDisksReservesAlone(t *testing.T) {
	d := testkit.NewTroubled(t, "admin") // with 52 MiB to spare
	const rows = "CREATE TABLE big(b); INSERT INTO big SELECT zeroblob(1000000) FROM generate_series(1, 57);"
	script, database := filepath.Join(t.TempDir(), "big.sql"), filepath.Join(t.TempDir(), "big.db")
	d.Is(os.WriteFile(script, []byte("PRAGMA max_page_count=1000000;"+rows), 0o600), nil)
	must(must(d.Founder.Create(d.Ctx, "big", strandline.CreateOptions{From: script})).Export(d.Ctx, database))
	for _, path := range []string{script, database} {
		if _, err := d.Node.Create(d.Ctx, "big", strandline.CreateOptions{From: path}); !errors.Is(err, strandline.ErrDiskFull) {
			t.Error("importing", path, "gave", err)
		}
		if _, err := d.Restore(d.Ctx, path); !errors.Is(err, strandline.ErrDiskFull) {
			t.Error("restoring", path, "gave", err)
		}
	}
}

func TestALiveQueryOutlastsADiskWithNoRoomForItsSort(t *testing.T) {
	temporary := filepath.Join(t.TempDir(), "missing")
	t.Setenv("TMPDIR", temporary)
	bubble.Test(t, func(t *testing.T) {
		e := &testkit.Errands{T: t, Net: simnet.New(func(_, _ ids.Device, _ link.Lane, _ []byte) (time.Duration, bool) { return testkit.Hop, false })}
		s := must(e.Open(nil).Create(t.Context(), "s", strandline.CreateOptions{}))
		must(s.Exec(t.Context(), "CREATE TABLE sizes AS SELECT 1 AS bytes FROM generate_series(1, 48)"))
		query := strandline.SQL("SELECT max(length(b)) FROM (SELECT zeroblob(bytes) AS b FROM sizes ORDER BY -rowid LIMIT 99)")
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		next, stop := iter.Pull2(s.Watch(ctx, query))
		defer stop()
		_, err, _ := next()
		must(0, err)
		must(s.Exec(t.Context(), "UPDATE sizes SET bytes = 500000"))
		if _, err := s.Query(ctx, query, strandline.Stale()); !errors.Is(err, strandline.ErrDiskFull) {
			t.Fatal("a read gave", err)
		}
		time.AfterFunc(time.Second, func() { must(0, os.Mkdir(temporary, 0o700)) })
		if r, err, _ := next(); err != nil || r == nil || r.Rows[0][0] != int64(500000) {
			t.Errorf("the live query gave %+v, %v", r, err)
		}
	})
}

func TestAFullHostEvictsACreator(t *testing.T) {
	d := testkit.NewTroubled(t, "write")
	guestOfItsOwn(d, "guest")
	d.Node.Close()
	d.Disk.FreedByPages = true
	d.Disk.Full.Store(true)
	d.Restart()
	must(d.Node.Evict(d.Ctx, d.Founder.Device(), strandline.Force()))
	if guests := must(d.Node.Guests(d.Ctx)); len(guests.Guests) > 0 || !slices.Contains(guests.Barred, d.Founder.Device()) {
		t.Fatalf("the host has %+v", guests)
	}
}
