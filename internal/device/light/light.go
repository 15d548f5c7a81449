// Package light is a device with its own key, sessions and outbox, but no SQLite, no replica and no vote. Its SQL runs
// on the voters. It belongs to one strand.
//
// It only assembles the parts that a full device uses when it keeps no copy.
package light

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/commit/outbox"
	"github.com/strandline/strandline/internal/disk/kv"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/state/member"
	"github.com/strandline/strandline/internal/strands/arbiter"
	"github.com/strandline/strandline/internal/strands/contact"
	"github.com/strandline/strandline/internal/strands/discovery"
	"github.com/strandline/strandline/internal/transactions/txn"
	"github.com/strandline/strandline/internal/transactions/txn/live"
)

// Config says where a device keeps its records, and how it reaches others.
type Config struct {
	// Records holds the device's key, its membership and its outbox. One Device at a time may use it.
	Records kv.Store
	// Connect starts the network.
	Connect func(key ed25519.PrivateKey, h link.Handler) (link.Network, error)
	// Logger may be nil.
	Logger *slog.Logger
}

func (c Config) logger() *slog.Logger { return cmp.Or(c.Logger, slog.New(slog.DiscardHandler)) }

// Device has joined a strand, though it may since have been removed. It is safe for concurrent use.
type Device struct {
	records      *kv.Plain
	strand       *member.Strand
	contact      *contact.Contact
	outbox       *outbox.Outbox
	transactions *txn.Manager

	// steward runs [Device.adjust] after each change.
	steward    *task.Worker
	outlining  atomic.Bool
	announcing sync.Mutex
	// moving is held while the device goes to another history.
	moving task.LongLock
	// receiving says that all the parts are ready for messages.
	receiving atomic.Bool
}

// start runs a device whose key and membership are saved.
func start(c Config, key ed25519.PrivateKey, id ids.Strand, m *wire.Membership) (*Device, error) {
	d := &Device{records: &kv.Plain{Store: c.Records}, contact: new(contact.Contact), moving: task.NewLongLock()}
	d.steward = task.NewWorker(d.adjust)
	network, err := c.Connect(key, receiver{d})
	if err != nil {
		return nil, err
	}
	self := ids.DeviceOf(key)
	shared := &member.Device{
		Key: key, Self: self, Level: network.Level(self), Records: d.records, Network: network, Now: time.Now,
		Logger: c.logger(), Counts: departures{d}, TellsUnsent: true,
	}
	d.strand = member.Open(shared, id, m, member.Hooks{
		Changed: d.steward.Kick, Receive: d.route, LookUp: d.contact.LookUp,
		Heard:  func(_ ids.Device, s *wire.Standing) { d.contact.Heard(s) },
		Advice: func() string { return d.contact.Arbiter.Advice() },
	}, nil)
	if err := d.assemble(); err != nil {
		return nil, errors.Join(err, network.Close())
	}
	d.announce()
	d.receiving.Store(true)
	d.rouse()
	d.strand.Go(d.watchRelays)
	return d, nil
}

// assemble makes each part from those that it uses.
func (d *Device) assemble() (err error) {
	s, c, own := d.strand, d.contact, &txn.NoCopy{Strand: d.strand}
	c.Strand, c.Update = s, d.announce
	if c.Submitter, err = txn.OpenSubmitter(s, own); err != nil {
		return err
	}
	c.Remote = txn.NewRemoteClient(s, c.Submitter.Heard)
	c.Offers, c.WaitApplied = task.NewLongLock(), func(ctx context.Context, _ uint64) error { return c.Remote.RenewOutline(ctx) }
	c.Presence = discovery.New(discovery.Options{
		Strand: s.ID, Self: s.Device.Self, Network: s.Device.Network, Now: s.Device.Now, Logger: s.Log,
		Introduce: s.Courier.Introduce, Changed: func(link.Circle) {},
	})
	c.Arbiter = c.NewArbiter(arbiter.Options{
		State: func() arbiter.State { return arbiter.State{Roster: s.Outline()} }, CatchUp: c.Remote.RenewOutline,
		Move: func(_ context.Context, m arbiter.Move) error { return d.move(m, &own.LastCommit) },
	})
	d.outbox, d.transactions = c.Submitter.Outbox, txn.New(c.Submitter, c.Remote, own)
	return c.Live().Load()
}

// departures tells the outbox what has left the device, and counts nothing.
type departures struct{ *Device }

func (departures) Observe(error, time.Duration) {}

func (d departures) Sent(e *wire.Envelope) {
	if d.receiving.Load() {
		d.outbox.NoteSent(e)
	}
}

// ID returns the device's identity.
func (d *Device) ID() ids.Device { return d.strand.Device.Self }

// Member returns the member for whom the device acts.
func (d *Device) Member() string { return d.strand.Membership().GetMember() }

// Strand returns the strand's id and name.
func (d *Device) Strand() (ids.Strand, string) { return d.strand.ID, d.strand.Membership().GetName() }

// Live returns the live queries. Once any is kept, [live.Queries.Reach] must precede the showing of every other read.
func (d *Device) Live() *live.Queries { return d.contact.Live() }

// Removed reports whether the device knows that it is no longer a member.
func (d *Device) Removed() bool { return d.strand.Removed() }

// Suspend closes every socket. Writes can still be queued.
func (d *Device) Suspend() {
	d.strand.Device.Suspended.Store(true)
	d.rouse()
	d.strand.Device.Network.Suspend()
}

// Resume reverses Suspend.
func (d *Device) Resume() {
	d.strand.Device.Network.Resume()
	d.strand.Device.Suspended.Store(false)
	d.rouse()
}

// NetworkChanged says that the device is on another network, or has slept.
func (d *Device) NetworkChanged() {
	d.strand.Device.Network.Changed()
	d.rouse()
}

// rouse has the device look for its voters afresh, and go on with whatever is left to do once it is awake.
func (d *Device) rouse() {
	d.strand.Device.NetworkChanged.Broadcast()
	d.strand.Courier.Forget()
	d.outbox.Kick()
	d.steward.Kick()
}

// Close stops the device. Transactions still in doubt go to the outbox first. It leaves the records open.
func (d *Device) Close() error {
	d.strand.Cancel(member.ErrClosed)
	d.receiving.Store(false)
	d.steward.Close()
	d.outbox.Close()
	d.strand.Wait()
	return d.strand.Device.Network.Close()
}
