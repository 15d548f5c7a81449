package roster

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/trust/invite"
)

func TestAnInvitationAdmitsOneDevice(t *testing.T) {
	w := newWorld(t)
	l := w.link("root", member(""))
	op := Redeem(l, key("ada"), "ada")
	w.is(w.do("eve", op), failure.InviteInvalid) // an overheard redemption is useless
	first, err := w.apply("ada", op)
	w.ok(err)
	w.holds("ada", "write")
	w.is(w.redeem("bob", l), failure.InviteUsed)

	w.now = w.now.Add(48 * time.Hour)
	again, err := w.apply("ada", op)
	if w.ok(err); !bytes.Equal(first, again) {
		t.Errorf("resuming gave member %s, and joining %s", again, first)
	}
	if r := w.roster(); len(r.Invitations) != 0 || !CheckConsent(device("ada"), strand, r.Devices.Get(device("ada")).Consent) {
		t.Errorf("after the redemption: %+v", r)
	}
	w.is(w.do("root", Invite(Offer{Key: l.PublicKey(), Kind: NewMember, Lifetime: time.Hour})), failure.Invalid)
	w.is(w.do("root", Revoke(l.ID())), failure.InviteUsed)
}

func TestInvitationsEnd(t *testing.T) {
	w := newWorld(t)
	w.join("ada", "write,invite")
	w.join("bob", "write,invite")
	revoked, orphaned, expiring := w.link("ada", member("")), w.link("ada", member("")), w.link("root", member(""))

	w.is(w.do("bob", Revoke(revoked.ID())), failure.Forbidden)
	w.is(w.do("ada", Revoke("nothing")), failure.NotFound)
	w.ok(w.do("ada", Revoke(revoked.ID())))
	w.is(w.redeem("cy", revoked), failure.InviteInvalid)

	w.ok(w.do("root", Remove("ada")))
	w.is(w.redeem("cy", orphaned), failure.InviteInvalid)

	w.now = w.now.Add(time.Hour)
	w.is(w.redeem("cy", expiring), failure.InviteExpired)
	w.link("root", member("")) // sweeps the expired one
	w.is(w.redeem("cy", expiring), failure.InviteExpired)
	w.is(w.redeem("cy", invite.Link{Strand: strand, Key: key("home-made")}), failure.InviteInvalid)
	if n := len(w.roster().Invitations); n != 1 {
		t.Errorf("%d invitations are open, want 1", n)
	}
}

func TestInvitationsExpireWhileTheStrandsTimeStandsStill(t *testing.T) {
	w := newWorld(t)
	w.ahead = 1000 * time.Hour
	prompt, late := w.link("root", member("")), w.link("root", member(""))
	w.ahead -= time.Hour - time.Second
	w.ok(w.redeem("ada", prompt))
	w.ahead -= time.Second
	w.is(w.redeem("bob", late), failure.InviteExpired)
}

func TestAnInvitationOutlivesTheCorrectionOfASlowClock(t *testing.T) {
	w := newWorld(t)
	w.ahead = 36 * time.Hour
	l := w.link("root", member(""))
	w.ahead = 0
	w.ok(w.redeem("ada", l))
}

func TestNobodyGrantsMoreThanTheyHold(t *testing.T) {
	w := newWorld(t)
	w.join("ada", "insert:pay,invite")
	w.join("bob", "write")
	w.refuses("bob", member("read"), failure.Forbidden)
	w.refuses("eve", member("read"), failure.Forbidden)
	for _, can := range []string{"", "write", "insert:other", "update:pay", "storage", "admin", "devices", "schema"} {
		w.refuses("ada", member(can), failure.Forbidden)
	}
	w.refuses("ada", Offer{Kind: NewHost}, failure.Forbidden)
	w.is(w.do("ada", Grant("ada", caps.Of(caps.Admin))), failure.Forbidden)

	l := w.link("ada", member("insert:pay"))
	w.ok(w.do("root", Grant("ada", caps.MustParse("read,invite"))))
	w.is(w.redeem("cy", l), failure.InviteInvalid)
}

