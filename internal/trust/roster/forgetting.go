package roster

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/strandline/strandline/internal/basics/invariant"
	"github.com/strandline/strandline/internal/basics/level"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/trust/roster/rosterpb"
)

// Forgetting makes the idempotency keys free that were spent by a time, for writes that are made once its position has committed.
// Its zero value frees none.
type Forgetting struct {
	Position uint64
	// SpentBy is by the strand's clock, in Unix seconds.
	SpentBy int64
	// Inherited says that it stands for the keys that the levels below 4 dropped by themselves. It may have been made long after
	// its position had committed, so a device can follow it and never have heard of it.
	Inherited bool `json:",omitempty"`
	// LeaptTo is where the positions have leapt after an inherited one, or 0 if they have yet to.
	// No history gave out so high a position before SpentBy, not even one that a rollback has lost.
	// A horizon that replaces it keeps this and the next, since a rollback can bring it back.
	LeaptTo uint64 `json:",omitempty"`
	// LeaptAgainTo is where the next leap has led, which passed the positions that a lost history of level 3 may have leapt to.
	LeaptAgainTo uint64 `json:",omitempty"`
}

// IsShownBy reports whether a device that has heard of a position has thereby heard of the strand since the forgetting.
func (f Forgetting) IsShownBy(position uint64) bool {
	return f.Inherited && f.LeaptTo != 0 && position >= f.LeaptTo
}

// replacing returns it as the horizon after another.
func (f Forgetting) replacing(horizon Forgetting) Forgetting {
	f.LeaptTo, f.LeaptAgainTo = horizon.LeaptTo, horizon.LeaptAgainTo
	return f
}

// Mark tells it from any other, in any history, and from one that has its position after a rollback. The zero value's is 0.
func (f Forgetting) Mark() uint64 {
	if f.Position == 0 {
		return 0
	}
	return xxh3.Hash(binary.AppendVarint(binary.AppendUvarint(nil, f.Position), f.SpentBy))
}

// Forgettings are in order. The first is the horizon: the keys that it freed may be gone. Those that later ones freed are
// still kept, for the writes that were made before. Rosters share the list, so it is never changed.
type Forgettings []Forgetting

// Horizon returns the last forgetting whose keys may be gone.
func (f Forgettings) Horizon() Forgetting {
	if len(f) == 0 {
		return Forgetting{}
	}
	return f[0]
}

// Latest returns the forgetting that holds for a write which is made now.
func (f Forgettings) Latest() Forgetting { return f[max(len(f)-1, 0):].Horizon() }

// Marks returns those of the horizon and the latest. A strand that has since gone back a little still has the first,
// and one that has gone on the second.
func (f Forgettings) Marks() []uint64 {
	if len(f) == 0 {
		return nil
	}
	return slices.Compact([]uint64{f.Horizon().Mark(), f.Latest().Mark()})
}

// At returns the forgetting that holds for a write which was made after a position, or false if that is before the horizon.
func (f Forgettings) At(position uint64) (_ Forgetting, ok bool) {
	for _, forgetting := range slices.Backward(f) {
		if forgetting.Position <= position {
			return forgetting, true
		}
	}
	return Forgetting{}, len(f) == 0
}

// Once returns the list after an admin's commit has forgotten all that is spent.
func (f Forgettings) Once(position uint64, now time.Time) Forgettings {
	return Forgettings{Forgetting{Position: position, SpentBy: max(now.Unix(), f.Latest().SpentBy)}.replacing(f.Horizon())}
}

// stepsPerLife is how often a standing order frees keys.
const stepsPerLife = 8

// IsStepDue reports whether a standing order should act.
func (f Forgettings) IsStepDue(now time.Time, life time.Duration) bool {
	return now.Add(-life/stepsPerLife).Unix() >= f.Latest().SpentBy
}

// Step returns the list after a standing order has acted at a commit. The horizon stays a life behind, so that only
// a device which has been away for that long is refused anything. If it is held, it stays where it is.
func (f Forgettings) Step(position uint64, now time.Time, life time.Duration, isHeld bool) Forgettings {
	if len(f) == 0 {
		f = Forgettings{{}}
	}
	horizon := f[0]
	for len(f) > 1 && f[1].SpentBy <= now.Add(-life).Unix() {
		f = f[1:]
	}
	if !isHeld {
		horizon = f[0].replacing(horizon)
	}
	return slices.Concat(Forgettings{horizon}, f[1:], Forgettings{{Position: position, SpentBy: now.Unix()}})
}

// NeedsLeap reports whether a device of some level can queue writes only once it has heard of a position beyond the leap.
func (f Forgettings) NeedsLeap(l level.Level) bool {
	return l < level.Ledger && f.Horizon().LeaptTo != 0
}

func decodeForgettings(stored []*rosterpb.Forgetting) (f Forgettings) {
	for _, m := range stored {
		f = append(f, Forgetting{m.GetPosition(), m.GetSpentBy(), m.GetInherited(), m.GetLeaptTo(), m.GetLeaptAgainTo()})
	}
	return f
}

func (f Forgettings) encode() (stored []*rosterpb.Forgetting) {
	for _, forgetting := range f {
		stored = append(stored, &rosterpb.Forgetting{
			Position: forgetting.Position, SpentBy: forgetting.SpentBy, Inherited: forgetting.Inherited, LeaptTo: forgetting.LeaptTo, LeaptAgainTo: forgetting.LeaptAgainTo,
		})
	}
	return stored
}

// ForgetKeys makes every spent idempotency key free, and gives its room back.
func ForgetKeys() []byte {
	return encode(&rosterpb.Op{Change: &rosterpb.Op_ForgetKeys{ForgetKeys: true}})
}

// KeepForgettingKeys gives the standing order to forget keys once they are spent, or ends it.
func KeepForgettingKeys(on bool) []byte {
	return encode(&rosterpb.Op{Change: &rosterpb.Op_KeepForgettingKeys{KeepForgettingKeys: on}})
}

func (c *change) forgetKeys() error {
	if err := need(c.holds, caps.Admin, "forgetting keys"); err != nil {
		return err
	}
	c.Forgettings = c.Forgettings.Once(c.Position, c.Now)
	return c.saveSettings(c.db)
}

func (c *change) keepForgettingKeys(on bool) error {
	if err := need(c.holds, caps.Admin, "forgetting keys"); err != nil {
		return err
	}
	c.ForgetsKeys = on
	return c.saveSettings(c.db)
}

// NoteForgettings records those that the leader makes: for a standing order, or as the strand's level rises.
func (r *Roster) NoteForgettings(s programs.System, f Forgettings) (Outcome, error) {
	invariant.Check(len(r.Forgettings) == 0 || f.Latest().SpentBy >= r.Forgettings.Latest().SpentBy, "a key that has been forgotten stays forgotten")
	next := r.clone()
	next.Forgettings = f
	return Outcome{Roster: next}, next.saveSettings(s)
}
