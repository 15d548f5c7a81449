package roster

import (
	"errors"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/uptime"
	"github.com/strandline/strandline/internal/sql/programs"
)

// clocks says how far each is ahead of the real time. The strand's time is never behind what it has been.
type clocks struct {
	strand, voter time.Duration
	relays        []time.Duration
	several       bool // voters, whose median is voter
	sameLeader    bool
	boot          uint64 // of the leader's machine
	undecided     bool   // only the wrong clock and a right one are in touch
}

// redeemAfter makes a link for an hour, and redeems it once so much real time has passed.
func redeemAfter(t *testing.T, passed time.Duration, atIssue, later clocks) (*world, error) {
	w := newWorld(t)
	l, actual, reached := w.link("root", member("write")), w.now.Add(48*time.Hour), w.now
	apply := func(actor string, op []byte, k clocks) error {
		for _, ahead := range []time.Duration{k.strand, k.voter} {
			if at := actual.Add(ahead); at.After(reached) {
				reached = at
			}
		}
		sole := SoleClock{Uptime: uptime.Reading{Boot: k.boot, Elapsed: actual.Sub(w.now)}}
		if !k.several {
			sole.Voter, sole.Steady = device("root"), reached
		}
		if !k.sameLeader {
			sole.LeadsSince = w.position
		}
		for _, ahead := range k.relays {
			sole.Relays = append(sole.Relays, actual.Add(ahead))
		}
		w.position++
		c := Context{Strand: strand, Actor: device(actor), Now: reached, Latest: actual.Add(k.voter), Sole: sole, ActorsClock: actual, Position: w.position}
		if c.Earliest = c.Latest; k.undecided {
			c.Earliest = actual
		}
		r := w.roster()
		return w.writer.System(func(s programs.System) error { _, err := r.Apply(s, c, op); return err })
	}
	l.Key = key("timed")
	w.ok(apply("root", Invite(Offer{Kind: NewMember, Key: l.PublicKey(), Lifetime: time.Hour}), atIssue))
	actual = actual.Add(passed)
	return w, apply("bob", Redeem(l, key("bob"), "bob"), later)
}

func TestALinkLastsItsLifetimeOverARestartThoughOneClockWasWrong(t *testing.T) {
	const lead, day = 40 * time.Minute, 24 * time.Hour
	one, two := []time.Duration{0}, []time.Duration{0, 0}
	for name, c := range map[string]struct{ atIssue, later clocks }{
		"a fast voter is corrected":          {clocks{voter: day, relays: two}, clocks{relays: two}},
		"and has one relay":                  {clocks{voter: day, relays: one}, clocks{relays: one}},
		"and then reaches none":              {clocks{voter: day, relays: two}, clocks{}},
		"and hands over to several":          {clocks{voter: lead, relays: two}, clocks{several: true}},
		"a voter stays fast":                 {clocks{voter: day, relays: two}, clocks{voter: day, relays: one}},
		"an only relay stays slow":           {clocks{relays: []time.Duration{-day}}, clocks{relays: []time.Duration{-day}}},
		"one of two relays is corrected":     {clocks{relays: []time.Duration{-day, 0}}, clocks{relays: two}},
		"the strand's time has an old lead":  {clocks{strand: lead, several: true}, clocks{several: true}},
		"and one voter made it in that time": {clocks{strand: lead, relays: one}, clocks{several: true}},
		"a fast voter is one of two left":    {clocks{strand: day, several: true}, clocks{voter: day, several: true, undecided: true}},
	} {
		t.Run(name, func(t *testing.T) {
			for passed, want := range map[time.Duration]error{59 * time.Minute: nil, 61 * time.Minute: failure.InviteExpired} {
				w, err := redeemAfter(t, passed, c.atIssue, c.later)
				w.is(err, want)
			}
		})
	}
}

// The same leader has no count of its own here, as when every voter's machine has slept.
func TestALinkEndsInTimeThoughNoOtherClockTimedIt(t *testing.T) {
	const lead = 40 * time.Minute
	_, alone := redeemAfter(t, 61*time.Minute, clocks{voter: lead}, clocks{})
	_, asleep := redeemAfter(t, 61*time.Minute, clocks{strand: lead, several: true}, clocks{several: true, sameLeader: true})
	if !errors.Is(alone, failure.InviteExpired) || !errors.Is(asleep, failure.InviteExpired) {
		t.Error("it gave", alone, "and", asleep)
	}
}

func TestALinkLastsOverARestartThoughTheOnlyRelayIsFast(t *testing.T) {
	fast := clocks{relays: []time.Duration{48 * time.Hour}}
	for passed, want := range map[time.Duration]error{59 * time.Minute: nil, 61 * time.Minute: failure.InviteExpired} {
		w, err := redeemAfter(t, passed, fast, fast)
		w.is(err, want)
	}
	w, err := redeemAfter(t, 61*time.Minute, fast, clocks{voter: -time.Hour, relays: []time.Duration{0}}) // the relay is corrected, and the voter set back
	w.is(err, failure.InviteExpired)
}

func TestALinkOfAnOnlyVoterWithASlowRelayLastsOnceThereAreSeveral(t *testing.T) {
	for passed, want := range map[time.Duration]error{59 * time.Minute: nil, 61 * time.Minute: failure.InviteExpired} {
		w, err := redeemAfter(t, passed, clocks{relays: []time.Duration{-2 * time.Hour}, boot: 1}, clocks{several: true, sameLeader: true, boot: 1})
		w.is(err, want)
	}
}

func TestALinkThatOneClockTimedLastsItsLifetimeUntilTheMachineReboots(t *testing.T) {
	for _, lead := range []time.Duration{0, 40 * time.Minute} {
		for _, test := range []struct {
			passed time.Duration
			boot   uint64
			want   error
		}{{59 * time.Minute, 1, nil}, {61 * time.Minute, 1, errExpired}, {time.Minute, 2, errUntimed}} {
			if _, err := redeemAfter(t, test.passed, clocks{voter: lead, boot: 1}, clocks{boot: test.boot}); !errors.Is(err, test.want) {
				t.Errorf("with a lead of %v, %+v gave %v", lead, test, err)
			}
		}
	}
}
