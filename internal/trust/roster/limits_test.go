package roster

import (
	"fmt"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/sql/programs"
)

func TestANameIsNobodysID(t *testing.T) {
	w := newWorld(t)
	w.join("bob", "write")
	l, later := w.link("root", member("write")), w.link("root", member("write"))
	for _, id := range []string{w.roster().Devices.Get(device("bob")).Member, device("bob").String(), device("yet to join").String()} {
		w.is(w.do("eve", Redeem(l, key("eve"), id)), failure.Invalid)
	}
	w.ok(w.do("eve", Redeem(l, key("eve"), memberID(later.PublicKey()))))
	w.is(w.redeem("cy", later), failure.InviteInvalid)
}

func TestARecoveryKeyWorksAtTheLimitOfDevices(t *testing.T) {
	w := newWorld(t)
	for i := 1; i < maxDevicesPerMember; i++ {
		w.ok(w.redeem(fmt.Sprint("phone", i), w.link("root", Offer{Kind: NewDevice})))
	}
	w.is(w.redeem("another", w.link("root", Offer{Kind: NewDevice})), failure.TooLarge)
	w.ok(w.redeem("replacement", w.link("root", recoveryKey)))
}

func TestAMemberCannotUseUpTheAdminsDevices(t *testing.T) {
	w := newWorld(t)
	w.join("eve", "read,devices")
	eve := w.roster().Devices.Get(device("eve")).Member
	w.ok(w.writer.System(func(s programs.System) error {
		for i := range maxDevices - 2 {
			id := device(fmt.Sprint("gone", i)).String()
			w.ok(s.Exec(`INSERT INTO strand_devices VALUES (?1, ?2, 0, 0, ?2, 0, 0)`, id, eve))
			w.ok(s.Exec(`INSERT INTO strand_private_devices VALUES (?, 0, NULL, 0, 0, 0)`, id))
		}
		return nil
	}))
	w.is(w.redeem("another", w.link("eve", Offer{Kind: NewDevice})), failure.TooLarge)
	w.join("ada", "write")
}

func TestALinkAgesWhileTheVotersAreOffAfterAClockWasCorrected(t *testing.T) {
	for _, voters := range []int{1, 3} {
		for off, want := range map[time.Duration]error{time.Minute: nil, 2 * time.Hour: failure.InviteExpired} {
			w := newWorld(t)
			wall, l := w.now, w.link("root", member("write"))
			ahead := wall.Add(24 * time.Hour)
			apply := func(actor string, op []byte, sole SoleClock) error {
				w.position++
				c, r := Context{Strand: strand, Actor: device(actor), Now: ahead, Latest: wall, Sole: sole, Position: w.position}, w.roster()
				return w.writer.System(func(s programs.System) error { _, err := r.Apply(s, c, op); return err })
			}
			l.Key = key("made after the jump")
			offer := Offer{Kind: NewMember, Key: l.PublicKey(), Lifetime: time.Hour}
			w.ok(apply("root", Invite(offer), SoleClock{Steady: ahead, Relays: []time.Time{wall}}))
			wall = wall.Add(off)
			var sole SoleClock
			if voters == 1 {
				sole = SoleClock{Steady: ahead, LeadsSince: w.position, Relays: []time.Time{wall}}
			}
			w.is(apply("bob", Redeem(l, key("bob"), "bob"), sole), want)
		}
	}
}

func TestALinkSurvivesAMoveToAnOnlyVoterWhoseClockWasOnceAhead(t *testing.T) {
	const day = 24 * time.Hour
	for name, c := range map[string]struct {
		timedBy   ids.Device
		restarted bool
		relays    []time.Duration // how far ahead of the voter's wall clock
		want      error
	}{
		"timed by another only voter":      {device("founder"), false, []time.Duration{0}, nil},
		"timed by several voters":          {ids.Device{}, false, []time.Duration{0}, nil},
		"the relay bears the lead out":     {device("founder"), false, []time.Duration{day}, failure.InviteExpired},
		"restarted since":                  {device("founder"), true, []time.Duration{0}, failure.InviteExpired},
		"there is no relay to ask":         {device("founder"), false, nil, failure.InviteExpired},
		"set back together with its relay": {device("server"), false, []time.Duration{0}, failure.InviteExpired},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			l := w.link("root", member("write"))
			apply := func(actor string, op []byte, sole SoleClock) error {
				w.position++
				c, r := Context{Strand: strand, Actor: device(actor), Now: w.now, Latest: w.now, Sole: sole, Position: w.position}, w.roster()
				return w.writer.System(func(s programs.System) error { _, err := r.Apply(s, c, op); return err })
			}
			l.Key = key("made before the move")
			offer := Offer{Kind: NewMember, Key: l.PublicKey(), Lifetime: time.Hour}
			w.ok(apply("root", Invite(offer), SoleClock{Voter: c.timedBy}))
			sole := SoleClock{Voter: device("server"), Steady: w.now.Add(day), LeadsSince: w.position}
			if c.restarted {
				sole.VotesSince = w.position
			}
			for _, ahead := range c.relays {
				sole.Relays = append(sole.Relays, w.now.Add(ahead))
			}
			w.is(apply("bob", Redeem(l, key("bob"), "bob"), sole), c.want)
		})
	}
}

func TestOneFastClockKeepsNoHostOut(t *testing.T) {
	w := newWorld(t)
	w.ahead = -30 * 24 * time.Hour
	first, second := w.link("root", Offer{Kind: NewHost}), w.link("root", Offer{Kind: NewHost})
	w.ok(w.redeem("host", first))
	w.ahead *= 2
	w.is(w.redeem("late", second), failure.Overloaded)
}
