package disks_test

import (
	"context"
	"errors"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/disk/store"
	"github.com/strandline/strandline/internal/network/relayaddr"
	"github.com/strandline/strandline/internal/state/local"
	"github.com/strandline/strandline/tests/internal/testkit"
)

// These calls only read memory, but for Close, which must wait for a disk that hangs.
var callsWithoutDisk = []string{"Node.Close", "Node.Device", "Node.HostAddress", "Address", "Expect", "Hosts", "ID", "Member", "Name", "Relays"}

func TestEveryCallEndsByItsDeadlineWhateverTheDiskDoes(t *testing.T) {
	t.Parallel()
	for state, begin := range map[string]func(*testkit.Troubled){
		"full":              func(d *testkit.Troubled) { d.Disk.Full.Store(true) },
		"full at the start": func(d *testkit.Troubled) { d.Node.Close(); d.Disk.Full.Store(true); d.Restart() },
		"hung":              func(d *testkit.Troubled) { d.Disk.Hang() },
	} {
		for _, can := range []string{"admin", "admin,storage"} {
			t.Run(state+"/"+can, func(t *testing.T) {
				d := testkit.NewTroubled(t, can)
				first, last := d.Calls()
				for prefix, kind := range map[string]reflect.Type{"Node.": reflect.TypeFor[*strandline.Node](), "": reflect.TypeFor[*strandline.Strand]()} {
					for method := range kind.Methods() {
						if name := prefix + method.Name; first[name] == nil && last[name] == nil && !slices.Contains(callsWithoutDisk, name) {
							t.Error("no test calls", name)
						}
					}
				}
				begin(d)
				var slow sync.WaitGroup
				d.CallAll(first, &slow)
				d.CallAll(first, &slow) // behind what the first round has left waiting
				d.Returns("a stale read", func() {
					if _, err := d.Query(d.Ctx, strandline.SQL("SELECT balance FROM accounts"), strandline.Stale()); err != nil {
						t.Error("a stale read gave", err)
					}
				})
				d.CallAll(last, &slow)
				d.CallAll(first, &slow)
				slow.Wait()
			})
		}
	}
}

func TestDeletingAStrandFreesADiskThatIsTooFullToRecordIt(t *testing.T) {
	for name, test := range map[string]struct {
		can     string
		prepare func(*testkit.Troubled)
		remove  func(*testkit.Troubled) error
	}{
		"DropCopy": {"write", func(*testkit.Troubled) {}, func(d *testkit.Troubled) error {
			if err := d.DropCopy(d.Ctx); err != nil {
				return err
			}
			return errOf(d.Exec(d.Ctx, "DELETE FROM notes"))
		}},
		"Forget": {"write", func(d *testkit.Troubled) { must(d.Leave(d.Ctx)) }, func(d *testkit.Troubled) error { return d.Node.Forget("market") }},
	} {
		t.Run(name, func(t *testing.T) {
			d := testkit.NewTroubled(t, test.can)
			must(d.Exec(d.Ctx, "INSERT INTO notes(body) VALUES (randomblob(3000000))"))
			must(d.Query(d.Ctx, strandline.SQL("SELECT 1")))
			test.prepare(d)
			d.Node.Close()
			d.Disk.FreedByPages = true
			d.Disk.Full.Store(true)
			d.Restart()
			d.Returns(name, func() {
				if err := test.remove(d); err != nil || d.Disk.Full.Load() {
					t.Error("it gave", err, "and the disk is full:", d.Disk.Full.Load())
				}
			})
		})
	}
}

func TestACopyIsKeptIfDeletingItWouldNotFreeEnough(t *testing.T) {
	d := testkit.NewTroubled(t, "write")
	d.Node.Close()
	d.Disk.Full.Store(true)
	d.Restart()
	d.Returns("DropCopy", func() {
		if err := d.DropCopy(d.Ctx); !errors.Is(err, strandline.ErrDiskFull) {
			t.Error("it gave", err)
		}
	})
	d.Shows(&testkit.Peer{Strand: d.Strand}, "SELECT count(*) FROM accounts", "[[3]]", strandline.Stale())
}

func TestAStrandOpensOnAFullDiskThoughItsRecordIsBehindItsReplica(t *testing.T) {
	d := testkit.NewTroubled(t, "write")
	id, stale := must(ids.ParseStrand(d.ID())), must(node.Unwrap(d.Node).Strand("market")).Membership()
	added := relayaddr.Address{HostPort: "other.invalid:1", Key: ids.Device{1}}.String()
	must(d.Root.AddRelay(d.Ctx, added))
	must(d.Query(d.Ctx, strandline.SQL("SELECT 1")))
	d.Node.Close()
	disk := must(store.Open("/data", store.Options{FS: d.Disk}))
	d.Is(errors.Join(local.SaveMembership(disk, id, stale), disk.Close()), nil)
	d.Disk.Full.Store(true)
	d.Restart()
	d.Disk.Mend()
	d.Eventually("the record has caught up", func() bool {
		return len(must(node.Unwrap(d.Node).Strand("market")).Membership().GetRelays()) == 2
	})
}

func TestAPhoneWhoseDiskHangsIsAProblemToTheDoctor(t *testing.T) {
	d := testkit.NewTroubled(t, "write")
	d.Disk.Hang()
	must(d.Root.Exec(d.Ctx, "CREATE TABLE later AS SELECT randomblob(100000)"))
	ctx, cancel := context.WithTimeout(d.Ctx, time.Second)
	defer cancel()
	_, _ = d.Queue(ctx, testkit.Statements("DELETE FROM later")) // only so that a write surely waits for the disk
	var findings []strandline.Finding
	for !slices.ContainsFunc(findings, func(f strandline.Finding) bool { return strings.Contains(f.Summary, "disk hangs") }) {
		if time.Sleep(time.Second); d.Ctx.Err() != nil {
			t.Fatal("the doctor never names the disk:", findings)
		}
		findings = d.Node.Doctor(d.Ctx)
	}
	if findings = d.Node.Doctor(d.Ctx); findings[0].Severity != strandline.Problem || !strings.Contains(findings[0].Summary, "disk") {
		t.Error("the doctor finds", findings)
	}
}
