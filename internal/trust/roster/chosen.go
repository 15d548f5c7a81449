package roster

import (
	"cmp"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/level"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/trust/council"
)

// A choice that reopens a history may remove members and devices. A voter can't go in one commit, since its removal could
// wait on its own vote. So the choice takes its storage and lists it as leaving, and the history takes nothing but changes
// of storage and removals until another voter has finished the job. The leaver thus sees no write from after the choice.

var errLeaving = failure.New(failure.Overloaded, "the strand takes no writes until the storage devices that were removed by a choice of history, or by a recovery key, "+
	"have lost their seats. That needs a majority of its other storage devices, so remove any that are dead. If all are, first grant storage to another device")

// Leaving returns the ids of the members and devices that a choice or a personal key has yet to finish removing. r may be nil.
func (r *Roster) Leaving() []string {
	if r == nil {
		return nil
	}
	return r.Closure.GetLeaving()
}

// IsLeaving reports whether a device is, or belongs to, one of those.
func (r *Roster) IsLeaving(d Device) bool {
	return slices.ContainsFunc(r.Leaving(), func(id string) bool { return id == d.Member || id == d.ID.String() })
}

// HasGone reports whether a member or device has been removed. A name goes with its member, so an unknown one has too.
func (r *Roster) HasGone(who string) bool {
	t, err := r.Find(who)
	return err == nil && r.gone(t) || errors.Is(err, failure.NotFound)
}

// RemovableByChoice returns the members and devices that some names stand for, if a choice can remove them all.
// It leaves out those that are gone already.
func (r *Roster) RemovableByChoice(names []string) (Targets, error) {
	var targets Targets
	for _, who := range names {
		t, err := r.Find(who)
		if err != nil {
			return nil, err
		} else if !r.gone(t) && !slices.Contains(targets, t) {
			targets = append(targets, t)
		}
	}
	staying := r.Active(func(d Device) bool { return !targets.Has(d) && !r.IsLeaving(d) })
	switch hasStorage := len(r.Active(func(d Device) bool { return targets.Has(d) && d.Storage })) > 0; {
	case len(targets) == 0:
		return nil, nil
	case r.Level < level.Strict || hasStorage && r.Level < level.Ledger:
		return nil, failure.New(failure.UpgradeRequired, "that history's storage can't remove them with a choice until it is upgraded")
	case hasStorage && !slices.ContainsFunc(staying, func(d Device) bool { return d.Storage && d.Seat != 0 }):
		return nil, failure.New(failure.Invalid, "that history can't go on without them, since no other device has storage there")
	case !slices.ContainsFunc(staying, func(d Device) bool { return r.Members.Get(d.Member).Caps.Has(caps.Admin) }):
		return nil, errNoAdmin
	}
	return targets, nil
}

// Targets are several members or devices.
type Targets []Target

// Has reports whether a device is, or belongs to, one of them.
func (ts Targets) Has(d Device) bool {
	return slices.ContainsFunc(ts, func(t Target) bool { return t.has(d) })
}

// IDs names them in a way that can't come to mean another.
func (ts Targets) IDs() (ids []string) {
	for _, t := range ts {
		ids = append(ids, t.id())
	}
	return ids
}

func (t Target) id() string {
	if t.Device.IsZero() {
		return t.Member
	}
	return t.Device.String()
}

func (c *change) removeByChoice(choice *wire.Choice) error {
	if len(choice.GetRemove()) > 0 && !slices.ContainsFunc(council.Removers(c.Strand, choice), c.MayRecover) {
		return failure.New(failure.Forbidden, "no admin has signed the choice's removals")
	}
	targets, err := c.RemovableByChoice(choice.GetRemove())
	if err != nil {
		return err
	}
	voters := c.Active(func(d Device) bool { return targets.Has(d) && (d.Storage || c.Seated(d.ID)) })
	if err := c.takeStorage(targets.Has); err != nil {
		return err
	}
	leaving := slices.Clone(c.Leaving())
	for _, t := range targets {
		if err := cmp.Or(c.release(t), c.cancelInvitations(t), c.endKeysOf(t)); err != nil { // with a recovery key, a leaver could still close the history
			return err
		} else if slices.ContainsFunc(voters, t.has) {
			leaving = append(leaving, t.id())
		} else if err := c.expel(t); err != nil {
			return err
		}
	}
	return c.setLeaving(leaving)
}

// setLeaving lists those of some members and devices that have yet to be removed.
func (c *change) setLeaving(ids []string) error {
	if len(ids) == 0 {
		return nil
	}
	c.Closure = cmp.Or(proto.CloneOf(c.Closure), new(wire.Closure))
	c.Closure.Leaving = slices.DeleteFunc(slices.Clone(ids), func(id string) bool {
		t, err := c.Find(id)
		return err != nil || c.gone(t)
	})
	return c.saveSettings(c.db)
}
