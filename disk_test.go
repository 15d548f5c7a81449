package strandline_test

import (
	"context"
	"errors"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/failure"
	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/lab/simnet"
	"github.com/strandline/strandline/internal/link"
	"github.com/strandline/strandline/internal/local"
	"github.com/strandline/strandline/internal/node"
	"github.com/strandline/strandline/internal/relayaddr"
	"github.com/strandline/strandline/internal/store"
)

// These tests run on the real clock: a goroutine that waits for a mutex behind a hung write would stop a virtual one.

// troubledDisk is a disk of 64 MiB that can be full, or hang.
type troubledDisk struct {
	vfs.FS
	full atomic.Bool
	// freedByPages says that deleting a page file ends the lack of space.
	freedByPages bool
	thawed       atomic.Pointer[chan struct{}]
}

func newTroubledDisk() *troubledDisk {
	d := new(troubledDisk)
	d.FS = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if thawed := d.thawed.Load(); thawed != nil && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			<-*thawed
		}
		switch {
		case !d.full.Load():
		case op.Kind == errorfs.OpFileWrite, op.Kind == errorfs.OpFileWriteAt:
			return syscall.ENOSPC
		case op.Kind == errorfs.OpRemoveAll && d.freedByPages && strings.Contains(op.Path, "pages"):
			d.full.Store(false)
		}
		return nil
	}))
	return d
}

func (d *troubledDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if d.full.Load() {
		return vfs.DiskUsage{TotalBytes: 64 << 20}, nil
	}
	return vfs.DiskUsage{TotalBytes: 64 << 20, AvailBytes: 60 << 20}, nil
}

func (d *troubledDisk) hang() { d.thawed.Store(new(make(chan struct{}))) }

func (d *troubledDisk) mend() {
	if d.full.Store(false); d.thawed.Load() != nil {
		close(*d.thawed.Swap(nil))
	}
}

// troubled is an admin's device on such a disk, in the strand "market" of a sound founder.
type troubled struct {
	*network
	*strandline.Strand
	net     *simnet.Net
	disk    *troubledDisk
	node    *strandline.Node
	founder *strandline.Node
}

func (d *troubled) start(fs vfs.FS) *strandline.Node {
	relays := []string{relayaddr.Address{HostPort: "relay.invalid:1"}.String()}
	n := must(node.Open(node.Config{Dir: "/data", CopiesDir: d.TempDir(), FS: fs, Connect: d.net.Connect, Relays: relays, Host: new(node.HostQuota)}))
	d.Cleanup(func() {
		d.disk.mend()
		n.Close()
	})
	return strandline.Wrap(n)
}

func (d *troubled) restart() {
	d.node.Close()
	d.node = d.start(d.disk)
	d.returns("opening the strand", func() { d.Strand = must(d.node.Strand("market")) })
}

func newTroubled(t *testing.T, can string) *troubled {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(cancel)
	d := &troubled{network: &network{T: t, ctx: ctx}, disk: newTroubledDisk()}
	d.net = simnet.New(func(_, _ ids.Device, _ link.Lane, _ []byte) (time.Duration, bool) { return time.Millisecond, false })
	d.founder = d.start(vfs.NewMem())
	d.root = &peer{Strand: must(d.founder.Create(ctx, "market", strandline.CreateOptions{}))}
	must(d.root.Batch(ctx, must(strandline.Script(ledger))))
	d.node = d.start(d.disk)
	d.Strand = must(d.node.Join(ctx, d.link(d.root.Strand, can), strandline.JoinOptions{}))
	return d
}

func (d *troubled) link(s *strandline.Strand, can string) string {
	return must(s.Invite(d.ctx, strandline.InviteOptions{Can: can})).Link
}

// returns allows a call with a deadline of a second for a loaded machine, but not until a disk counts as hung.
func (d *troubled) returns(what string, call func()) { d.returnsWithin(12*time.Second, what, call) }

func (d *troubled) returnsWithin(limit time.Duration, what string, call func()) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		call()
	}()
	select {
	case <-done:
	case <-time.After(limit):
		d.Errorf("%s has not returned in %v", what, limit)
		d.disk.mend()
		<-done
	}
}

