package light

import (
	"bytes"
	"context"
	"errors"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/disk/kv"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/state/member"
	"github.com/strandline/strandline/internal/strands/poolclient"
	"github.com/strandline/strandline/internal/trust/invite"
	"github.com/strandline/strandline/internal/trust/roster"
)

// errand is a network with a key of its own, which only makes calls. So it displaces no device at a relay.
type errand struct{ *member.Device }

func (e errand) Receive(from ids.Device, lane link.Lane, message []byte) {
	if m := new(wire.Envelope); lane != link.Early && wire.Unmarshal(message, m) == nil && m.GetReply() != nil {
		e.Answered(from, m.GetReply())
	}
}

func (errand) Displaced()                   {}
func (errand) Observe(error, time.Duration) {}
func (errand) Sent(*wire.Envelope)          {}

// atPool finds a pool by its address, and asks something of it.
func (c Config) atPool(ctx context.Context, address string, ask func(poolclient.Pool, *member.Device) error) error {
	l, err := invite.ParsePoolAddress(address)
	if err != nil {
		return err
	}
	key := invite.NewKey()
	d := &member.Device{Key: key, Self: ids.DeviceOf(key), Records: &kv.Plain{Store: c.Records}, Now: time.Now, Logger: c.logger(), Counts: errand{}}
	if d.Network, err = c.Connect(key, errand{d}); err != nil {
		return err
	}
	defer d.Network.Close()
	d.Level = d.Network.Level(d.Self)
	p, err := poolclient.Find(ctx, d, l, nil)
	if err != nil {
		return err
	}
	return ask(p, d)
}

// foundingKey holds the last host that the device has asked to found a strand.
var foundingKey = []byte{'f'}

// Create has a pool found a strand, and starts a device as its admin. It takes the Admin of the commission from the records.
// After unknown_outcome, repeat it with the same name.
func Create(ctx context.Context, c Config, pool string, what poolclient.Commission) (_ *Device, err error) {
	if HasJoined(c.Records) {
		return nil, failure.New(failure.Invalid, "this device belongs to a strand already: open one of another name for the new strand")
	}
	if what.Admin, err = loadKey(c.Records); err != nil {
		return nil, err
	}
	var address string
	err = c.atPool(ctx, pool, func(p poolclient.Pool, d *member.Device) (err error) {
		address, err = p.Found(ctx, d, what, foundingHost(c.Records), func(host ids.Device) error {
			batch := c.Records.NewBatch()
			batch.Set(foundingKey, host[:])
			return batch.Commit(true)
		})
		return err
	})
	if err != nil {
		return nil, err
	}
	l, ok := invite.ParseAddress(address)
	if !ok || l.Strand != what.StrandAt(foundingHost(c.Records)) {
		return nil, errors.New("the pool's host has given another strand's address")
	}
	d, err := Join(ctx, c, l.String(), "") // a member's redemption needs no invitation
	if err != nil {
		return nil, failure.Unfinished(err, "the pool has founded the strand, but this device has yet to reach it: %v. Repeat the call with the same name", err)
	}
	return d, nil
}

func foundingHost(records kv.Store) ids.Device {
	saved, _ := records.Get(foundingKey) // at worst a second host founds the strand
	host, _ := ids.DeviceFrom(saved)
	return host
}

// Created reports whether the device's strand is the one that [Create] has founded under a name.
func (d *Device) Created(name string) bool {
	return poolclient.Commission{Admin: d.strand.Device.Key, Name: name}.StrandAt(foundingHost(d.records)) == d.strand.ID
}

// FindStrands is [poolclient.Pool.FindStrands] for a pool's address and a key on paper. The records need hold no device.
func FindStrands(ctx context.Context, c Config, pool, key string) (found []poolclient.FoundStrand, err error) {
	_, private, err := invite.ParseKeyForAll(key)
	if err != nil {
		return nil, err
	}
	err = c.atPool(ctx, pool, func(p poolclient.Pool, d *member.Device) (err error) {
		found, err = p.FindStrands(ctx, d, private)
		return err
	})
	return found, err
}

// Return is [Join] for a strand that [FindStrands] has found. It can be repeated, with a new search.
func Return(ctx context.Context, c Config, found poolclient.FoundStrand, key string) (*Device, error) {
	own, err := loadKey(c.Records)
	if err != nil {
		return nil, err
	} else if err := found.Refusal(ids.DeviceOf(own)); err != nil {
		return nil, err
	} else if found.GetAddress() == "" { // an earlier call has got this far
		return Open(ctx, c)
	}
	l, err := invite.Recover(key, found.GetAddress())
	if err != nil {
		return nil, err
	}
	return Join(ctx, c, l.String(), "")
}

// Return is for a device that is in the strand already. If an admin has let it in, the key only removes the lost one.
func (d *Device) Return(ctx context.Context, found poolclient.FoundStrand, key string) error {
	if err := found.Refusal(d.ID()); err != nil {
		return err
	} else if d.Removed() {
		return poolclient.ErrLeftSince
	} else if found.GetAddress() == "" {
		return nil
	}
	l, err := invite.Recover(key, found.GetAddress())
	if err == nil {
		_, err = d.contact.Redeem(ctx, roster.Redeem(l, d.strand.Device.Key, ""), 0)
	}
	if err == nil {
		err = d.contact.Remote.RenewOutline(ctx)
	}
	if err != nil {
		return err
	}
	self := d.ID()
	if used, _ := d.strand.Outline().FindKey(invite.PersonalID(l.Strand, l.ID())); !bytes.Equal(used.GetUsedBy(), self[:]) {
		return failure.New(failure.Invalid, "this device is already a member of the strand; the recovery key is still unused, and has removed no device")
	}
	return nil
}
