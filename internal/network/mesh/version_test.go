package mesh

import (
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/level"
	"github.com/strandline/strandline/internal/network/hop"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/session"
)

func TestBothEndsLearnTheLevelFromTheHandshake(t *testing.T) {
	simulate(t, func(t *testing.T) {
		a, b := pair(t, []string{startOwnRelay(t).Address()}, Options{RelayedOnly: true, Level: level.TrialRequests})
		if l := a.Level(b.id); l != level.None {
			t.Errorf("a peer that has not been heard has level %d", l)
		}
		a.reach(t, b.id, time.Second)
		time.Sleep(time.Second)
		if a.Level(b.id) != level.TrialRequests || b.Level(a.id) != level.TrialRequests {
			t.Errorf("the callee has level %d, and the caller %d", a.Level(b.id), b.Level(a.id))
		}
	})
}

// While a voter is said to speak another version, a recovery is refused. So that must not outlast the voter.
func TestAnotherVersionIsForgotten(t *testing.T) {
	for _, then := range []string{"it is upgraded", "it leaves", "its relay dies"} {
		t.Run(then, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				r := startOwnRelay(t)
				a, b := pair(t, []string{r.Address()}, relayedOnly)
				call := callFrom(t, "b", a, session.Greeting{Index: 1})
				call[5] = session.Version - 1
				a.fromRelay(r, hop.Frame{Type: hop.TypeCalled, Conn: 1, Device: b.id, Body: call})
				if path := a.Path(b.id); path.OtherVersion != session.Version-1 {
					t.Fatalf("after its call, the path is %+v", path)
				}
				switch then {
				case "it leaves":
					b.Suspend()
				case "its relay dies":
					_ = r.Close()
				}
				for range 30 {
					a.Send(b.id, link.Message{Lane: link.Urgent, Data: []byte{1}})
					time.Sleep(time.Second)
				}
				if path := a.Path(b.id); path.OtherVersion != 0 {
					t.Errorf("after %s, the path is %+v", then, path)
				}
			})
		})
	}
}

// A host is at the relays of every guest, and any of those can say who is calling.
func TestNoRelayMakesAPeerThatHasBeenHeardSeemOld(t *testing.T) {
	simulate(t, func(t *testing.T) {
		r := startOwnRelay(t)
		a, b := pair(t, []string{r.Address()}, relayedOnly)
		a.reach(t, b.id, time.Second)
		time.Sleep(time.Second)
		call := callFrom(t, "b", a, session.Greeting{Index: 1})
		call[5] = session.Version - 1
		a.fromRelay(r, hop.Frame{Type: hop.TypeCalled, Conn: 1, Device: b.id, Body: call})
		if path := a.Path(b.id); path.Kind != link.Relayed {
			t.Errorf("after a forged call, the path is %+v", path)
		}
	})
}
