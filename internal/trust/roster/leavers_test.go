package roster

import (
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/level"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/trust/pool"
)

// foresee goes by an outline, as a device does.
func (w *world) foresee(actor string, op []byte) Handover {
	encoded, err := w.roster().Outline(device(actor), true)
	w.ok(err)
	r, err := FromOutline(encoded)
	w.ok(err)
	return r.StorageAfter(device(actor), op)
}

func (w *world) checked(actor string, op []byte) []byte {
	return IfHandoverIs(w.foresee(actor, op), op)
}

func TestStorageIsTakenFromAStrandWithAHistoryOnlyAsItWasChecked(t *testing.T) {
	w := newWorld(t)
	for i, name := range []string{"ada", "ben", "cy"} {
		w.join(name, "read,storage")
		w.ok(w.do(name, TakeSeat(uint64(100+i), nil)))
	}
	unseat := func(name string) []byte { return Unseat(device(name).String()) }
	w.ok(w.do("root", unseat("cy")))
	w.ok(w.do("root", KeepChangelog(24*time.Hour)))
	early := w.checked("root", unseat("ben"))
	w.is(w.do("root", unseat("ada")), failure.UpgradeRequired)
	w.is(w.do("root", IfHandoverIs(Handover{}, unseat("ada"))), failure.Conflict)
	w.ok(w.do("root", w.checked("root", unseat("ada"))))
	w.is(w.do("root", early), failure.Conflict)
	w.ok(w.do("root", w.checked("root", unseat("ben"))))
}

func TestAStandInThatARemovalRelievesIsNotCountedOnForTheHistory(t *testing.T) {
	w := newPooledWorld(t)
	w.ok(w.do("root", Unseat("a")))
	w.seat("root")
	w.ok(w.do("root", KeepChangelog(24*time.Hour)))
	if h := w.foresee("root", Unseat("b")); len(h.Staying) != 1 || h.Staying[0].ID != device("c") {
		t.Errorf("%d devices are expected to stay", len(h.Staying))
	}
	w.ok(w.do("root", w.checked("root", Unseat("b"))))
	w.holds("root", "admin")
}

func TestHostsTakeStorageOnlyAsItWasChecked(t *testing.T) {
	w := newPooledWorld(t)
	w.raiseLevel()
	w.ok(w.do("root", Unseat("a")))
	w.seat("root")
	w.ok(w.do("root", KeepChangelog(24*time.Hour)))
	for _, step := range []struct {
		newcomer string
		op       []byte
	}{{"d", HandToHosts()}, {"e", Dismiss(device("c"))}} {
		w.ok(w.redeem(step.newcomer, w.link("b", byPool)))
		early := w.checked("b", step.op)
		w.seat(step.newcomer)
		w.is(w.do("b", step.op), failure.UpgradeRequired)
		w.is(w.do("b", early), failure.Conflict)
		w.ok(w.do("b", w.checked("b", step.op)))
	}
}

func TestAPoolWithAHistoryDropsItsOwnVoterOnlyAsItWasChecked(t *testing.T) {
	w, load := foundWorld(t, caps.Set{}, &pool.Table{ReplaceAfter: time.Hour}), pool.Load{Capacity: 10, Room: 1 << 40, Level: level.Latest}
	w.raiseLevel()
	w.ok(w.do("root", KeepChangelog(24*time.Hour)))
	for _, name := range []string{"a", "b", "c", "d"} {
		w.ok(w.redeem(name, w.link("root", Offer{Kind: NewHost})))
		w.ok(w.do(name, JoinPool("", pool.SignConsent(key(name), strand), load)))
	}
	for _, name := range []string{"a", "b", "c"} {
		w.seat(name)
	}
	drop, stores := Dismiss(device("a")), func(name string) bool { return w.roster().Devices.Get(device(name)).Storage }
	w.ok(w.do("b", w.checked("b", drop)))
	w.ok(w.do("a", Drain(true)))
	w.seat("d")
	if w.ok(w.do("a", Report(load))); !stores("a") {
		t.Fatal("a voter has gone that was needed, or with no check")
	}
	w.is(w.do("b", IfHandoverIs(Handover{}, drop)), failure.Conflict)
	w.is(w.do("root", w.checked("root", drop)), failure.Forbidden)
	if w.ok(w.do("b", w.checked("b", drop))); stores("a") {
		t.Error("the spare voter stays")
	}
}
