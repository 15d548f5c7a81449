package roster

import (
	"fmt"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/engine"
	"github.com/strandline/strandline/internal/failure"
)

func TestANameIsNobodysID(t *testing.T) {
	w := newWorld(t)
	w.join("bob", "write")
	l, later := w.link("root", member("write")), w.link("root", member("write"))
	for _, id := range []string{w.roster().Devices[device("bob")].Member, device("bob").String(), device("yet to join").String()} {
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
	eve := w.roster().Devices[device("eve")].Member
	w.ok(w.writer.System(func(s engine.System) error {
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
				return w.writer.System(func(s engine.System) error { _, err := r.Apply(s, c, op); return err })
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