func TestDevices(t *testing.T) {
	w := newWorld(t)
	w.join("ada", "write,devices,storage")
	w.join("bob", "write")
	w.refuses("bob", Offer{Kind: NewDevice}, failure.Forbidden)
	w.refuses("ada", Offer{Kind: NewDevice, For: "root"}, failure.Forbidden)
	w.refuses("ada", Offer{Kind: NewDevice, Caps: caps.Of(caps.Admin)}, failure.Invalid)

	w.ok(w.redeem("ada's phone", w.link("ada", Offer{Kind: NewDevice})))
	w.holds("ada's phone", "write,devices") // storage is never inherited
	w.refuses("ada's phone", Offer{Kind: NewDevice, Caps: caps.Of(caps.Storage)}, failure.Forbidden)
	w.is(w.do("root", Grant("ada", caps.Of(caps.Storage))), failure.Invalid) // which device?

	pending := w.link("ada's phone", Offer{Kind: NewDevice})
	w.ok(w.do("ada", Remove(device("ada's phone").Short())))
	w.is(w.redeem("thief", pending), failure.InviteInvalid)

	w.ok(w.do("root", Remove(device("bob").String())))
	w.ok(w.redeem("bob's new phone", w.link("root", Offer{Kind: NewDevice, For: "bob"})))
	r := w.roster()
	if d := r.Devices.Get(device("bob's new phone")); d.Member != r.Devices.Get(device("bob")).Member || r.Members.Get(d.AddedBy).Name != "root" {
		t.Errorf("the replacement is %+v", d)
	}
	pending = w.link("root", Offer{Kind: NewDevice, For: "bob"})
	w.ok(w.do("root", Remove("bob")))
	w.is(w.redeem("bob's tablet", pending), failure.InviteInvalid)
}

func TestNames(t *testing.T) {
	w := newWorld(t)
	reserved := w.link("root", Offer{Kind: NewMember, Name: "Ada"})
	l := w.link("root", member(""))
	for _, name := range []string{"ROOT", " ada ", "\x1b[2J", "\xff"} {
		w.is(w.do("bob", Redeem(l, key("bob"), name)), failure.Invalid)
	}
	w.ok(w.redeem("root", l)) // a member is only told that it is one
	w.ok(w.redeem("someone", reserved))
	ada := w.roster().Devices.Get(device("someone")).Member
	w.is(w.do("bob", Redeem(l, key("bob"), ada)), failure.Invalid)
	w.ok(w.redeem("bob", l)) // none of those used the link up
	for _, who := range []string{"ada", ada, ada[:6], device("someone").String(), device("someone").Short()} {
		if got, err := w.roster().Find(who); err != nil || got.Member != ada {
			t.Errorf("Find(%q) = %v, %v", who, got, err)
		}
	}
}

func TestAVoterIsDemotedBeforeItIsRemoved(t *testing.T) {
	w := newWorld(t)
	w.join("ada", "admin")
	w.is(w.do("root", Unseat(Self)), failure.Forbidden) // the last storage device
	w.is(w.do("ada", TakeSeat(2, nil)), failure.Forbidden)
	w.ok(w.do("root", Grant("ada", caps.Of(caps.Storage))))
	w.holds("ada", "admin,storage")
	w.is(w.do("root", Unseat(Self)), failure.Overloaded) // ada holds no copy yet
	w.is(w.do("ada", TakeSeat(1, nil)), failure.Invalid)
	w.ok(w.do("ada", TakeSeat(2, nil)))

	w.seated[device("root")] = true
	w.is(w.do("root", Remove(Self)), failure.Overloaded)
	w.ok(w.do("root", Unseat(Self)))
	w.is(w.do("root", Remove(Self)), failure.Overloaded)
	w.seated[device("root")] = false
	w.ok(w.do("root", Remove(Self)))
	w.refuses("root", member(""), failure.Removed)
}