// calls has an entry for every public call that could wait. Those that end the membership or the copy come last.
func (d *troubled) calls() (first, last map[string]func(context.Context) error) {
	const pay, balance = "UPDATE accounts SET balance = balance + 1", "SELECT balance FROM accounts"
	settled := must(d.Queue(d.ctx, statements(pay)))
	must(d.Await(d.ctx, settled))
	backup := filepath.Join(d.TempDir(), "backup.db")
	must(d.Export(d.ctx, backup))
	other := must(d.founder.Create(d.ctx, "other", strandline.CreateOptions{}))
	otherLink, open := d.link(other, "write"), must(d.Invite(d.ctx, strandline.InviteOptions{}))
	guest := must(d.founder.Create(d.ctx, "guest", strandline.CreateOptions{Hosts: []string{d.node.HostAddress()}}))
	left := must(d.node.Join(d.ctx, d.link(must(d.founder.Create(d.ctx, "left", strandline.CreateOptions{})), "write"), strandline.JoinOptions{}))
	must(left.Leave(d.ctx))
	host, newRelay := d.start(vfs.NewMem()), relayaddr.Address{HostPort: "other.invalid:1", Key: ids.Device{1}}.String()
	must(d.node.Evict(d.ctx, host.Device()))
	write := func(tx *strandline.Tx) error { return errOf(tx.Exec(pay)) }
	type c = context.Context
	first = map[string]func(c) error{
		"Node.Create": func(ctx c) error { return errOf(d.node.Create(ctx, "new", strandline.CreateOptions{})) },
		"Node.Vouch":  func(ctx c) error { d.node.Vouch(ctx); return nil },
		"Node.Doctor": func(ctx c) error { d.node.Doctor(ctx); return nil },
		"Node.Evict":  func(ctx c) error { return errOf(d.node.Evict(ctx, guest.ID())) },
		"Node.Guests": func(ctx c) error { return errOf(d.node.Guests(ctx)) },
		"Node.Join":   func(ctx c) error { return errOf(d.node.Join(ctx, otherLink, strandline.JoinOptions{})) },
		"Node.Status": func(ctx c) error { return errOf(d.node.Status(ctx)) },

		"Node.NetworkChanged":   func(c) error { d.node.NetworkChanged(false); return nil },
		"Node.Resume":           func(c) error { d.node.Resume(); return nil },
		"Node.Strand":           func(c) error { return errOf(d.node.Strand("market")) },
		"Node.Strands":          func(c) error { d.node.Strands(); return nil },
		"Node.SyncOnce":         func(ctx c) error { return d.node.SyncOnce(ctx) },
		"Node.Forget":           func(c) error { return d.node.Forget("left") },
		"Node.Unbar":            func(c) error { return d.node.Unbar(host.Device()) },
		"Node.RenewHostAddress": func(c) error { return errOf(d.node.RenewHostAddress()) },

		"AddHost":           func(ctx c) error { return d.AddHost(ctx, host.HostAddress()) },
		"AddRelay":          func(ctx c) error { return errOf(d.AddRelay(ctx, newRelay)) },
		"Await":             func(ctx c) error { return errOf(d.Await(ctx, "1-1-unrecorded")) },
		"Batch":             func(ctx c) error { return errOf(d.Batch(ctx, statements(pay))) },
		"Cancel":            func(ctx c) error { return d.Cancel(ctx, settled) },
		"DB":                func(ctx c) error { return errOf(d.DB().ExecContext(ctx, pay)) },
		"Describe":          func(ctx c) error { return errOf(d.Describe(ctx, balance)) },
		"Dismiss":           func(c) error { return d.Dismiss(settled) },
		"Vouch":             func(ctx c) error { _, err := d.Vouch(ctx); return err },
		"Doctor":            func(ctx c) error { d.Doctor(ctx); return nil },
		"Exec":              func(ctx c) error { return errOf(d.Exec(ctx, pay)) },
		"Export":            func(ctx c) error { return errOf(d.Export(ctx, backup+"2")) },
		"FetchCopy":         func(c) error { return d.FetchCopy() },
		"Grant":             func(ctx c) error { return errOf(d.Grant(ctx, d.root.Member(), "admin,storage")) },
		"Invitations":       func(ctx c) error { return errOf(d.Invitations(ctx)) },
		"Invite":            func(ctx c) error { return errOf(d.Invite(ctx, strandline.InviteOptions{})) },
		"Members":           func(ctx c) error { return errOf(d.Members(ctx)) },
		"NameDevice":        func(ctx c) error { return errOf(d.NameDevice(ctx, d.node.Device(), "phone")) },
		"NewRecoveryKey":    func(ctx c) error { return errOf(d.NewRecoveryKey(ctx)) },
		"DraftRecoveryKey":  func(c) error { d.DraftRecoveryKey(); return nil },
		"CommitRecoveryKey": func(ctx c) error { return errOf(d.CommitRecoveryKey(ctx, d.DraftRecoveryKey())) },
		"Outbox":            func(c) error { return errOf(d.Outbox()) },
		"Query":             func(ctx c) error { return errOf(d.Query(ctx, strandline.SQL(balance))) },
		"Queue":             func(ctx c) error { return errOf(d.Queue(ctx, statements(pay))) },
		"Recover":           func(ctx c) error { return errOf(d.Recover(ctx)) },
		"RecoverWithKey":    func(ctx c) error { return errOf(d.RecoverWithKey(ctx, "no key")) },
		"Histories":         func(ctx c) error { return errOf(d.Histories(ctx)) },
		"Choose":            func(ctx c) error { return d.Choose(ctx, "none") },
		"ChooseWithKey":     func(ctx c) error { return d.ChooseWithKey(ctx, "no key", "none") },
		"Remove":            func(ctx c) error { return errOf(d.Remove(ctx, host.Device())) },
		"RemoveHost":        func(ctx c) error { return errOf(d.RemoveHost(ctx, host.HostAddress())) },
		"RemoveRelay":       func(ctx c) error { return errOf(d.RemoveRelay(ctx, newRelay)) },
		"Restore":           func(ctx c) error { return errOf(d.Restore(ctx, backup)) },
		"Revoke":            func(ctx c) error { return errOf(d.Revoke(ctx, open.ID)) },
		"Run":               func(ctx c) error { return errOf(d.Run(ctx, statements(pay, balance))) },
		"Status":            func(ctx c) error { return errOf(d.Status(ctx)) },
		"Update":            func(ctx c) error { return errOf(d.Update(ctx, write)) },
		"WaitReady":         func(ctx c) error { return d.WaitReady(ctx, nil) },
		"Withdraw":          func(ctx c) error { return errOf(d.Withdraw(ctx, "key")) },
		"View": func(ctx c) error {
			return errOf(d.View(ctx, func(tx *strandline.Tx) error { return errOf(tx.Exec(balance)) }))
		},
		"Begin": func(ctx c) error {
			tx, err := d.Begin(ctx)
			if err != nil {
				return err
			}
			return errors.Join(write(tx), errOf(tx.Commit(ctx)))
		},
		"Watch": func(ctx c) (err error) {
			for _, err = range d.Watch(ctx, strandline.SQL(balance)) {
			}
			return err
		},
		"WatchOutbox": func(ctx c) (err error) {
			for _, err = range d.WatchOutbox(ctx) {
			}
			return err
		},
	}
	return first, map[string]func(c) error{
		"DropCopy":     func(ctx c) error { return d.DropCopy(ctx) },
		"Leave":        func(ctx c) error { return errOf(d.Leave(ctx)) },
		"Node.Suspend": func(c) error { d.node.Suspend(); d.node.Resume(); return nil },
	}
}

