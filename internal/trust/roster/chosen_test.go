package roster

import (
	"slices"
	"testing"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/level"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/trust/council"
)

func (w *world) raiseLevel() {
	w.ok(w.writer.System(func(s programs.System) error {
		r, _ := Load(s)
		r.Level = level.Latest
		return r.saveSettings(s)
	}))
}

// newWorldWithThief has a second admin, whose only device votes.
func newWorldWithThief(t *testing.T) (w *world, thief string) {
	w = newWorld(t)
	w.raiseLevel()
	w.join("thief", "admin,storage")
	w.ok(w.do("thief", TakeSeat(2, nil)))
	w.seated[device("root")], w.seated[device("thief")] = true, true
	return w, w.roster().Devices.Get(device("thief")).Member
}

// chooseWithout freezes the history, and has root choose it.
func (w *world) chooseWithout(names ...string) {
	w.Helper()
	recovery := council.NewRecovery(key("root"), strand, nil, nil, council.Point{Index: w.position}, w.now)
	w.ok(w.writer.System(func(s programs.System) error {
		r, _ := Load(s)
		r.Closure = &wire.Closure{Ruling: wire.Ruling_RULING_FROZEN, Cause: &wire.Close{Recovery: recovery}}
		return r.saveSettings(s)
	}))
	choice := council.NewChoice(key("root"), strand, 0, council.History(recovery), true)
	choice.Remove = names
	council.SignRemovals(key("root"), strand, choice)
	w.ok(w.do("root", Choose(choice, recovery)))
}

func TestAChoiceRemovesAMemberWhoseDeviceItAlsoNames(t *testing.T) {
	for _, deviceFirst := range []bool{false, true} {
		w, thief := newWorldWithThief(t)
		names := []string{thief, device("thief").String()}
		if deviceFirst {
			slices.Reverse(names)
		}
		w.chooseWithout(names...)
		delete(w.seated, device("thief"))
		for range names {
			if leaving := w.roster().Leaving(); len(leaving) > 0 {
				w.ok(w.do("root", Remove(leaving[0])))
			}
		}
		if r := w.roster(); !r.Members.Get(thief).Removed || r.ShutTo(nil) != nil {
			t.Errorf("after removing %v, the member is %+v, and writes get %v", names, r.Members.Get(thief), r.ShutTo(nil))
		}
	}
}

func TestALeaversRecoveryKeyEndsWithTheChoice(t *testing.T) {
	for _, byDevice := range []bool{false, true} {
		w, who := newWorldWithThief(t)
		if byDevice {
			who = device("thief").String()
		}
		authority := ids.DeviceOf(w.link("thief", Offer{Kind: Recovery}).Key)
		if !w.roster().MayRecover(authority) {
			t.Fatal("the key has never worked")
		}
		w.chooseWithout(who)
		if r := w.roster(); len(r.Leaving()) != 1 || r.MayRecover(authority) {
			t.Errorf("%v are leaving, and the key works: %t", r.Leaving(), r.MayRecover(authority))
		}
	}
}
