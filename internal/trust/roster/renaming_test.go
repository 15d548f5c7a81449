package roster

import (
	"testing"

	"github.com/strandline/strandline/internal/basics/failure"
)

func TestWhoMayTakeWhichName(t *testing.T) {
	w := newWorld(t)
	for _, name := range []string{"ada", "ben", "dana"} {
		w.join(name, "write")
	}
	w.link("root", Offer{Kind: NewMember, Name: "promised"})
	w.ok(w.do("root", Remove("dana")))
	w.is(w.do("ada", Rename("ben", "x")), failure.Forbidden)
	w.is(w.do("ada", Rename(Self, "Dana")), failure.Forbidden)
	for _, name := range []string{"", "BEN", "b\u0435n", "promised", "Host-1", "a\x1bb", device("ben").String()} {
		w.is(w.do("ada", Rename(Self, name)), failure.Invalid)
	}
	w.ok(w.do("ada", Rename(Self, "Ada")))
	w.ok(w.do("root", Rename("Ada", "Dana")))
	if target, err := w.roster().Find("Dana"); err != nil || target.Member != w.roster().Devices.Get(device("ada")).Member {
		t.Errorf("the new name finds %v, %v", target, err)
	}
	w.is(w.do("root", Rename("Ada", "x")), failure.NotFound)
}

func TestOnlyHostsAreNamedAsHosts(t *testing.T) {
	w := newWorld(t)
	w.refuses("root", Offer{Kind: NewMember, Name: "host-1"}, failure.Invalid)
	w.is(w.redeem("HOST-1", w.link("root", member(""))), failure.Invalid)
	w.ok(w.do("north", Redeem(w.link("root", Offer{Kind: NewHost}), key("north"), "")))
	name := "host-" + device("north").Short()
	w.is(w.do("root", Rename(name, "north")), failure.Invalid)
	w.is(w.do("north", Rename(Self, "north")), failure.Invalid)
}

func TestOnlyAnAdminErasesAndOnlyWhoHasGone(t *testing.T) {
	w := newWorld(t)
	w.join("ada", "write")
	w.join("dana", "write")
	first := w.roster().Devices.Get(device("dana")).Member
	w.is(w.do("root", EraseNames("dana")), failure.Invalid)
	w.is(w.do("root", EraseNames("")), failure.NotFound)
	w.ok(w.do("dana", Remove(Self)))
	w.is(w.do("ada", EraseNames("dana")), failure.Forbidden)
	w.ok(w.do("another", Redeem(w.link("root", member("")), key("another"), "dana")))
	w.ok(w.do("root", EraseNames("dana")))
	w.ok(w.do("root", EraseNames(first)))
	if r := w.roster(); r.Members.Get(first).Name != unnamed(first) || r.Members.Get(r.Devices.Get(device("another")).Member).Name != "dana" {
		t.Error("the wrong name was erased")
	}
}
