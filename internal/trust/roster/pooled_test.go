package roster

import (
	"testing"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/sql/caps"
)

var byPool = Offer{Kind: PoolHost}

// newPooledWorld has a pool's hosts a, b and c for its voters.
func newPooledWorld(t *testing.T) *world {
	w := newWorld(t)
	w.refuses("root", byPool, failure.Forbidden)
	w.ok(w.do("root", SetPool(ids.Strand{2}, nil)))
	for _, name := range []string{"a", "b", "c"} {
		w.ok(w.redeem(name, w.link("root", byPool)))
		w.seat(name)
	}
	w.ok(w.do("a", HandToHosts()))
	return w
}

func (w *world) seat(name string) {
	w.ok(w.do(name, TakeSeat(w.position+1, nil)))
	w.seated[device(name)] = true
}

func TestAPoolAddsOneHostAtATimeAndOnlyThenTakesOneAway(t *testing.T) {
	w := newPooledWorld(t)
	w.is(w.do("a", Dismiss(device("c"))), failure.Overloaded)
	first, rival := w.link("a", byPool), w.link("b", byPool)
	w.ok(w.redeem("d", first))
	w.is(w.redeem("e", rival), failure.InviteInvalid)
	w.is(w.redeem("e", w.link("b", byPool)), failure.InviteInvalid)
	w.is(w.do("a", Dismiss(device("c"))), failure.Overloaded)
	w.seat("d")
	w.ok(w.do("a", Dismiss(device("c"))))
	w.is(w.do("b", Dismiss(device("b"))), failure.Overloaded)
	w.is(w.do("c", Dismiss(device("c"))), failure.Overloaded)
	delete(w.seated, device("c"))
	w.refuses("c", byPool, failure.Forbidden)
	w.ok(w.do("c", Dismiss(device("c"))))
	w.ok(w.redeem("c", w.link("a", byPool)))
}

func TestAPoolsHostGainsNoOtherRight(t *testing.T) {
	w := newPooledWorld(t)
	w.join("laptop", "write,invite,storage")
	w.ok(w.redeem("outsider", w.link("root", Offer{Kind: NewHost})))
	for _, name := range []string{"laptop", "outsider"} {
		w.refuses(name, byPool, failure.Forbidden)
		w.is(w.do(name, Dismiss(device("a"))), failure.Forbidden)
		w.is(w.do("a", Dismiss(device(name))), failure.Forbidden)
	}
	for _, offer := range []Offer{{Kind: NewHost}, {Kind: NewDevice}, member("read")} {
		w.refuses("a", offer, failure.Forbidden)
	}
	w.is(w.do("a", SetPool(ids.Strand{3}, nil)), failure.Forbidden)
	w.ok(w.redeem("d", w.link("a", Offer{Kind: PoolHost, Caps: caps.Of(caps.Admin), For: "root"})))
	w.holds("d", "read,storage")
}

func TestAnAdminsWordOverridesThePools(t *testing.T) {
	w := newPooledWorld(t)
	w.ok(w.do("root", Unseat(device("c").String())))
	delete(w.seated, device("c"))
	w.ok(w.do("root", Remove(device("c").String())))
	w.is(w.redeem("c", w.link("a", byPool)), failure.InviteInvalid)
	early := w.link("a", byPool)
	w.ok(w.do("root", SetPool(ids.Strand{}, nil)))
	w.is(w.redeem("d", early), failure.InviteInvalid)
	w.refuses("a", byPool, failure.Forbidden)
	w.is(w.do("a", Dismiss(device("a"))), failure.Forbidden)
}