// These calls only read memory, but for Close, which must wait for a disk that hangs.
var callsWithoutDisk = []string{"Node.Close", "Node.Device", "Node.HostAddress", "Address", "Hosts", "ID", "Member", "Name", "Relays"}

// These calls take no context, and wait for the disk until it counts as hung.
var callsWithoutDeadline = []string{"Node.Forget", "Node.Unbar", "Node.RenewHostAddress", "Dismiss", "FetchCopy"}

func (d *troubled) callAll(calls map[string]func(context.Context) error, also *sync.WaitGroup) {
	var all sync.WaitGroup
	for name, call := range calls {
		run := func() {
			ctx, cancel := context.WithTimeout(d.ctx, time.Second)
			defer cancel()
			err := call(ctx)
			if err != nil && !errors.Is(err, context.DeadlineExceeded) && !errors.Is(err, strandline.ErrClosed) && failure.From(err).Code == failure.Internal {
				d.Errorf("%s gave %v", name, err)
			}
		}
		if slices.Contains(callsWithoutDeadline, name) {
			also.Go(func() { d.returnsWithin(30*time.Second, name, run) })
		} else {
			all.Go(func() { d.returns(name, run) })
		}
	}
	all.Wait()
}

func TestEveryCallEndsByItsDeadlineWhateverTheDiskDoes(t *testing.T) {
	t.Parallel()
	for state, begin := range map[string]func(*troubled){
		"full":              func(d *troubled) { d.disk.full.Store(true) },
		"full at the start": func(d *troubled) { d.node.Close(); d.disk.full.Store(true); d.restart() },
		"hung":              func(d *troubled) { d.disk.hang() },
	} {
		for _, can := range []string{"admin", "admin,storage"} {
			t.Run(state+"/"+can, func(t *testing.T) {
				d := newTroubled(t, can)
				first, last := d.calls()
				for prefix, kind := range map[string]reflect.Type{"Node.": reflect.TypeFor[*strandline.Node](), "": reflect.TypeFor[*strandline.Strand]()} {
					for method := range kind.Methods() {
						if name := prefix + method.Name; first[name] == nil && last[name] == nil && !slices.Contains(callsWithoutDisk, name) {
							t.Error("no test calls", name)
						}
					}
				}
				begin(d)
				var slow sync.WaitGroup
				d.callAll(first, &slow)
				d.callAll(first, &slow) // behind what the first round has left waiting
				d.returns("a stale read", func() {
					if _, err := d.Query(d.ctx, strandline.SQL("SELECT balance FROM accounts"), strandline.Stale()); err != nil {
						t.Error("a stale read gave", err)
					}
				})
				d.callAll(last, &slow)
				d.callAll(first, &slow)
				slow.Wait()
			})
		}
	}
}

