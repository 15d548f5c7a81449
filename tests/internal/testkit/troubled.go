package testkit

import (
	"context"
	"errors"
	"iter"
	"maps"
	"path/filepath"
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
	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/lab/simnet"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/relayaddr"
)

// These tests run on the real clock: a goroutine that waits for a mutex behind a hung write would stop a virtual one.

// troubledDisk is a disk of 64 MiB that can be full, or hang.
type troubledDisk struct {
	vfs.FS
	Full atomic.Bool
	// FreedByPages says that deleting a page file ends the lack of space.
	FreedByPages bool
	thawed       atomic.Pointer[chan struct{}]
}

func newTroubledDisk() *troubledDisk {
	d := new(troubledDisk)
	d.FS = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if thawed := d.thawed.Load(); thawed != nil && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			<-*thawed
		}
		switch {
		case !d.Full.Load():
		case op.Kind == errorfs.OpFileWrite, op.Kind == errorfs.OpFileWriteAt:
			return syscall.ENOSPC
		case op.Kind == errorfs.OpRemoveAll && d.FreedByPages && strings.Contains(op.Path, "pages"):
			d.Full.Store(false)
		}
		return nil
	}))
	return d
}

func (d *troubledDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if d.Full.Load() {
		return vfs.DiskUsage{TotalBytes: 64 << 20}, nil
	}
	return vfs.DiskUsage{TotalBytes: 64 << 20, AvailBytes: 60 << 20}, nil
}

func (d *troubledDisk) Hang() { d.thawed.Store(new(make(chan struct{}))) }

func (d *troubledDisk) Mend() {
	if d.Full.Store(false); d.thawed.Load() != nil {
		close(*d.thawed.Swap(nil))
	}
}

// Troubled is an admin's device on such a disk, in the strand "market" of a sound founder.
type Troubled struct {
	*Network
	*strandline.Strand
	Net     *simnet.Net
	Disk    *troubledDisk
	Node    *strandline.Node
	Founder *strandline.Node
}

func (d *Troubled) Start(fs vfs.FS) *strandline.Node {
	relays := []string{relayaddr.Address{HostPort: "relay.invalid:1"}.String()}
	n := must(node.Open(node.Config{Dir: "/data", CopiesDir: d.TempDir(), FS: fs, Connect: d.Net.Connect, Relays: relays, Host: new(node.HostQuota)}))
	d.Cleanup(func() {
		d.Disk.Mend()
		n.Close()
	})
	return Wrap(n)
}

func (d *Troubled) Restart() {
	d.Node.Close()
	d.Node = d.Start(d.Disk)
	d.Returns("opening the strand", func() { d.Strand = must(d.Node.Strand("market")) })
}

// NewTroubled joins a [Troubled] device with the given capabilities.
func NewTroubled(t *testing.T, can string) *Troubled {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(cancel)
	d := &Troubled{Network: &Network{T: t, Ctx: ctx}, Disk: newTroubledDisk()}
	d.Net = simnet.New(func(_, _ ids.Device, _ link.Lane, _ []byte) (time.Duration, bool) { return time.Millisecond, false })
	d.Founder = d.Start(vfs.NewMem())
	d.Root = &Peer{Strand: must(d.Founder.Create(ctx, "market", strandline.CreateOptions{}))}
	must(d.Root.Batch(ctx, must(strandline.Script(ledger))))
	d.Node = d.Start(d.Disk)
	d.Strand = must(d.Node.Join(ctx, d.Link(d.Root.Strand, can), strandline.JoinOptions{}))
	return d
}

func (d *Troubled) Link(s *strandline.Strand, can string) string {
	return must(s.Invite(d.Ctx, strandline.InviteOptions{Can: can})).Link
}

// Returns allows a call with a deadline of a second for a loaded machine, but not until a disk counts as hung.
func (d *Troubled) Returns(what string, call func()) { d.returnsWithin(12*time.Second, what, call) }

func (d *Troubled) returnsWithin(limit time.Duration, what string, call func()) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		call()
	}()
	select {
	case <-done:
	case <-time.After(limit):
		d.Errorf("%s has not returned in %v", what, limit)
		d.Disk.Mend()
		<-done
	}
}