func TestTheLastAdminStays(t *testing.T) {
	w := newWorld(t)
	w.join("ada", "write,storage")
	w.ok(w.do("ada", TakeSeat(2, nil)))
	for _, op := range [][]byte{Unseat(Self), Remove(Self), Remove(device("root").String()), Grant("root", caps.Of(caps.Write))} {
		w.is(w.do("root", op), failure.Forbidden)
	}
	w.is(w.do("ada", Unseat("root")), failure.Forbidden)
	w.holds("root", "admin,storage")
}

func TestOnlyANewInvitationBringsADeviceBack(t *testing.T) {
	w := newWorld(t)
	first, spare := w.link("root", member("")), w.link("root", member(""))
	w.ok(w.redeem("ada", first))
	before := w.roster().Devices.Get(device("ada")).Member
	w.ok(w.do("ada", Remove(Self)))
	w.is(w.redeem("ada", first), failure.Removed)
	w.is(w.redeem("ada", spare), failure.Removed)
	w.join("ada", "read")
	w.holds("ada", "read")
	if r := w.roster(); r.Devices.Get(device("ada")).Member == before || !r.Members.Get(before).Removed {
		t.Error("the member's id was reused")
	}
}

func TestASleeperKeepsADiscoveryKey(t *testing.T) {
	w := newWorld(t)
	var known [][32]byte
	for i := range 20 {
		if i == 3 {
			w.join("sleeper", "read")
		}
		name := fmt.Sprint("guest ", i)
		w.join(name, "read")
		old := w.roster().DiscoveryKeys
		w.ok(w.do("root", Remove(name)))
		if slices.Contains(old, w.roster().DiscoveryKeys[0]) {
			t.Fatal("a removal kept the discovery key")
		}
		if i == 5 {
			known = w.roster().DiscoveryKeysOf(device("sleeper"))
		}
	}
	published := w.roster().DiscoveryKeys
	if len(published) != 3 || !slices.ContainsFunc(known, func(k [32]byte) bool { return slices.Contains(published, k) }) {
		t.Errorf("%d keys are published; want 3, one of them known to the sleeper", len(published))
	}
}

// A table takes the place of a built-in table-valued function of the same name.
func TestAMembersTableCannotObstructItsRemoval(t *testing.T) {
	w := newWorld(t)
	w.join("ada", "schema")
	w.ok(w.writer.System(func(s programs.System) error {
		return s.Exec(`CREATE TABLE json_each(v); CREATE TABLE json_tree(v); CREATE TABLE generate_series(v)`)
	}))
	w.ok(w.do("root", Remove("ada")))
}

func TestRelays(t *testing.T) {
	w := newWorld(t)
	w.join("ada", "write")
	w.is(w.do("ada", AddRelay(relayAt(2))), failure.Forbidden)
	w.is(w.do("root", AddRelay("example.org")), failure.Invalid)
	w.is(w.do("root", RemoveRelay(relayAt(1))), failure.Invalid)
	w.ok(w.do("root", AddRelay(relayAt(2))))
	w.ok(w.do("root", AddRelay(relayAt(2)+"/5")))
	w.is(w.do("ada", RemoveRelay(relayAt(1))), failure.Forbidden)
	w.ok(w.do("root", RemoveRelay("127.0.0.1:4001")))
	w.is(w.do("root", RemoveRelay(relayAt(1))), failure.NotFound)
	if got := w.roster().Relays; !slices.Equal(got, []string{relayAt(2) + "/5"}) {
		t.Errorf("relays are %q", got)
	}
}

func TestRecoverLeavesOneStorageDevice(t *testing.T) {
	w := newWorld(t)
	w.join("ada", "admin")
	w.ok(w.redeem("host", w.link("root", Offer{Kind: NewHost})))
	w.holds("host", "read,storage")
	by := func(name string) error {
		return w.writer.System(func(s programs.System) error { return Recover(s, device(name), device(name), 9) })
	}
	w.is(by("host"), failure.Forbidden)
	w.ok(by("ada"))
	if got := w.roster().Active(func(d Device) bool { return d.Storage || d.Seat != 0 }); len(got) != 1 || got[0].Seat != 9 {
		t.Errorf("storage is %+v", got)
	}
}