func TestDeletingAStrandFreesADiskThatIsTooFullToRecordIt(t *testing.T) {
	for name, test := range map[string]struct {
		can     string
		prepare func(*troubled)
		remove  func(*troubled) error
	}{
		"DropCopy": {"write", func(*troubled) {}, func(d *troubled) error {
			if err := d.DropCopy(d.ctx); err != nil {
				return err
			}
			return errOf(d.Exec(d.ctx, "DELETE FROM notes"))
		}},
		"Forget": {"write", func(d *troubled) { must(d.Leave(d.ctx)) }, func(d *troubled) error { return d.node.Forget("market") }},
	} {
		t.Run(name, func(t *testing.T) {
			d := newTroubled(t, test.can)
			must(d.Exec(d.ctx, "INSERT INTO notes(body) VALUES (randomblob(3000000))"))
			must(d.Query(d.ctx, strandline.SQL("SELECT 1")))
			test.prepare(d)
			d.node.Close()
			d.disk.freedByPages = true
			d.disk.full.Store(true)
			d.restart()
			d.returns(name, func() {
				if err := test.remove(d); err != nil || d.disk.full.Load() {
					t.Error("it gave", err, "and the disk is full:", d.disk.full.Load())
				}
			})
		})
	}
}

func TestACopyIsKeptIfDeletingItWouldNotFreeEnough(t *testing.T) {
	d := newTroubled(t, "write")
	d.node.Close()
	d.disk.full.Store(true)
	d.restart()
	d.returns("DropCopy", func() {
		if err := d.DropCopy(d.ctx); !errors.Is(err, strandline.ErrDiskFull) {
			t.Error("it gave", err)
		}
	})
	d.shows(&peer{Strand: d.Strand}, "SELECT count(*) FROM accounts", "[[3]]", strandline.Stale())
}

func TestAStrandOpensOnAFullDiskThoughItsRecordIsBehindItsReplica(t *testing.T) {
	d := newTroubled(t, "write")
	id, stale := must(ids.ParseStrand(d.ID())), must(node.Unwrap(d.node).Strand("market")).Membership()
	added := relayaddr.Address{HostPort: "other.invalid:1", Key: ids.Device{1}}.String()
	must(d.root.AddRelay(d.ctx, added))
	must(d.Query(d.ctx, strandline.SQL("SELECT 1")))
	d.node.Close()
	disk := must(store.Open("/data", store.Options{FS: d.disk}))
	d.is(errors.Join(local.SaveMembership(disk, id, stale), disk.Close()), nil)
	d.disk.full.Store(true)
	d.restart()
	d.disk.mend()
	d.eventually("the record has caught up", func() bool {
		return len(must(node.Unwrap(d.node).Strand("market")).Membership().GetRelays()) == 2
	})
}

func TestAPhoneWhoseDiskHangsIsAProblemToTheDoctor(t *testing.T) {
	d := newTroubled(t, "write")
	d.disk.hang()
	must(d.root.Exec(d.ctx, "CREATE TABLE later AS SELECT randomblob(100000)"))
	ctx, cancel := context.WithTimeout(d.ctx, time.Second)
	defer cancel()
	_, _ = d.Queue(ctx, statements("DELETE FROM later")) // only so that a write surely waits for the disk
	var findings []strandline.Finding
	for !slices.ContainsFunc(findings, func(f strandline.Finding) bool { return strings.Contains(f.Summary, "disk hangs") }) {
		if time.Sleep(time.Second); d.ctx.Err() != nil {
			t.Fatal("the doctor never names the disk:", findings)
		}
		findings = d.node.Doctor(d.ctx)
	}
	if findings = d.node.Doctor(d.ctx); findings[0].Severity != strandline.Problem || !strings.Contains(findings[0].Summary, "disk") {
		t.Error("the doctor finds", findings)
	}
}