// Calls has an entry for every public call that could wait. Those that end the membership or the copy come last.
func (d *Troubled) Calls() (first, last map[string]func(context.Context) error) {
	const pay, balance = "UPDATE accounts SET balance = balance + 1", "SELECT balance FROM accounts"
	settled := must(d.Queue(d.Ctx, Statements(pay)))
	must(d.Await(d.Ctx, settled))
	backup := filepath.Join(d.TempDir(), "backup.db")
	must(d.Export(d.Ctx, backup))
	other := must(d.Founder.Create(d.Ctx, "other", strandline.CreateOptions{}))
	otherLink, open := d.Link(other, "write"), must(d.Invite(d.Ctx, strandline.InviteOptions{}))
	guest := must(d.Founder.Create(d.Ctx, "guest", strandline.CreateOptions{Hosts: []string{d.Node.HostAddress()}}))
	left := must(d.Node.Join(d.Ctx, d.Link(must(d.Founder.Create(d.Ctx, "left", strandline.CreateOptions{})), "write"), strandline.JoinOptions{}))
	must(left.Leave(d.Ctx))
	host, newRelay := d.Start(vfs.NewMem()), relayaddr.Address{HostPort: "other.invalid:1", Key: ids.Device{1}}.String()
	must(d.Node.Evict(d.Ctx, host.Device()))
	write := func(tx *strandline.Tx) error { return errOf(tx.Exec(pay)) }
	type c = context.Context
	migrations := []strandline.Migration{{Name: "1.sql", SQL: "CREATE TABLE migrated(unused)"}}
	first = map[string]func(c) error{
		"Node.Create":       func(ctx c) error { return errOf(d.Node.Create(ctx, "new", strandline.CreateOptions{})) },
		"Node.Vouch":        func(ctx c) error { d.Node.Vouch(ctx); return nil },
		"Node.Doctor":       func(ctx c) error { d.Node.Doctor(ctx); return nil },
		"Node.Evict":        func(ctx c) error { return errOf(d.Node.Evict(ctx, guest.ID())) },
		"Node.Guests":       func(ctx c) error { return errOf(d.Node.Guests(ctx)) },
		"Node.BackUpGuests": func(ctx c) error { return errOf(d.Node.BackUpGuests(ctx, backup+".guests")) },
		"Node.Health":       func(ctx c) error { return errOf(d.Node.Health(ctx)) },
		"Node.Join":         func(ctx c) error { return errOf(d.Node.Join(ctx, otherLink, strandline.JoinOptions{})) },
		"Node.Status":       func(ctx c) error { return errOf(d.Node.Status(ctx)) },

		"Node.NetworkChanged":   func(c) error { d.Node.NetworkChanged(false); return nil },
		"Node.Resume":           func(c) error { d.Node.Resume(); return nil },
		"Node.Strand":           func(c) error { return errOf(d.Node.Strand("market")) },
		"Node.Strands":          func(c) error { d.Node.Strands(); return nil },
		"Node.StrandContext":    func(ctx c) error { return errOf(d.Node.StrandContext(ctx, "market")) },
		"Node.StrandsContext":   func(ctx c) error { return errOf(d.Node.StrandsContext(ctx)) },
		"Node.SyncOnce":         func(ctx c) error { return d.Node.SyncOnce(ctx) },
		"Node.Forget":           func(c) error { return d.Node.Forget("left") },
		"Node.Unbar":            func(c) error { return d.Node.Unbar(host.Device()) },
		"Node.RenewHostAddress": func(c) error { return errOf(d.Node.RenewHostAddress()) },

		"AddHost":  func(ctx c) error { return d.AddHost(ctx, host.HostAddress()) },
		"AddRelay": func(ctx c) error { return errOf(d.AddRelay(ctx, newRelay)) },
		"Await":    func(ctx c) error { return errOf(d.Await(ctx, "1-1-unrecorded")) },
		"Backup":   func(ctx c) error { return errOf(d.Backup(ctx, backup+"3")) },
		"Node.RecoverFrom": func(ctx c) error {
			return errOf(d.Node.RecoverFrom(ctx, "market", backup, strandline.RecoverFromOptions{}))
		},
		"Batch":             func(ctx c) error { return errOf(d.Batch(ctx, Statements(pay))) },
		"Cancel":            func(ctx c) error { return d.Cancel(ctx, settled) },
		"DB":                func(ctx c) error { return errOf(d.DB().ExecContext(ctx, pay)) },
		"Describe":          func(ctx c) error { return errOf(d.Describe(ctx, balance)) },
		"Dismiss":           func(c) error { return d.Dismiss(settled) },
		"Vouch":             func(ctx c) error { _, err := d.Vouch(ctx); return err },
		"Doctor":            func(ctx c) error { d.Doctor(ctx); return nil },
		"Exec":              func(ctx c) error { return errOf(d.Exec(ctx, pay)) },
		"Export":            func(ctx c) error { return errOf(d.Export(ctx, backup+"2")) },
		"KeepViews":         func(ctx c) error { return d.KeepViews(ctx, "accounts") },
		"Kept":              func(c) error { d.Kept(); return nil },
		"FetchCopy":         func(c) error { return d.FetchCopy() },
		"Grant":             func(ctx c) error { return errOf(d.Grant(ctx, d.Root.Member(), "admin,storage")) },
		"Invitations":       func(ctx c) error { return errOf(d.Invitations(ctx)) },
		"Invite":            func(ctx c) error { return errOf(d.Invite(ctx, strandline.InviteOptions{})) },
		"Members":           func(ctx c) error { return errOf(d.Members(ctx)) },
		"NameDevice":        func(ctx c) error { return errOf(d.NameDevice(ctx, d.Node.Device(), "phone")) },
		"NewRecoveryKey":    func(ctx c) error { return errOf(d.NewRecoveryKey(ctx)) },
		"DraftRecoveryKey":  func(c) error { d.DraftRecoveryKey(); return nil },
		"CommitRecoveryKey": func(ctx c) error { return errOf(d.CommitRecoveryKey(ctx, d.DraftRecoveryKey())) },
		"Outbox":            func(c) error { return errOf(d.Outbox()) },
		"OutboxEntry":       func(c) error { return errOf(d.OutboxEntry(settled)) },
		"Query":             func(ctx c) error { return errOf(d.Query(ctx, strandline.SQL(balance))) },
		"Queue":             func(ctx c) error { return errOf(d.Queue(ctx, Statements(pay))) },
		"Recover":           func(ctx c) error { return errOf(d.Recover(ctx)) },
		"RecoverWithKey":    func(ctx c) error { return errOf(d.RecoverWithKey(ctx, "no key")) },
		"Histories":         func(ctx c) error { return errOf(d.Histories(ctx)) },
		"Choose":            func(ctx c) error { return d.Choose(ctx, "none") },
		"ChooseWithKey":     func(ctx c) error { return d.ChooseWithKey(ctx, "no key", "none") },
		"ChooseWith":        func(ctx c) error { return d.ChooseWith(ctx, "none", strandline.ChooseOptions{Readmit: true}) },
		"RecoverWith":       func(ctx c) error { return errOf(d.RecoverWith(ctx, strandline.RecoverOptions{})) },
		"Remove":            func(ctx c) error { return errOf(d.Remove(ctx, host.Device())) },
		"RemoveWith": func(ctx c) error {
			return errOf(d.RemoveWith(ctx, host.Device(), strandline.RemoveOptions{RevokeKeys: true}))
		},
		"Rename":             func(ctx c) error { return errOf(d.Rename(ctx, "", "renamed")) },
		"EraseNames":         func(ctx c) error { return errOf(d.EraseNames(ctx, "nobody")) },
		"RemoveHost":         func(ctx c) error { return errOf(d.RemoveHost(ctx, host.HostAddress())) },
		"RemoveRelay":        func(ctx c) error { return errOf(d.RemoveRelay(ctx, newRelay)) },
		"Restore":            func(ctx c) error { return errOf(d.Restore(ctx, backup)) },
		"Revoke":             func(ctx c) error { return errOf(d.Revoke(ctx, open.ID)) },
		"Run":                func(ctx c) error { return errOf(d.Run(ctx, Statements(pay, balance))) },
		"Slow":               func(ctx c) error { return errOf(d.Slow(ctx)) },
		"Status":             func(ctx c) error { return errOf(d.Status(ctx)) },
		"Update":             func(ctx c) error { return errOf(d.Update(ctx, write)) },
		"WaitReady":          func(ctx c) error { return d.WaitReady(ctx, nil) },
		"Withdraw":           func(ctx c) error { return errOf(d.Withdraw(ctx, "key")) },
		"KeyLifetime":        func(ctx c) error { return errOf(d.KeyLifetime(ctx)) },
		"SetKeyLifetime":     func(ctx c) error { return errOf(d.SetKeyLifetime(ctx, time.Hour)) },
		"ForgetKeys":         func(ctx c) error { return errOf(d.ForgetKeys(ctx)) },
		"ForgetsKeys":        func(ctx c) error { return errOf(d.ForgetsKeys(ctx)) },
		"KeepForgettingKeys": func(ctx c) error { return errOf(d.KeepForgettingKeys(ctx, true)) },
		"Roles":              func(ctx c) error { return errOf(d.Roles(ctx)) },
		"SetRole":            func(ctx c) error { return errOf(d.SetRole(ctx, "clerk", "read")) },
		"DeleteRole":         func(ctx c) error { return errOf(d.DeleteRole(ctx, "clerk")) },
		"GrantRole":          func(ctx c) error { return errOf(d.GrantRole(ctx, host.Device(), "member")) },
		"Migrate":            func(ctx c) error { return errOf(d.Migrate(ctx, migrations)) },
		"Node.MigrateAll":    func(ctx c) error { return errOf(d.Node.MigrateAll(ctx, migrations)) },
		"MigrationKey":       func(ctx c) error { return errOf(d.MigrationKey(ctx)) },
		"SetMigrationKey":    func(ctx c) error { return errOf(d.SetMigrationKey(ctx, "")) },
		"HistoryKept":        func(ctx c) error { return errOf(d.HistoryKept(ctx)) },
		"KeepHistory":        func(ctx c) error { return errOf(d.KeepHistory(ctx, time.Hour)) },
		"PositionAt":         func(ctx c) error { return errOf(d.PositionAt(ctx, time.Now())) },
		"ExportAt":           func(ctx c) error { return d.ExportAt(ctx, backup+"3", 1) },
		"RestoreAt":          func(ctx c) error { return errOf(d.RestoreAt(ctx, 1)) },
		"Undo":               func(ctx c) error { return errOf(d.Undo(ctx, 1)) },
		"Log":                func(ctx c) error { return lastError(d.Log(ctx, 1)) },
		"Changes":            func(ctx c) error { return lastError(d.Changes(ctx, 1)) },
		"Node.Changes": func(ctx c) error {
			for commit := range d.Node.Changes(ctx, map[string]strandline.Position{d.Name(): 1}) {
				return commit.Err
			}
			return nil
		},
		"SetPushAddress": func(ctx c) error { return errOf(d.SetPushAddress(ctx, "", "")) },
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
	maps.Copy(first, d.poolCalls())
	return first, map[string]func(c) error{
		"Delete":       func(ctx c) error { return d.Delete(ctx) },
		"DropCopy":     func(ctx c) error { return d.DropCopy(ctx) },
		"Leave":        func(ctx c) error { return errOf(d.Leave(ctx)) },
		"Node.Suspend": func(c) error { d.Node.Suspend(); d.Node.Resume(); return nil },
	}
}

// These calls take no context, and wait for the disk until it counts as hung.
var callsWithoutDeadline = []string{"Node.Forget", "Node.Unbar", "Node.RenewHostAddress", "Dismiss", "FetchCopy"}

func (d *Troubled) CallAll(calls map[string]func(context.Context) error, also *sync.WaitGroup) {
	var all sync.WaitGroup
	for name, call := range calls {
		run := func() {
			ctx, cancel := context.WithTimeout(d.Ctx, time.Second)
			defer cancel()
			err := call(ctx)
			if err != nil && !errors.Is(err, context.DeadlineExceeded) && !errors.Is(err, strandline.ErrClosed) && failure.From(err).Code == failure.Internal {
				d.Errorf("%s gave %v", name, err)
			}
		}
		if slices.Contains(callsWithoutDeadline, name) {
			also.Go(func() { d.returnsWithin(30*time.Second, name, run) })
		} else {
			all.Go(func() { d.Returns(name, run) })
		}
	}
	all.Wait()
}

func lastError[T any](values iter.Seq2[T, error]) (last error) {
	for _, err := range values {
		last = err
	}
	return last
}

// poolCalls makes the device a pool's only host.
func (d *Troubled) poolCalls() map[string]func(context.Context) error {
	pool := must(d.Founder.CreatePool(d.Ctx, "commons", strandline.PoolOptions{}))
	link, address, key := must(pool.Invite(d.Ctx)).Link, must(pool.Address()), strandline.DraftRecoveryKey()
	must(d.Node.JoinPool(d.Ctx, link, strandline.JoinPoolOptions{}))
	type c = context.Context
	return map[string]func(c) error{
		"Node.CreatePool":        func(ctx c) error { return errOf(d.Node.CreatePool(ctx, "own", strandline.PoolOptions{})) },
		"Node.JoinPool":          func(ctx c) error { return errOf(d.Node.JoinPool(ctx, link, strandline.JoinPoolOptions{Site: "attic"})) },
		"Node.Pool":              func(ctx c) error { return errOf(must(d.Node.Pool("commons")).Status(ctx)) },
		"Node.Drain":             func(ctx c) error { return errOf(d.Node.Drain(ctx)) },
		"Node.Draining":          func(c) error { return errOf(d.Node.Draining()) },
		"Node.CancelDrain":       func(ctx c) error { return errOf(d.Node.CancelDrain(ctx)) },
		"Node.NewRecoveryKey":    func(ctx c) error { return errOf(d.Node.NewRecoveryKey(ctx)) },
		"Node.CommitRecoveryKey": func(ctx c) error { return errOf(d.Node.CommitRecoveryKey(ctx, key)) },
		"Node.JoinAll": func(ctx c) error {
			return errOf(d.Node.JoinAll(ctx, address, strandline.JoinOptions{RecoveryKey: key}))
		},
		"SetPool":   func(ctx c) error { return d.SetPool(ctx, address) },
		"LeavePool": func(ctx c) error { return errOf(d.LeavePool(ctx)) },
		"PoolID":    func(c) error { d.PoolID(); return nil },
	}
}
