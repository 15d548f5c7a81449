package main

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"log/slog"
	"os"
	"slices"
	"syscall/js"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/device/light"
	"github.com/strandline/strandline/internal/network/datagram"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/mesh"
	"github.com/strandline/strandline/internal/network/relayaddr"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/trust/invite"
	"github.com/strandline/strandline/internal/trust/roster"
)

// service holds the device, which is nil until it has joined.
type service struct {
	life   context.Context
	host   js.Value
	config light.Config
	// readingKey keeps an earlier key for all strands from overtaking a later one.
	readingKey task.LongLock
	// lock guards the rest, and is held for the whole of a join.
	lock   task.LongLock
	device *light.Device
	// broken is why the records could not be opened. Nothing may then replace them.
	broken error
}

func newService(life context.Context, host js.Value) *service {
	log := slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelWarn}))
	web := func(ctx context.Context, url string) (*datagram.Stream, error) { return dial(ctx, host, url) }
	connect := func(key ed25519.PrivateKey, h link.Handler) (link.Network, error) {
		return mesh.New(key, h, mesh.Options{Web: web, Logger: log})
	}
	s := &service{
		life: life, host: host, config: light.Config{Records: loadRecords(host), Connect: connect, Logger: log}, lock: task.NewLongLock(), readingKey: task.NewLongLock(),
	}
	s.lock.Lock()
	go func() {
		defer s.lock.Unlock()
		s.open()
	}()
	return s
}

// open starts the device that the records hold, if they hold one. The caller holds s.lock.
func (s *service) open() {
	var err error
	s.broken = nil
	if s.device, err = light.Open(s.life, s.config); err == nil {
		go s.readKeyForAll(s.life, s.device) //nolint:errcheck // the next start tries again
		return
	} else if errors.Is(err, failure.NotFound) || s.life.Err() != nil {
		return
	}
	s.config.Logger.Warn("the device can't start", "error", err)
	if failure.From(err).Code == failure.Internal || light.HasJoined(s.config.Records) { // any other is of a join, which can be repeated
		s.broken = err
	}
}

func (s *service) close() {
	s.lock.Lock()
	defer s.lock.Unlock()
	if s.device != nil {
		_ = s.device.Close() // the worker has cut it off from its records and sockets
	}
	s.device = nil
}

var errNotJoined = failure.New(failure.NotFound, "this browser has joined no strand: it needs a link")

// serve does one of the Operations of protocol.ts.
func (s *service) serve(op string, c call) (any, error) {
	if forSite := siteOperations[op]; forSite != nil {
		return forSite(s, c)
	}
	if err := s.lock.LockUnless(c.ctx); err != nil {
		return nil, c.doubtIfRepeated(op, err)
	}
	if s.broken != nil { // it may have lacked only the room to mend them
		s.open()
	}
	d, broken := s.device, s.broken
	if onDevice := deviceOperations[op]; onDevice != nil {
		if s.lock.Unlock(); d == nil {
			return nil, c.doubtIfRepeated(op, cmp.Or[error](broken, errNotJoined))
		}
		value, err := onDevice(d, c)
		return value, c.doubtIfRepeated(op, err)
	}
	defer s.lock.Unlock()
	switch {
	case broken != nil:
		return nil, broken
	case op == "membership":
		return s.membership(), nil
	case admissions[op] != nil:
		err := admissions[op](s, c)
		return s.membership(), c.doubtIfRepeated(op, err)
	case op == "offerKey" && d != nil:
		return nil, s.offerKey(c.ctx, true)
	case op == "erase":
		return nil, s.erase()
	}
	return nil, failure.New(failure.UpgradeRequired, "another tab runs an older version of this page: close it")
}

func (s *service) membership() any {
	if s.device == nil {
		return js.Undefined()
	}
	id, name := s.device.Strand()
	return object{
		"strand": name, "strandId": id.String(), "member": s.device.Member(), "device": s.device.ID().String(),
		"removed": s.device.Removed(), "confined": s.device.Confined(), "hasKey": s.device.HasKey(), "deleted": s.device.Deleted(),
	}
}