// check asserts what holds across any Op, whoever sent it.
func (w *world) check(before *Roster, actor ids.Device, err error) {
	w.Helper()
	if _, refused := errors.AsType[*failure.Error](err); err != nil && !refused {
		w.Fatalf("an Op broke the machinery: %v", err)
	}
	r := w.roster()
	if r.keepsAnAdmin(Target{}) != nil || len(r.Active(func(d Device) bool { return d.Storage && d.Seat != 0 })) == 0 {
		w.Fatal("the strand lost its last admin or storage device")
	}
	_, holds, _ := before.Authority(actor)
	for _, d := range r.Active(func(Device) bool { return true }) {
		_, now, _ := r.Authority(d.ID)
		_, had, absent := before.Authority(d.ID)
		if r.Members.Get(d.Member).Removed || absent == nil && !had.Covers(now) && !holds.Has(caps.Admin) {
			w.Fatalf("device %+v went from %s to %s", d, had, now)
		}
	}
	for _, v := range r.Invitations {
		if r.Devices.Get(v.IssuerDevice).Removed || r.Members.Get(v.Member).Removed {
			w.Fatalf("invitation %+v outlived a removal", v)
		}
	}
}

func TestRandomOpsKeepTheRules(t *testing.T) {
	names := rapid.SampledFrom([]string{"root", "root", "ada", "bob", "cy"})
	cans := rapid.Map(rapid.SampledFrom([]string{"", "read", "storage", "admin", "write,invite,devices", "invite,storage"}), caps.MustParse)
	rapid.Check(t, func(rt *rapid.T) {
		w := newWorld(t)
		links := []invite.Link{w.link("root", member("admin,storage"))}
		for range 40 {
			before, actor, who := w.roster(), names.Draw(rt, "actor"), names.Draw(rt, "who")
			if rapid.Bool().Draw(rt, "by device") {
				who = device(who).String()
			}
			var err error
			switch l := rapid.SampledFrom(links).Draw(rt, "link"); rapid.IntRange(0, 2).Draw(rt, "step") {
			case 0:
				l, err = w.offer(actor, Offer{Kind: rapid.SampledFrom([]Kind{NewMember, NewDevice, NewHost}).Draw(rt, "kind"), Caps: cans.Draw(rt, "can"), For: who})
				links = append(links, l)
			case 1:
				err = w.redeem(actor, l)
			default:
				ops := [][]byte{Revoke(l.ID()), Grant(who, cans.Draw(rt, "can")), Unseat(who), Remove(who), TakeSeat(w.position+1, nil)}
				err = w.do(actor, rapid.SampledFrom(ops).Draw(rt, "op"))
			}
			w.check(before, device(actor), err)
		}
	})
}

func FuzzApply(f *testing.F) {
	l := invite.Link{Strand: strand, Key: key("link 2")}
	for _, op := range [][]byte{
		Invite(Offer{Key: l.PublicKey(), Kind: NewDevice, Lifetime: time.Hour, For: "ada"}), Revoke(l.ID()), Redeem(l, key("eve"), "eve"),
		Grant("ada", caps.MustParse("admin,storage")), Unseat("root"), Remove("ada"), AddRelay(relayAt(2)), RemoveRelay(relayAt(1)), TakeSeat(5, nil),
		SetPool(ids.Strand{2}, []ids.Device{device("ada")}), Dismiss(device("root")), Drain(true),
	} {
		f.Add(op)
	}
	f.Fuzz(func(t *testing.T, op []byte) {
		w := newWorld(t)
		w.join("ada", "write,invite,devices")
		w.link("ada", member(""))
		for _, actor := range []string{"eve", "ada", "root"} {
			before := w.roster()
			err := w.do(actor, op)
			if w.check(before, device(actor), err); actor == "eve" && err == nil && !IsRedeem(op) {
				t.Fatal("a stranger changed the roster")
			}
		}
	})
}