func linkTo(l invite.Link) object {
	return object{
		"strand": l.Name, "strandId": l.Strand.String(), "can": l.Caps, "expires": timeTo(l.Expires), "device": l.Device, "member": unlessZero(l.Member),
	}
}

func (s *service) join(c call) error {
	text := textIn(c.args, "link")
	l, err := invite.Parse(text)
	if key := textIn(c.args, "recoveryKey"); key != "" {
		if l, err = invite.Recover(key, text); err == nil {
			text = l.String() // its redemption removes the lost device, unless that is a voter, which no browser can replace
		}
	}
	if err != nil {
		return err
	}
	if s.device != nil && c.again {
		if joined, _ := s.device.Strand(); joined == l.Strand {
			return nil
		}
	}
	if !slices.ContainsFunc(l.Relays, relayaddr.TakesBrowsers) {
		return failure.New(failure.InviteInvalid, "none of the link's relays takes browsers, so it has not been used: the strand needs one that runs with --web")
	}
	d, err := light.Join(c.ctx, s.config, text, textIn(c.args, "as"))
	return s.admitted(c, d, err)
}

// admissions are the operations that give the service its device.
var admissions = map[string]func(*service, call) error{"join": (*service).join, "create": (*service).create, "return": (*service).returnTo}

// admitted takes the result of one. The device has joined whatever becomes of the rest, and does that again by itself.
func (s *service) admitted(c call, d *light.Device, err error) error {
	if err == nil {
		s.device = d
		_ = d.Sync(c.ctx) // to learn whether it is confined
		_ = s.offerKey(c.ctx, false)
	}
	return err
}

// erase lets a browser whose device was removed begin again, with a new key.
func (s *service) erase() error {
	switch d := s.device; {
	case d == nil:
		return nil
	case !d.Removed():
		return failure.New(failure.Invalid, "this device is still a member: remove it first")
	case d.Outbox().Waiting() > 0:
		return failure.New(failure.Invalid, "%d queued writes have yet to get their verdicts", d.Outbox().Waiting())
	}
	closed := s.device.Close()
	all := s.config.Records.NewBatch()
	all.DeleteRange([]byte{0}, []byte{0xff})
	s.device, s.broken = nil, all.Commit(true)
	return errors.Join(s.broken, closed)
}

func issue(d *light.Device, c call) (any, error) {
	can, badCaps := caps.ParseInput(textIn(c.args, "can"))
	page, badPage := invite.ParsePage(textIn(c.args, "page"))
	if err := cmp.Or(badCaps, badPage); err != nil {
		return nil, err
	}
	offer := roster.Offer{
		Kind: roster.NewMember, Caps: can, Role: textIn(c.args, "role"), Name: textIn(c.args, "name"), For: textIn(c.args, "for"),
		Lifetime: cmp.Or(time.Duration(min(numberIn(c.args, "lifetimeMs"), 1e12))*time.Millisecond, invite.Lifetime),
	}
	if c.args.Get("device").Equal(js.ValueOf(true)) || offer.For != "" {
		offer.Kind = roster.NewDevice
	}
	l, err := d.Invite(c.ctx, wire.AutomaticKey+c.automaticKey, offer)
	if err != nil {
		return nil, err
	}
	invitation := linkTo(l)
	invitation["id"], invitation["link"] = l.ID(), l.On(page)
	return invitation, nil
}

func follow(d *light.Device, c call) (any, error) {
	l, err := invite.Parse(textIn(c.args, "link"))
	if address, ok := invite.ParseAddress(textIn(c.args, "link")); ok && err != nil {
		l = address
	} else if err != nil {
		return nil, err
	}
	return nil, d.Follow(c.ctx, l)
}
